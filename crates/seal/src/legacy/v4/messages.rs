//! Requests as format 4 sealed them. Each view had the header, and each part its own encapsulation.
//!
//! They are written until the upgrade, and read for ever: clients of that format go on sealing them.

use std::collections::BTreeMap;

use base::version::{Frozen, Version};
use bytes::Bytes;
use commit::codec::{Malformed, decode_bounded, encode};
use commit::{Keyring, Roster, SealedPart};
use envelope::{Channels, Purpose};
use ledger::Problem;
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use stream::MemberId;
use tree::Blinding;

use crate::{CommandHash, Contents, Directory, Draft, Header, KeyIds, Salted, SideTags};

const VIEW: Purpose = "harbourline view";

#[derive(Serialize, Deserialize)]
struct View {
    header: Salted<Header>,
    contents: Contents,
    blinding: Blinding,
    sides: Option<SideTags>,
    terms: Option<CommandHash>,
}

pub fn encrypt(
    draft: &Draft,
    roster: &Roster,
    directory: &Directory,
    channels: &Channels,
    rng: &mut impl CryptoRng,
) -> Result<crate::Sealed, Problem> {
    let write = |view: &crate::View| {
        let crate::View { header, contents, blinding, sides, terms } = view.clone();
        let view = View { header, contents, blinding, sides, terms };
        (VIEW, directory.name_widths().pad(|| encode(&view)))
    };
    let parts = draft.parts(write, |member, purpose, plaintext| {
        channels.seal(roster.keys(member)?, purpose, plaintext, rng).ok()
    })?;
    Ok(crate::Sealed::new(None, parts, roster))
}

pub(crate) fn decrypt_view(part: SealedPart, reader: &Keyring) -> Result<crate::View, Malformed> {
    let View { header, contents, blinding, sides, terms } =
        decode_bounded(&part.decrypt(VIEW, reader)?)?;
    Ok(crate::View { header, contents, blinding, sides, terms })
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Sealed {
    edition: u64,
    key_ids: KeyIds,
    directory_size: usize,
    parts: BTreeMap<MemberId, Bytes>,
}

impl Frozen for Sealed {
    const LAST: Version = Version(4);
    type Today = crate::Sealed;

    fn thaw(self) -> crate::Sealed {
        let Self { edition, key_ids, directory_size, parts } = self;
        crate::Sealed { edition, key_ids, directory_size, parts, ..Default::default() }
    }

    fn freeze(today: &crate::Sealed) -> Self {
        let crate::Sealed { edition, key_ids, directory_size, parts, .. } = today.clone();
        Self { edition, key_ids, directory_size, parts }
    }
}
