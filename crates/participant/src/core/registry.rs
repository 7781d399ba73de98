//! Adds up the changes that governance publishes, if a quorum of governors signed them.
//!
//! A node reads the registry from the founding, also if it was admitted later. Until then it is no
//! member in its own eyes, and sets the directory's changes aside, since it cannot yet read them.

use std::sync::Arc;

use bytes::Bytes;
use commit::Amended;
use envelope::PublicKeys;
use seal::{DirectoryKey, Era};
use stream::Delivery;

use super::{Fault, Step};
use crate::schema::{DIRECTORY, DIRECTORY_KEY, ERAS, NAMES, ROSTER, SEALED_DIRECTORY};

impl Step<'_> {
    pub(super) fn on_amendment(
        &mut self,
        delivery: &Delivery,
        founder: &PublicKeys,
    ) -> Result<(), Fault> {
        let earlier = ROSTER.get(&self.db, &())?.unwrap_or_default();
        let Some(Amended { roster, directory }) = earlier.amended(delivery, founder)? else {
            return Ok(());
        };
        if earlier.members.is_empty() || roster.edition != earlier.edition {
            ERAS.put(&mut self.db, &delivery.timestamp, &Era::between(&earlier, &roster));
        }
        ROSTER.put(&mut self.db, &(), &roster);
        if roster.members.contains_key(&self.context.me()) {
            self.file_key_fate(&earlier, &roster)?;
            self.context.keyring = self.context.keyring.with_roster(roster)?.into();
            // A release must be made again if its parcels are under keys that are now retired, and
            // one that a suspension held back may now be due.
            self.diary.want_rescan();
        }
        if let Ok(key) = DirectoryKey::open(&delivery.part, &self.context.keyring) {
            DIRECTORY_KEY.put(&mut self.db, &(), &key);
            let sealed = SEALED_DIRECTORY.with_prefix(&self.db, &());
            let (offsets, changes): (Vec<_>, Vec<_>) = sealed.collect::<Result<_, _>>()?;
            offsets.iter().for_each(|offset| SEALED_DIRECTORY.delete(&mut self.db, offset));
            self.amend_directory(&changes, &key);
        }
        match (directory, DIRECTORY_KEY.get(&self.db, &())?) {
            (Some(change), Some(key)) => self.amend_directory(&[change], &key),
            (Some(change), None) => {
                SEALED_DIRECTORY.put(&mut self.db, &delivery.timestamp, &change)
            }
            (None, _) => {}
        }
        Ok(())
    }

    fn amend_directory(&mut self, changes: &[Bytes], key: &DirectoryKey) {
        let directory = Arc::make_mut(&mut self.context.directory);
        for change in changes {
            // One that would alter an answer is passed over, by every node alike.
            let _ = directory.amend(change, key);
        }
        DIRECTORY.put(&mut self.db, &(), directory);
        let names = Arc::make_mut(&mut self.context.names);
        names.learn(directory);
        NAMES.put(&mut self.db, &(), names);
    }
}
