//! A member's keys have been given up, so it has read nothing that was sent to them. This tells it all again.
//!
//! **Invariant: once the walk is over, the member has been owed the present form of everything that it keeps a copy
//! of.** A message for those keys is sequenced no later than [`ONCE_WINDOW`] after they were given up. The walk begins
//! then, and goes on by the log's time from a stored place, so every replica takes each page at the same offset.
//!
//! The member itself walks too. It has missed the attempts that used its releases up, and the ends of others' offers.

use std::collections::BTreeSet;
use std::time::Duration;

use base::Bound;
use commit::Lost;
use ledger::{InstructionState, Offset, Party};
use store::StoreError;
use stream::{MemberId, ONCE_WINDOW};

use crate::core::Step;
use crate::core::offer::life_cycle::timer;
use crate::matching::MatchState;
use crate::state::schema::{
    Disclosure, EXPIRIES, Expiry, HOLDING_STATES, INSTRUCTION_RECORDS, InstructionKey,
    InstructionRecord, MANDATES, OFFERS, ONCE_REVOKED, OPEN_OFFERS, OfferKey, RETELLING, Retelling,
    Stance, TOLD_EVENTS, Timer, Told, UNANSWERED, UNTOLD_MANDATES, UNTOLD_STATES, VOID_THROUGH,
};

/// So many rows are looked at in each such span.
const PACE: (Bound, Duration) = (Bound::allowance(64, 1), Duration::from_millis(10));

type Members = BTreeSet<MemberId>;

