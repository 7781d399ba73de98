//! A coordinator's word to each confirmer that its trade may be in one batch.
//!
//! A request of its own proves that by coming from the coordinator's host. A batch comes from the netting
//! agent, and an issuer's node has no instruction to hold it against. Without a warrant, the agent could
//! put its own legs under any id there, and keep the true trade from settling.

use std::collections::BTreeMap;

use commit::codec::{Malformed, encode};
use commit::{Confirmers, Keyring};
use envelope::{Purpose, Tag};
use ledger::{MAX_LEGS, Offset, TradeKey};
use serde::{Deserialize, Serialize};
use stream::MemberId;
use tree::Hash;

use crate::Directory;

const PURPOSE: Purpose = "harbourline warrant";

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Warrant {
    /// This is how far the coordinator's node had read. Like a release, it serves only the first batch after that.
    pub as_of: Offset,
    tags: BTreeMap<MemberId, Tag>,
}

impl Warrant {
    /// Each leg has three confirmers at most, and the header has one.
    pub const MAX_CONFIRMERS: usize = 3 * MAX_LEGS + 1;

    /// The agent names the `confirmers`, since a coordinator may not know the issuers of others' legs.
    pub fn new(
        trade: &TradeKey,
        as_of: Offset,
        confirmers: &Confirmers,
        coordinator: &Keyring,
    ) -> Self {
        let digest = digest(trade, as_of);
        let tag = |member: &MemberId| {
            Some((*member, coordinator.tag_for(*member, PURPOSE, &digest).ok()?))
        };
        Self { as_of, tags: confirmers.iter().take(Self::MAX_CONFIRMERS).filter_map(tag).collect() }
    }

    /// Returns the part that one confirmer is shown, which does not tell it who the others are.
    pub(crate) fn narrow_to(&self, member: MemberId) -> Self {
        let tags = self.tags.get(&member).map(|tag| (member, *tag)).into_iter().collect();
        Self { as_of: self.as_of, tags }
    }

    pub(crate) fn check(
        &self,
        trade: &TradeKey,
        reader: &Keyring,
        directory: &Directory,
    ) -> Result<(), Malformed> {
        let coordinator = directory.host(&trade.submitter).map_err(|_| Malformed)?;
        let tag = self.tags.get(&reader.me()).ok_or(Malformed)?;
        reader.check_tag(coordinator, PURPOSE, &digest(trade, self.as_of), tag)
    }
}

fn digest(trade: &TradeKey, as_of: Offset) -> Hash {
    Hash(blake3::hash(&encode(&(trade, as_of))).into())
}
