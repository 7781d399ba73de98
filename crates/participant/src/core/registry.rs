//! Takes in what governance publishes, if governance signed it and it follows what the node has.

use commit::Roster;
use envelope::{PublicKeys, Signature};
use seal::{Directory, Era};
use stream::Delivery;

use super::{Fault, Step};
use crate::schema::{DIRECTORY, ERAS, ROSTER};

impl Step<'_> {
    pub(super) fn on_roster(
        &mut self,
        delivery: &Delivery,
        roster: &[u8],
        signature: &Signature,
        governance: &PublicKeys,
    ) -> Result<(), Fault> {
        if let Some(roster) = Roster::open(delivery.sender, roster, signature, governance)?
            && roster.follows(self.context.keyring.roster())
        {
            let era = Era::between(self.context.keyring.roster(), &roster);
            ERAS.put(&mut self.db, &delivery.timestamp, &era);
            ROSTER.put(&mut self.db, &(), &roster);
            self.context.keyring = self.context.keyring.with_roster(roster)?.into();
        }
        Ok(())
    }

    pub(super) fn on_directory(
        &mut self,
        delivery: &Delivery,
        ciphertext: &[u8],
        signature: &Signature,
        governance: &PublicKeys,
    ) {
        let keys = self.context.keyring.secret();
        if let Ok(directory) = Directory::open(delivery, ciphertext, signature, governance, keys)
            && directory.follows(&self.context.directory)
        {
            DIRECTORY.put(&mut self.db, &(), &directory);
            self.context.directory = directory.into();
        }
    }
}
