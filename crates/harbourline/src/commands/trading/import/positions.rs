//! Reads a file of positions, and checks every row against the registry.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use client::Client;
use input::csv::{Column, CsvError, CsvFile, Shape};
use input::number::{self, BadNumber, DecimalMark};
use ledger::{AccountName, Amount, Instrument, Isin, Party};
use seal::Directory;

use crate::failure::Failure;
use crate::output::Output;

const OWNER: Column = Column::Required(&["owner", "holder", "party"]);
const INSTRUMENT: Column = Column::Optional(&["instrument"]);
const ISIN: Column = Column::Optional(&["isin"]);
const AMOUNT: Column = Column::Optional(&["amount", "quantity"]);
const UNITS: Column = Column::Optional(&["units"]);

fn shape(rows: Option<u64>) -> Shape {
    Shape {
        rows,
        least_headings: 2,
        may_be_row: |text| {
            !(text(INSTRUMENT) + &text(ISIN)).is_empty()
                && (text(AMOUNT) + &text(UNITS)).contains(|it: char| it.is_ascii_digit())
        },
    }
}

pub struct Position {
    pub issuer: Party,
    pub owner: AccountName,
    pub instrument: Instrument,
    pub amount: Amount,
    pub line: u64,
}

impl Position {
    pub fn key(&self) -> (&Party, &AccountName, &Instrument) {
        (&self.issuer, &self.owner, &self.instrument)
    }
}

pub struct Positions {
    path: PathBuf,
    /// In the order of their keys, which is the same however the file is sorted. None has an amount of zero.
    pub rows: Vec<Position>,
}

/// A row as the file has it.
struct Row {
    owner: AccountName,
    instrument: Option<Instrument>,
    isin: Option<Isin>,
    amount: String,
    line: u64,
}

impl Positions {
    pub async fn read(
        path: &Path,
        expected_rows: Option<u64>,
        mark: Option<DecimalMark>,
        client: &Client,
        output: Output,
    ) -> Result<Self, Failure> {
        // A look-up by name would tell the node who holds what in the rows that are not its own.
        let directory = &client.refresh_registry().await?.directory;
        let mut file =
            CsvFile::open(path, &[OWNER, INSTRUMENT, ISIN, AMOUNT, UNITS], shape(expected_rows))?;
        if file.has(AMOUNT) == file.has(UNITS) || !(file.has(INSTRUMENT) || file.has(ISIN)) {
            let why = "this is taken for the header, and not for a title. It needs a column `instrument` or `isin`, and either `amount` or `units`";
            return Err(CsvError::at(path, file.header_line(), why).into());
        }
        output.note_unused_columns(&file.unused_headings());
        let (amount, mut rows) = (if file.has(UNITS) { UNITS } else { AMOUNT }, Vec::new());
        let details = directory.details.instruments.iter();
        let by_isin = details.filter_map(|(name, it)| Some((it.isin.as_ref()?, name))).collect();
        let names = Names { directory, by_isin, mark, is_in_units: amount == UNITS };
        while file.advance()? {
            let row = Row {
                owner: file.required(OWNER)?,
                instrument: file.optional(INSTRUMENT)?,
                isin: file.optional(ISIN)?,
                amount: file.required_number(amount)?,
                line: file.line(),
            };
            rows.extend(names.position(row).map_err(|why| file.error(why))?);
        }
        rows.sort_unstable_by(|a, b| (a.key(), a.line).cmp(&(b.key(), b.line)));
        let this = Self { path: path.to_owned(), rows };
        match this.rows.windows(2).find(|it| it[0].key() == it[1].key()) {
            Some([first, again]) => {
                let why = format!("line {} has this position too. Add the two up", first.line);
                Err(this.error(again, why))
            }
            _ => Ok(this),
        }
    }

    pub fn error(&self, position: &Position, why: impl std::fmt::Display) -> Failure {
        CsvError::at(&self.path, position.line, why).into()
    }
}

/// What it takes to make positions of some rows.
struct Names<'a> {
    directory: &'a Directory,
    by_isin: BTreeMap<&'a Isin, &'a Instrument>,
    mark: Option<DecimalMark>,
    is_in_units: bool,
}

impl Names<'_> {
    /// `None` if its amount is zero.
    fn position(&self, row: Row) -> Result<Option<Position>, String> {
        let Row { owner, instrument, isin, amount, line } = row;
        let instrument = self.instrument(instrument, isin)?;
        self.directory.host(&owner.party).map_err(|it| it.message)?;
        let issuer = self.directory.issuer(&instrument).map_err(|it| it.message)?;
        let decimals = self.directory.details.decimals(&instrument).get();
        let read = if self.is_in_units { number::count } else { number::units };
        let unreadable = |why| {
            let advice = match why {
                BadNumber::Ambiguous => ". Give --decimal-mark",
                BadNumber::NotWhole => ". If it counts whole ones, call the column `quantity`",
                _ => "",
            };
            let shown = String::from_iter(amount.chars().take(40));
            format!("the amount {shown:?} of {instrument} cannot be read. {why}{advice}")
        };
        let amount = match read(&amount, decimals, self.mark).map_err(unreadable)? {
            0 => return Ok(None),
            units => Amount::try_from(units).map_err(|_| unreadable(BadNumber::TooLarge))?,
        };
        Ok(Some(Position { issuer, owner, instrument, amount, line }))
    }

    /// A row may give both, as long as the registry does not contradict that.
    fn instrument(
        &self,
        name: Option<Instrument>,
        isin: Option<Isin>,
    ) -> Result<Instrument, String> {
        let Some(isin) = isin else { return name.ok_or_else(|| "it has no instrument".into()) };
        let has_isin =
            |name| self.directory.details.instruments.get(name).is_some_and(|it| it.isin.is_some());
        match (&name, self.by_isin.get(&isin).copied()) {
            (None, None) => Err(format!("no instrument has the ISIN {isin}")),
            (None, Some(found)) => Ok(found.clone()),
            (Some(name), found) if found.map_or(!has_isin(name), |it| it == name) => {
                Ok(name.clone())
            }
            (Some(name), _) => Err(format!("{isin} is not the ISIN of {name}")),
        }
    }
}
