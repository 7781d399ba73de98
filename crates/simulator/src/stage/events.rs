//! Coupons and redemptions on the stage, in few words.

use std::time::Duration;

use ledger::{EventKey, EventStatus, InstrumentKind, Maturity, NewEvent, Offset, Payout, Problem};
use participant::{ChangeEvent, EventChange, PendingCommand, Poll};
use seal::{Change, Listing};

use super::Stage;
use super::business::{parse, party};

/// As in `registrar/c1`: the issuer, and its id.
pub fn event_key(text: &str) -> EventKey {
    let (issuer, id) = text.split_once('/').expect("an event is named ISSUER/ID");
    EventKey { issuer: party(issuer), id: parse(id) }
}

pub fn redemption(name: &str, instrument: &str) -> NewEvent {
    NewEvent { key: event_key(name), instrument: parse(instrument), account: None, coupon: None }
}

/// It pays `EUR`.
pub fn coupon(
    name: &str,
    instrument: &str,
    rate: &str,
    [record_at, pay_from]: [Offset; 2],
) -> NewEvent {
    let payout = Payout { currency: parse("EUR"), rate: parse(rate), record_at, pay_from };
    NewEvent { coupon: Some(payout), ..redemption(name, instrument) }
}

impl Stage {
    /// The stage's own instruments are all listed as cash.
    pub fn list_bond(&mut self, name: &str, issuer: &str) {
        let listing = Listing { kind: InstrumentKind::Bond, issuer: party(issuer) };
        self.govern(&Change::AddInstrument { instrument: parse(name), listing })
            .expect("it is new");
    }

    /// It is repaid in `EUR`.
    pub fn set_maturity(
        &mut self,
        instrument: &str,
        at: Offset,
        price: &str,
    ) -> Result<(), Problem> {
        let maturity = Maturity { at, currency: parse("EUR"), price: parse(price) };
        self.govern(&Change::SetMaturity { instrument: parse(instrument), maturity })
    }

    pub fn announce(&mut self, event: &NewEvent) -> Result<EventStatus, Problem> {
        self.change_event(EventChange::Announce(event.clone()))
    }

    pub fn cancel_event(&mut self, name: &str) -> Result<EventStatus, Problem> {
        self.change_event(EventChange::Cancel(event_key(name)))
    }

    /// Time passes until the call has its answer.
    fn change_event(&mut self, change: EventChange) -> Result<EventStatus, Problem> {
        let host = self.host(&change.key().issuer);
        let mut call = PendingCommand::new(ChangeEvent::new(change, Duration::MAX), Duration::ZERO);
        loop {
            if let Poll::Ready(status) = self.poll(host, &mut call)? {
                return Ok(status);
            }
            self.pass_to(self.now().plus(Duration::from_millis(10)));
        }
    }

    pub fn event(&self, asker: &str, name: &str) -> Result<EventStatus, Problem> {
        self.ask(&party(asker), |snapshot| snapshot.event(&party(asker), &event_key(name)))
    }
}
