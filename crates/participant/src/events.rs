//! The rules of corporate actions. The core and the calls both ask here, and read only rows that the log changes.
//!
//! An event moves nothing by itself. It files one ordinary instruction for each line of the register, at both sides' nodes.
//!
//! **Invariant: no payment that is sequenced after a cancellation commits.** That is taken only before `pay_from`, and a
//! page of the register only from then on. After a resumption it is also taken if no page has been. An event that a
//! thief may have announced can be cancelled while anything is unpaid, and its issuer's node then approves no more.
//!
//! **Invariant: after a resumption, an event pays nothing until its issuer announces it again.** The lost history may have
//! had its cancellation. No payment commits without the issuer's node, which compares two offsets.
//!
//! **Invariant: no transfer or issue that is sequenced from an instrument's maturity on commits.** So no holding grows
//! once the trades from before that are decided. One that is redeemed apart makes its payment [void](is_void).

use std::time::Duration;

use ledger::{
    Account, AccountName, Amount, Code, Entitlement, Event, EventKey, EventKind, Instrument, Leg,
    LegKind, NewEvent, Offset, PaymentId, Payout, Problem,
};
use store::{Read, StoreError};

use crate::event_notice::EventChange;
use crate::state::schema::{
    CLOSED_EVENT_IDS, EVENT_PAYMENTS, EVENT_SUMS, EVENTS, EventPayment, EventRecord,
    InstructionKey, LocalTrade, MATURITIES, OWN_EVENTS, OwnEvent, REDEMPTIONS, Resource,
};
use crate::{CallError, Context, accounts};

/// The instruments of these legs that can no longer be transferred or issued at that offset.
/// Until the ledger's first maturity, that costs one comparison.
#[inline]
pub fn matured<'a>(
    db: &dyn Read,
    context: &Context,
    legs: impl Iterator<Item = &'a Leg>,
    at: Offset,
) -> Result<Vec<Instrument>, StoreError> {
    let mut found = Vec::new();
    if context.first_maturity <= at {
        for Leg { instrument, .. } in legs.filter(|it| it.kind != LegKind::Redeem) {
            if !found.contains(instrument)
                && !context.is_cash(instrument)
                && MATURITIES.get(db, instrument)?.is_some_and(|it| it.at <= at)
            {
                found.push(instrument.clone());
            }
        }
    }
    Ok(found)
}

/// What an open instruction pays, if an event has filed it. Any other costs no read.
#[inline]
pub fn payment(db: &dyn Read, case: &InstructionKey) -> Result<Option<EventPayment>, StoreError> {
    if PaymentId::is(&case.1.id) { EVENT_PAYMENTS.get(db, case) } else { Ok(None) }
}

/// Whether a resumption or a cancellation has stopped a payment. Only its issuer's side is, since no holder has given anything.
pub fn is_frozen(
    db: &dyn Read,
    context: &Context,
    (party, key): &InstructionKey,
    payment: EventPayment,
) -> Result<bool, StoreError> {
    let event = EventKey { issuer: party.clone(), id: payment.event };
    Ok(*party == key.submitter && is_stopped(db, context, &event)?)
}

/// The same for all payments of an event whose issuer is here.
pub fn is_stopped(db: &dyn Read, context: &Context, event: &EventKey) -> Result<bool, StoreError> {
    Ok(OWN_EVENTS.get(db, event)?.is_some_and(|it| context.was_resumed_after(it.given_at))
        || EVENTS.get(db, event)?.is_some_and(|it| it.cancelled_at.is_some()))
}

/// Whether it is a payment that takes a holding and has no cash. Format 7 filed those, and some may still be open.
#[inline]
pub fn takes_for_nothing(context: &Context, trade: &LocalTrade) -> bool {
    PaymentId::is(&trade.key.id)
        && context.is_revised()
        && trade.legs().any(|it| it.kind == LegKind::Redeem && context.hosts(&it.sender))
        && trade.legs().all(|it| it.kind == LegKind::Redeem)
}

/// What the issuer here still has to pay for, of a line of its register. It is `None` if that comes to no cash.
pub fn still_owed(
    db: &dyn Read,
    EventRecord { event, cancelled_at, .. }: &EventRecord,
    line: &Entitlement,
) -> Result<Option<Entitlement>, StoreError> {
    let account = || Account::named(line.account(), event.instrument.clone());
    let held = match (event.kind, &line.lot, Amount::new(line.quantity)) {
        _ if cancelled_at.is_some() => 0,
        (EventKind::Coupon, ..) => line.quantity.into(),
        (_, Some(lot), Ok(size)) => {
            Resource::Lot(account(), lot.clone(), size).stored_supply(db)? * u128::from(size)
        }
        _ => Resource::Funds(account()).stored_supply(db)?,
    };
    let quantity = held.try_into().unwrap_or(u64::MAX).min(line.quantity);
    Ok((event.payout.rate.of(quantity) > 0).then(|| Entitlement { quantity, ..line.clone() }))
}

/// Whether an open instruction is an issuer's payment of anything else than is [still owed](still_owed).
pub fn is_void(
    db: &dyn Read,
    (party, key): &InstructionKey,
    EventPayment { event, line, .. }: EventPayment,
) -> Result<bool, StoreError> {
    let event = EventKey { issuer: party.clone(), id: event };
    Ok(match EVENTS.get(db, &event)?.filter(|_| *party == key.submitter) {
        Some(record) => still_owed(db, &record, &line)? != Some(line),
        None => false,
    })
}

