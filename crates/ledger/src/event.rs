//! Corporate actions: coupons, dividends and redemptions, and the legs that pay them.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    AccountName, Amount, Code, EventId, Instrument, Leg, LegKind, LotName, Offset, Party, Problem,
    SubAccount, TradeId, one_width,
};

/// So many of a currency's smallest units for so many of an instrument's. Each is from 1 to 2^63 - 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rate {
    pub numerator: Amount,
    pub denominator: Amount,
}

impl Rate {
    pub fn new(numerator: u64, denominator: u64) -> Result<Self, Problem> {
        let parts = Amount::new(numerator).ok().zip(Amount::new(denominator).ok());
        let rule = "A rate has a numerator and a denominator, each from 1 to 2^63 - 1";
        let (numerator, denominator) = parts.ok_or(Problem::new(Code::InvalidRequest, rule))?;
        Ok(Self { numerator, denominator })
    }

    /// The cash for that quantity, rounded down.
    pub fn of(self, quantity: u64) -> u128 {
        u128::from(quantity) * u128::from(self.numerator) / u128::from(self.denominator)
    }
}

impl FromStr for Rate {
    type Err = Problem;

    fn from_str(text: &str) -> Result<Self, Problem> {
        let (numerator, denominator) = text.split_once('/').unwrap_or((text, "1"));
        let number = |it: &str| it.replace('_', "").parse().ok();
        let rule = "A rate is a fraction of whole numbers, such as 25/1000";
        let parts = number(numerator).zip(number(denominator));
        let (numerator, denominator) = parts.ok_or(Problem::new(Code::InvalidRequest, rule))?;
        Self::new(numerator, denominator)
    }
}

impl fmt::Display for Rate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.numerator, self.denominator)
    }
}

/// From `at` on, an instrument can only be redeemed. Governance sets it once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Maturity {
    pub at: Offset,
    pub currency: Instrument,
    pub price: Rate,
}

impl Maturity {
    /// The least time from its listing to `at`, unless the ledger was founded for tests. It outlasts a weekend.
    pub const NOTICE: Duration = Duration::from_secs(3 * 24 * 3600);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EventKind {
    /// A cash dividend is one too.
    Coupon,
    Redemption,
}

impl EventKind {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Coupon => "coupon",
            Self::Redemption => "redemption",
        }
    }
}

/// Identifies an event across the whole ledger.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EventKey {
    pub issuer: Party,
    pub id: EventId,
}

/// What an event pays, and when.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payout {
    pub currency: Instrument,
    pub rate: Rate,
    /// A coupon goes to the positions as of this offset.
    pub record_at: Offset,
    pub pay_from: Offset,
}

impl From<Maturity> for Payout {
    fn from(Maturity { at, currency, price }: Maturity) -> Self {
        Self { currency, rate: price, record_at: at, pay_from: at }
    }
}

/// What every participant is told of an event.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    pub key: EventKey,
    pub kind: EventKind,
    pub instrument: Instrument,
    pub payout: Payout,
}

/// What an issuer announces.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewEvent {
    pub key: EventKey,
    pub instrument: Instrument,
    /// The issuer's account that pays. `None` is its main one.
    #[serde(with = "one_width")]
    pub account: Option<SubAccount>,
    /// A redemption has none, since it pays what governance has listed.
    pub coupon: Option<Payout>,
}

impl NewEvent {
    /// A coupon's `record_at` is at most this long before its announcement.
    pub const OLDEST_RECORD: Duration = Duration::from_secs(3600);

    pub fn kind(&self) -> EventKind {
        if self.coupon.is_some() { EventKind::Coupon } else { EventKind::Redemption }
    }

    pub fn check(&self) -> Result<(), Problem> {
        match &self.coupon {
            Some(Payout { record_at, pay_from, .. }) if pay_from < record_at => Err(Problem::new(
                Code::InvalidRequest,
                format!("`record_at`, {record_at}, is after `pay_from`, {pay_from}"),
            )),
            _ => Ok(()),
        }
    }
}

