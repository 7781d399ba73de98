//! Replays each party's commits in offset order, over the positions that it owns or issues.
//!
//! The books are kept twice. Amounts move by the legs that the client sent, and contracts by the
//! runs that the node showed. After each commit the two must agree. An issuer sees every leg of
//! its instrument, so its books also prove that nothing was created or lost on the way.

use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::{
    ContractId, Findings, Read, Record, Run, Update,
    contracts::{Contracts, Unspendable, covers},
    findings::report,
    reads,
    streams::History,
};
use crate::trace::{InstrumentId, Leg, LegKind, LotName, PartyId};

pub(super) type Key = (PartyId, InstrumentId);

/// The positions that a read covers: whether as issuer, and of which instrument, if only one.
type Scope = (bool, Option<InstrumentId>);

/// Signed and wide, so that the replay can go on past whatever a broken node shows.
#[derive(Default)]
pub(super) struct Position {
    // By the legs.
    pub amount: i128,
    pub amount_in_lots: i128,
    pub lots: i128,
    // By the runs. The count leaves lots aside.
    pub contracts: i128,
    pub live: Contracts,
    /// The amount by the legs less that by the runs, which is 0 between commits.
    unexplained: i128,
}

pub(super) struct Books<'a> {
    record: &'a Record<'a>,
    histories: &'a [History<'a>],
    party: PartyId,
    positions: FxHashMap<Key, Position>,
    scopes: FxHashMap<Scope, Vec<Key>>,
    /// Every lot name that a position has ever held, with its amount while it is live.
    lots: FxHashMap<(Key, LotName), Option<u64>>,
    findings: Findings,
}

pub(super) fn check(record: &Record, histories: &[History]) -> Findings {
    let mut reads = vec![Vec::new(); histories.len()];
    for read in record.reads.iter().chain(&record.closing) {
        reads[read.party.index()].push(read);
    }
    let parties = reads.into_par_iter().enumerate().with_max_len(1);
    parties.map(|(party, reads)| replay(record, histories, PartyId(party as u32), reads)).collect()
}

fn replay(
    record: &Record,
    histories: &[History],
    party: PartyId,
    mut reads: Vec<&Read>,
) -> Findings {
    let mut books = Books {
        record,
        histories,
        party,
        positions: FxHashMap::default(),
        scopes: FxHashMap::default(),
        lots: FxHashMap::default(),
        findings: Findings::default(),
    };
    let mut commits = histories[party.index()].commits().peekable();
    reads.sort_by_key(|read| read.call.offset);
    for read in reads {
        while let Some(commit) = commits.next_if(|commit| Some(commit.offset) <= read.call.offset) {
            books.apply(commit);
        }
        let findings = reads::check(record, &books, read);
        books.findings.merge(findings);
    }
    commits.for_each(|commit| books.apply(commit));
    books.findings
}

/// A lot as a commit consumes or creates it.
type LotMove = (Key, LotName, u64);

impl<'a> Books<'a> {
    pub fn position(&self, key: Key) -> Option<&Position> {
        self.positions.get(&key)
    }

    pub fn covered_by(&self, read: &Read) -> impl Iterator<Item = (Key, &Position)> {
        let keys = self.scopes.get(&(read.as_issuer, read.instrument)).into_iter().flatten();
        keys.map(|key| (*key, &self.positions[key]))
    }

    /// None if the party neither owns nor issues it.
    fn kept(&mut self, key @ (owner, instrument): Key) -> Option<&mut Position> {
        let roles = [(false, owner), (true, self.record.world[instrument].issuer)];
        if roles.iter().all(|role| role.1 != self.party) {
            return None;
        }
        Some(self.positions.entry(key).or_insert_with(|| {
            for (as_issuer, _) in roles.into_iter().filter(|role| role.1 == self.party) {
                for only in [None, Some(instrument)] {
                    self.scopes.entry((as_issuer, only)).or_default().push(key);
                }
            }
            Position::default()
        }))
    }

