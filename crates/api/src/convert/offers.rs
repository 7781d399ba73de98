//! Offers.

use ledger::{
    AccountName, Amount, Controls, NearMiss, Offer, OfferDirection, OfferFilter, OfferStatus,
    OfferTerms, Offset, Particulars, Party, Problem, SubAccount, Term, parse_date,
};

use super::controls::{given_offset, parse_priority};
use super::instructions::{state, state_fields};
use super::times::{DeadlineFields, optional_date, parse_start, shown_until, start_fields};
use super::trades::key;
use super::{convert_all, garbled, invalid, optional, or_empty, try_convert_all};
use crate::v1;
use crate::v1::instruction_status::State;

impl From<OfferDirection> for v1::Direction {
    fn from(direction: OfferDirection) -> Self {
        match direction {
            OfferDirection::Deliver => Self::Deliver,
            OfferDirection::Receive => Self::Receive,
        }
    }
}

fn direction(direction: v1::Direction) -> Result<OfferDirection, Problem> {
    match direction {
        v1::Direction::Deliver => Ok(OfferDirection::Deliver),
        v1::Direction::Receive => Ok(OfferDirection::Receive),
        v1::Direction::Unspecified => {
            Err(invalid("The `direction` is `DIRECTION_DELIVER` or `DIRECTION_RECEIVE`"))
        }
    }
}

fn optional_amount(units: u64) -> Result<Option<Amount>, Problem> {
    (units > 0).then(|| Amount::new(units)).transpose()
}

/// An empty field names the party's main account.
pub fn sub_account(field: &str, party: &Party, text: &str) -> Result<Option<SubAccount>, Problem> {
    match text {
        "" => Ok(None),
        _ => Ok(AccountName::parse_for(party, field, text)?.sub_account),
    }
}

/// A request and an answer have the same names for the terms.
macro_rules! terms {
    ($message:ident) => {{
        let (currency, amount) =
            (optional(&$message.currency)?, optional_amount($message.cash_amount)?);
        if currency.is_some() != amount.is_some() {
            return Err(invalid("Give both `currency` and `cash_amount`, or neither"));
        }
        let (party, counterparty) = ($message.party.parse()?, $message.counterparty.parse()?);
        let theirs = &$message.counterparty_account;
        let particulars = Particulars {
            account: sub_account("account", &party, &$message.account)?,
            counterparty_account: sub_account("counterparty_account", &counterparty, theirs)?,
            common_id: optional(&$message.common_id)?,
            trade_date: optional_date("`trade_date`", &$message.trade_date)?,
        };
        OfferTerms {
            party,
            direction: direction($message.direction())?,
            counterparty,
            instrument: $message.instrument.parse()?,
            quantity: Amount::new($message.quantity)?,
            cash: currency.zip(amount),
            particulars,
        }
    }};
}

impl From<&Offer> for v1::MakeOfferRequest {
    fn from(offer @ Offer { terms, controls, .. }: &Offer) -> Self {
        let (settle_from, settle_date) = start_fields(controls);
        let DeadlineFields { settle_by, settle_within_us, settle_by_date, .. } =
            DeadlineFields::new(Term::SettleBy(offer.settle_by), controls.until);
        Self {
            party: terms.party.to_string(),
            reference: offer.reference.to_string(),
            note: offer.note.as_str().into(),
            direction: v1::Direction::from(terms.direction).into(),
            counterparty: terms.counterparty.to_string(),
            instrument: terms.instrument.to_string(),
            quantity: terms.quantity.get(),
            settle_by,
            settle_within_us,
            settle_by_date,
            currency: or_empty(terms.currency()),
            cash_amount: terms.cash_amount(),
            account: or_empty(terms.particulars.account.as_ref().map(|_| terms.account_name())),
            counterparty_account: or_empty(
                terms
                    .particulars
                    .counterparty_account
                    .as_ref()
                    .map(|_| terms.counterparty_account()),
            ),
            common_id: or_empty(terms.particulars.common_id.as_ref()),
            trade_date: or_empty(terms.particulars.trade_date),
            tolerance: offer.tolerance,
            min_partial: offer.min_partial.map_or(0, Amount::get),
            settle_from,
            settle_date,
            hold: controls.is_held,
            netting: controls.netting,
            priority: v1::Priority::from(controls.priority).into(),
            ..Self::default()
        }
    }
}

