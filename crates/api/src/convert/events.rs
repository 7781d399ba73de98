//! Corporate actions.

use ledger::{
    Amount, Event, EventKey, EventKind, EventStatus, EventSums, Maturity, NewEvent, Offset, Payout,
    Problem, Rate,
};

use super::{garbled, given_offset, invalid, optional, or_empty, sub_account};
use crate::v1;
use crate::v1::event::Kind;

impl From<Rate> for v1::Rate {
    fn from(rate: Rate) -> Self {
        Self { numerator: rate.numerator.get(), denominator: rate.denominator.get() }
    }
}

fn rate(rate: Option<v1::Rate>) -> Result<Rate, Problem> {
    let v1::Rate { numerator, denominator } = rate.unwrap_or_default();
    Rate::new(numerator, denominator)
}

impl From<&Maturity> for v1::Maturity {
    fn from(Maturity { at, currency, price }: &Maturity) -> Self {
        Self { at: at.0, currency: currency.to_string(), price: Some((*price).into()) }
    }
}

impl TryFrom<v1::Maturity> for Maturity {
    type Error = Problem;

    fn try_from(it: v1::Maturity) -> Result<Self, Problem> {
        Ok(Self { at: Offset(it.at), currency: it.currency.parse()?, price: rate(it.price)? })
    }
}

impl From<EventKind> for Kind {
    fn from(kind: EventKind) -> Self {
        match kind {
            EventKind::Coupon => Self::Coupon,
            EventKind::Redemption => Self::Redemption,
        }
    }
}

impl From<&NewEvent> for v1::AnnounceEventRequest {
    fn from(new @ NewEvent { key, instrument, account, coupon }: &NewEvent) -> Self {
        let coupon = coupon.as_ref();
        Self {
            party: key.issuer.to_string(),
            event_id: key.id.to_string(),
            kind: Kind::from(new.kind()).into(),
            instrument: instrument.to_string(),
            account: ledger::AccountName::new(&key.issuer, account).into(),
            currency: or_empty(coupon.map(|it| &it.currency)),
            rate: coupon.map(|it| it.rate.into()),
            record_at: coupon.map_or(0, |it| it.record_at.0),
            pay_from: coupon.map_or(0, |it| it.pay_from.0),
        }
    }
}

impl TryFrom<&v1::AnnounceEventRequest> for NewEvent {
    type Error = Problem;

    fn try_from(it: &v1::AnnounceEventRequest) -> Result<Self, Problem> {
        let given = [!it.currency.is_empty(), it.rate.is_some(), it.record_at > 0, it.pay_from > 0];
        let coupon = match it.kind() {
            Kind::Coupon if given.contains(&false) => {
                return Err(invalid(
                    "A coupon needs `currency`, `rate`, `record_at` and `pay_from`",
                ));
            }
            Kind::Coupon => Some(Payout {
                currency: it.currency.parse()?,
                rate: rate(it.rate)?,
                record_at: Offset(it.record_at),
                pay_from: Offset(it.pay_from),
            }),
            Kind::Redemption if given.contains(&true) => {
                return Err(invalid(
                    "A redemption pays what governance has listed, and takes no `currency`, `rate`, `record_at` or `pay_from`",
                ));
            }
            Kind::Redemption => None,
            Kind::Unspecified => {
                return Err(invalid("The `kind` is `KIND_COUPON` or `KIND_REDEMPTION`"));
            }
        };
        let key = EventKey { issuer: it.party.parse()?, id: it.event_id.parse()? };
        let account = sub_account("account", &key.issuer, &it.account)?;
        let new = Self { key, instrument: it.instrument.parse()?, account, coupon };
        new.check().map(|()| new)
    }
}

impl From<EventStatus> for v1::Event {
    fn from(status: EventStatus) -> Self {
        let Event { key, kind, instrument, payout } = status.event;
        let shown = |sum: u128| sum.min(Amount::MAX.into()) as u64;
        Self {
            offset: status.offset.0,
            issuer: key.issuer.into(),
            event_id: key.id.into(),
            kind: Kind::from(kind).into(),
            instrument: instrument.into(),
            currency: payout.currency.into(),
            rate: Some(payout.rate.into()),
            record_at: payout.record_at.0,
            pay_from: payout.pay_from.0,
            announced_at: status.announced_at.0,
            cancelled_at: status.cancelled_at.unwrap_or_default().0,
            due: shown(status.sums.due),
            paid: shown(status.sums.paid),
            payments: status.sums.payments,
            unpaid: status.sums.unpaid,
            account: or_empty(status.account),
            filed: status.is_filed,
            frozen: status.is_frozen,
        }
    }
}

impl TryFrom<v1::Event> for EventStatus {
    type Error = Problem;

    fn try_from(it: v1::Event) -> Result<Self, Problem> {
        let kind = match it.kind() {
            Kind::Coupon => EventKind::Coupon,
            Kind::Redemption => EventKind::Redemption,
            Kind::Unspecified => return Err(garbled("kind")),
        };
        let key = EventKey { issuer: it.issuer.parse()?, id: it.event_id.parse()? };
        let payout = Payout {
            currency: it.currency.parse()?,
            rate: rate(it.rate)?,
            record_at: Offset(it.record_at),
            pay_from: Offset(it.pay_from),
        };
        let (due, paid) = (it.due.into(), it.paid.into());
        Ok(Self {
            offset: Offset(it.offset),
            event: Event { key, kind, instrument: it.instrument.parse()?, payout },
            announced_at: Offset(it.announced_at),
            cancelled_at: given_offset(it.cancelled_at),
            sums: EventSums { due, paid, payments: it.payments, unpaid: it.unpaid },
            account: optional(&it.account)?,
            is_filed: it.filed,
            is_frozen: it.frozen,
        })
    }
}
