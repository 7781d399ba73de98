//! How the expiry of one party's instruction ends those that need it.
//!
//! An id that has expired stays closed, so no trade with that party can settle under it. Most nodes see that
//! without a message, when the party's allegement or contribution runs out. The rest are told, through the
//! outbox of `reminders.rs`: those that never had its true time, and those that come after it.
//!
//! **Invariant:** an instruction ends early only on the word of a party that it [needs](MatchState::needed), which
//! could as well have withheld its consent. Only such parties are told, and the sides of a coordination that came too
//! late. Each that comes later is answered once, which is enough since no record is dropped.

use std::collections::BTreeSet;
use std::time::Duration;

use base::version::Feature;
use ledger::{InstructionState, Obstacle, Offset, Party, TradeKey};
use store::StoreError;

use crate::core::Step;
use crate::matching::MatchState;
use crate::state::dates::given_in_role;
use crate::state::schema::{
    ALLEGEMENTS, INSTRUCTION_RECORDS, InstructionKey, InstructionRecord, Role, UNANSWERED,
    UNTOLD_EXPIRIES,
};

/// A party that will see the end within this long anyway is not told.
pub(crate) const SOON: Duration = Duration::from_secs(1);

impl Step<'_> {
    pub(crate) fn shares_expiry(&self) -> bool {
        self.context.protocol().allows(Feature::SharedExpiry)
    }

    pub(crate) fn has_agreeing_ends(&self) -> bool {
        self.context.protocol().allows(Feature::AgreeingEnds)
    }

    /// The time of `other` is over. The case ends if it needs that party, or does so after its attempt in flight.
    pub(crate) fn note_expiry_of(
        &mut self,
        other: &Party,
        case: &InstructionKey,
        now: Offset,
    ) -> Result<(), StoreError> {
        if self.shares_expiry() && MatchState::awaits(&self.db, self.context, case, other, now)? {
            self.amend(case, now, |life| _ = life.lapsed.insert(other.clone()))?;
        }
        Ok(())
    }

    pub(crate) fn on_expiry_notice(
        &mut self,
        from: &Party,
        key: &TradeKey,
        to: &Party,
        now: Offset,
    ) -> Result<(), StoreError> {
        if self.context.hosts(from)
            && let Ok(host) = self.context.directory.host(to)
        {
            UNTOLD_EXPIRIES
                .delete(&mut self.db, &(host, ((from.clone(), key.clone()), to.clone())));
            self.instructions.reminders.wake();
        }
        let case = (to.clone(), key.clone());
        let row = (case.clone(), from.clone());
        self.note_lapse(&row, now)?;
        self.forget_allegement(&row)?;
        if self.has_agreeing_ends() && *to == key.submitter {
            self.forget_release(from, key)?;
        }
        self.note_expiry_of(from, &case, now)
    }

    /// The case is expiring. This tells the parties that would otherwise go on waiting for it.
    pub(crate) fn announce_expiry(
        &mut self,
        match_state: &MatchState,
        now: Offset,
    ) -> Result<(), StoreError> {
        let MatchState { case, life, heard, .. } = match_state;
        let given = given_in_role(&self.db, self.context, &(case.clone(), Role::Side), life)?;
        let alleged_to = life.alleged_at.map(|_| match_state.addressees()).unwrap_or_default();
        // An offer speaks for its instruction until that is alleged.
        let has_sent_nothing = life.released.is_none()
            && (life.lack.is_some() || self.context.is_live() && match_state.offer.is_none());
        // The withdrawal that it has passed on keeps the deadline that it had then.
        let has_withdrawn = self.passes_on_cancellations(life)
            && (heard.values().any(|it| it.is_withdrawn)
                || life.waiting_for.iter().any(|it| matches!(it, Obstacle::CancelledBy(_))));
        for other in match_state.named().into_iter().filter(|it| !life.lapsed.contains(it)) {
            let waits_until = match alleged_to.contains(other) {
                _ if has_withdrawn => Offset::MAX,
                true if life.control.as_ref().is_some_and(|it| it.owes_allegement) => Offset::MAX,
                true => given.map_or(Offset::ZERO, |it| it.at).max(life.term.end()),
                // The coordinator may have asked before the party instructed, and asks only once.
                false if has_sent_nothing && *other == case.1.submitter => Offset::MAX,
                false => heard.get(other).map_or(now, |it| it.term.end()),
            };
            self.owe_expiry(case, other, waits_until, now);
        }
        if !self.context.is_live() {
            return self.answer_unnamed_sides(match_state, now);
        }
        for other in match_state.further_sides() {
            let alleged = ALLEGEMENTS.get(&self.db, &(case.clone(), other.clone()))?;
            self.owe_expiry(case, other, alleged.map_or(now, |it| it.term.end()), now);
        }
        Ok(())
    }

    /// A refusal has closed the id of a party that has no instruction under it, or one that has expired or been
    /// cancelled. Each of the `named` parties is told once it has alleged its own, and that one's time is over.
    pub(crate) fn announce_refusal(
        &mut self,
        case: &InstructionKey,
        named: &BTreeSet<Party>,
        now: Offset,
    ) -> Result<(), StoreError> {
        match INSTRUCTION_RECORDS.get(&self.db, case)? {
            _ if named.is_empty() => return Ok(()),
            None => {}
            Some(_) if !self.context.is_live() => return Ok(()),
            Some(it) if it.state == InstructionState::Cancelled && it.coordinates.is_none() => {}
            Some(_) if self.owed_an_answer(case, now)?.is_some() => {}
            Some(_) => return Ok(()),
        }
        let mut unanswered = UNANSWERED.get(&self.db, case)?.unwrap_or_default();
        unanswered.extend(named.iter().cloned());
        UNANSWERED.put(&mut self.db, case, &unanswered);
        for other in named {
            if let Some(alleged) = ALLEGEMENTS.get(&self.db, &(case.clone(), other.clone()))? {
                self.answer_latecomer(case, other, alleged.term.end(), now)?;
            }
        }
        Ok(())
    }

    /// The case's allegement, which says that it stands `until` then, may have crossed its expiry.
    pub(crate) fn correct_allegement(
        &mut self,
        case: &InstructionKey,
        until: Offset,
        now: Offset,
    ) -> Result<(), StoreError> {
        for other in self.owed_an_answer(case, now)?.unwrap_or_default() {
            self.owe_expiry(case, &other, until, now);
        }
        Ok(())
    }

    /// `other` has said that it waits for the case `until` then, and is told if that is in vain.
    pub(crate) fn answer_latecomer(
        &mut self,
        case: &InstructionKey,
        other: &Party,
        until: Offset,
        now: Offset,
    ) -> Result<(), StoreError> {
        let Some(mut unanswered) = self.owed_an_answer(case, now)? else { return Ok(()) };
        // The one answer counts only if it is sent, since the party may yet extend its time.
        if self.has_agreeing_ends()
            && (self.prolong_answer(case, other, until)? || until <= now.plus(SOON))
        {
            return Ok(());
        }
        if unanswered.remove(other) {
            UNANSWERED.put(&mut self.db, case, &unanswered);
            self.owe_expiry(case, other, until, now);
        }
        if self.context.is_live() {
            Ok(())
        } else {
            self.answer_unnamed_side(case, other, until, now)
        }
    }

    /// Returns whether `other` has yet to be told, which is now of use `until` then.
    fn prolong_answer(
        &mut self,
        case: &InstructionKey,
        other: &Party,
        until: Offset,
    ) -> Result<bool, StoreError> {
        let Ok(host) = self.context.directory.host(other) else { return Ok(false) };
        let row = (host, (case.clone(), other.clone()));
        let Some((since, earlier)) = UNTOLD_EXPIRIES.get(&self.db, &row)? else { return Ok(false) };
        UNTOLD_EXPIRIES.put(&mut self.db, &row, &(since, earlier.max(until)));
        Ok(true)
    }

    /// The case is ending without a trade of its own. This keeps whom it names, since its legs will be
    /// pruned, and each replica does that in its own time.
    pub(crate) fn expect_latecomers(
        &mut self,
        case: &InstructionKey,
        life: InstructionRecord,
    ) -> Result<InstructionRecord, StoreError> {
        if !self.shares_expiry() || UNANSWERED.get(&self.db, case)?.is_some() {
            return Ok(life);
        }
        let match_state = MatchState::own_part(&self.db, case, life)?;
        // Even a party whose time has run out here may come, with an extension that it made in time.
        let named = match_state.needed(self.context).into_iter();
        let named = named.filter(|it| **it != case.0).cloned().collect();
        UNANSWERED.insert(&mut self.db, case, &named);
        Ok(match_state.life)
    }

    /// It is `None` unless the case is refused or out of time. The others keep a cancellation only until its time, so
    /// from then on that counts as an expiry.
    fn owed_an_answer(
        &mut self,
        case: &InstructionKey,
        now: Offset,
    ) -> Result<Option<BTreeSet<Party>>, StoreError> {
        let Some(life) = INSTRUCTION_RECORDS.get(&self.db, case)? else {
            return UNANSWERED.get(&self.db, case);
        };
        match life.fate(now) {
            // Its timer is behind many others.
            Some(InstructionState::Expired) if !life.state.is_final() => {
                _ = self.expect_latecomers(case, life)?
            }
            Some(InstructionState::Expired | InstructionState::OVERLOADED) => {}
            Some(InstructionState::Cancelled | InstructionState::Failed(_))
                if life.term.end() <= now => {}
            _ => return Ok(None),
        }
        UNANSWERED.get(&self.db, case)
    }

    pub(crate) fn owe_expiry(
        &mut self,
        case: &InstructionKey,
        to: &Party,
        until: Offset,
        now: Offset,
    ) {
        if self.shares_expiry()
            && *to != case.0
            && now.plus(SOON) < until
            && let Ok(host) = self.context.directory.host(to)
        {
            UNTOLD_EXPIRIES.put(&mut self.db, &(host, (case.clone(), to.clone())), &(now, until));
            self.instructions.reminders.wake();
        }
    }
}