impl Step<'_> {
    /// It starts afresh if a walk is under way.
    pub(crate) fn begin_retelling(&mut self, lost: &[Lost], now: Offset) -> Result<(), StoreError> {
        let retired = self.context.keyring.roster().retired.iter();
        let owners = retired.filter(|it| lost.iter().any(|lost| lost.keys == it.keys));
        let mut members = Members::from_iter(owners.map(|it| it.member));
        members.retain(|it| *it >= MemberId::FIRST_PARTICIPANT);
        if members.is_empty() {
            return Ok(());
        }
        let next_at = now.plus(ONCE_WINDOW);
        for member in &members {
            VOID_THROUGH.put(&mut self.db, member, &next_at);
            TOLD_EVENTS.delete(&mut self.db, member);
        }
        if let Some(under_way) = RETELLING.get(&self.db, &())? {
            self.clear_expiry(&timer_at(under_way.next_at));
            members.extend(under_way.members);
        }
        let (what, first) = (Told::Mandates, MANDATES.encode(&()));
        self.go_on_retelling(Retelling { members, next_at, what, first });
        Ok(())
    }

    /// Whether what was sequenced for the `member` at that offset may have gone to keys that it has given up.
    pub(crate) fn is_void(&self, member: MemberId, at: Offset) -> Result<bool, StoreError> {
        Ok(!self.context.keyring.roster().lost.is_empty()
            && Some(at) <= VOID_THROUGH.get(&self.db, &member)?)
    }

    /// Whether this node may have missed a later form of any copy that it has, and has yet to be told again.
    pub(crate) fn may_have_missed_changes(&self, now: Offset) -> Result<bool, StoreError> {
        Ok(self.context.is_revised()
            && (self.context.keyring.lacks_keys_at(now) || self.is_void(self.context.me(), now)?))
    }

    fn go_on_retelling(&mut self, rest: Retelling) {
        self.set_expiry(timer_at(rest.next_at));
        RETELLING.put(&mut self.db, &(), &rest);
    }

    /// Takes the page that is due.
    pub(crate) fn retell_some(&mut self, now: Offset) -> Result<(), StoreError> {
        let lost = || StoreError::Damaged("the place of a retelling is gone".into());
        let Retelling { members, next_at, what, first } =
            RETELLING.get(&self.db, &())?.ok_or_else(lost)?;
        self.clear_expiry(&timer_at(next_at));
        let rest = match self.retell_page(&members, (what, first), now)? {
            Some(first) => Some((what, first)),
            None => match what {
                Told::Mandates => Some((Told::Revocations, ONCE_REVOKED.encode(&()))),
                Told::Revocations => Some((Told::Freezes, HOLDING_STATES.encode(&()))),
                Told::Freezes => Some((Told::Instructions, EXPIRIES.encode(&now))),
                Told::Instructions => Some((Told::Offers, OPEN_OFFERS.encode(&()))),
                Told::Offers => Some((Told::Endings, UNANSWERED.encode(&()))),
                Told::Endings => None,
            },
        };
        match rest {
            Some((what, first)) => {
                self.go_on_retelling(Retelling { members, next_at: now.plus(PACE.1), what, first })
            }
            None => RETELLING.delete(&mut self.db, &()),
        }
        self.instructions.reminders.wake();
        Ok(())
    }

    /// Returns the first key of the rest.
    fn retell_page(
        &mut self,
        members: &Members,
        (what, first): (Told, Vec<u8>),
        now: Offset,
    ) -> Result<Option<Vec<u8>>, StoreError> {
        let (rows, directory) = (PACE.0.get(), self.context.directory.clone());
        match what {
            Told::Mandates | Told::Revocations => {
                let (page, next) = match what {
                    Told::Mandates => MANDATES.page(&self.db, first, rows)?,
                    _ => ONCE_REVOKED.page(&self.db, first, rows)?,
                };
                for key in page.into_iter().filter(|it| self.context.hosts(&it.0)) {
                    let host = directory.issuer(&key.2).and_then(|it| directory.host(&it)).ok();
                    if let Some(host) =
                        host.filter(|it| members.contains(it) && *it != self.context.me())
                    {
                        UNTOLD_MANDATES.put(&mut self.db, &(host, key), &());
                    }
                }
                Ok(next)
            }
            Told::Freezes => {
                let (page, next) = HOLDING_STATES.page(&self.db, first, rows)?;
                for holding in page.into_iter().filter(|it| !self.context.hosts(&it.owner)) {
                    let host = directory.host(&holding.owner).ok();
                    if let Some(host) = host.filter(|it| members.contains(it)) {
                        UNTOLD_STATES.put(&mut self.db, &(host, holding), &());
                    }
                }
                Ok(next)
            }
            Told::Instructions => {
                let (page, next) = EXPIRIES.page(&self.db, first, rows)?;
                for (_, case, _) in page.iter().filter(|it| it.2 == Timer::InstructionRecord) {
                    let life = INSTRUCTION_RECORDS.get(&self.db, case)?;
                    if let Some(mut life) = life.filter(|it| !it.state.is_final())
                        && self.retell_instruction(members, case, &mut life, now)?
                    {
                        self.go_on_with(case, life, now)?;
                        self.review_offers(now)?;
                    }
                }
                Ok(next)
            }
            Told::Offers => {
                let (page, next) = OPEN_OFFERS.page(&self.db, first, rows)?;
                page.iter().rev().try_for_each(|key| self.retell_offer(members, key, now))?;
                Ok(next)
            }
            Told::Endings => {
                let (page, next) = UNANSWERED.page(&self.db, first, rows)?;
                page.iter().try_for_each(|case| self.retell_ending(members, case, now))?;
                Ok(next)
            }
        }
    }

    fn is_among(&self, members: &Members, party: &Party) -> bool {
        self.context.directory.host(party).is_ok_and(|it| members.contains(&it))
    }

    /// For one whose timer moves to an earlier time, which may be behind the walk.
    pub(crate) fn retell_if_under_way(
        &mut self,
        case: &InstructionKey,
        life: &mut InstructionRecord,
        now: Offset,
    ) -> Result<(), StoreError> {
        match RETELLING.get(&self.db, &())?.filter(|it| it.what == Told::Instructions) {
            Some(it) => self.retell_instruction(&it.members, case, life, now).map(drop),
            None => Ok(()),
        }
    }

    /// Returns whether it concerns those members. The caller then saves it.
    fn retell_instruction(
        &mut self,
        members: &Members,
        case @ (party, key): &InstructionKey,
        life: &mut InstructionRecord,
        now: Offset,
    ) -> Result<bool, StoreError> {
        let own = MatchState::own_part(&self.db, case, life.clone())?;
        let mut concerned = own.needed(self.context).into_iter().chain([party]);
        if !concerned.any(|it| self.is_among(members, it)) {
            return Ok(false);
        }
        if life.alleged_at.is_some() {
            life.control.get_or_insert_default().owes_allegement = true;
        }
        // One that is to fail at once makes no other contribution.
        if life.term.retries()
            && [party, &key.submitter].iter().any(|it| self.is_among(members, it))
        {
            life.released = None;
        }
        if life.coordinates.is_some() {
            life.must_recall = true;
            self.repeat_time_limit(case)?;
            self.change_consent(case, |it| it.is_unanimous = false)?;
            self.pass_on_cancellation(case, life, &life.waiting_for, now)?;
        }
        Ok(true)
    }

    fn retell_offer(
        &mut self,
        members: &Members,
        key: &OfferKey,
        now: Offset,
    ) -> Result<(), StoreError> {
        let Some(record) = OFFERS.get(&self.db, key)? else {
            return self.drop_if_void(key, now).map(drop);
        };
        if !self.is_among(members, &record.offer.terms.counterparty) {
            return Ok(());
        }
        self.update_offer(key, now, |_, record| {
            let known = record.disclosure();
            if known.unmatched.is_some() {
                record.allege_at = None;
            } else if known.pairing.is_some() {
                // The counterparty may have any stance on file.
                let is_firm = known.stance == Stance::Firm;
                let stance = if is_firm { Stance::AsksToCancel } else { Stance::Firm };
                record.told = Disclosure { stance, ..known };
            }
            Ok(())
        })
    }

    /// For a case that has ended without a trade. Once its time is over, whoever still waits for it has asked again.
    fn retell_ending(
        &mut self,
        members: &Members,
        case: &InstructionKey,
        now: Offset,
    ) -> Result<(), StoreError> {
        let mut named = UNANSWERED.get(&self.db, case)?.unwrap_or_default();
        named.retain(|it| self.is_among(members, it) && !self.context.hosts(it));
        let life = named.first().map(|_| INSTRUCTION_RECORDS.get(&self.db, case));
        let Some(life) = life.transpose()?.flatten() else { return Ok(()) };
        match life.state {
            InstructionState::Cancelled if now < life.term.end() => {
                self.owe_cancellation(case, life.term, &named)
            }
            InstructionState::Expired | InstructionState::OVERLOADED => {
                let first = life.control.and_then(|it| it.first_deadline).unwrap_or_default();
                let until = first.max(life.term.end());
                named.iter().for_each(|to| self.owe_expiry(case, to, until, now));
            }
            _ => {}
        }
        Ok(())
    }
}

/// It is of no party.
fn timer_at(at: Offset) -> Expiry {
    timer(at, &"retelling".parse().expect("it is well spelt"), Timer::Retelling)
}