/// One line of the register: an account's position, or for a redemption one of its lots.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entitlement {
    pub holder: Party,
    #[serde(with = "one_width")]
    pub sub_account: Option<SubAccount>,
    pub quantity: u64,
    pub lot: Option<LotName>,
}

impl Entitlement {
    pub fn account(&self) -> AccountName {
        AccountName::new(&self.holder, &self.sub_account)
    }
}

impl Event {
    /// Whether the line's cash is more than a leg can move, or an account hold.
    pub fn exceeds_a_leg(&self, line: &Entitlement) -> bool {
        self.payout.rate.of(line.quantity) > Amount::MAX.into()
    }

    /// What the line's next trade pays for. That is all of it, unless it [exceeds a leg](Self::exceeds_a_leg) and is no lot.
    /// An instalment's cash needs no rounding, so they add up to that of the whole.
    pub fn instalment(&self, line: &Entitlement) -> Entitlement {
        if line.lot.is_some() || !self.exceeds_a_leg(line) {
            return line.clone();
        }
        let Rate { numerator, denominator } = self.payout.rate;
        // Half of what an account holds, so that the holder's need not be empty.
        let times = (Amount::MAX.get() / 2 / numerator.get()).max(1);
        Entitlement { quantity: times * denominator.get(), ..line.clone() }
    }

    /// Both sides' nodes make a payment's legs here, so a coupon has no debit of its holder, and a redemption none without
    /// its price, rounded down. It returns `None` if there is nothing to move, or more than a leg can. Each leg's memo is the event's id.
    pub fn legs(&self, payer: &Option<SubAccount>, line: &Entitlement) -> Option<Vec<Leg>> {
        let (EventKey { issuer, id }, Payout { currency, rate, .. }) = (&self.key, &self.payout);
        let memo: crate::Memo = id.to_string().try_into().ok()?;
        let leg = |from, to, instrument: &Instrument, units| {
            let plain = Leg::between(from, to, instrument.clone(), Amount::new(units).ok()?);
            Some(Leg { memo: memo.clone(), ..plain })
        };
        let (mut legs, cash) = (Vec::new(), u64::try_from(rate.of(line.quantity)).ok()?);
        if cash > 0 {
            legs.push(leg(AccountName::new(issuer, payer), line.account(), currency, cash)?);
        }
        if self.kind == EventKind::Redemption {
            let back = leg(line.account(), issuer.clone().into(), &self.instrument, line.quantity)?;
            legs.push(Leg { kind: LegKind::Redeem, lot: line.lot.clone(), ..back });
        }
        Some(legs).filter(|it| !it.is_empty())
    }
}

/// The ids of events' payments: `event-` and 24 hexadecimal digits, and `.2` and so on for a line's later instructions.
pub struct PaymentId;

impl PaymentId {
    const PREFIX: &str = "event-";
    const DIGITS: usize = 24;

    pub fn of(hash: [u8; 12], round: u8) -> TradeId {
        let digits = String::from_iter(hash.map(|byte| format!("{byte:02x}")));
        let suffix = if round > 1 { format!(".{round}") } else { String::new() };
        format!("{}{digits}{suffix}", Self::PREFIX).parse().expect("it is well spelt")
    }

    #[inline]
    pub fn is(id: &TradeId) -> bool {
        if !id.as_bytes().starts_with(Self::PREFIX.as_bytes()) {
            return false;
        }
        let rest = &id.as_str()[Self::PREFIX.len()..];
        let (hash, round) = rest.split_once('.').unwrap_or((rest, "1"));
        hash.len() == Self::DIGITS
            && hash.bytes().all(|it| matches!(it, b'0'..=b'9' | b'a'..=b'f'))
            && round.parse::<u8>().is_ok()
    }

    /// The event of its submitter that a trade or an instruction with this id and these legs pays, if any.
    pub fn event(id: &TradeId, legs: &[Leg]) -> Option<EventId> {
        legs.first().filter(|_| Self::is(id))?.memo.as_str().parse().ok()
    }
}

