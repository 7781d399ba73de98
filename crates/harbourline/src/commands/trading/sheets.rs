//! What the commands that take a spreadsheet's rows have in common.

use std::collections::BTreeMap;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use input::csv::CsvError;
use input::number::{self, BadNumber, DecimalMark};
use ledger::{Code, Instrument, Isin};
use seal::Directory;

use crate::failure::Failure;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Mark {
    Point,
    Comma,
}

impl From<CsvError> for Failure {
    fn from(error: CsvError) -> Self {
        Self::new(Code::InvalidRequest.as_str(), format!("{error}. Nothing has been changed."))
    }
}

/// It is drawn on standard error, and only on a terminal.
pub fn progress(doing: &'static str, count: usize, things: &str) -> ProgressBar {
    let template =
        format!("{{msg}} {{bar:30}} {{human_pos}} of {{human_len}} {things}, {{eta}} to go");
    let style = ProgressStyle::with_template(&template).expect("the template is sound");
    let bar = ProgressBar::new(count as u64).with_style(style);
    bar.with_message(doing).with_finish(ProgressFinish::AndClear)
}

/// Reads instruments and amounts as people write them.
pub struct Names<'a> {
    pub directory: &'a Directory,
    by_isin: BTreeMap<&'a Isin, &'a Instrument>,
    mark: Option<DecimalMark>,
}

impl<'a> Names<'a> {
    pub fn new(directory: &'a Directory, mark: Option<Mark>) -> Self {
        let details = directory.details.instruments.iter();
        let by_isin = details.filter_map(|(name, it)| Some((it.isin.as_ref()?, name))).collect();
        let mark = mark.map(|it| match it {
            Mark::Point => DecimalMark::Point,
            Mark::Comma => DecimalMark::Comma,
        });
        Self { directory, by_isin, mark }
    }

    /// How many of the instrument's smallest units the `text` in that `column` is. It counts whole ones, unless it `is_in_units`.
    pub fn units(
        &self,
        (column, text): (&str, &str),
        instrument: &Instrument,
        is_in_units: bool,
    ) -> Result<u64, String> {
        self.directory.issuer(instrument).map_err(|it| it.message)?;
        let decimals = self.directory.details.decimals(instrument).get();
        let read = if is_in_units { number::count } else { number::units };
        let fits = |units| i64::try_from(units).map(|_| units).map_err(|_| BadNumber::TooLarge);
        read(text, decimals, self.mark).and_then(fits).map_err(|why| {
            let advice = match why {
                BadNumber::Ambiguous => ". Give --decimal-mark",
                BadNumber::NotWhole => ". If it counts whole ones, call the column `quantity`",
                _ => "",
            };
            let shown = String::from_iter(text.chars().take(40));
            format!("the {column} {shown:?} of {instrument} cannot be read. {why}{advice}")
        })
    }

    /// A row may give both, as long as the registry does not contradict that.
    pub fn instrument(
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
