//! The messages about events: an issuer's calls, what it tells the other participants, and the pages of a register.

use std::time::Duration;

use base::Bound;
use ledger::{
    Account, AccountName, Entitlement, Event, EventKey, EventKind, Instruction, NewEvent, Offset,
};
use store::StoreError;
use stream::{MemberId, Submission};

use crate::Notice;
use crate::event_notice::{EventChange, EventNotice};
use crate::events::{self, Ruling};
use crate::snapshot::{Answer, LedgerSnapshot};
use crate::state::pool;
use crate::state::schema::{
    EVENT_PAYMENTS, EVENTS, EventRecord, HOLDERS, HOLDINGS, InstructionKey, LAST_EVENT_CHANGE,
    LOTS, OWN_EVENT_CHANGES, OWN_EVENTS, OWN_REOPENINGS, OwnEvent, PENDING_REQUESTS, RegisterPlace,
    TOLD_EVENTS, oldest_possible,
};

/// Accounts and lots that one page reads, whether or not they are owed anything. The core files a page in one step.
const PAGE: Bound = Bound::window(256, 1);
/// A notice ends with the row that gives it this many. Its reader notes them in one step.
const REOPENINGS: usize = 256;

impl LedgerSnapshot<'_> {
    /// Whether the event is as the call asks. It fails as the core would now refuse the call.
    pub(crate) fn is_event_changed(&self, change: &EventChange, history: Duration) -> Answer<bool> {
        self.check_hosts(&change.key().issuer)?;
        let ruling = events::judge(self.db, self.context, change, history, self.offset)?;
        if let (Ruling::Announce(..), EventChange::Announce(NewEvent { coupon: Some(it), .. })) =
            (&ruling, change)
        {
            self.check_keeps(it.record_at)?;
        }
        Ok(matches!(ruling, Ruling::Met))
    }

    fn check_keeps(&self, record_at: Offset) -> Answer<()> {
        match self.horizon()? {
            horizon if record_at < horizon => Err(self.context.history_pruned(horizon).into()),
            _ => Ok(()),
        }
    }

    /// It needs no other node's room, and no quota holds a cancellation back.
    pub(crate) fn event_change(
        &self,
        change: &EventChange,
        history: Duration,
        nonce: u64,
    ) -> Answer<Submission> {
        let secret = self.dedup_key(&("payments", change.key()));
        let notice = EventNotice::Change { change: change.clone(), history, secret, nonce };
        let sent = self.note_to_self(
            notice.into(),
            &("event", nonce, self.offset),
            self.default_expiry(),
        )?;
        Ok(if matches!(change, EventChange::Cancel(_)) { sent.urgent() } else { sent })
    }

    /// The participants that have yet to be told of this node's changes up to that offset, each with how far it has been.
    pub(crate) fn untold_of_events(&self, through: Offset) -> Answer<Vec<(MemberId, Offset)>> {
        let (members, mut untold) = (&self.context.keyring.roster().members, Vec::new());
        for (member, _) in members.range(MemberId::FIRST_PARTICIPANT..) {
            let told = TOLD_EVENTS.get(self.db, member)?.unwrap_or_default();
            untold.extend(
                (*member != self.context.me() && told < through).then_some((*member, told)),
            );
        }
        Ok(untold)
    }

    /// Each member is told by itself, so one that has no room keeps nothing from the others.
    pub(crate) fn tell_events(&self) -> Answer<Vec<Submission>> {
        let Some(last) = LAST_EVENT_CHANGE.get(self.db, &())? else {
            return Ok(Vec::new());
        };
        let mut submissions = Vec::new();
        for (member, told) in self.untold_of_events(last)? {
            let (first, mut events) = (Offset(told.0 + 1), Vec::new());
            let (mut through, mut reopened) = (last, Vec::new());
            for row in OWN_REOPENINGS.between(self.db, &first, &last) {
                let (at, row) = row?;
                reopened.extend(row);
                if reopened.len() >= REOPENINGS {
                    through = at;
                    break;
                }
            }
            for row in OWN_EVENT_CHANGES.between(self.db, &first, &through) {
                let (at, key) = row?;
                let record = self.own_event(&key)?.0;
                events.push((record.event, record.cancelled_at.is_some()));
                if events.len() == EventNotice::MAX_ANNOUNCED {
                    through = at;
                    reopened.retain(|it| it.at <= at);
                    break;
                }
            }
            let mut notices = vec![(member, EventNotice::Announced(events).into())];
            if !reopened.is_empty() {
                notices.push((member, EventNotice::Reopened(reopened).into()));
            }
            notices.push((self.context.me(), EventNotice::Told { member, through }.into()));
            submissions.push(self.notices(notices, &("events", member, through), Offset::MAX)?);
        }
        Ok(submissions)
    }

    fn own_event(&self, key: &EventKey) -> Result<(EventRecord, OwnEvent), StoreError> {
        let rows = EVENTS.get(self.db, key)?.zip(OWN_EVENTS.get(self.db, key)?);
        rows.ok_or_else(|| StoreError::Damaged("an event is gone".into()))
    }

    /// What goes ahead of the allegement of an issuer's `side`, if that is a payment.
    pub(crate) fn payment_notice(&self, side: &Instruction) -> Answer<Option<(MemberId, Notice)>> {
        let payment = events::payment(self.db, &(side.party.clone(), side.key.clone()))?;
        let Some(payment) = payment.filter(|_| side.party == side.key.submitter) else {
            return Ok(None);
        };
        let (record, own) =
            self.own_event(&EventKey { issuer: side.party.clone(), id: payment.event })?;
        let (host, line) = (self.context.directory.host(&payment.line.holder)?, payment.line);
        let (event, key) = (record.event, side.key.clone());
        Ok(Some((host, EventNotice::Payment { event, key, payer: own.account, line }.into())))
    }

    /// For an event whose `pay_from` has come. It is `None` while that is frozen, or its register may yet change.
    pub(crate) fn next_page_of_register(&self, key: &EventKey) -> Answer<Option<Submission>> {
        let (record, own) = self.own_event(key)?;
        if self.context.was_resumed_after(own.given_at)
            || own.pages == 0 && self.awaits_earlier_trades(&record)?
        {
            return Ok(None);
        }
        let (lines, next) = self.register_page(&record.event, own.next)?;
        let page = EventNotice::Page { key: key.clone(), number: own.pages, lines, next };
        let subject = ("register", key, own.pages, own.given_at);
        Ok(Some(self.note_to_self(page.into(), &subject, Offset::MAX)?))
    }

    /// Reads a page of the open payments, if an issuer here has ever had something to tell. Returns the notice that ends those of
    /// them which are void, and where the next page begins.
    pub(crate) fn void_payments(
        &self,
        first: Option<&InstructionKey>,
    ) -> Answer<(Option<Submission>, Option<InstructionKey>)> {
        if LAST_EVENT_CHANGE.get(self.db, &())?.is_none() {
            return Ok((None, None));
        }
        let (mut rows, mut void) = (EVENT_PAYMENTS.resume(self.db, &(), first), Vec::new());
        for row in rows.by_ref().take(PAGE.get()) {
            let (case, payment) = row?;
            void.extend(events::is_void(self.db, &case, payment)?.then_some(case.1));
        }
        let next = rows.next().transpose()?.map(|it| it.0);
        if void.is_empty() {
            return Ok((None, next));
        }
        let (notice, subject) = (EventNotice::Void(void).into(), ("void", first, self.offset));
        Ok((Some(self.note_to_self(notice, &subject, self.default_expiry())?), next))
    }

    fn awaits_earlier_trades(
        &self,
        EventRecord { event, announced_at, .. }: &EventRecord,
    ) -> Answer<bool> {
        let (oldest, last) =
            (oldest_possible(self.db, self.offset)?, event.payout.pay_from.max(*announced_at));
        if event.kind == EventKind::Redemption && oldest <= last {
            for row in PENDING_REQUESTS.between(self.db, &oldest, &last) {
                if row?.1.legs_that_may_commit().any(|leg| leg.instrument == event.instrument) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// A coupon goes by each account's whole position at `record_at`. A redemption goes by what is there now, lot by lot.
    pub(crate) fn register_page(
        &self,
        Event { key, kind, instrument, payout }: &Event,
        first: Option<RegisterPlace>,
    ) -> Answer<(Vec<Entitlement>, Option<RegisterPlace>)> {
        if *kind == EventKind::Coupon {
            // What this replica keeps only for its twin will do.
            Self { own_horizon: Offset::ZERO, ..*self }.check_keeps(payout.record_at)?;
        }
        let start = first.as_ref().map(|it| AccountName::new(&it.holder, &it.sub_account));
        let start = start.map(|name| (instrument.clone(), name));
        let (mut first_lot, mut room) = (first.and_then(|it| it.lot), 0..PAGE.get());
        let mut lines = Vec::new();
        for row in HOLDERS.resume(self.db, instrument, start.as_ref()) {
            let ((_, name), ()) = row?;
            let account = Account::named(name.clone(), instrument.clone());
            let AccountName { party: holder, sub_account } = name;
            let place = |lot| RegisterPlace {
                holder: holder.clone(),
                sub_account: sub_account.clone(),
                lot,
            };
            // Only a node that approves what it should not can hold more than fits.
            let line = |quantity: u128, lot| Entitlement {
                holder: holder.clone(),
                sub_account: sub_account.clone(),
                quantity: quantity.try_into().unwrap_or(u64::MAX),
                lot,
            };
            let first_lot = first_lot.take();
            if first_lot.is_none() && room.next().is_none() {
                return Ok((lines, Some(place(None))));
            }
            if holder == key.issuer {
                continue;
            }
            let now = HOLDINGS.get(self.db, &account)?.unwrap_or_default();
            if *kind == EventKind::Coupon {
                let then = pool::holding_at(self.db, &account, now, payout.record_at)?;
                let line = line(then.pooled.amount + then.lots.amount, None);
                lines.extend(Some(line).filter(|it| payout.rate.of(it.quantity) > 0));
                continue;
            }
            if first_lot.is_none() && now.pooled.amount > 0 {
                lines.push(line(now.pooled.amount, None));
            }
            if now.lots.contracts > 0 {
                let first_lot = first_lot.map(|it| (account.clone(), it));
                for row in LOTS.resume(self.db, &account, first_lot.as_ref()) {
                    let ((_, name), lot) = row?;
                    if room.next().is_none() {
                        return Ok((lines, Some(place(Some(name)))));
                    }
                    lines.push(line(lot.amount.into(), Some(name)));
                }
            }
        }
        Ok((lines, None))
    }
}
