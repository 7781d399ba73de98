//! Parties and instruments that governance adds many at a time, with their reference data, and which of them are refused.

use base::version::Feature;
use ledger::{Bic, Decimals, Instrument, InstrumentDetails, InstrumentKind, Isin, Party, Problem};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::change::{add_party, named, refused};
use crate::{Listing, Registry};

/// A node applies one entry of the log as a whole, while trades wait. This many take it about 10 ms.
const ROWS_PER_PIECE: usize = 2_500;

/// A name that the directory has already may come again, to be given reference data.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Additions {
    /// Whether reference data may differ from what the directory has.
    pub corrects: bool,
    pub parties: Vec<NewParty>,
    pub instruments: Vec<NewInstrument>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewParty {
    pub name: Party,
    /// A participant's name.
    pub host: String,
    pub bic: Option<Bic>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewInstrument {
    pub name: Instrument,
    pub kind: InstrumentKind,
    pub issuer: Party,
    pub decimals: Option<Decimals>,
    pub isin: Option<Isin>,
}

impl NewInstrument {
    pub fn plain(name: Instrument, Listing { kind, issuer }: Listing) -> Self {
        Self { name, kind, issuer, decimals: None, isin: None }
    }
}

impl Additions {
    /// So that a proposal's own pieces never push it out of [`stream::Charter::RECENT_CHANGES`].
    pub const MAX_ROWS: usize = 2_000_000;

    /// Parties go before instruments, so that nobody meets an instrument without its issuer.
    pub(crate) fn pieces(&self) -> impl Iterator<Item = Self> {
        let empty = || Self { corrects: self.corrects, ..Self::default() };
        let parties = self.parties.chunks(ROWS_PER_PIECE);
        let instruments = self.instruments.chunks(ROWS_PER_PIECE);
        (parties.map(move |rows| Self { parties: rows.to_vec(), ..empty() }))
            .chain(instruments.map(move |rows| Self { instruments: rows.to_vec(), ..empty() }))
    }

    /// It fails with the place of the first row that is refused, where parties count before instruments.
    pub fn apply(&self, registry: &mut Registry) -> Result<(), (usize, Problem)> {
        let mut lister = Lister::new(registry, self.corrects);
        for (place, party) in self.parties.iter().enumerate() {
            lister.add_party(party).map_err(|why| (place, why))?;
        }
        for (place, instrument) in (self.parties.len()..).zip(&self.instruments) {
            lister.add_instrument(instrument).map_err(|why| (place, why))?;
        }
        Ok(())
    }
}

/// A registry, with the two indexes by which an instrument can clash with another.
pub(crate) struct Lister<'a> {
    registry: &'a mut Registry,
    corrects: bool,
    by_capitals: FxHashMap<String, Instrument>,
    by_isin: FxHashMap<Isin, Instrument>,
}

impl<'a> Lister<'a> {
    pub fn new(registry: &'a mut Registry, corrects: bool) -> Self {
        let directory = &registry.directory;
        let names = directory.instruments.names();
        let by_capitals = names.map(|it| (it.as_str().to_ascii_uppercase(), it)).collect();
        let details = directory.details.instruments.iter();
        let by_isin = details.filter_map(|(name, it)| Some((it.isin.clone()?, name.clone())));
        Self { by_capitals, by_isin: by_isin.collect(), registry, corrects }
    }

    fn add_party(&mut self, NewParty { name, host, bic }: &NewParty) -> Result<(), Problem> {
        add_party(&mut self.registry.directory, name, named(&self.registry.roster, host)?)?;
        if let Some(bic) = bic {
            self.check_format()?;
            let known = self.registry.directory.details.bics.insert(name.clone(), bic.clone());
            self.check_agrees(name.as_str(), "the BIC", known.as_ref(), Some(bic))?;
        }
        Ok(())
    }

    pub fn add_instrument(&mut self, new: &NewInstrument) -> Result<(), Problem> {
        let NewInstrument { name, kind, issuer, decimals, isin } = new.clone();
        let (directory, listing) = (&mut self.registry.directory, Listing { kind, issuer });
        directory.host(&listing.issuer)?;
        let alike = self.by_capitals.insert(name.as_str().to_ascii_uppercase(), name.clone());
        match (directory.instruments.get(&name), alike) {
            (Some(listed), _) if listed == listing => {}
            (Some(_), _) => return Err(refused(format!("{name} has another kind or issuer"))),
            (None, Some(alike)) => {
                return Err(refused(format!("{name} differs from {alike} only in case")));
            }
            (None, None) => directory.instruments.insert(name.clone(), listing),
        }
        let has_details = decimals.is_some() || isin.is_some();
        if has_details || kind == InstrumentKind::Equity {
            self.check_format()?;
        }
        if has_details { self.describe(name, InstrumentDetails { decimals, isin }) } else { Ok(()) }
    }

    /// What is not `given` stays as it is.
    fn describe(&mut self, name: Instrument, given: InstrumentDetails) -> Result<(), Problem> {
        let known = self.registry.directory.details.instruments.remove(&name).unwrap_or_default();
        self.check_agrees(name.as_str(), "the decimals", known.decimals, given.decimals)?;
        self.check_agrees(name.as_str(), "the ISIN", known.isin.as_ref(), given.isin.as_ref())?;
        if let Some(isin) = &given.isin {
            known.isin.iter().for_each(|old| drop(self.by_isin.remove(old)));
            if let Some(other) = self.by_isin.insert(isin.clone(), name.clone()) {
                return Err(refused(format!(
                    "{isin} is the ISIN of {other}, and cannot be {name}'s"
                )));
            }
        }
        let (decimals, isin) = (given.decimals.or(known.decimals), given.isin.or(known.isin));
        self.registry
            .directory
            .details
            .instruments
            .insert(name, InstrumentDetails { decimals, isin });
        Ok(())
    }

    fn check_agrees<T: PartialEq + std::fmt::Display>(
        &self,
        name: &str,
        what: &str,
        known: Option<T>,
        given: Option<T>,
    ) -> Result<(), Problem> {
        match known.zip(given) {
            Some((known, given)) if known != given && !self.corrects => Err(refused(format!(
                "{name} has {what} {known}, and not {given}. Add --correct to change that"
            ))),
            _ => Ok(()),
        }
    }

    fn check_format(&self) -> Result<(), Problem> {
        match self.registry.roster.protocol().allows(Feature::DirectoryRows) {
            true => Ok(()),
            false => Err(refused("Equities, decimals, ISINs and BICs need `govern upgrade` first")),
        }
    }
}
