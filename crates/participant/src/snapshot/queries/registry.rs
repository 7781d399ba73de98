//! The registry, with a page of the directory's names, or with those that a caller asks for.

use ledger::{Code, Instrument, Party, Problem};
use seal::{Directory, NameQuery, Number, Registry};
use serde::{Deserialize, Serialize};

use crate::snapshot::{Answer, LedgerSnapshot};
use crate::state::legacy::v4;
use crate::state::schema::{
    BICS, INSTRUMENT_DETAILS, INSTRUMENTS, INSTRUMENTS_BY_ISIN, ISSUERS, MATURITIES, PARTIES,
    PARTIES_BY_BIC, SUMMARY, read_roster,
};

/// The first name of a page. All parties come before the instruments, and each kind is in alphabetical order.
#[derive(Clone, Serialize, Deserialize)]
pub enum RegistryCursor {
    Party(Party),
    Instrument(Instrument),
}

impl LedgerSnapshot<'_> {
    /// The registry as of [`Self::offset`], with every name in memory.
    pub fn registry(&self) -> Answer<Registry> {
        Ok(self.registry_page(None, usize::MAX)?.0)
    }

    /// The registry with at most `limit` names, and where the next page begins. Before format 5, one page has all.
    pub fn registry_page(
        &self,
        first: Option<RegistryCursor>,
        limit: usize,
    ) -> Answer<(Registry, Option<RegistryCursor>)> {
        let roster = read_roster(self.db)?.ok_or(Problem::from(Code::NotReady))?;
        let (mut directory, next) = match SUMMARY.get(self.db, &())? {
            Some(summary) => self.fill(Directory::over(summary, None, None), first, limit)?,
            None => (v4::read_directory(self.db)?, None),
        };
        self.add_details(&mut directory)?;
        Ok((Registry { roster, directory }, next))
    }

    fn fill(
        &self,
        mut page: Directory,
        first: Option<RegistryCursor>,
        limit: usize,
    ) -> Answer<(Directory, Option<RegistryCursor>)> {
        let (parties, first_instrument) = match first {
            None => (Some(PARTIES.resume(self.db, &(), None)), None),
            Some(RegistryCursor::Party(it)) => {
                (Some(PARTIES.resume(self.db, &(), Some(&it))), None)
            }
            Some(RegistryCursor::Instrument(it)) => (None, Some(it)),
        };
        let mut room = 0..limit;
        for row in parties.into_iter().flatten() {
            let (name, (number, host)) = row?;
            if room.next().is_none() {
                return Ok((page, Some(RegistryCursor::Party(name))));
            }
            page.parties.hold(number, name, host);
        }
        for row in INSTRUMENTS.resume(self.db, &(), first_instrument.as_ref()) {
            let (name, (number, listing)) = row?;
            if room.next().is_none() {
                return Ok((page, Some(RegistryCursor::Instrument(name))));
            }
            page.instruments.hold(number, name, listing);
        }
        Ok((page, None))
    }

    /// The directory with whatever it has of that, and with the instruments' issuers.
    pub fn look_up(&self, query: NameQuery) -> Answer<Directory> {
        let NameQuery { mut parties, mut instruments, isins, bics } = query;
        for isin in &isins {
            instruments.extend(INSTRUMENTS_BY_ISIN.get(self.db, isin)?);
        }
        for bic in &std::collections::BTreeSet::from_iter(bics) {
            for row in PARTIES_BY_BIC.with_prefix(self.db, bic) {
                parties.push(row?.0.1);
            }
        }
        let mut directory = self.context.directory.without_names();
        directory.hold_from(&self.context.directory, &parties, &instruments);
        self.add_details(&mut directory)?;
        Ok(directory)
    }

    fn add_details(&self, directory: &mut Directory) -> Answer<()> {
        let Directory { parties, instruments, details, .. } = directory;
        for (_, party, _) in parties.held_from(Number(0)) {
            details.bics.extend(BICS.get(self.db, party)?.map(|it| (party.clone(), it)));
            details.issuers.extend(ISSUERS.get(self.db, party)?.map(|()| party.clone()));
        }
        for (_, name, _) in instruments.held_from(Number(0)) {
            let known = INSTRUMENT_DETAILS.get(self.db, name)?;
            details.instruments.extend(known.map(|it| (name.clone(), it)));
            details.maturities.extend(MATURITIES.get(self.db, name)?.map(|it| (name.clone(), it)));
        }
        // Before format 5 there are no rows, and the node holds every instrument.
        let listings = self.context.directory.instruments.held_from(Number(0));
        let issuers = listings.map(|(.., it)| &it.issuer).filter(|it| parties.contains(it));
        details.issuers.extend(issuers.cloned());
        Ok(())
    }
}
