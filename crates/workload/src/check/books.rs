//! Replays each party's commits in offset order, over the positions that it owns or issues.
//!
//! The books are kept twice. Amounts move by the legs that the client sent, and contracts by the
//! runs that the node showed. After each commit the two must agree. An issuer sees every leg of
//! its instrument, so its books also prove that nothing was created or lost on the way.

use rustc_hash::FxHashMap;

use super::{
    Contract, ContractId, Findings, Read, Run,
    contracts::{Contracts, Unspendable, covers},
    findings::report,
    lanes::{Commit, Suspect},
};
use crate::spill::Scratch;
use crate::trace::{self, InstrumentId, Leg, LegKind, LotName, PartyId, World};

pub(super) type Key = trace::Position;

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
    live: Contracts,
    /// The amount by the legs less that by the runs, which is 0 between commits.
    unexplained: i128,
}

pub(super) struct Books<'a> {
    world: &'a World,
    scratch: &'a Scratch,
    party: PartyId,
    positions: FxHashMap<Key, Position>,
    scopes: FxHashMap<Scope, Vec<Key>>,
    /// Every lot name that a position has ever held, with its amount while it is live.
    lots: FxHashMap<(Key, LotName), Option<u64>>,
    pub findings: Findings,
}

/// A lot as a commit consumes or creates it.
type LotMove = (Key, LotName, u64);

impl<'a> Books<'a> {
    pub fn new(world: &'a World, party: PartyId, scratch: &'a Scratch) -> Self {
        let (positions, scopes, lots, findings) = Default::default();
        Self { world, scratch, party, positions, scopes, lots, findings }
    }

    pub fn holds(&mut self, contract: &Contract) -> bool {
        let position = self.positions.get_mut(&(contract.owner, contract.instrument));
        position.is_some_and(|position| position.live.holds(contract))
    }

    pub fn position(&self, key: Key) -> Option<&Position> {
        self.positions.get(&key)
    }

    pub fn covered_by(&self, read: &Read) -> impl Iterator<Item = (Key, &Position)> {
        let keys = self.scopes.get(&(read.as_issuer, read.instrument)).into_iter().flatten();
        keys.map(|key| (*key, &self.positions[key]))
    }

