//! Reads a file of offers. A bad row is kept as its error, and costs no other.

use std::collections::HashMap;
use std::time::Duration;

use input::csv::{Column, CsvError, CsvFile, Shape};
use ledger::{
    AccountName, Amount, Controls, Instrument, Offer, OfferDirection, OfferTerms, Offset,
    Particulars, Party, Reference, Until,
};

use super::book::Arguments;
use crate::calls::dates::{ControlArgs, When};
use crate::commands::trading::sheets::Names;

const REFERENCE: Column = Column::Required(&["reference"]);
const DIRECTION: Column = Column::Required(&["direction"]);
const COUNTERPARTY: Column = Column::Required(&["counterparty"]);
const QUANTITY: Column = Column::Required(&["quantity"]);
const INSTRUMENT: Column = Column::Optional(&["instrument"]);
const ISIN: Column = Column::Optional(&["isin"]);
const ACCOUNT: Column = Column::Optional(&["account", "party"]);
const CURRENCY: Column = Column::Optional(&["currency"]);
const CASH: Column = Column::Optional(&["cash"]);
const TOLERANCE: Column = Column::Optional(&["tolerance"]);
const MIN_PARTIAL: Column = Column::Optional(&["min_partial", "min partial"]);
const SETTLE_FROM: Column = Column::Optional(&["settle_from", "settle from"]);
const SETTLE_BY: Column = Column::Optional(&["settle_by", "settle by"]);
const HOLD: Column = Column::Optional(&["hold"]);
const PRIORITY: Column = Column::Optional(&["priority"]);
const NETTING: Column = Column::Optional(&["netting"]);
const COMMON_ID: Column = Column::Text(&["common_id", "common id"]);
const TRADE_DATE: Column = Column::Optional(&["trade_date", "trade date"]);
const NOTE: Column = Column::Text(&["note"]);
#[rustfmt::skip]
const COLUMNS: [Column; 19] = [
    REFERENCE, DIRECTION, COUNTERPARTY, QUANTITY, INSTRUMENT, ISIN, ACCOUNT, CURRENCY, CASH, TOLERANCE, MIN_PARTIAL,
    SETTLE_FROM, SETTLE_BY, HOLD, PRIORITY, NETTING, COMMON_ID, TRADE_DATE, NOTE,
];

pub struct Row {
    pub line: u64,
    pub reference: Option<Reference>,
    pub offer: Result<Offer, CsvError>,
}

/// What holds for a row that does not say.
pub struct Defaults<'a> {
    pub party: Option<&'a Party>,
    /// The ledger's time, and a span from then.
    pub deadline: Option<(Offset, Duration)>,
}

/// An error is of the whole file.
pub fn read(
    arguments: &Arguments,
    names: &Names,
    defaults: &Defaults,
) -> Result<Vec<Row>, CsvError> {
    let may_be_row =
        |text: input::csv::Line| text(QUANTITY).contains(|it: char| it.is_ascii_digit());
    let ignored = arguments.ignore_column.clone();
    let shape = Shape { may_be_row, ignored, ..Shape::with_rows(arguments.rows) };
    let mut file = CsvFile::open(&arguments.file, &COLUMNS, shape)?;
    // A misspelt `hold` or `cash` would make other offers than were meant.
    if let Some(heading) = file.unused_headings().first() {
        let why = format!(
            "no term of an offer is called `{heading}`. Correct that, or name it with --ignore-column"
        );
        return Err(CsvError::at(&arguments.file, file.header_line(), why));
    }
    let (mut rows, mut first_lines) = (Vec::new(), HashMap::new());
    while file.advance_unchecked()? {
        let line = file.line();
        let offer = offer_in(&file, names, defaults).and_then(|offer| {
            match *first_lines
                .entry((offer.terms.party.clone(), offer.reference.clone()))
                .or_insert(line)
            {
                first if first == line => Ok(offer),
                first => Err(file.error(format!("line {first} has this reference too"))),
            }
        });
        rows.push(Row { line, reference: file.required(REFERENCE).ok(), offer });
    }
    Ok(rows)
}

