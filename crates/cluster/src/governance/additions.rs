//! Adding many parties or instruments with one change: their CSV files, and what governors are shown of them.

use std::path::{Path, PathBuf};

use input::csv::{Column, CsvError, CsvFile, Shape};
use seal::{Additions, Change, NewInstrument, NewParty};

use super::{Governance, Motion};
use crate::ClusterError;

const PARTY: Column = Column::Required(&["name", "party"]);
const HOST: Column = Column::Required(&["host", "participant"]);
const BIC: Column = Column::Optional(&["bic"]);
const INSTRUMENT: Column = Column::Required(&["name", "instrument"]);
const KIND: Column = Column::Required(&["kind"]);
const ISSUER: Column = Column::Required(&["issuer"]);
const DECIMALS: Column = Column::Optional(&["decimals"]);
const ISIN: Column = Column::Optional(&["isin"]);

/// The rows of a file, each with its line.
pub struct NamesFile {
    path: PathBuf,
    rows: Additions,
    lines: Vec<u64>,
    pub unused_headings: Vec<String>,
}

impl From<CsvError> for ClusterError {
    fn from(error: CsvError) -> Self {
        Self::config(format!("{error}. Nothing has been changed."))
    }
}

impl NamesFile {
    pub fn of_parties(path: &Path, expected_rows: Option<u64>) -> Result<Self, ClusterError> {
        Self::read(path, &[PARTY, HOST, BIC], expected_rows, |file, rows| {
            let (name, host) = (file.required(PARTY)?, file.required(HOST)?);
            rows.parties.push(NewParty { name, host, bic: file.optional(BIC)? });
            Ok(())
        })
    }

    pub fn of_instruments(path: &Path, expected_rows: Option<u64>) -> Result<Self, ClusterError> {
        Self::read(
            path,
            &[INSTRUMENT, KIND, ISSUER, DECIMALS, ISIN],
            expected_rows,
            |file, rows| {
                rows.instruments.push(NewInstrument {
                    name: file.required(INSTRUMENT)?,
                    kind: file.required(KIND)?,
                    issuer: file.required(ISSUER)?,
                    decimals: file.optional_number(DECIMALS)?,
                    isin: file.optional(ISIN)?,
                });
                Ok(())
            },
        )
    }

    fn read(
        path: &Path,
        columns: &[Column],
        expected_rows: Option<u64>,
        add: impl Fn(&CsvFile, &mut Additions) -> Result<(), CsvError>,
    ) -> Result<Self, ClusterError> {
        let (mut file, mut rows, mut lines) = (
            CsvFile::open(path, columns, Shape::with_rows(expected_rows))?,
            Additions::default(),
            Vec::new(),
        );
        while file.advance()? {
            if lines.len() == Additions::MAX_ROWS {
                let why = format!("one change adds at most {} names. Split the file", lines.len());
                return Err(file.error(why).into());
            }
            add(&file, &mut rows)?;
            lines.push(file.line());
        }
        if lines.is_empty() {
            return Err(CsvError::new(path, "it has no rows below its header").into());
        }
        Ok(Self { path: path.to_owned(), rows, lines, unused_headings: file.unused_headings() })
    }
}

impl Governance {
    /// Checks every row against the registry and against the rows before it.
    pub fn add_names(&self, file: NamesFile, corrects: bool) -> Result<Motion, ClusterError> {
        let rows = Additions { corrects, ..file.rows };
        let change = Change::Add(rows.clone());
        rows.apply(&mut self.governor.registry_for(&change))
            .map_err(|(place, why)| CsvError::at(&file.path, file.lines[place], why.message))?;
        Ok(change.into())
    }
}

/// One line for each row, since a governor must be able to see all that it signs.
pub(super) fn in_words(Additions { corrects, parties, instruments }: &Additions) -> Vec<String> {
    fn with(what: &str, value: Option<impl std::fmt::Display>) -> String {
        value.map(|it| format!(", with {what} {it}")).unwrap_or_default()
    }
    let each_party = parties.iter().map(|NewParty { name, host, bic }| {
        format!("Add the party {name}, hosted by {host} for good{}.", with("the BIC", bic.as_ref()))
    });
    let each_instrument =
        instruments.iter().map(|NewInstrument { name, kind, issuer, decimals, isin }| {
            let (kind, details) =
                (kind.as_str(), with("decimals", *decimals) + &with("the ISIN", isin.as_ref()));
            format!(
                "Add the instrument {name}, of kind {kind}, issued by {issuer} for good{details}."
            )
        });
    let count = parties.len() + instruments.len();
    let total = (count > 1).then(|| format!("These are {count} names in all."));
    let warning =
        corrects.then(|| "Replace any other decimals, ISIN or BIC that they have.".to_owned());
    each_party.chain(each_instrument).chain(total).chain(warning).collect()
}

pub(super) fn outcome_in_words(Additions { parties, instruments, .. }: &Additions) -> String {
    match (&parties[..], &instruments[..]) {
        ([only], []) => format!("{} hosts {}", only.host, only.name),
        ([], [only]) => format!("{} issues {}", only.issuer, only.name),
        _ => format!("The registry has all {} names", parties.len() + instruments.len()),
    }
}
