//! The registry, with all of the directory's names or only some.

use ledger::{Code, Instrument, Party, Problem};
use seal::{Directory, Registry};

use crate::snapshot::{Answer, LedgerSnapshot};
use crate::state::legacy::v4;
use crate::state::schema::{INSTRUMENTS, PARTIES, SUMMARY, read_roster};

impl LedgerSnapshot<'_> {
    /// The registry as of [`Self::offset`], with every name in memory.
    pub fn registry(&self) -> Answer<Registry> {
        let Some(summary) = SUMMARY.get(self.db, &())? else {
            return self.with_roster(v4::read_directory(self.db)?);
        };
        let mut directory = Directory::over(summary, None, None);
        for row in PARTIES.with_prefix(self.db, &()) {
            let (name, (number, host)) = row?;
            directory.parties.hold(number, name, host);
        }
        for row in INSTRUMENTS.with_prefix(self.db, &()) {
            let (name, (number, listing)) = row?;
            directory.instruments.hold(number, name, listing);
        }
        self.with_roster(directory)
    }

    /// The registry with those of these names that it has, and with the instruments' issuers.
    pub fn registry_with(&self, parties: &[Party], instruments: &[Instrument]) -> Answer<Registry> {
        let mut directory = self.context.directory.without_names();
        directory.hold_from(&self.context.directory, parties, instruments);
        self.with_roster(directory)
    }

    fn with_roster(&self, directory: Directory) -> Answer<Registry> {
        let roster = read_roster(self.db)?.ok_or(Problem::from(Code::NotReady))?;
        Ok(Registry { roster, directory })
    }
}
