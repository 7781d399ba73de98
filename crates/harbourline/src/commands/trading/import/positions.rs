//! Reads a file of positions, and checks every row against the registry.

use std::path::{Path, PathBuf};

use input::csv::{Column, CsvError, CsvFile, Shape};
use ledger::{AccountName, Amount, Instrument, Isin, Party};
use seal::Directory;

use crate::commands::trading::sheets::{Mark, Names};
use crate::failure::Failure;
use crate::output::Output;

const OWNER: Column = Column::Required(&["owner", "holder", "party"]);
const INSTRUMENT: Column = Column::Optional(&["instrument"]);
const ISIN: Column = Column::Optional(&["isin"]);
const AMOUNT: Column = Column::Optional(&["amount", "quantity"]);
const UNITS: Column = Column::Optional(&["units"]);

fn shape(rows: Option<u64>) -> Shape {
    Shape {
        least_headings: 2,
        may_be_row: |text| {
            !(text(INSTRUMENT) + &text(ISIN)).is_empty()
                && (text(AMOUNT) + &text(UNITS)).contains(|it: char| it.is_ascii_digit())
        },
        ..Shape::with_rows(rows)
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
    pub fn read(
        path: &Path,
        expected_rows: Option<u64>,
        mark: Option<Mark>,
        directory: &Directory,
        output: Output,
    ) -> Result<Self, Failure> {
        let mut file =
            CsvFile::open(path, &[OWNER, INSTRUMENT, ISIN, AMOUNT, UNITS], shape(expected_rows))?;
        if file.has(AMOUNT) == file.has(UNITS) || !(file.has(INSTRUMENT) || file.has(ISIN)) {
            let why = "this is taken for the header, and not for a title. It needs a column `instrument` or `isin`, and either `amount` or `units`";
            return Err(CsvError::at(path, file.header_line(), why).into());
        }
        output.note_unused_columns(&file.unused_headings());
        let (amount, mut rows) = (if file.has(UNITS) { UNITS } else { AMOUNT }, Vec::new());
        let names = Names::new(directory, mark);
        while file.advance()? {
            let row = Row {
                owner: file.required(OWNER)?,
                instrument: file.optional(INSTRUMENT)?,
                isin: file.optional(ISIN)?,
                amount: file.required_number(amount)?,
                line: file.line(),
            };
            rows.extend(row.position(&names, amount == UNITS).map_err(|why| file.error(why))?);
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

impl Row {
    /// `None` if its amount is zero.
    fn position(self, names: &Names, is_in_units: bool) -> Result<Option<Position>, String> {
        let Self { owner, instrument, isin, amount, line } = self;
        let instrument = names.instrument(instrument, isin)?;
        names.directory.host(&owner.party).map_err(|it| it.message)?;
        let issuer = names.directory.issuer(&instrument).map_err(|it| it.message)?;
        let amount = match names.units(("amount", &amount), &instrument, is_in_units)? {
            0 => return Ok(None),
            units => Amount::try_from(units).map_err(|it| it.message)?,
        };
        Ok(Some(Position { issuer, owner, instrument, amount, line }))
    }
}