    /// None if the party neither owns nor issues it.
    fn kept(&mut self, key @ (owner, instrument): Key) -> Option<&mut Position> {
        let roles = [(false, owner), (true, self.world[instrument].issuer)];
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

    /// Applies the trades that one verdict has committed, and adds to `suspects` what they consume that is not live.
    /// The contracts of a batch add up only as a whole.
    pub fn apply(&mut self, commits: &[&Commit], suspects: &mut Vec<Suspect>) {
        if commits.len() > 1 && !commits.iter().any(|it| it.netting) {
            return commits.iter().for_each(|it| self.apply(&[it], suspects));
        }
        let name = &self.world[self.party].name;
        let each = || commits.iter().map(|it| (*it, Seen { id: &it.id, offset: it.offset, name }));
        for (_, at) in each().filter(|(it, _)| commits.len() > 1 && !it.netting) {
            report!(self.findings, OutOfOrder, "{at}: it shares a verdict, but allows no netting");
        }
        // All debits come before any credit. Unless a trade is funded net, no leg may spend what another one brings.
        let (mut lots_sent, is_net) = (Vec::new(), |it: &Commit| it.net_funding || it.netting);
        for (commit, at) in each() {
            let debit = |leg| {
                let lot = self.debit(leg, at);
                if !is_net(commit) {
                    self.check_cover(std::slice::from_ref(leg), at);
                }
                lot
            };
            lots_sent.push(commit.legs.iter().filter_map(debit).collect());
        }
        let mut moved = Vec::new();
        for ((commit, at), lots_sent) in each().zip(lots_sent) {
            let (consumed, created) = (commit.consumed.to_vec(), commit.created.to_vec());
            let lots_received = commit.legs.iter().filter_map(|leg| self.credit(leg, at)).collect();
            self.compare_lots(lots_sent, &consumed, at);
            self.compare_lots(lots_received, &created, at);
            moved.push((commit, at, consumed, created));
        }
        each().filter(|(it, _)| is_net(it)).for_each(|(it, at)| self.check_cover(&it.legs, at));

        let mut all_created = Vec::new();
        for (commit, at, consumed, created) in &moved {
            all_created.extend_from_slice(created);
            if !well_formed(commit.offset, consumed, &all_created) {
                report!(
                    self.findings,
                    Unbalanced,
                    "{at}: a contract is empty, or its id is not new"
                );
                return;
            }
        }
        // A later leg may pay with an earlier one's change. The amounts were judged above.
        for (commit, _, _, created) in &moved {
            created.iter().for_each(|run| self.create(run, commit.only_issues));
        }
        for (_, at, consumed, _) in &moved {
            consumed.iter().for_each(|run| self.consume(run, *at, suspects));
        }
        for (commit, at, consumed, created) in &moved {
            for key in touched(&commit.legs, consumed, created) {
                self.reconcile(key, *at);
            }
        }
    }

    fn check_cover(&mut self, legs: &[Leg], at: Seen) {
        for leg in legs.iter().filter(|leg| leg.kind != LegKind::Issue && leg.lot.is_none()) {
            let key = (leg.from, leg.instrument);
            if let Some(position) = self.positions.get(&key).filter(|it| it.amount < 0) {
                let (short, position) = (-position.amount, self.world.describe(key));
                report!(self.findings, Overdraft, "{at}: {position} is short by {short}");
            }
        }
    }

    fn debit(&mut self, leg: &Leg, at: Seen) -> Option<LotMove> {
        let (world, key) = (self.world, (leg.from, leg.instrument));
        if !is_authorised(world, leg) {
            report!(self.findings, Unbalanced, "{at}: only the issuer may issue or redeem");
        }
        let position = self.kept(key).filter(|_| leg.kind != LegKind::Issue)?;
        position.book(leg, -1);
        let lot = leg.lot.as_ref()?;
        match self.lots.insert((key, lot.clone()), None) {
            Some(Some(amount)) if amount == leg.amount => {}
            Some(None) => report!(self.findings, DoubleSpend, "{at}: the lot {lot} was won before"),
            _ => report!(self.findings, Overdraft, "{at}: the sender holds no such lot as {lot}"),
        }
        Some((key, lot.clone(), leg.amount))
    }

    fn credit(&mut self, leg: &Leg, at: Seen) -> Option<LotMove> {
        let key = (leg.to, leg.instrument);
        self.kept(key).filter(|_| leg.kind != LegKind::Redeem)?.book(leg, 1);
        let lot = leg.lot.as_ref()?;
        let lot = if leg.kind == LegKind::Issue { lot.clone() } else { successor(lot) };
        if let Some(Some(_)) = self.lots.insert((key, lot.clone()), Some(leg.amount)) {
            report!(self.findings, Unbalanced, "{at}: there are now two lots named {lot}");
        }
        Some((key, lot, leg.amount))
    }

    fn compare_lots(&mut self, mut by_legs: Vec<LotMove>, runs: &[Run], at: Seen) {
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

    fn consume(&mut self, run: &Run, at: Seen, suspects: &mut Vec<Suspect>) {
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
            Err(Unspendable::NotLive(contract)) => {
                let (position, party, consumer) = (key_of(run), self.party, at.id.into());
                suspects.push(Suspect { contract, position, party, consumer, offset: at.offset });
            }
        }
    }

    fn create(&mut self, run: &Run, near_equal: bool) {
        let scratch = self.scratch;
        if let Some(position) = self.kept(key_of(run)) {
            position.count(run, 1);
            position.live.page_out(run.first.offset, scratch);
            position.live.create(run, near_equal);
        }
    }

    /// Holds the contracts against the legs.
    fn reconcile(&mut self, key: Key, at: Seen) {
        let world = self.world;
        let Some(position) = self.positions.get_mut(&key) else { return };
        let unexplained = std::mem::take(&mut position.unexplained);
        if unexplained != 0 || !(0..=position.amount.max(0)).contains(&position.contracts) {
            report!(
                self.findings,
                Unbalanced,
                "{at}: the legs leave {} with {}, and its {} contracts with {}",
                world.describe(key),
                position.amount,
                position.contracts,
                position.amount - unexplained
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
pub(super) struct Seen<'a> {
    pub id: &'a str,
    pub offset: u64,
    pub name: &'a str,
}

impl std::fmt::Display for Seen<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} at {}, as {} saw it", self.id, self.offset, self.name)
    }
}

pub(super) fn key_of(run: &Run) -> Key {
    (run.owner, run.instrument)
}

/// Only the issuer may issue or redeem.
pub(super) fn is_authorised(world: &World, leg: &Leg) -> bool {
    let issuer = world[leg.instrument].issuer;
    match leg.kind {
        LegKind::Transfer => true,
        LegKind::Issue => leg.from == issuer,
        LegKind::Redeem => leg.to == issuer,
    }
}

/// The positions of a commit, each once.
pub(super) fn touched(legs: &[Leg], consumed: &[Run], created: &[Run]) -> Vec<Key> {
    let sides = legs.iter().flat_map(|leg| [leg.from, leg.to].map(|side| (side, leg.instrument)));
    let mut touched: Vec<_> = sides.chain(consumed.iter().chain(created).map(key_of)).collect();
    touched.sort_unstable();
    touched.dedup();
    touched
}

/// Ids that carry the commit's offset, and differ within it, differ from all others.
pub(super) fn well_formed(offset: u64, consumed: &[Run], created: &[Run]) -> bool {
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
