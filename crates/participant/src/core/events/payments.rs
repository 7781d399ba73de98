//! The instructions that pay an event, which the cores of its issuer and of each holder file by themselves.
//!
//! **Invariant: an event pays each line of the register at most once.** Each page is filed once, and begins where the
//! last one ended. A line has one open instruction, and gets another, for what is still owed, only when that has ended.
//!
//! **Invariant: a holder's node takes nothing on the issuer's word but a credit.** It makes the legs itself, and those of
//! a redemption only from the maturity that governance has listed, and only if they pay some cash.

use std::time::Duration;

use ledger::{
    Account, Amount, Controls, Entitlement, Event, EventKey, EventKind, EventSums, Instruction,
    InstructionState, Offset, Party, PaymentId, Payout, Rate, SubAccount, Term, TradeId, TradeKey,
};
use store::StoreError;

use crate::core::Step;
use crate::events;
use crate::notice::Rider;
use crate::state::schema::{
    EVENT_PAYMENTS, EVENT_SUMS, EVENTS, EventPayment, EventRecord, HOLDINGS, INSTRUCTION_RECORDS,
    InstructionKey, MATURITIES, OWN_EVENTS, OwnEvent, RegisterPlace, UNFILED_EVENTS,
};

/// A payment has no deadline.
const NEVER: Offset = ledger::Obligation::NEVER;
/// After a payment of the last round has failed. A holder's node could otherwise have the issuer's use up ids and quota.
const PAUSE: Duration = Duration::from_secs(600);

