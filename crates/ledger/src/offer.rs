//! Offers: one party's side of a delivery, which is matched on its terms and not on a shared id.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{
    Account, AccountName, Amount, Code, CommonId, Controls, InstructionState, Instrument, Leg,
    Obstacle, OfferNote, Offset, Particulars, Party, Posting, Priority, Problem, Term, TradeKey,
};

const MAX_REFERENCE_CHARS: usize = 64;

pub(crate) fn is_xml(text: &str) -> bool {
    text.chars().all(|it| matches!(it, '\t' | '\n' | '\r' | ' '..='\u{fffd}' | '\u{10000}'..))
}

/// In a message it is padded with zeros, since its length could tell the sequencer whose it is.
pub(crate) fn serialize_padded<S: serde::Serializer>(
    text: &str,
    block_bytes: usize,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    if !crate::names::detached::are_detached() {
        return serializer.serialize_str(text);
    }
    let padding = text.len().max(1).next_multiple_of(block_bytes) - text.len();
    serializer.serialize_str(&(text.to_owned() + &"\0".repeat(padding)))
}

pub(crate) fn deserialize_padded<'de, T: FromStr<Err = Problem>, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    let padded = String::deserialize(deserializer)?;
    padded.trim_end_matches('\0').parse().map_err(serde::de::Error::custom)
}

/// A party's own name for an offer, which no other member learns. It may hold any character that XML can.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Reference(String);

impl Reference {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn append_to(&self, bytes: &mut Vec<u8>) {
        bytes.extend_from_slice(self.0.as_bytes());
    }
}

impl FromStr for Reference {
    type Err = Problem;

    fn from_str(text: &str) -> Result<Self, Problem> {
        if (1..=MAX_REFERENCE_CHARS).contains(&text.chars().count()) && is_xml(text) {
            return Ok(Self(text.into()));
        }
        Err(Problem::new(Code::InvalidName, "A reference is 1 to 64 characters that XML can hold"))
    }
}

impl fmt::Display for Reference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

impl Serialize for Reference {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serialize_padded(&self.0, MAX_REFERENCE_CHARS, serializer)
    }
}

impl<'de> Deserialize<'de> for Reference {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserialize_padded(deserializer)
    }
}

/// Which way the securities move, for the party that makes the offer. Any cash moves the other way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OfferDirection {
    Deliver,
    Receive,
}

impl OfferDirection {
    pub fn opposite(self) -> Self {
        match self {
            Self::Deliver => Self::Receive,
            Self::Receive => Self::Deliver,
        }
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Deliver => "deliver",
            Self::Receive => "receive",
        }
    }
}

/// Securities against at most one payment, as one of the two parties sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "EncodedTerms", into = "EncodedTerms")]
pub struct OfferTerms {
    pub party: Party,
    pub direction: OfferDirection,
    pub counterparty: Party,
    pub instrument: Instrument,
    pub quantity: Amount,
    /// The currency and the amount. Without them, the delivery is free of payment.
    pub cash: Option<(Instrument, Amount)>,
    pub particulars: Particulars,
}

/// Without particulars, it has the bytes of the direction alone.
#[derive(Serialize, Deserialize)]
enum EncodedDirection {
    Deliver,
    Receive,
    WithParticulars(OfferDirection, Particulars),
}

#[derive(Serialize, Deserialize)]
struct EncodedTerms(
    Party,
    EncodedDirection,
    Party,
    Instrument,
    Amount,
    Option<(Instrument, Amount)>,
);

impl From<OfferTerms> for EncodedTerms {
    fn from(it: OfferTerms) -> Self {
        let direction = match it.direction {
            given if !it.particulars.is_empty() => {
                EncodedDirection::WithParticulars(given, it.particulars)
            }
            OfferDirection::Deliver => EncodedDirection::Deliver,
            OfferDirection::Receive => EncodedDirection::Receive,
        };
        Self(it.party, direction, it.counterparty, it.instrument, it.quantity, it.cash)
    }
}

impl TryFrom<EncodedTerms> for OfferTerms {
    type Error = &'static str;

    fn try_from(encoded: EncodedTerms) -> Result<Self, Self::Error> {
        let EncodedTerms(party, direction, counterparty, instrument, quantity, cash) = encoded;
        let (direction, particulars) = match direction {
            EncodedDirection::Deliver => (OfferDirection::Deliver, Particulars::NONE),
            EncodedDirection::Receive => (OfferDirection::Receive, Particulars::NONE),
            EncodedDirection::WithParticulars(_, it) if it.is_empty() => {
                return Err("terms have only one encoding");
            }
            EncodedDirection::WithParticulars(direction, particulars) => (direction, particulars),
        };
        Ok(Self { party, direction, counterparty, instrument, quantity, cash, particulars })
    }
}

impl OfferTerms {
    /// Stands for the terms in an answer to a token that may not read them. No offer can have these.
    pub fn withheld(party: Party) -> Self {
        Self {
            counterparty: party.clone(),
            party,
            direction: OfferDirection::Deliver,
            instrument: "WITHHELD".parse().expect("it is a name"),
            quantity: Amount::MAX,
            cash: None,
            particulars: Particulars::NONE,
        }
    }

