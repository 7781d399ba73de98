//! The instructions that pay an event, which the cores of its issuer and of each holder file by themselves.
//!
//! **Invariant: an event pays each line of the register at most once.** Each page is filed once, and begins where the
//! last one ended. A line has one open instruction, and gets another only when that has ended without settling.
//!
//! **Invariant: a holder's node takes nothing on the issuer's word but a credit.** It makes the legs itself, and those of
//! a redemption only from the maturity that governance has listed.

use ledger::{
    Account, Controls, Entitlement, Event, EventKey, EventKind, EventSums, Instruction,
    InstructionState, Leg, Offset, Party, PaymentId, SubAccount, Term, TradeKey,
};
use store::StoreError;

use crate::core::Step;
use crate::notice::Rider;
use crate::state::schema::{
    EVENT_PAYMENTS, EVENT_SUMS, EVENTS, EventPayment, HOLDINGS, INSTRUCTION_RECORDS,
    InstructionKey, MATURITIES, OWN_EVENTS, OwnEvent, RegisterPlace, UNFILED_EVENTS,
};

/// A payment has no deadline.
const NEVER: Offset = ledger::Obligation::NEVER;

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
        for line in lines {
            self.file_payment(event, &own, line, 1, now)?;
        }
        self.change_sums(&key.issuer, key, |sums| {
            lines.iter().for_each(|it| owe(sums, event, it))
        })?;
        (own.pages, own.next) = (number + 1, next.clone());
        if next.is_none() {
            own.filed_at = Some(now);
            UNFILED_EVENTS.delete(&mut self.db, &unfiled);
        }
        OWN_EVENTS.put(&mut self.db, key, &own);
        self.instructions.registers.wake();
        Ok(())
    }

    /// Files the issuer's side, and its coordination. A line that no leg can hold stays unpaid.
    fn file_payment(
        &mut self,
        event: &Event,
        own: &OwnEvent,
        line: &Entitlement,
        round: u8,
        now: Offset,
    ) -> Result<(), StoreError> {
        let (issuer, mut hash) = (&event.key.issuer, blake3::Hasher::new());
        hash.update(&own.secret.0).update(&commit::codec::encode(&(line.account(), &line.lot)));
        let hash = *hash.finalize().as_bytes().first_chunk().expect("it has 32 bytes");
        let key = TradeKey { submitter: issuer.clone(), id: PaymentId::of(hash, round) };
        let payment = EventPayment { event: event.key.id.clone(), line: line.clone(), round };
        let legs = event.legs(&own.account, line);
        let Some(side) = self.link_payment((issuer.clone(), key), legs, &payment)? else {
            return Ok(());
        };
        let rider = Rider { sides: [issuer.clone(), line.holder.clone()].into(), netting: false };
        self.file_both_roles(&side, &rider, NEVER, (controls(event), None), now)
    }

    /// Files a holder's side. It checks no coupon's amount, since no vote may read history.
    pub(super) fn accept_payment(
        &mut self,
        event: &Event,
        key: &TradeKey,
        (payer, line): (&Option<SubAccount>, &Entitlement),
        now: Offset,
    ) -> Result<(), StoreError> {
        let Event { key: EventKey { issuer, id }, kind, instrument, payout } = event;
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
        let legs = event.legs(payer, line);
        let legs = legs.filter(|_| record.event == *event && record.cancelled_at.is_none());
        let payment = EventPayment { event: id.clone(), line: line.clone(), round: 1 };
        let case = (line.holder.clone(), key.clone());
        let Some(side) = self.link_payment(case, legs, &payment)? else { return Ok(()) };
        self.change_sums(&line.holder, &event.key, |sums| owe(sums, event, line))?;
        self.file_instruction(&side, Term::SettleBy(NEVER), controls(event), None, now)
    }

    /// Returns the instruction to file, unless its id has been used.
    fn link_payment(
        &mut self,
        case: InstructionKey,
        legs: Option<Vec<Leg>>,
        payment: &EventPayment,
    ) -> Result<Option<Instruction>, StoreError> {
        let Some(legs) = legs else { return Ok(None) };
        if !self.is_unused(&case)? {
            return Ok(None);
        }
        EVENT_PAYMENTS.insert(&mut self.db, &case, payment);
        Ok(Some(Instruction { party: case.0, key: case.1, legs, sides: None }))
    }

    /// An instruction has ended. If it was a payment and has not settled, the issuer's node files the next.
    pub(crate) fn end_payment(
        &mut self,
        case @ (party, trade): &InstructionKey,
        now: Offset,
    ) -> Result<(), StoreError> {
        let Some(EventPayment { event, line, round }) = crate::events::payment(&self.db, case)?
        else {
            return Ok(());
        };
        let key = EventKey { issuer: trade.submitter.clone(), id: event };
        let known = INSTRUCTION_RECORDS.get(&self.db, case)?.zip(EVENTS.get(&self.db, &key)?);
        let (life, record) =
            known.ok_or(StoreError::Damaged("a payment's rows are gone".into()))?;
        EVENT_PAYMENTS.delete(&mut self.db, case);
        let cash = record.event.payout.rate.of(line.quantity);
        if life.state == InstructionState::Settled {
            return self.change_sums(party, &key, |sums| {
                (sums.paid, sums.unpaid) = (sums.paid + cash, sums.unpaid - 1);
            });
        }
        if *party != key.issuer {
            // It counts again with the next instruction.
            return self.change_sums(party, &key, |sums| {
                sums.due = sums.due.saturating_sub(cash);
                (sums.payments, sums.unpaid) = (sums.payments - 1, sums.unpaid - 1);
            });
        }
        // A holder's node could otherwise have the issuer's use up ids and quota without end.
        match OWN_EVENTS.get(&self.db, &key)?.zip(round.checked_add(1)) {
            Some((own, round)) => self.file_payment(&record.event, &own, &line, round, now),
            None => Ok(()),
        }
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

/// With a date, a payment keeps to the calendar's hours.
fn controls(event: &Event) -> Controls {
    Controls { settle_from: Some(event.payout.pay_from), ..Controls::default() }
}