    fn apply(&mut self, commit: &Update) {
        let record = self.record;
        let legs = &record.trades[commit.trade.index()].legs;
        let at = Commit { record, party: self.party, update: commit };
        let [consumed, created] =
            [&commit.consumed, &commit.created].map(|it| Vec::from_iter(it.iter()));
        // All debits come before any credit: no leg may spend what another one brings.
        let lots_sent = legs.iter().filter_map(|leg| self.debit(leg, at)).collect();
        let lots_received = legs.iter().filter_map(|leg| self.credit(leg, at)).collect();
        self.compare_lots(lots_sent, &consumed, at);
        self.compare_lots(lots_received, &created, at);

        let runs = || consumed.iter().chain(&created);
        if !well_formed(commit.offset, &consumed, &created) {
            report!(self.findings, Unbalanced, "{at}: a contract is empty, or its id is not new");
            return;
        }
        // A later leg may pay with an earlier one's change. The amounts were judged above.
        created.iter().for_each(|run| self.create(run, legs));
        consumed.iter().for_each(|run| self.consume(run, at));

        let sides =
            legs.iter().flat_map(|leg| [leg.from, leg.to].map(|side| (side, leg.instrument)));
        let mut touched: Vec<_> = sides.chain(runs().map(key_of)).collect();
        touched.sort_unstable();
        touched.dedup();
        for key in touched {
            self.reconcile(key, &consumed, &created, at);
        }
    }

    fn debit(&mut self, leg: &Leg, at: Commit) -> Option<LotMove> {
        let (record, key) = (self.record, (leg.from, leg.instrument));
        let issuer = record.world[leg.instrument].issuer;
        let by_issuer = match leg.kind {
            LegKind::Transfer => true,
            LegKind::Issue => leg.from == issuer,
            LegKind::Redeem => leg.to == issuer,
        };
        if !by_issuer {
            report!(self.findings, Unbalanced, "{at}: only the issuer may issue or redeem");
        }
        let position = self.kept(key).filter(|_| leg.kind != LegKind::Issue)?;
        position.book(leg, -1);
        let Some(lot) = &leg.lot else {
            if position.amount < 0 {
                let (short, position) = (-position.amount, record.position(key));
                report!(self.findings, Overdraft, "{at}: {position} is short by {short}");
            }
            return None;
        };
        match self.lots.insert((key, lot.clone()), None) {
            Some(Some(amount)) if amount == leg.amount => {}
            Some(None) => report!(self.findings, DoubleSpend, "{at}: the lot {lot} was won before"),
            _ => report!(self.findings, Overdraft, "{at}: the sender holds no such lot as {lot}"),
        }
        Some((key, lot.clone(), leg.amount))
    }

    fn credit(&mut self, leg: &Leg, at: Commit) -> Option<LotMove> {
        let key = (leg.to, leg.instrument);
        self.kept(key).filter(|_| leg.kind != LegKind::Redeem)?.book(leg, 1);
        let lot = leg.lot.as_ref()?;
        let lot = if leg.kind == LegKind::Issue { lot.clone() } else { successor(lot) };
        if let Some(Some(_)) = self.lots.insert((key, lot.clone()), Some(leg.amount)) {
            report!(self.findings, Unbalanced, "{at}: there are now two lots named {lot}");
        }
        Some((key, lot, leg.amount))
    }

    fn compare_lots(&mut self, mut by_legs: Vec<LotMove>, runs: &[Run], at: Commit) {
        let lot_of = |run: &Run| Some((key_of(run), run.lot.clone()?, run.amount));
        let mut by_runs: Vec<_> = runs.iter().filter_map(lot_of).collect();
        by_legs.sort_unstable();
        by_runs.sort_unstable();
        if by_legs != by_runs {
            report!(
                self.findings,
                Unbalanced,
                "{at}: the lots that moved are not those of its legs"
            );
        }
    }

    fn consume(&mut self, run: &Run, at: Commit) {
        let Some(position) = self.kept(key_of(run)) else { return };
        position.count(run, -1);
        match position.live.consume(run) {
            Ok(()) => {}
            Err(Unspendable::Misdescribed) => {
                report!(
                    self.findings,
                    Unbalanced,
                    "{at}: the run from {} is not the oldest contracts, as they were created",
                    run.first
                );
            }
            Err(Unspendable::NotLive(id)) => {
                let creators = self.histories[self.party.index()].at(id.offset);
                let was_created =
                    creators.flat_map(|update| update.created.iter()).any(|created| {
                        key_of(&created) == key_of(run) && covers(created.first, created.count, id)
                    });
                if was_created && id.offset <= at.update.offset {
                    report!(self.findings, DoubleSpend, "{at}: {id} was consumed before");
                } else {
                    report!(self.findings, UnknownContract, "{at}: no earlier commit created {id}");
                }
            }
        }
    }