    /// If so, only the `party` means anything.
    pub fn are_withheld(&self) -> bool {
        self.party == self.counterparty
    }

    pub fn delivers(&self) -> bool {
        self.direction == OfferDirection::Deliver
    }

    pub fn deliverer(&self) -> &Party {
        if self.delivers() { &self.party } else { &self.counterparty }
    }

    pub fn receiver(&self) -> &Party {
        if self.delivers() { &self.counterparty } else { &self.party }
    }

    pub fn currency(&self) -> Option<&Instrument> {
        self.cash.as_ref().map(|(currency, _)| currency)
    }

    /// Zero if the delivery is free of payment.
    pub fn cash_amount(&self) -> u64 {
        self.cash.as_ref().map_or(0, |(_, amount)| amount.get())
    }

    /// The same trade as the counterparty sees it.
    pub fn mirrored(&self) -> Self {
        Self {
            party: self.counterparty.clone(),
            direction: self.direction.opposite(),
            counterparty: self.party.clone(),
            particulars: self.particulars.mirrored(),
            ..self.clone()
        }
    }

    /// The cash that is due once so much of the quantity has been `delivered`. It is rounded down.
    pub fn cash_for(&self, delivered: u64) -> u64 {
        let whole = self.quantity.get();
        let due = u128::from(self.cash_amount()) * u128::from(delivered.min(whole));
        u64::try_from(due / u128::from(whole)).expect("it is no more than the whole amount")
    }

    /// The legs that move `quantity` more after so much has been `delivered`. The parts of a trade add up
    /// exactly. There are none for a part that exceeds what is left, or whose cash rounds to nothing.
    pub fn legs(&self, delivered: u64, quantity: u64) -> Option<Vec<Leg>> {
        let total = delivered.checked_add(quantity).filter(|it| *it <= self.quantity.get())?;
        let mut legs = vec![self.delivery(Amount::new(quantity).ok()?)];
        if let Some(currency) = self.currency() {
            let cash = Amount::new(self.cash_for(total) - self.cash_for(delivered)).ok()?;
            let (payer, payee) = (self.receiver().clone(), self.deliverer().clone());
            legs.push(Leg::transfer(payer, payee, currency.clone(), cash));
        }
        Some(legs)
    }

    fn delivery(&self, quantity: Amount) -> Leg {
        let (own, theirs) = (self.account_name(), self.counterparty_account());
        let (from, to) = if self.delivers() { (own, theirs) } else { (theirs, own) };
        Leg::between(from, to, self.instrument.clone(), quantity)
    }

    /// The full name of the party's own account for the securities.
    pub fn account_name(&self) -> AccountName {
        AccountName::new(&self.party, &self.particulars.account)
    }

    pub fn counterparty_account(&self) -> AccountName {
        AccountName::new(&self.counterparty, &self.particulars.counterparty_account)
    }

    /// The party's own account for the securities.
    pub fn account(&self) -> Account {
        let posting = if self.delivers() { Posting::Debit } else { Posting::Credit };
        self.delivery(self.quantity).account(posting).expect("a transfer has both ends")
    }

    /// The least quantity of at least `minimum` that has [legs](Self::legs), or else all that is left.
    pub fn least_part(&self, delivered: u64, minimum: Amount) -> u64 {
        let whole = u128::from(self.quantity);
        let next_unit_at = match u128::from(self.cash_amount()) {
            0 => 0,
            cash => ((u128::from(self.cash_for(delivered)) + 1) * whole).div_ceil(cash),
        };
        let total = next_unit_at.max(u128::from(delivered) + u128::from(minimum)).min(whole);
        u64::try_from(total).expect("it is no more than the quantity").saturating_sub(delivered)
    }
}

/// What one party hands to its own node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    pub reference: Reference,
    pub terms: OfferTerms,
    /// By how much the deliverer's cash amount may differ from this offer's. The deliverer's is paid.
    pub tolerance: u64,
    /// If both offers give this, the trade may settle in parts of at least the larger quantity.
    pub min_partial: Option<Amount>,
    pub settle_by: Offset,
    pub controls: Controls,
    /// It travels and is stored apart.
    #[serde(skip)]
    pub note: OfferNote,
}

impl Offer {
    /// An offer to settle whole and at once, for exactly that cash and with normal priority.
    pub fn new(reference: Reference, terms: OfferTerms, settle_by: Offset) -> Self {
        let (controls, note) = Default::default();
        Self { reference, terms, tolerance: 0, min_partial: None, settle_by, controls, note }
    }

    /// The offer as a node files it: with no revision or note, and with normal priority unless it gives another.
    pub fn as_filed(&self) -> Self {
        let priority = match self.controls.priority {
            Priority::Unspecified => Priority::Normal,
            given => given,
        };
        Self {
            controls: Controls { priority, revision: 0, ..self.controls },
            note: OfferNote::default(),
            ..self.clone()
        }
    }

