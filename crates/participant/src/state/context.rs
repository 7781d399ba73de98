//! The registry as this node has read it so far.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use base::version::{Feature, Protocol};
use commit::Keyring;
use ledger::{Calendar, Code, Instrument, InstrumentKind, Leg, Obstacle, Offset, Party, Problem};
use seal::Directory;
use store::StoreError;
use stream::{Abandoned, MemberId};

use crate::state::directory::{Backing, StoredDirectory};
use crate::state::earmarks::Earmarks;
use crate::state::schema::{Bar, Names, Unlisted};

#[derive(Clone)]
pub struct Context {
    pub keyring: Arc<Keyring>,
    pub directory: Arc<Directory>,
    /// Has every name of the directory.
    pub(crate) names: Arc<Names>,
    /// The store in which both look names up.
    pub(crate) backing: Arc<Backing>,
    /// As the sequencer last listed them. No vote depends on it.
    pub abandoned: Arc<[Abandoned]>,
    /// How long overload is holding back the trades that this node has ready. No vote depends on it either.
    pub backlog: Duration,
    /// Which of its member's replicas this is. Nor does any on that.
    pub(crate) replica: u8,
    pub(crate) earmarks: Arc<Earmarks>,
    /// If this is false, no instruction here has a high priority, and the others need not look for one.
    pub(crate) may_have_high_needs: bool,
    /// If this is false, no account here has had its state set, and a leg between main accounts need not look for one.
    pub(crate) has_account_states: bool,
    /// No instrument matures earlier, so until then a leg need not look for a maturity.
    pub(crate) first_maturity: Offset,
    /// A row that was filed from then on has its own dates, and a call need not look for what its offsets once meant.
    pub(crate) live_dates_since: Offset,
    /// While lifted [bars](crate::core::bars) have lists to wake: when the first and the last of their next pages are due.
    pub(crate) waking: Option<(Offset, Offset)>,
    pub(crate) unlisted: Option<Unlisted>,
    /// How many sub-accounts the core has opened since it was loaded. No vote depends on it.
    pub accounts_opened: usize,
}

impl Context {
    pub fn me(&self) -> MemberId {
        self.keyring.me()
    }

    pub fn protocol(&self) -> Protocol {
        self.keyring.protocol()
    }

    /// Whether the ledger is under format 7 or later. The log of an earlier format is [replayed](crate::legacy) by other rules.
    pub fn is_live(&self) -> bool {
        self.protocol().allows(Feature::LiveRules)
    }

    /// Whether the ledger is under format 8 or later. A log of format 7 must leave the votes and rows that it always did.
    pub fn is_revised(&self) -> bool {
        self.protocol().allows(Feature::RevisedRules)
    }

    pub(crate) fn check_takes_changes(&self) -> Result<(), Problem> {
        if self.protocol().is_current() {
            return Ok(());
        }
        let what = format!("Format {} is still in force", self.protocol().version());
        Err(Problem::new(Code::UpgradePending, what).retry_after(Duration::from_millis(500)))
    }