impl v1::MakeOfferRequest {
    /// A span without its offset counts from `now`.
    pub fn parse(self, now: Offset) -> Result<Offer, Problem> {
        let request = self;
        let (settle_from, settle_on) = parse_start(request.settle_from, &request.settle_date)?;
        let deadline = DeadlineFields {
            settle_by: request.settle_by,
            settle_within_us: request.settle_within_us,
            settle_by_date: request.settle_by_date.clone(),
            ..DeadlineFields::default()
        };
        let (term, until) =
            deadline.parse(now)?.ok_or_else(|| invalid("An offer needs `settle_by`"))?;
        Ok(Offer {
            reference: request.reference.parse()?,
            note: request.note.parse()?,
            terms: terms!(request),
            tolerance: request.tolerance,
            min_partial: optional_amount(request.min_partial)?,
            settle_by: term.end(),
            controls: Controls {
                settle_from,
                settle_on,
                until,
                is_held: request.hold,
                priority: parse_priority(request.priority)?,
                netting: request.netting,
                ..Controls::default()
            },
        })
    }
}

impl From<OfferStatus> for v1::Offer {
    fn from(status: OfferStatus) -> Self {
        let OfferStatus { terms, controls, .. } = status;
        let shown = Some(&terms).filter(|it| !it.are_withheld());
        let (state, problem) = state_fields(status.state);
        let settlements = status.settlements.iter().map(|key| v1::Settlement {
            submitter: key.submitter.to_string(),
            trade_id: key.id.to_string(),
        });
        Self {
            sole_change: false,
            change: None,
            offset: status.offset.0,
            party: terms.party.to_string(),
            reference: or_empty(status.reference),
            direction: shown.map_or(v1::Direction::Unspecified, |it| it.direction.into()).into(),
            counterparty: or_empty(shown.map(|it| &it.counterparty)),
            instrument: or_empty(shown.map(|it| &it.instrument)),
            quantity: shown.map_or(0, |it| it.quantity.get()),
            settle_by: status.settle_by.0,
            currency: or_empty(terms.currency()),
            cash_amount: terms.cash_amount(),
            tolerance: status.tolerance,
            min_partial: status.min_partial.map_or(0, Amount::get),
            account: terms.account_name().into(),
            counterparty_account: or_empty(shown.map(OfferTerms::counterparty_account)),
            common_id: or_empty(terms.particulars.common_id.as_ref()),
            trade_date: or_empty(terms.particulars.trade_date),
            settle_from: controls.settle_from.unwrap_or_default().0,
            settle_date: or_empty(controls.settle_on),
            settle_by_date: or_empty(controls.until.date()),
            hold: controls.is_held,
            netting: controls.netting,
            priority: v1::Priority::from(controls.priority).into(),
            state: state.into(),
            problem,
            waiting_for: convert_all(status.waiting_for),
            revision: controls.revision,
            failing: status.is_failing,
            cancel_requested: status.is_cancel_requested,
            settled_quantity: status.settled_quantity,
            settled_cash: status.settled_cash,
            settlements: settlements.collect(),
            near_misses: convert_all(status.near_misses),
            counterparty_settle_by: status.counterparty_settle_by.unwrap_or_default().0,
            number: status.number,
            note: status.note.as_str().into(),
            withdrawn: status.is_withdrawn,
        }
    }
}

impl TryFrom<v1::Offer> for OfferStatus {
    type Error = Problem;

    fn try_from(offer: v1::Offer) -> Result<Self, Problem> {
        let settlements = offer.settlements.iter().map(|it| key(&it.submitter, &it.trade_id));
        Ok(Self {
            offset: Offset(offer.offset),
            number: offer.number,
            note: offer.note.parse()?,
            reference: optional(&offer.reference)?,
            terms: match offer.quantity {
                0 => OfferTerms::withheld(offer.party.parse()?),
                _ => terms!(offer),
            },
            tolerance: offer.tolerance,
            min_partial: optional_amount(offer.min_partial)?,
            settle_by: Offset(offer.settle_by),
            counterparty_settle_by: given_offset(offer.counterparty_settle_by),
            controls: Controls {
                settle_from: given_offset(offer.settle_from),
                settle_on: optional_date("`settle_date`", &offer.settle_date)?,
                until: shown_until(&offer.settle_by_date)?,
                is_held: offer.hold,
                priority: parse_priority(offer.priority)?,
                revision: offer.revision,
                netting: offer.netting,
                ..Controls::default()
            },
            state: state(offer.state(), offer.problem.as_ref())?,
            is_failing: offer.failing,
            is_cancel_requested: offer.cancel_requested,
            is_withdrawn: offer.withdrawn,
            settled_quantity: offer.settled_quantity,
            settled_cash: offer.settled_cash,
            settlements: settlements.collect::<Result<_, _>>()?,
            waiting_for: try_convert_all(offer.waiting_for)?,
            // A field that only a newer node compares must not stop a reader.
            near_misses: offer.near_misses.into_iter().flat_map(NearMiss::try_from).collect(),
        })
    }
}

