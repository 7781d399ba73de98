//! Agreement between twins, through the log, on whether to read with keys that have been announced.
//!
//! Governance gives keys up on the member's word that no replica has them, and that word may be wrong.
//! So a replica that has new keys first *claims* them in the log. If the claim comes before any rotation
//! that gives them up, every replica needs them. If not, they are *void*, also at a replica that has them.
//!
//! **Invariant:** all of a member's replicas open the same envelopes. It holds because none applies a
//! rotation of its own keys until it has read ahead to whichever of the two comes first. That decision is
//! *provisional* until the replica has applied it, since the log may fork before it. If the log no longer has it,
//! the replica searches again, and gives up what it has read unless it finds the same.

use std::time::Duration;

use commit::codec::{decode, encode};
use commit::{Keyring, Lost, Message, Roster};
use envelope::{PublicKeys, Purpose, Signature};
use ledger::Offset;
use store::{Read, StoreError};
use stream::{Abandoned, Batch, Class, Delivery, MemberId, Submission};

use crate::Context;
use crate::core::{Fault, Step};
use crate::state::schema::{KEY_FATES, KeyFate, POSITION};

const PURPOSE: Purpose = "harbourline claim of keys";
const CLAIM_AGAIN_AFTER: Duration = Duration::from_millis(250);
const CLAIM_LIFETIME: Duration = Duration::from_secs(60);

pub fn filed_fates(db: &dyn Read) -> Result<Vec<KeyFate>, StoreError> {
    Ok(KEY_FATES.get(db, &())?.unwrap_or_default())
}

/// The keys that count as lost here, whether or not this replica has them.
pub fn void_keys(db: &dyn Read) -> Result<Vec<Lost>, StoreError> {
    let fates = filed_fates(db)?.into_iter();
    Ok(fates.filter_map(|it| Some(Lost { keys: it.keys, heir: it.heir? })).collect())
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
    announced_at: Offset,
    /// What the node has read by so far, and the history that had decided that, if it is known to be abandoned.
    undone: Option<(KeyFate, Option<Abandoned>)>,
    roster: Roster,
    read_through: Offset,
    claim_at: Offset,
    /// Claims take these in turn, since the node reports no reading while it searches. An urgent one may then stand
    /// behind its clients' changes, which wait for that report. The other passes those, but needs spare room and quota.
    classes: [Class; 2],
}

impl FateSearch {
    fn new(keys: PublicKeys, announced_at: Offset, roster: Roster) -> Self {
        let (read_through, claim_at) = (announced_at, Offset::ZERO);
        let classes = [Class::Urgent, Class::Completion];
        Self { keys, announced_at, undone: None, roster, read_through, claim_at, classes }
    }

    /// For the first rotation in the batch that has none of the `known` fates, if there is one.
    pub fn needed_for(
        batch: &Batch,
        (keyring, before): (&Keyring, &Roster),
        governance: &PublicKeys,
        known: &[KeyFate],
    ) -> Result<Option<Self>, Fault> {
        let mut roster = None::<Roster>;
        for delivery in batch.deliveries.iter().filter(|it| it.sender == MemberId::GOVERNANCE) {
            let earlier = roster.as_ref().unwrap_or(before);
            let Some(amended) = earlier.amended(delivery, governance)? else { continue };
            if let Some(keys) = shared_new_keys(earlier, &amended.roster, keyring.me())
                && known.iter().all(|it| (it.keys, it.announced_at) != (keys, delivery.timestamp))
            {
                // Without them or their heir, it ends where it applies the rotation.
                let can_go_on = keyring.keychain().find_or_stand_in(&keys).is_some();
                let search = Self::new(keys, delivery.timestamp, amended.roster);
                return Ok(can_go_on.then_some(search));
            }
            roster = Some(amended.roster);
        }
        Ok(None)
    }

    /// For a fate on file that was decided in abandoned history, and is not among the `known` ones again.
    pub fn needed_again(
        db: &dyn Read,
        context: &Context,
        known: &[KeyFate],
        read: Offset,
    ) -> Result<Option<Self>, StoreError> {
        let open =
            filed_fates(db)?.into_iter().filter(|it| known.iter().all(|k| k.keys != it.keys));
        let mut undone =
            open.filter_map(|it| Some((it, it.abandoned_with(&context.abandoned, read)?)));
        Ok(undone.next().map(|(fate, range)| Self {
            undone: Some((fate, Some(range))),
            ..Self::new(fate.keys, fate.announced_at, context.keyring.roster().clone())
        }))
    }

