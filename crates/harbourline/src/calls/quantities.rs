//! Amounts as people read them: with the decimals that the registry gives their instruments.

use std::collections::{BTreeMap, BTreeSet};

use client::{Client, NameQuery};
use ledger::{Decimals, Instrument, Leg, Problem};

/// It forgets all that it knows before it would pass this many instruments.
const MAX_KNOWN: usize = 100_000;

#[derive(Default)]
pub struct Quantities(BTreeMap<Instrument, Decimals>);

impl Quantities {
    pub async fn of_legs<'a>(client: &Client, legs: impl IntoIterator<Item = &'a Leg>) -> Self {
        Self::of(client, legs.into_iter().map(|leg| &leg.instrument)).await
    }

    pub async fn of<'a>(
        client: &Client,
        instruments: impl IntoIterator<Item = &'a Instrument>,
    ) -> Self {
        let mut this = Self::default();
        this.try_to_learn(client, instruments).await;
        this
    }

    /// For a result that must be shown even if the node no longer answers.
    async fn try_to_learn<'a>(
        &mut self,
        client: &Client,
        instruments: impl IntoIterator<Item = &'a Instrument>,
    ) {
        let _ =
            self.learn(&client.with_timeout(std::time::Duration::from_secs(2)), instruments).await;
    }

    /// Looks up those of these instruments that it does not know.
    pub async fn learn<'a>(
        &mut self,
        client: &Client,
        instruments: impl IntoIterator<Item = &'a Instrument>,
    ) -> Result<(), Problem> {
        if self.0.len() > MAX_KNOWN {
            self.0.clear();
        }
        let unknown =
            BTreeSet::from_iter(instruments.into_iter().filter(|it| !self.0.contains_key(*it)));
        for names in Vec::from_iter(unknown.into_iter().cloned()).chunks(NameQuery::MAX_NAMES) {
            let found =
                client.look_up_as_read(&NameQuery::of_instruments(names.to_vec())).await?.directory;
            self.0.extend(names.iter().map(|it| (it.clone(), found.details.decimals(it))));
        }
        Ok(())
    }

    /// An instrument that it does not know is shown in its smallest unit, and says so.
    pub fn text(&self, units: impl Into<i128>, instrument: &Instrument) -> String {
        let units = units.into();
        self.0.get(instrument).map_or_else(|| format!("{units} units"), |it| it.format(units))
    }
}

impl FromIterator<(Instrument, Decimals)> for Quantities {
    fn from_iter<I: IntoIterator<Item = (Instrument, Decimals)>>(known: I) -> Self {
        Self(known.into_iter().collect())
    }
}