/// Whether the event has something left to pay, and was announced while keys counted that governance has since replaced.
fn may_be_a_thiefs(
    db: &dyn Read,
    context: &Context,
    (EventRecord { event, announced_at, .. }, own): (&EventRecord, &OwnEvent),
) -> Result<bool, StoreError> {
    let sums = EVENT_SUMS.get(db, &(event.key.issuer.clone(), event.key.clone()))?;
    let mut retired = context.keyring.roster().retired.iter();
    Ok(context.is_revised()
        && retired.any(|it| it.member == context.me() && *announced_at <= it.until)
        && (own.filed_at.is_none() || sums.is_some_and(|it| it.unpaid > 0)))
}

/// What the core does about an issuer's call.
pub enum Ruling {
    /// The event is as the call asks.
    Met,
    /// With the issuer's account that pays.
    Announce(Event, Option<ledger::SubAccount>),
    /// It is announced again after a resumption.
    Thaw(OwnEvent),
    Cancel(EventRecord),
    /// There is no such event, and none may follow the cancellation.
    Close,
}

/// `history` is how much of that the replica which was called keeps.
pub fn judge(
    db: &dyn Read,
    context: &Context,
    change: &EventChange,
    history: Duration,
    now: Offset,
) -> Result<Ruling, CallError> {
    let key = change.key();
    let known = EVENTS.get(db, key)?.zip(OWN_EVENTS.get(db, key)?);
    let is_closed = CLOSED_EVENT_IDS.get(db, key)?.is_some();
    let is_frozen = |own: &OwnEvent| context.was_resumed_after(own.given_at);
    Ok(match (change, known) {
        (EventChange::Announce(_), None) if is_closed => return Err(cancelled(key).into()),
        (EventChange::Announce(new), None) => {
            Ruling::Announce(admit(db, context, new, history, now)?, new.account.clone())
        }
        (EventChange::Announce(new), Some((EventRecord { event, cancelled_at, .. }, own))) => {
            let is_repeat = (new.kind(), &new.instrument, &new.account)
                == (event.kind, &event.instrument, &own.account)
                && new.coupon.iter().all(|it| *it == event.payout);
            match cancelled_at {
                _ if !is_repeat => return Err(other_terms(key).into()),
                Some(_) => return Err(cancelled(key).into()),
                None if is_frozen(&own) => Ruling::Thaw(own),
                None => Ruling::Met,
            }
        }
        (EventChange::Cancel(_), None) if is_closed => return Err(unknown(key).into()),
        (EventChange::Cancel(_), None) => Ruling::Close,
        (EventChange::Cancel(_), Some((record, _))) if record.cancelled_at.is_some() => Ruling::Met,
        (EventChange::Cancel(_), Some((record, own))) => {
            let pay_from = record.event.payout.pay_from;
            if pay_from <= now
                && !(is_frozen(&own) && own.pages == 0)
                && !may_be_a_thiefs(db, context, (&record, &own))?
            {
                let message = format!(
                    "The event {} pays from offset {pay_from}, which has come, so it can no longer be cancelled.",
                    key.id
                );
                return Err(Problem { message, ..Code::TooLate.into() }.into());
            }
            Ruling::Cancel(record)
        }
    })
}

/// The event that a new announcement makes.
fn admit(
    db: &dyn Read,
    context: &Context,
    new: &NewEvent,
    history: Duration,
    now: Offset,
) -> Result<Event, CallError> {
    let NewEvent { key, instrument, account, coupon } = new;
    let invalid = |what: String| CallError::from(Problem::new(Code::InvalidRequest, what));
    new.check()?;
    let issuer = context.directory.issuer(instrument)?;
    if issuer != key.issuer {
        let message =
            format!("{instrument} is issued by {issuer}, which alone announces its events.");
        return Err(Problem { message, ..Code::NotIssuer.into() }.into());
    }
    if accounts::account_state(db, context, &AccountName::new(&issuer, account))?.is_none() {
        return Err(accounts::unknown(&issuer).into());
    }
    let payout = match coupon {
        Some(payout @ Payout { currency, record_at, .. }) => {
            context.directory.issuer(currency)?;
            if !context.is_cash(currency) {
                return Err(invalid(format!("The `currency`, {currency}, is not listed as cash")));
            }
            if record_at.plus(NewEvent::OLDEST_RECORD) < now {
                return Err(invalid(format!("`record_at`, {record_at}, is more than an hour old")));
            }
            // A sweep spares the register only once its store has the event, so none before that may have passed `record_at`.
            if record_at.plus(history) < now {
                return Err(context.history_pruned(now.minus(history)).into());
            }
            payout.clone()
        }
        None => {
            if let Some(other) = REDEMPTIONS.get(db, instrument)? {
                let message = format!("The event {other} redeems {instrument} already.");
                return Err(Problem { message, ..Code::IdConflict.into() }.into());
            }
            let what =
                format!("{instrument} has no maturity, which `govern set-maturity` gives it");
            MATURITIES.get(db, instrument)?.ok_or_else(|| invalid(what))?.into()
        }
    };
    Ok(Event { key: key.clone(), kind: new.kind(), instrument: instrument.clone(), payout })
}

fn other_terms(EventKey { issuer, id }: &EventKey) -> Problem {
    let message = format!(
        "The event {id} of {issuer} has other terms. To retry, give the same ones. To correct it, cancel it and take a new id."
    );
    Problem { message, ..Code::IdConflict.into() }
}

fn cancelled(EventKey { issuer, id }: &EventKey) -> Problem {
    let message =
        format!("The event {id} of {issuer} has been cancelled. Announce under a new id.");
    Problem { message, ..Code::Cancelled.into() }
}

pub fn unknown(EventKey { issuer, id }: &EventKey) -> Problem {
    Problem::new(Code::UnknownEvent, format!("{issuer} has announced no event {id}"))
}