    pub fn check(&self) -> Result<(), Problem> {
        let terms = &self.terms;
        let broken = if terms.party == terms.counterparty {
            "The `counterparty` must be another party"
        } else if terms.currency() == Some(&terms.instrument) {
            "The `currency` must differ from the `instrument`"
        } else if terms.cash.is_none() && self.tolerance > 0 {
            "A `tolerance` needs a `currency` and a `cash_amount`"
        } else if self.min_partial > Some(terms.quantity) {
            "`min_partial` is more than the `quantity`"
        } else {
            return self.controls.check(Term::SettleBy(self.settle_by));
        };
        Err(Problem::new(Code::InvalidRequest, broken))
    }
}

/// The one field in which an alleged offer fails to match, with the value that the other party gave.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NearMiss {
    /// This party has alleged the same terms.
    Counterparty(Party),
    Direction(OfferDirection),
    Instrument(Instrument),
    Quantity(Amount),
    /// `None` is free of payment.
    Currency(Option<Instrument>),
    CashAmount(Amount),
    SettleFrom(Option<Offset>),
    SettleDate(crate::Date),
    /// The account of this party's that the other has named.
    Account(AccountName),
    CounterpartyAccount(AccountName),
    /// `None` if the other party gave none.
    CommonId(Option<CommonId>),
    TradeDate(Option<crate::Date>),
}

/// A party's own offer, or one that another party has alleged against it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OfferStatus {
    /// The offset that this answer reflects, or that of the change.
    pub offset: Offset,
    /// Its place among the party's offers, own and alleged, counted from 1.
    pub number: u64,
    /// One that is alleged has none.
    pub reference: Option<Reference>,
    /// For one that is alleged, these are the terms that the party would have to offer.
    pub terms: OfferTerms,
    pub tolerance: u64,
    pub min_partial: Option<Amount>,
    pub settle_by: Offset,
    pub controls: Controls,
    pub state: InstructionState,
    pub waiting_for: Vec<Obstacle>,
    /// It is still open after the first cut-off of its settlement date.
    pub is_failing: bool,
    /// The party itself has asked to cancel.
    pub is_cancel_requested: bool,
    /// It was alleged, and has now been matched or cancelled, or has expired. Only a stream shows this.
    pub is_withdrawn: bool,
    pub settled_quantity: u64,
    pub settled_cash: u64,
    /// The trades that have settled it, or parts of it, oldest first.
    pub settlements: Vec<TradeKey>,
    /// At most one for each field, while it is unmatched. A stream shows none.
    pub near_misses: Vec<NearMiss>,
    /// While it is matched and waits. The earlier of the two times counts. A stream does not show it.
    #[serde(skip)]
    pub counterparty_settle_by: Option<Offset>,
    /// One that is alleged has none.
    #[serde(skip)]
    pub note: OfferNote,
}

/// Which of a party's offers to list. The default is all that are open or alleged.
#[derive(Clone, Debug, Default)]
pub struct OfferFilter {
    pub include_finished: bool,
    pub counterparty: Option<Party>,
    /// Any code of [`InstructionState::Failed`] stands for them all.
    pub state: Option<InstructionState>,
    /// Those whose `settle_from`, or else the time at which they were made, is at or after this.
    pub due_from: Option<Offset>,
    pub due_before: Option<Offset>,
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn terms(quantity: u64, cash: u64) -> OfferTerms {
        OfferTerms {
            party: "a".parse().unwrap(),
            direction: OfferDirection::Deliver,
            counterparty: "b".parse().unwrap(),
            instrument: "BOND".parse().unwrap(),
            quantity: Amount::new(quantity).unwrap(),
            cash: Some(("EUR".parse().unwrap(), Amount::new(cash).unwrap())),
            particulars: Particulars::NONE,
        }
    }

    fn amounts() -> impl Strategy<Value = u64> {
        (1..=Amount::MAX.get(), 0..63u32).prop_map(|(units, shift)| (units >> shift).max(1))
    }

    proptest! {
        #[test]
        fn parts_add_up_exactly(quantity in amounts(), cash in amounts(), minimums in [amounts(), amounts()]) {
            let (terms, mut delivered, mut paid) = (terms(quantity, cash), 0, 0);
            for minimum in minimums.into_iter().chain([quantity]) {
                let part = terms.least_part(delivered, Amount::new(minimum).unwrap());
                prop_assert!(part <= minimum || terms.legs(delivered, part - 1).is_none());
                if delivered < quantity {
                    paid += terms.legs(delivered, part).unwrap()[1].amount.get();
                    delivered += part;
                }
            }
            prop_assert_eq!((delivered, paid), (quantity, cash));
            prop_assert_eq!(terms.legs(delivered, 1), None);
        }
    }

    #[test]
    fn a_reference_holds_whatever_xml_can_and_is_counted_in_characters() {
        for text in ["A/b ?:().,'+ <&\">", " ", "tab\there", &"𝄞".repeat(64)] {
            assert_eq!(text.parse::<Reference>().unwrap().as_str(), text);
        }
        for text in ["", "nul\0", "\u{1b}[2J", "\u{ffff}", &"x".repeat(65)] {
            assert_eq!(text.parse::<Reference>().unwrap_err().code, Code::InvalidName);
        }
    }
}