    /// Whether every rule is sure to decide alike under the two. The other fields change with these, or decide nothing.
    pub(crate) fn decides_as(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.keyring, &other.keyring)
            && Arc::ptr_eq(&self.directory, &other.directory)
            && self.may_have_high_needs == other.may_have_high_needs
            && self.has_account_states == other.has_account_states
            && self.first_maturity == other.first_maturity
            && self.waking.is_some() == other.waking.is_some()
            && self.unlisted == other.unlisted
    }

    /// Whether an instruction may still be stored as stopped by a bar that has been lifted.
    pub(crate) fn is_waking(&self) -> bool {
        self.waking.is_some() || self.unlisted == Some(Unlisted::MayGoOn)
    }

    pub(crate) fn replica_count(&self) -> usize {
        self.keyring.roster().certificates.get(&self.me()).map_or(1, Vec::len)
    }

    /// Fails if any look-up in the directory has failed, which then said that there is no such name.
    /// Ask it before anything that rests on a look-up is stored, sent or answered.
    pub fn check_directory(&self) -> Result<(), StoreError> {
        self.backing.failure.check()
    }

    pub(crate) fn stored_directory(&self) -> StoredDirectory {
        StoredDirectory { directory: (*self.directory).clone(), names: (*self.names).clone() }
    }

    pub(crate) fn set_directory(&mut self, stored: StoredDirectory) {
        (self.directory, self.names) = (stored.directory.into(), stored.names.into());
    }

    /// A client that names an abandoned offset may believe in commits that the ledger no longer has.
    /// So may one that names an offset which both branches of a fork may have used.
    pub fn check_not_abandoned(&self, offset: Offset) -> Result<(), Problem> {
        self.send_back(offset, |range| range.contains(offset) || range.doubts(offset))
    }

    /// For an offset that only says how fresh an answer must be. One that is in doubt passes, since a
    /// client that follows through those offsets again asks about the trades that it finds there.
    pub fn check_minimum(&self, offset: Offset) -> Result<(), Problem> {
        self.send_back(offset, |range| range.contains(offset))
    }

    fn send_back(
        &self,
        offset: Offset,
        is_hit: impl Fn(&&Abandoned) -> bool,
    ) -> Result<(), Problem> {
        let earliest = self.abandoned.iter().filter(is_hit).map(|range| range.shared_through).min();
        earliest.map_or(Ok(()), |earliest| Err(Problem::offset_abandoned(offset, earliest)))
    }

    /// For a history that begins at `horizon`. That is reckoned by the clock, and may lie among offsets
    /// that were given up. The problem then names their end, at which a read does work.
    pub(crate) fn history_pruned(&self, mut horizon: Offset) -> Problem {
        for range in self.abandoned.iter() {
            if range.contains(horizon) || range.doubts(horizon) {
                horizon = range.before.max(Offset(range.doubted_through.0 + 1));
            }
        }
        Problem::history_pruned(horizon)
    }

    /// Whether one of these members has been given other keys since that edition of the roster.
    pub fn has_rekeyed(&self, edition: u64, is_among: impl Fn(MemberId) -> bool) -> bool {
        self.keyring.roster().retired_since(edition).any(|it| is_among(it.member))
    }

    /// The suspensions for which a confirmer or the mediator would now abort a request that has these
    /// legs, and these parties as its sides or its submitter.
    pub fn suspensions<'a>(
        &'a self,
        parties: impl Iterator<Item = &'a Party>,
        legs: impl Iterator<Item = &'a Leg>,
    ) -> Vec<Obstacle> {
        let (roster, directory) = (self.keyring.roster(), &self.directory);
        if !self.has_suspensions() {
            return Vec::new();
        }
        let mut parties = BTreeSet::from_iter(parties.cloned());
        let instruments = BTreeSet::from_iter(legs.map(|leg| &leg.instrument));
        let suspended =
            instruments.iter().copied().filter(|it| directory.is_instrument_suspended(it));
        let mut found = Vec::from_iter(suspended.cloned().map(Obstacle::InstrumentSuspended));
        let suspended = parties.iter().filter(|it| directory.is_party_suspended(it));
        found.extend(suspended.cloned().map(Obstacle::PartySuspended));
        if !roster.terms.is_empty() {
            parties.extend(instruments.iter().filter_map(|it| directory.issuer(it).ok()));
            parties.retain(|it| directory.host(it).is_ok_and(|host| roster.is_suspended(host)));
            found.extend(parties.into_iter().map(Obstacle::NodeSuspended));
        }
        found
    }

    pub(crate) fn has_suspensions(&self) -> bool {
        !self.directory.suspended_parties.is_empty()
            || !self.directory.suspended_instruments.is_empty()
            || self.keyring.roster().terms.values().any(|it| it.is_suspended)
    }

    pub(crate) fn suspension_bars(&self) -> Vec<Bar> {
        let (roster, directory) = (self.keyring.roster(), &self.directory);
        let parties =
            directory.suspended_parties.keys().filter(|it| directory.is_party_suspended(it));
        let instruments = directory.suspended_instruments.keys();
        let instruments = instruments.filter(|it| directory.is_instrument_suspended(it));
        let members = roster.terms.keys().copied().filter(|it| roster.is_suspended(*it));
        let mut bars = Vec::from_iter(parties.cloned().map(Bar::SuspendedParty));
        bars.extend(instruments.cloned().map(Bar::SuspendedInstrument));
        bars.extend(members.map(Bar::SuspendedNode));
        bars
    }

    pub(crate) fn suspends_as(&self, other: &Self) -> bool {
        let members = |context: &Self| {
            let terms = context.keyring.roster().terms.iter();
            Vec::from_iter(terms.filter(|(_, it)| it.is_suspended).map(|(member, _)| *member))
        };
        self.directory.suspended_parties == other.directory.suspended_parties
            && self.directory.suspended_instruments == other.directory.suspended_instruments
            && members(self) == members(other)
    }

    pub fn calendar(&self) -> &Calendar {
        &self.directory.calendar
    }

    pub fn is_cash(&self, instrument: &Instrument) -> bool {
        self.directory.instruments.get(instrument).is_some_and(|it| it.kind == InstrumentKind::Cash)
    }

    pub fn hosts(&self, party: &Party) -> bool {
        self.directory.is_hosted_by(party, self.me())
    }

    pub fn is_issuer(&self, party: &Party, instrument: &Instrument) -> bool {
        self.directory.is_issuer(party, instrument)
    }

    /// Contracts are stored by their owner's node and their issuer's node, and nowhere else.
    pub fn stores(&self, owner: &Party, instrument: &Instrument) -> bool {
        self.hosts(owner) || self.directory.issuer(instrument).is_ok_and(|it| self.hosts(&it))
    }
}