/// The payments of an event that have been filed: all of them for its issuer, and a holder's own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventSums {
    /// Of cash, whether or not it has been paid.
    pub due: u128,
    pub paid: u128,
    pub payments: u64,
    pub unpaid: u64,
}

/// An event as one party sees it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EventStatus {
    /// The offset that this answer reflects.
    pub offset: Offset,
    pub event: Event,
    /// When the party's node learnt of it, and of its cancellation.
    pub announced_at: Offset,
    pub cancelled_at: Option<Offset>,
    pub sums: EventSums,
    /// Only the issuer is shown this and the rest.
    pub account: Option<AccountName>,
    /// The whole register has been read, so `due` is final.
    pub is_filed: bool,
    /// The log has been resumed, so it pays nothing until it is announced again.
    pub is_frozen: bool,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn event(kind: EventKind, rate: &str) -> Event {
        let key = EventKey { issuer: "i".parse().unwrap(), id: "c1".parse().unwrap() };
        let (currency, rate) = ("EUR".parse().unwrap(), rate.parse().unwrap());
        let payout = Payout { currency, rate, record_at: Offset(1), pay_from: Offset(1) };
        Event { key, kind, instrument: "B".parse().unwrap(), payout }
    }

    fn line(quantity: u64) -> Entitlement {
        Entitlement { holder: "h".parse().unwrap(), sub_account: None, quantity, lot: None }
    }

    fn legs(kind: EventKind, rate: &str, quantity: u64) -> Option<Vec<(LegKind, String, u64)>> {
        let legs = event(kind, rate).legs(&None, &line(quantity))?.into_iter();
        Some(legs.map(|it| (it.kind, it.sender.into(), it.amount.get())).collect())
    }

    #[test]
    fn cash_is_rounded_down_and_no_holding_goes_for_less_than_its_price() {
        let (pays, returns) =
            (|it| (LegKind::Transfer, "i".into(), it), |it| (LegKind::Redeem, "h".into(), it));
        assert_eq!(legs(EventKind::Coupon, "25/1000", 79), Some(vec![pays(1)]));
        assert_eq!(legs(EventKind::Coupon, "25/1000", 39), None);
        assert_eq!(legs(EventKind::Redemption, "3/2", 5), Some(vec![pays(7), returns(5)]));
        assert_eq!(legs(EventKind::Redemption, "1/10", 9), Some(vec![returns(9)]));
        assert_eq!(legs(EventKind::Redemption, "2", Amount::MAX.get()), None);
        assert_eq!(legs(EventKind::Redemption, "4", Amount::MAX.get()), None);
    }

    #[test]
    fn instalments_fit_a_leg_and_add_up_to_the_whole() {
        let most = Amount::MAX.get();
        for (rate, quantity) in
            [("7/3", most), ("1000000000", 10u64.pow(10)), (&format!("{most}/5"), 13)]
        {
            let (event, mut rest) = (event(EventKind::Coupon, rate), line(quantity));
            let mut paid = 0;
            while rest.quantity > 0 {
                let part = event.instalment(&rest);
                paid += u128::from(event.legs(&None, &part).unwrap()[0].amount);
                rest.quantity -= part.quantity;
            }
            assert_eq!(paid, event.payout.rate.of(quantity), "{rate}");
        }
    }

    #[test]
    fn a_rate_is_a_fraction_of_positive_whole_numbers() {
        for text in ["", "0/1", "1/0", "2.5", "1/2/3", "-1/2", "9223372036854775808/1"] {
            assert_eq!(text.parse::<Rate>().unwrap_err().code, Code::InvalidRequest, "{text}");
        }
    }

    #[test]
    fn only_the_ids_of_payments_are_kept_for_them() {
        assert!([1, 2, 255].into_iter().all(|round| PaymentId::is(&PaymentId::of([7; 12], round))));
        assert!(!PaymentId::is(&"event-2027".parse().unwrap()));
    }
}