impl From<NearMiss> for v1::NearMiss {
    fn from(miss: NearMiss) -> Self {
        let (field, theirs) = match miss {
            NearMiss::Counterparty(party) => ("counterparty", party.to_string()),
            NearMiss::Direction(it) => ("direction", v1::Direction::from(it).as_str_name().into()),
            NearMiss::Instrument(instrument) => ("instrument", instrument.to_string()),
            NearMiss::Quantity(quantity) => ("quantity", quantity.to_string()),
            NearMiss::Currency(currency) => ("currency", or_empty(currency)),
            NearMiss::CashAmount(amount) => ("cash_amount", amount.to_string()),
            NearMiss::SettleFrom(time) => ("settle_from", time.unwrap_or_default().0.to_string()),
            NearMiss::SettleDate(date) => ("settle_date", date.to_string()),
            NearMiss::Account(name) => ("account", name.into()),
            NearMiss::CounterpartyAccount(name) => ("counterparty_account", name.into()),
            NearMiss::CommonId(id) => ("common_id", or_empty(id)),
            NearMiss::TradeDate(date) => ("trade_date", or_empty(date)),
        };
        Self { field: field.into(), theirs }
    }
}

impl TryFrom<v1::NearMiss> for NearMiss {
    type Error = Problem;

    fn try_from(v1::NearMiss { field, theirs }: v1::NearMiss) -> Result<Self, Problem> {
        let number = || theirs.parse().map_err(|_| garbled("near miss"));
        Ok(match field.as_str() {
            "counterparty" => Self::Counterparty(theirs.parse()?),
            "direction" => Self::Direction(direction(
                v1::Direction::from_str_name(&theirs).unwrap_or_default(),
            )?),
            "instrument" => Self::Instrument(theirs.parse()?),
            "quantity" => Self::Quantity(Amount::new(number()?)?),
            "currency" => Self::Currency(optional(&theirs)?),
            "cash_amount" => Self::CashAmount(Amount::new(number()?)?),
            "settle_from" => Self::SettleFrom(given_offset(number()?)),
            "settle_date" => Self::SettleDate(parse_date("`theirs`", &theirs)?),
            "account" => Self::Account(theirs.parse()?),
            "counterparty_account" => Self::CounterpartyAccount(theirs.parse()?),
            "common_id" => Self::CommonId(optional(&theirs)?),
            "trade_date" => Self::TradeDate(optional_date("`theirs`", &theirs)?),
            _ => return Err(garbled("near miss")),
        })
    }
}

impl From<&OfferFilter> for v1::ListOffersRequest {
    fn from(filter: &OfferFilter) -> Self {
        Self {
            include_finished: filter.include_finished,
            counterparty: or_empty(filter.counterparty.as_ref()),
            state: filter.state.map_or(State::Unspecified, |it| state_fields(it).0).into(),
            due_from: filter.due_from.unwrap_or_default().0,
            due_before: filter.due_before.unwrap_or_default().0,
            ..Self::default()
        }
    }
}

impl TryFrom<&v1::ListOffersRequest> for OfferFilter {
    type Error = Problem;

    fn try_from(request: &v1::ListOffersRequest) -> Result<Self, Problem> {
        let wanted =
            State::try_from(request.state).map_err(|_| invalid("The `state` is not known"))?;
        Ok(Self {
            include_finished: request.include_finished,
            counterparty: optional(&request.counterparty)?,
            state: state(wanted, None).ok(),
            due_from: given_offset(request.due_from),
            due_before: given_offset(request.due_before),
        })
    }
}
