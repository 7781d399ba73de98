//! The directory as format 4 encoded it. Its names had no numbers that all nodes shared.

mod messages;

use std::collections::BTreeMap;

use base::version::{Frozen, Version};
use ledger::{Instrument, Party};
use serde::{Deserialize, Serialize};
use stream::MemberId;

pub use self::messages::*;
use crate::{Delta, DirectoryKey, Listing, Nominee, directory_key};

/// This form served both for a change and for the whole.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Directory {
    parties: BTreeMap<Party, MemberId>,
    instruments: BTreeMap<Instrument, Listing>,
    suspended_parties: BTreeMap<Party, bool>,
    suspended_instruments: BTreeMap<Instrument, bool>,
}

impl Frozen for Directory {
    const LAST: Version = Version(4);
    type Today = Delta;

    fn thaw(self) -> Delta {
        Delta {
            parties: self.parties.into_iter().collect(),
            instruments: self.instruments.into_iter().collect(),
            suspended_parties: self.suspended_parties,
            suspended_instruments: self.suspended_instruments,
            ..Delta::unnumbered()
        }
    }

    fn freeze(today: &Delta) -> Self {
        Self {
            parties: today.parties.iter().cloned().collect(),
            instruments: today.instruments.iter().cloned().collect(),
            suspended_parties: today.suspended_parties.clone(),
            suspended_instruments: today.suspended_instruments.clone(),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct OpenChange {
    key_before: Option<DirectoryKey>,
    delta: Directory,
    holders: Option<Vec<Nominee>>,
}

impl Frozen for OpenChange {
    const LAST: Version = Version(4);
    type Today = directory_key::OpenChange;

    fn thaw(self) -> Self::Today {
        Self::Today { key_before: self.key_before, delta: self.delta.thaw(), holders: self.holders }
    }

    fn freeze(today: &Self::Today) -> Self {
        Self {
            key_before: today.key_before.clone(),
            delta: Directory::freeze(&today.delta),
            holders: today.holders.clone(),
        }
    }
}