fn offer_in(file: &CsvFile, names: &Names, defaults: &Defaults) -> Result<Offer, CsvError> {
    file.check_width()?;
    let units = |column, name, of: &Instrument| {
        let text = file.optional_number::<String>(column)?;
        text.map(|it| names.units((name, &it), of, false).map_err(|why| file.error(why)))
            .transpose()
    };
    let amount = |column, name, of: &Instrument| {
        let positive =
            |it| Amount::try_from(it).map_err(|_| file.error(format!("its {name} is 0")));
        units(column, name, of)?.map(positive).transpose()
    };
    let own = file.optional(ACCOUNT)?.or_else(|| defaults.party.cloned().map(AccountName::from));
    let own: AccountName =
        own.ok_or_else(|| file.error("it has no account. Give one, or --as PARTY"))?;
    if let Some(party) = defaults.party.filter(|it| **it != own.party) {
        return Err(file
            .error(format!("the account {own} is not one of {party}'s, which read {party}/SUB")));
    }
    let theirs: AccountName = file.required(COUNTERPARTY)?;
    let instrument = names.instrument(file.optional(INSTRUMENT)?, file.optional(ISIN)?);
    let instrument = instrument.map_err(|why| file.error(why))?;
    let (cash, tolerance) = match file.optional::<Instrument>(CURRENCY)? {
        Some(currency) => {
            let cash = amount(CASH, "cash", &currency)?;
            let cash = cash.ok_or_else(|| file.error("it has a currency, and no cash"))?;
            let tolerance = units(TOLERANCE, "tolerance", &currency)?;
            (Some((currency, cash)), tolerance.unwrap_or_default())
        }
        None if file.optional::<String>(CASH)?.is_some() => {
            return Err(file.error("it has cash, and no currency"));
        }
        None => (None, 0),
    };
    let quantity = amount(QUANTITY, "quantity", &instrument)?;
    let (settle_by, controls) = timing_in(file, defaults)?;
    Ok(Offer {
        reference: file.required(REFERENCE)?,
        tolerance,
        min_partial: amount(MIN_PARTIAL, "min_partial", &instrument)?,
        settle_by,
        controls,
        note: file.optional(NOTE)?.unwrap_or_default(),
        terms: OfferTerms {
            party: own.party,
            direction: file
                .cell_with(DIRECTION, direction)?
                .ok_or_else(|| file.error("it has no direction"))?,
            counterparty: theirs.party,
            instrument,
            quantity: quantity.ok_or_else(|| file.error("it has no quantity"))?,
            cash,
            particulars: Particulars {
                account: own.sub_account,
                counterparty_account: theirs.sub_account,
                common_id: file.optional(COMMON_ID)?,
                trade_date: file.cell_with(TRADE_DATE, |it| ledger::parse_date("It", it))?,
            },
        },
    })
}

fn timing_in(file: &CsvFile, defaults: &Defaults) -> Result<(Offset, Controls), CsvError> {
    let (settle_by, until) = match (file.optional::<When>(SETTLE_BY)?, defaults.deadline) {
        (Some(when), _) => when.deadline(),
        (None, Some((now, span))) => (now.plus(span), Until::Span(span)),
        (None, None) => return Err(file.error("it has no settle_by. Give one, or --settle-within")),
    };
    let controls = ControlArgs {
        settle_from: file.optional(SETTLE_FROM)?,
        hold: file.cell_with(HOLD, yes_or_no)?.unwrap_or_default(),
        priority: file.cell_with(PRIORITY, |it| it.to_lowercase().parse())?,
        netting: file.cell_with(NETTING, yes_or_no)?.unwrap_or_default(),
    };
    Ok((settle_by, Controls { until, ..controls.controls() }))
}

fn direction(text: &str) -> Result<OfferDirection, &'static str> {
    match text.to_lowercase().as_str() {
        "deliver" => Ok(OfferDirection::Deliver),
        "receive" => Ok(OfferDirection::Receive),
        _ => Err("Write deliver or receive"),
    }
}

fn yes_or_no(text: &str) -> Result<bool, &'static str> {
    match text.to_lowercase().as_str() {
        "yes" | "true" | "1" => Ok(true),
        "no" | "false" | "0" => Ok(false),
        _ => Err("Write yes or no"),
    }
}
