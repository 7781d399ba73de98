//! Adds up the changes that governance publishes, if a quorum of governors signed them.
//!
//! A node reads the registry from the founding, also if it was admitted later. Until then it is no
//! member in its own eyes, and sets the directory's changes aside, since it cannot yet read them.
//! It does the same with those whose key went to keys that it lacks, until those are given up.

use std::sync::Arc;

use commit::Amended;
use envelope::PublicKeys;
use seal::{Directory, DirectoryKey, Era};
use stream::Delivery;

use super::{Fault, Step};
use crate::state::schema::{
    DIRECTORY, DIRECTORY_KEY, ERAS, NAMES, SEALED_DIRECTORY, read_roster, write_roster,
};

impl Step<'_> {
    pub(super) fn on_amendment(
        &mut self,
        delivery: &Delivery,
        founder: &PublicKeys,
    ) -> Result<(), Fault> {
        let earlier = read_roster(&self.db)?.unwrap_or_default();
        let Some(Amended { roster, directory }) = earlier.amended(delivery, founder)? else {
            return Ok(());
        };
        if earlier.members.is_empty() || roster.edition != earlier.edition {
            ERAS.put(&mut self.db, &delivery.timestamp, &Era::between(&earlier, &roster));
        }
        write_roster(&mut self.db, &roster);
        if roster.members.contains_key(&self.context.me()) {
            self.file_key_fate(&earlier, &roster)?;
            self.context.keyring = self.context.keyring.with_roster(roster)?.into();
            // A release must be made again if its parcels are under keys that are now retired, and
            // one that a suspension held back may now be due.
            self.scheduler.want_rescan();
        }
        let given = DirectoryKey::open(&delivery.part, &self.context.keyring).ok();
        if let Some(change) = directory {
            let key = if given.is_none() { DIRECTORY_KEY.get(&self.db, &())? } else { None };
            match key.map(|key| key.open_changes(std::slice::from_ref(&change))) {
                Some(deltas) if !deltas.is_empty() => self.amend_directory(deltas),
                _ => SEALED_DIRECTORY.put(&mut self.db, &delivery.timestamp, &change),
            }
        }
        if let Some(key) = given {
            DIRECTORY_KEY.put(&mut self.db, &(), &key);
            let sealed = SEALED_DIRECTORY.with_prefix(&self.db, &());
            let (offsets, changes): (Vec<_>, Vec<_>) = sealed.collect::<Result<_, _>>()?;
            offsets.iter().for_each(|offset| SEALED_DIRECTORY.delete(&mut self.db, offset));
            self.amend_directory(key.open_changes(&changes));
        }
        Ok(())
    }

    fn amend_directory(&mut self, deltas: Vec<Directory>) {
        let directory = Arc::make_mut(&mut self.context.directory);
        for delta in deltas {
            // One that would alter an answer is passed over, by every node alike.
            let _ = directory.amend(delta);
        }
        DIRECTORY.put(&mut self.db, &(), directory);
        let names = Arc::make_mut(&mut self.context.names);
        names.learn(directory);
        NAMES.put(&mut self.db, &(), names);
    }
}