    /// Holds the provisional ones among the `known` fates against the batch that follows `read`, and against
    /// the `head` of the log. It forgets the first whose decision is not there, and returns the search that
    /// must replace it, unless [`Self::needed_for`] will begin one at its rotation.
    pub fn confirm(
        known: &mut Vec<KeyFate>,
        batch: &Batch,
        (read, head): (Offset, Option<Offset>),
        (me, roster): (MemberId, &Roster),
        governance: &PublicKeys,
    ) -> Result<Option<Self>, Fault> {
        for fate in Vec::from_iter(known.iter().copied().filter(|it| read < it.decided_at)) {
            let is_filed = fate.announced_at <= read;
            let mut search = Self {
                undone: is_filed.then_some((fate, None)),
                read_through: read,
                ..Self::new(fate.keys, fate.announced_at, roster.clone())
            };
            let found = search.read_ahead(batch, me, governance)?;
            let may_come = batch.through.offset < fate.decided_at
                && head.is_none_or(|head| fate.decided_at <= head);
            if found.is_none() && may_come {
                continue;
            }
            known.retain(|it| it.keys != fate.keys);
            known.extend(found);
            if found.is_none() && is_filed {
                return Ok(Some(search));
            }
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
                return self.decided(None, delivery.timestamp).map(Some);
            }
            if let Some(amended) = self.roster.amended(delivery, governance)? {
                self.roster = amended.roster;
                if let Some(lost) = self.roster.lost.iter().find(|it| it.keys == self.keys) {
                    return self.decided(Some(lost.heir), delivery.timestamp).map(Some);
                }
            }
        }
        self.read_through = self.read_through.max(batch.through.offset);
        Ok(None)
    }

    fn decided(&self, heir: Option<PublicKeys>, decided_at: Offset) -> Result<KeyFate, Fault> {
        match self.undone {
            Some((earlier, range)) if earlier.heir.is_some() != heir.is_some() => {
                let after = Offset(self.announced_at.0 - 1);
                let before =
                    range.map_or(decided_at, |it| it.before.max(Offset(it.doubted_through.0 + 1)));
                Err(Fault::ReadByAbandonedFate(Abandoned::between(after, before)))
            }
            _ => Ok(KeyFate { keys: self.keys, heir, announced_at: self.announced_at, decided_at }),
        }
    }

    /// It is signed with the new keys, or a thief with the old ones could make a lost seed final.
    fn is_claim(&self, delivery: &Delivery, me: MemberId) -> bool {
        delivery.sender == me
            && delivery.timestamp > self.announced_at
            && matches!(decode(&delivery.common), Ok(Message::KeyClaim))
            && Signature::from_bytes(&delivery.part)
                .is_some_and(|it| self.keys.verifier().verify(PURPOSE, &encode(&me), &it).is_ok())
    }

    /// The claim, if it is due. Short of the `head`, the log may have settled the matter already.
    pub fn claim(&mut self, head: Offset, keyring: &Keyring) -> Option<Submission> {
        let (now, me) = (self.read_through, keyring.me());
        let held = keyring.keychain().iter().find(|it| it.public() == self.keys);
        let keys = held.filter(|_| head.max(self.claim_at) <= now)?;
        self.claim_at = now.plus(CLAIM_AGAIN_AFTER);
        let [class, _] = self.classes;
        self.classes.reverse();
        Some(Submission {
            class,
            expires_at: now.plus(CLAIM_LIFETIME),
            once: None,
            common: encode(&Message::KeyClaim).into(),
            parts: vec![(me, keys.sign(PURPOSE, &encode(&me)).to_bytes().to_vec().into())],
        })
    }
}

impl Step<'_> {
    /// Call it before the keyring is given the `later` roster.
    pub(crate) fn file_key_fate(&mut self, earlier: &Roster, later: &Roster) -> Result<(), Fault> {
        let keys = shared_new_keys(earlier, later, self.context.me());
        match self.findings.key_fates.iter().find(|it| Some(it.keys) == keys) {
            Some(fate) => self.set_key_fate(*fate),
            None => Ok(()),
        }
    }

    /// For the fates that have been decided again since the node filed them.
    pub(crate) fn refile_key_fates(&mut self) -> Result<(), Fault> {
        if self.findings.key_fates.is_empty() {
            return Ok(());
        }
        let read = POSITION.get(&self.db, &())?.map_or(Offset::ZERO, |(_, it)| it.offset);
        for filed in filed_fates(&self.db)? {
            let is_open = read < filed.decided_at
                || filed.abandoned_with(&self.context.abandoned, read).is_some();
            if let Some(fate) =
                self.findings.key_fates.iter().find(|it| is_open && it.keys == filed.keys)
                && *fate != filed
            {
                self.set_key_fate(*fate)?;
            }
        }
        Ok(())
    }

    pub(crate) fn set_key_fate(&mut self, fate: KeyFate) -> Result<(), Fault> {
        let mut fates = filed_fates(&self.db)?;
        fates.retain(|it| it.keys != fate.keys);
        fates.push(fate);
        fates.sort_by_key(|it| it.announced_at);
        KEY_FATES.put(&mut self.db, &(), &fates);
        self.context.keyring = self.context.keyring.ignoring(&void_keys(&self.db)?)?.into();
        Ok(())
    }
}
