//! Agreement between twins, through the log, on whether to read with keys that have been announced.
//!
//! Governance gives keys up on the member's word that no replica has them, and that word may be wrong.
//! So a replica that has new keys first *claims* them in the log. If the claim comes before any rotation
//! that gives them up, every replica needs them. If not, they are *void*, also at a replica that has them.
//!
//! **Invariant:** all of a member's replicas open the same envelopes. It holds because none applies a
//! rotation of its own keys until it has read ahead to whichever of the two comes first.

use std::time::Duration;

use commit::codec::{decode, encode};
use commit::{Keyring, Lost, Message, Roster};
use envelope::{PublicKeys, Purpose, Signature};
use ledger::Offset;
use serde::{Deserialize, Serialize};
use store::{Read, StoreError};
use stream::{Batch, Class, Delivery, MemberId, Submission};

use super::{Fault, Step};
use crate::schema::KEY_FATES;

const PURPOSE: Purpose = "harbourline claim of keys";
const CLAIM_AGAIN_AFTER: Duration = Duration::from_millis(250);
const CLAIM_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum KeyFate {
    Claimed(PublicKeys),
    Void(Lost),
}

impl KeyFate {
    pub fn keys(&self) -> &PublicKeys {
        match self {
            Self::Claimed(keys) | Self::Void(Lost { keys, .. }) => keys,
        }
    }
}

/// The keys that count as lost here, whether or not this replica has them.
pub fn void_keys(db: &dyn Read) -> Result<Vec<Lost>, StoreError> {
    let fates = KEY_FATES.get(db, &())?.unwrap_or_default().into_iter();
    Ok(fates
        .filter_map(|it| if let KeyFate::Void(lost) = it { Some(lost) } else { None })
        .collect())
}

/// The keys that a change of the roster gives to `me`, unless that member has a single replica.
fn shared_new_keys(earlier: &Roster, later: &Roster, me: MemberId) -> Option<PublicKeys> {
    let is_alone = later.certificates.get(&me).is_some_and(|replicas| replicas.len() == 1);
    let (old, new) = earlier.keys(me).zip(later.keys(me))?;
    (old != new && !is_alone).then_some(*new)
}

/// A node that reads ahead of its position for the fate of its new keys, and applies nothing.
pub struct FateSearch {
    keys: PublicKeys,
    roster: Roster,
    read_through: Offset,
    claim_at: Offset,
}

impl FateSearch {
    /// For the first rotation in the batch that has none of the `known` fates, if there is one.
    pub fn needed_for(
        batch: &Batch,
        keyring: &Keyring,
        governance: &PublicKeys,
        known: &[KeyFate],
    ) -> Result<Option<Self>, Fault> {
        let mut roster = None::<Roster>;
        for delivery in batch.deliveries.iter().filter(|it| it.sender == MemberId::GOVERNANCE) {
            let earlier = roster.as_ref().unwrap_or(keyring.roster());
            let Some(amended) = earlier.amended(delivery, governance)? else { continue };
            if let Some(keys) = shared_new_keys(earlier, &amended.roster, keyring.me())
                && known.iter().all(|it| *it.keys() != keys)
            {
                // Without them or their heir, it ends where it applies the rotation.
                let can_go_on = keyring.keychain().find_or_stand_in(&keys).is_some();
                let (roster, read_through) = (amended.roster, delivery.timestamp);
                let search = Self { keys, roster, read_through, claim_at: Offset::ZERO };
                return Ok(can_go_on.then_some(search));
            }
            roster = Some(amended.roster);
        }
        Ok(None)
    }

    pub fn read_ahead(
        &mut self,
        batch: &Batch,
        me: MemberId,
        governance: &PublicKeys,
    ) -> Result<Option<KeyFate>, Fault> {
        for delivery in batch.deliveries.iter().filter(|it| it.timestamp > self.read_through) {
            if self.is_claim(delivery, me) {
                return Ok(Some(KeyFate::Claimed(self.keys)));
            }
            if let Some(amended) = self.roster.amended(delivery, governance)? {
                self.roster = amended.roster;
                if let Some(lost) = self.roster.lost.iter().find(|it| it.keys == self.keys) {
                    return Ok(Some(KeyFate::Void(*lost)));
                }
            }
        }
        self.read_through = self.read_through.max(batch.through.offset);
        Ok(None)
    }

    /// It is signed with the new keys, or a thief with the old ones could make a lost seed final.
    fn is_claim(&self, delivery: &Delivery, me: MemberId) -> bool {
        delivery.sender == me
            && matches!(decode(&delivery.common), Ok(Message::KeyClaim))
            && Signature::from_bytes(&delivery.part)
                .is_some_and(|it| self.keys.verifier().verify(PURPOSE, &encode(&me), &it).is_ok())
    }

    /// The claim, if it is due. Short of the `head`, the log may have settled the matter already.
    pub fn claim(&mut self, head: Offset, keyring: &Keyring) -> Option<Submission> {
        let (now, me) = (self.read_through, keyring.me());
        let keys =
            keyring.keychain().find(&self.keys).filter(|_| head.max(self.claim_at) <= now)?;
        self.claim_at = now.plus(CLAIM_AGAIN_AFTER);
        Some(Submission {
            class: Class::Urgent,
            expires_at: now.plus(CLAIM_LIFETIME),
            once: None,
            common: encode(&Message::KeyClaim).into(),
            parts: vec![(me, keys.sign(PURPOSE, &encode(&me)).to_bytes().to_vec().into())],
        })
    }
}

impl Step<'_> {
    /// Call it before the keyring is given the `later` roster.
    pub(super) fn file_key_fate(&mut self, earlier: &Roster, later: &Roster) -> Result<(), Fault> {
        let keys = shared_new_keys(earlier, later, self.context.me());
        match self.key_fates.iter().find(|it| Some(*it.keys()) == keys) {
            Some(fate) => self.set_key_fate(*fate),
            None => Ok(()),
        }
    }

    pub(super) fn set_key_fate(&mut self, fate: KeyFate) -> Result<(), Fault> {
        let mut fates = KEY_FATES.get(&self.db, &())?.unwrap_or_default();
        fates.retain(|it| it.keys() != fate.keys());
        fates.push(fate);
        KEY_FATES.put(&mut self.db, &(), &fates);
        self.context.keyring = self.context.keyring.ignoring(&void_keys(&self.db)?)?.into();
        Ok(())
    }
}
