//! Adds up the changes that governance publishes, if a quorum of governors signed them.
//!
//! A node reads the registry from the founding, also if it was admitted later. Until then it is no
//! member in its own eyes, and sets the directory's changes aside, since it cannot yet read them.
//! It does the same with those whose key went to keys that it lacks, until those are given up.

use std::collections::BTreeSet;

use base::version::{Feature, Protocol};
use commit::Amended;
use envelope::PublicKeys;
use ledger::Offset;
use seal::{Delta, DirectoryKey, Era};
use store::StoreError;
use stream::Delivery;

use super::{Fault, Step};
use crate::scheduler::News;
use crate::state::change_log;
use crate::state::directory::StoredDirectory;
use crate::state::legacy::v4;
use crate::state::schema::{
    DIRECTORY_KEY, ERAS, REPLAYS, REVISED_AT, SEALED_DIRECTORY, SUMMARY, read_roster, write_roster,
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
        let (before, had_standings) = (self.context.clone(), self.has_standings());
        let (protocol, mut deltas) = (roster.protocol(), Vec::new());
        if roster.members.contains_key(&self.context.me()) {
            self.file_key_fate(&earlier, &roster)?;
            let had_agreeing_ends = self.has_agreeing_ends();
            let had_change_log = change_log::is_kept(self.context);
            self.context.keyring = self.context.keyring.with_roster(roster)?.into();
            self.instructions.reminders.wake();
            if self.context.is_revised() {
                // Earlier formats told nothing again.
                let served = if before.is_revised() { earlier.lost.len() } else { 0 };
                let lost = self.context.keyring.roster().lost[served..].to_vec();
                self.begin_retelling(&lost, delivery.timestamp)?;
            }
            if self.has_standings() && !had_standings {
                self.rank_earlier_collectors()?;
            }
            if self.has_agreeing_ends() && !had_agreeing_ends {
                self.count_withdrawals()?;
            }
            if change_log::is_kept(self.context) && !had_change_log {
                change_log::inherit_nonces(&mut self.db)?;
                self.clear_ended_counts(delivery.timestamp)?;
            }
            // A release must be made again if its parcels are under keys that are now retired, and
            // one that a suspension held back may now be due.
            self.tell_scheduler(News::ForAll);
        }
        if protocol.allows(Feature::RevisedRules) && REVISED_AT.get(&self.db, &())?.is_none() {
            REVISED_AT.put(&mut self.db, &(), &delivery.timestamp);
        }
        let given = DirectoryKey::open(&delivery.part, &self.context.keyring).ok();
        if let Some(change) = directory {
            if delivery.is_replayed() && protocol.allows(Feature::BusinessDates) {
                REPLAYS.put(&mut self.db, &delivery.timestamp, &());
            }
            let key = if given.is_none() { DIRECTORY_KEY.get(&self.db, &())? } else { None };
            match key.map(|key| key.open_changes(std::slice::from_ref(&change))) {
                Some(opened) if !opened.is_empty() => {
                    deltas.extend(opened.into_iter().map(|it| (delivery.timestamp, it)));
                }
                _ => SEALED_DIRECTORY.put(&mut self.db, &delivery.timestamp, &change),
            }
        }
        if let Some(key) = given {
            DIRECTORY_KEY.put(&mut self.db, &(), &key);
            let sealed = SEALED_DIRECTORY.with_prefix(&self.db, &());
            let (offsets, changes): (Vec<_>, Vec<_>) = sealed.collect::<Result<_, _>>()?;
            offsets.iter().for_each(|offset| SEALED_DIRECTORY.delete(&mut self.db, offset));
            let opened = offsets.into_iter().zip(key.open_each(&changes));
            deltas = opened.filter_map(|(at, delta)| Some((at, delta?))).collect();
        }
        self.amend_directory(deltas, protocol, delivery.timestamp)?;
        let was_member = before.keyring.roster().members.contains_key(&self.context.me());
        if was_member && self.context.is_revised() && !before.is_revised() {
            self.note_unlisted()?;
        }
        if self.has_standings() && !had_standings {
            self.adopt_standings(delivery.timestamp)?;
        } else if self.context.is_revised() {
            self.lift_suspensions(&before, delivery.timestamp)?;
        } else if had_standings && !self.context.suspends_as(&before) {
            self.review_standings(delivery.timestamp)?;
        }
        Ok(())
    }

    fn amend_directory(
        &mut self,
        mut deltas: Vec<(Offset, Delta)>,
        protocol: Protocol,
        now: Offset,
    ) -> Result<(), StoreError> {
        let (me, backing) = (self.context.me(), &self.context.backing);
        let mut stored = self.context.stored_directory();
        if SUMMARY.get(&self.db, &())?.is_none() {
            let earlier = deltas.iter().take_while(|(_, it)| it.is_unnumbered).count();
            if earlier > 0 {
                let earlier = deltas.drain(..earlier).map(|(_, it)| it).collect();
                let whole = v4::amend_directory(&mut self.db, earlier)?;
                stored = StoredDirectory::in_memory(whole, backing);
            }
            // The shared numbers depend on all the names from before the upgrade, so none may still be sealed.
            let has_all = !deltas.is_empty()
                || SEALED_DIRECTORY.with_prefix(&self.db, &()).next().transpose()?.is_none();
            match has_all && protocol.allows(Feature::DirectoryRows) {
                true => stored = stored.split_into_rows(&mut self.db, me, backing)?,
                false => deltas.clear(),
            }
        }
        let moves = self.adopt_calendars(&mut deltas, protocol, now)?;
        let maturities = self.take_maturities(&mut deltas)?;
        let listings = deltas.iter().flat_map(|(_, it)| &it.instruments);
        let issuers = BTreeSet::from_iter(listings.map(|(_, it)| it.issuer.clone()));
        deltas.into_iter().try_for_each(|(_, delta)| stored.amend(delta, &mut self.db, me))?;
        self.context.set_directory(stored);
        self.tell_of_new_issuers(issuers, now)?;
        self.list_maturities(maturities, now)?;
        moves.map_or(Ok(()), |moves| self.follow_calendar(&moves, now))
    }
}