impl Step<'_> {
    pub(super) fn file_page(
        &mut self,
        key: &EventKey,
        number: u64,
        (lines, next): (&[Entitlement], &Option<RegisterPlace>),
        now: Offset,
    ) -> Result<(), StoreError> {
        let known = EVENTS.get(&self.db, key)?.zip(OWN_EVENTS.get(&self.db, key)?);
        let Some((record, mut own)) = known else { return Ok(()) };
        let (event, unfiled) = (&record.event, (record.event.payout.pay_from, key.clone()));
        if number != own.pages
            || now < event.payout.pay_from
            || self.context.was_resumed_after(own.given_at)
            || UNFILED_EVENTS.get(&self.db, &unfiled)?.is_none()
        {
            return Ok(());
        }
        let mut owed = Vec::new();
        for line in lines {
            let id = PaymentId::of(hash(&own, &(line.account(), &line.lot)), 1);
            owed.extend(self.file_payment((&record, &own), line, (id, 1, None), now)?);
        }
        self.change_sums(&key.issuer, key, |sums| owed.iter().for_each(|it| owe(sums, event, it)))?;
        (own.pages, own.next) = (number + 1, next.clone());
        if next.is_none() {
            own.filed_at = Some(now);
            UNFILED_EVENTS.delete(&mut self.db, &unfiled);
        }
        OWN_EVENTS.put(&mut self.db, key, &own);
        self.instructions.registers.wake();
        Ok(())
    }

    /// Files the issuer's side, and its coordination, under that id and round, and after any pause. Returns what is owed.
    pub(crate) fn file_payment(
        &mut self,
        (record @ EventRecord { event, .. }, own): (&EventRecord, &OwnEvent),
        line: &Entitlement,
        (id, round, paused_until): (TradeId, u8, Option<Offset>),
        now: Offset,
    ) -> Result<Option<Entitlement>, StoreError> {
        let owed = match self.context.is_revised() {
            true => events::still_owed(&self.db, record, line)?,
            false => Some(line.clone()),
        };
        let (Some(line), issuer) = (owed, &event.key.issuer) else { return Ok(None) };
        let case = (issuer.clone(), TradeKey { submitter: issuer.clone(), id });
        if let Some((side, mut controls)) =
            self.link_payment(case, event, (&own.account, &line), round)?
        {
            controls.settle_from = controls.settle_from.max(paused_until);
            let rider =
                Rider { sides: [issuer.clone(), line.holder.clone()].into(), netting: false };
            self.file_both_roles(&side, &rider, NEVER, (controls, None), now)?;
        }
        Ok(Some(line))
    }

    /// Files a holder's side. It checks no coupon's amount, since no vote may read history.
    pub(super) fn accept_payment(
        &mut self,
        event: &Event,
        key: &TradeKey,
        (payer, line): (&Option<SubAccount>, &Entitlement),
        now: Offset,
    ) -> Result<(), StoreError> {
        let Event { key: EventKey { issuer, .. }, kind, instrument, payout } = event;
        let holding = Account::named(line.account(), instrument.clone());
        let is_due = self.context.hosts(&line.holder)
            && line.holder != *issuer
            && key.submitter == *issuer
            && PaymentId::is(&key.id)
            && payout.pay_from <= now
            && HOLDINGS.get_early(&self.db, &holding)?.is_some()
            && match kind {
                EventKind::Coupon => self.context.is_cash(&payout.currency),
                EventKind::Redemption => {
                    MATURITIES.get(&self.db, instrument)?.is_some_and(|it| *payout == it.into())
                }
            };
        if !is_due {
            return Ok(());
        }
        let record = self.learn_event(event, now)?;
        if record.event != *event || record.cancelled_at.is_some() {
            return Ok(());
        }
        let case = (line.holder.clone(), key.clone());
        let Some((side, controls)) = self.link_payment(case, event, (payer, line), 1)? else {
            return Ok(());
        };
        self.change_sums(&line.holder, &event.key, |sums| owe(sums, event, line))?;
        self.file_instruction(&side, Term::SettleBy(NEVER), controls, None, now)
    }

    /// Returns the instruction to file, unless its id has been used or it would pay nothing.
    fn link_payment(
        &mut self,
        case: InstructionKey,
        event: &Event,
        (payer, line): (&Option<SubAccount>, &Entitlement),
        round: u8,
    ) -> Result<Option<(Instruction, Controls)>, StoreError> {
        // With a date, a payment keeps to the calendar's hours.
        let mut controls =
            Controls { settle_from: Some(event.payout.pay_from), ..Controls::default() };
        let part = event.instalment(line);
        let legs = match Amount::new(part.quantity) {
            _ if !self.context.is_revised() => event.legs(payer, line),
            _ if event.payout.rate.of(line.quantity) == 0 => None,
            // A lot goes whole, and no account could take this one's price. It stays open, and so shows what is owed.
            Ok(denominator) if event.exceeds_a_leg(&part) => {
                controls.is_held = true;
                let rate = Rate { numerator: Amount::MAX, denominator };
                Event { payout: Payout { rate, ..event.payout.clone() }, ..event.clone() }
                    .legs(payer, line)
            }
            _ => event.legs(payer, &part),
        };
        let Some(legs) = legs else { return Ok(None) };
        if !self.is_unused(&case)? {
            return Ok(None);
        }
        let payment = EventPayment { event: event.key.id.clone(), line: line.clone(), round };
        EVENT_PAYMENTS.insert(&mut self.db, &case, &payment);
        Ok(Some((Instruction { party: case.0, key: case.1, legs, sides: None }, controls)))
    }

    /// An instruction has ended. If it was a payment and has left anything owed, the issuer's node files the next.
    pub(crate) fn end_payment(
        &mut self,
        case @ (party, trade): &InstructionKey,
        now: Offset,
    ) -> Result<(), StoreError> {
        let Some(EventPayment { event, line, round }) = events::payment(&self.db, case)? else {
            return Ok(());
        };
        let key = EventKey { issuer: trade.submitter.clone(), id: event };
        let known = INSTRUCTION_RECORDS.get(&self.db, case)?.zip(EVENTS.get(&self.db, &key)?);
        let (life, record) =
            known.ok_or(StoreError::Damaged("a payment's rows are gone".into()))?;
        EVENT_PAYMENTS.delete(&mut self.db, case);
        let (event, has_settled) = (&record.event, life.state == InstructionState::Settled);
        let paid_for = if has_settled { event.instalment(&line).quantity } else { 0 };
        let rest = Entitlement { quantity: line.quantity - paid_for, ..line };
        let mut owed = None;
        if *party == key.issuer && rest.quantity > 0 {
            owed = self.file_next_payment(&record, &rest, (&trade.id, round, has_settled), now)?;
        }
        if has_settled && record.cancelled_at.is_some() {
            // Another redemption may have taken this one's place.
            self.instructions.registers.review_payments();
        }
        // The rest counts again with the next instruction.
        self.change_sums(party, &key, |sums| {
            sums.paid += event.payout.rate.of(paid_for);
            sums.due = sums.due.saturating_sub(event.payout.rate.of(rest.quantity));
            (sums.payments, sums.unpaid) =
                (sums.payments - u64::from(!has_settled), sums.unpaid - 1);
            owed.iter().for_each(|it| owe(sums, event, it));
        })
    }

    /// It follows the payment with that id and round. After the last round, each id is a hash of the one before.
    fn file_next_payment(
        &mut self,
        record: &EventRecord,
        rest: &Entitlement,
        (id, round, has_settled): (&TradeId, u8, bool),
        now: Offset,
    ) -> Result<Option<Entitlement>, StoreError> {
        let own = OWN_EVENTS.get(&self.db, &record.event.key)?;
        let own = own.ok_or(StoreError::Damaged("an event is gone".into()))?;
        let (hash, round, paused_until) = match round.checked_add(1) {
            Some(next) => (hash(&own, &(rest.account(), &rest.lot)), next, None),
            None if !self.context.is_revised() => return Ok(Some(rest.clone())),
            None => (hash(&own, &(id, round)), round, (!has_settled).then(|| now.plus(PAUSE))),
        };
        self.file_payment(
            (record, &own),
            rest,
            (PaymentId::of(hash, round), round, paused_until),
            now,
        )
    }

    fn change_sums(
        &mut self,
        party: &Party,
        event: &EventKey,
        change: impl FnOnce(&mut EventSums),
    ) -> Result<(), StoreError> {
        let row = (party.clone(), event.clone());
        let mut sums = EVENT_SUMS.get(&self.db, &row)?.unwrap_or_default();
        change(&mut sums);
        EVENT_SUMS.put(&mut self.db, &row, &sums);
        Ok(())
    }
}

fn owe(sums: &mut EventSums, event: &Event, line: &Entitlement) {
    sums.due = sums.due.saturating_add(event.payout.rate.of(line.quantity));
    (sums.payments, sums.unpaid) = (sums.payments + 1, sums.unpaid + 1);
}

/// Under the event's secret, so that an id tells nobody else whose it is.
pub(crate) fn hash(own: &OwnEvent, subject: &impl serde::Serialize) -> [u8; 12] {
    let mut hash = blake3::Hasher::new();
    hash.update(&own.secret.0).update(&commit::codec::encode(subject));
    *hash.finalize().as_bytes().first_chunk().expect("it has 32 bytes")
}
