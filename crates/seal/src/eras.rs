//! The registry's past, as far as a receipt needs it: who signed with which key, and when.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use commit::Roster;
use envelope::Verifier;
use ledger::Offset;
use serde::{Deserialize, Serialize};
use stream::{Abandoned, MemberId};

use crate::Directory;

/// What holds from one roster to the next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Era {
    pub decision_timeout: Duration,
    /// Only those that are new.
    pub signing_keys: BTreeMap<MemberId, [u8; 32]>,
}

impl Era {
    pub fn between(before: &Roster, after: &Roster) -> Self {
        let keys = after.members.iter().map(|(id, member)| (*id, member.keys.signing));
        let new = keys.filter(|(id, key)| before.keys(*id).is_none_or(|old| old.signing != *key));
        Self { decision_timeout: after.decision_timeout, signing_keys: new.collect() }
    }
}

/// All that a verifier must trust. Every participant has it, from when it joined.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConsortiumKeys {
    /// By when each began.
    pub eras: BTreeMap<Offset, Era>,
    /// It needs no past: a party keeps its host, and an instrument its issuer.
    pub directory: Directory,
    /// What was signed in these is genuine, and void.
    pub abandoned: Vec<Abandoned>,
}

impl ConsortiumKeys {
    /// The last timestamp that a verdict on this request could have.
    pub fn deadline(&self, requested_at: Offset) -> Option<Offset> {
        let (_, era) = self.eras.range(..requested_at).next_back()?;
        Some(requested_at.plus(era.decision_timeout))
    }

    /// For each key that `member` had at some moment of `period`.
    pub(crate) fn verifiers(
        &self,
        member: MemberId,
        period: RangeInclusive<Offset>,
    ) -> Vec<Verifier> {
        let mut verifiers = Vec::new();
        for (began, era) in self.eras.range(..=period.end()).rev() {
            let Some(key) = era.signing_keys.get(&member) else { continue };
            verifiers.push(Verifier::new(*key));
            if began <= period.start() {
                break;
            }
        }
        verifiers
    }
}