    fn create(&mut self, run: &Run, legs: &[Leg]) {
        let near_equal = legs.iter().all(|leg| leg.kind == LegKind::Issue);
        if let Some(position) = self.kept(key_of(run)) {
            position.count(run, 1);
            position.live.create(run, near_equal);
        }
    }

    /// Holds the contracts against the legs, and the owner's view against the issuer's.
    fn reconcile(
        &mut self,
        key @ (owner, instrument): Key,
        consumed: &[Run],
        created: &[Run],
        at: Commit,
    ) {
        let record = self.record;
        let Some(position) = self.positions.get_mut(&key) else { return };
        let unexplained = std::mem::take(&mut position.unexplained);
        if unexplained != 0 || !(0..=position.amount.max(0)).contains(&position.contracts) {
            report!(
                self.findings,
                Unbalanced,
                "{at}: the legs leave {} with {}, and its {} contracts with {}",
                record.position(key),
                position.amount,
                position.contracts,
                position.amount - unexplained
            );
        }

        let other = if owner == self.party { record.world[instrument].issuer } else { owner };
        let theirs = self.histories[other.index()].find(at.update.trade, at.update.offset);
        // Where the other lacks the commit altogether, that is a partial commit, reported as one.
        if theirs.is_some_and(|theirs| {
            runs_of(key, theirs.consumed.iter()) != runs_of(key, consumed.iter().cloned())
                || runs_of(key, theirs.created.iter()) != runs_of(key, created.iter().cloned())
        }) {
            let (other, position) = (record.name(other), record.position(key));
            report!(
                self.findings,
                Disagreement,
                "{at}: {other} has other contracts for {position}"
            );
        }
    }
}

impl Position {
    fn book(&mut self, leg: &Leg, sign: i128) {
        let amount = sign * i128::from(leg.amount);
        if leg.lot.is_some() {
            self.amount_in_lots += amount;
            self.lots += sign;
        } else {
            self.amount += amount;
            self.unexplained += amount;
        }
    }

    fn count(&mut self, run: &Run, sign: i128) {
        if run.lot.is_none() {
            self.contracts += sign * i128::from(run.count);
            self.unexplained -= sign * i128::from(run.amount);
        }
    }
}

/// Says in a message which commit is meant, as seen by whom.
#[derive(Clone, Copy)]
struct Commit<'a> {
    record: &'a Record<'a>,
    party: PartyId,
    update: &'a Update,
}

impl std::fmt::Display for Commit<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (id, name) = (self.record.id(self.update.trade), self.record.name(self.party));
        write!(formatter, "{id} at {}, as {name} saw it", self.update.offset)
    }
}

fn key_of(run: &Run) -> Key {
    (run.owner, run.instrument)
}

fn runs_of(key: Key, runs: impl Iterator<Item = Run>) -> Vec<Run> {
    let mut runs: Vec<_> = runs.filter(|run| key_of(run) == key).collect();
    runs.sort_unstable();
    runs
}

/// Ids that carry the commit's offset, and differ within it, differ from all others.
fn well_formed(offset: u64, consumed: &[Run], created: &[Run]) -> bool {
    let is_sound = |run: &Run| {
        let most = if run.lot.is_some() { 1 } else { run.amount };
        (1..=most).contains(&run.count.into()) && run.first.serial.checked_add(run.count).is_some()
    };
    let mut ids: Vec<_> = created.iter().map(|run| (run.first, run.count)).collect();
    ids.sort_unstable();
    let is_consecutive = |run: &Run| {
        run.last == ContractId { serial: run.first.serial + run.count - 1, ..run.first }
    };
    consumed.iter().chain(created).all(is_sound)
        && created.iter().all(is_consecutive)
        && ids.iter().all(|(first, _)| first.offset == offset)
        && ids.windows(2).all(|pair| !covers(pair[0].0, pair[0].1, pair[1].0))
}

/// `L17` is followed by `L17@1`, and that by `L17@2`.
fn successor(lot: &LotName) -> LotName {
    let (label, transfers) = lot.as_str().split_once('@').unwrap_or((lot.as_str(), "0"));
    let transfers = transfers.parse::<u128>().unwrap_or_default();
    format!("{label}@{}", transfers.saturating_add(1)).as_str().into()
}
