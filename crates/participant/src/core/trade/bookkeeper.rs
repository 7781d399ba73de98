//! Writes down what the core has decided: the requests in flight, the contracts that commits consume and create,
//! and the parties' updates and changes. No vote depends on any of that, so it [can wait](super::backlog).
//!
//! **Invariant:** its holdings have the amounts of the core's [books](super::books), which it checks with each commit.

use std::sync::Arc;

use base::version::Feature;
use ledger::{
    Account, Amount, ContractId, InstructionChange, Leg, LegKind, LotName, Offset, Outcome, Party,
};
use seal::BatchPlace;
use store::{Read, StoreError, Transaction, prefetch};

use crate::core::trade::books::Payment;
use crate::core::trade::invariants::{NetChange, assert_sound};
use crate::core::trade::look_ahead::Results;
use crate::core::trade::needs::{Movement, movements};
use crate::state::cache::Cached;
use crate::state::contract_prefetch::ContractPrefetch;
use crate::state::schema::{
    CHANGE_COUNTS, CHANGES, FIRST_USES, HOLDERS, HOLDINGS, Holding, LATEST_UPDATES, LocalTrade,
    Lot, Move, PENDING_REQUESTS, PendingRequest, Proof, StoredUpdate, Total, UNDO, UPDATES, Undo,
    UpdatePlace,
};
use crate::{Context, Topic};

/// What became of the contracts that this node stores, each with the place of its leg in the request.
pub type Moves = Vec<(u8, Move)>;

pub enum Entry {
    Requested(Arc<PendingRequest>),
    Revised(Arc<PendingRequest>),
    /// The request is over. Its entry frees it.
    Landed(Arc<PendingRequest>),
    Committed(Commit),
    /// With `omits_legs`, only the submitter is shown legs: see `unsolicited.rs`.
    Aborted {
        trade: Box<LocalTrade>,
        outcome: Outcome,
        place: UpdatePlace,
        omits_legs: bool,
    },
    /// It gets the next number in the party's stream.
    Changed(Party, InstructionChange),
    /// The changes and topics of the speculation on the delivery with this index.
    Adopted(usize),
}

pub struct Commit {
    pub trades: Trades,
    pub signature: envelope::Signature,
    pub place: UpdatePlace,
    pub lots: Vec<LotMoves>,
    /// The sum of its accounts' balances afterwards, as the core has them.
    pub balances: u128,
}

/// This node's part of each trade of a request, and their places if the request is a batch.
#[derive(Clone)]
pub enum Trades {
    Shown(Arc<PendingRequest>),
    /// Only stolen keys commit other trades than the node was shown.
    Recovered(Vec<LocalTrade>, Vec<BatchPlace>),
}

impl Trades {
    pub fn get(&self) -> (&[LocalTrade], &[BatchPlace]) {
        match self {
            Self::Shown(pending) => pending.shown(),
            Self::Recovered(trades, places) => (trades, places),
        }
    }
}

/// What a commit has done to one account's lots. The core moves those itself, since requests reserve them by name.
pub struct LotMoves {
    pub account: Account,
    pub left: Total,
    pub moves: Moves,
    pub consumed: Vec<(LotName, Lot)>,
    /// See [`NetChange::excuse`].
    pub surplus: i128,
}

impl Entry {
    fn request(&self) -> Option<&PendingRequest> {
        match self {
            Self::Requested(it) | Self::Committed(Commit { trades: Trades::Shown(it), .. }) => {
                Some(it)
            }
            _ => None,
        }
    }

    pub fn prefetch(&self, ahead: Option<&Results>) {
        self.request().into_iter().for_each(prefetch);
        if let (Self::Adopted(index), Some(ahead)) = (self, ahead) {
            ahead.prefetch_slot(*index);
        }
    }

    pub fn prefetch_contents(&self, ahead: Option<&Results>) {
        let trades = self.request().into_iter().flat_map(|it| it.shown().0);
        trades.for_each(|it| prefetch(&it.legs[..]));
        if let (Self::Adopted(index), Some(ahead)) = (self, ahead) {
            let (changes, touched) = ahead.adopted(*index).tidings();
            prefetch(changes);
            prefetch(touched);
        }
    }
}

/// Where entries are booked.
pub struct Desk<'a> {
    pub db: &'a mut Transaction<'static>,
    /// Any earlier state of `db` that is cheap to scan.
    pub flushed: &'a dyn Read,
    pub context: &'a Context,
    pub ahead: Option<&'a Results>,
    pub touched: &'a mut Vec<Topic>,
}

pub struct Bookkeeper {
    holdings: Cached<Account, Holding>,
    contracts: ContractPrefetch,
    latest_updates: Cached<Party, UpdatePlace>,
    change_counts: Cached<Party, u64>,
}

impl Default for Bookkeeper {
    fn default() -> Self {
        Self {
            holdings: Cached::of(HOLDINGS, 1),
            contracts: ContractPrefetch::default(),
            latest_updates: Cached::of(LATEST_UPDATES, 1),
            change_counts: Cached::of(CHANGE_COUNTS, 1),
        }
    }
}

/// What a trade's updates hold beside its outcome.
#[derive(Default)]
struct Details<'a> {
    moves: &'a [(u8, Move)],
    proof: Option<Proof>,
    omits_legs: bool,
}

impl Bookkeeper {
    pub fn book(&mut self, entry: &Entry, desk: &mut Desk) -> Result<(), StoreError> {
        match entry {
            Entry::Requested(it) => PENDING_REQUESTS.insert(desk.db, &it.requested_at, it),
            Entry::Revised(it) => PENDING_REQUESTS.put(desk.db, &it.requested_at, it),
            Entry::Landed(it) => PENDING_REQUESTS.delete(desk.db, &it.requested_at),
            Entry::Committed(commit) => self.commit(commit, desk)?,
            Entry::Aborted { trade, outcome, place, omits_legs } => {
                let details = Details { omits_legs: *omits_legs, ..Details::default() };
                self.publish(trade, *outcome, details, *place, desk)?;
            }
            Entry::Changed(party, change) => self.add_change(party, change, desk)?,
            Entry::Adopted(index) => {
                let ahead = desk.ahead.expect("only a helper's work is adopted");
                let (changes, touched) = ahead.adopted(*index).tidings();
                desk.touched.extend_from_slice(touched);
                changes.iter().try_for_each(|(party, it)| self.add_change(party, it, desk))?;
            }
        }
        Ok(())
    }

    fn add_change(
        &mut self,
        party: &Party,
        change: &InstructionChange,
        Desk { db, .. }: &mut Desk,
    ) -> Result<(), StoreError> {
        let number = self.change_counts.get(*db, party)?.unwrap_or_default();
        self.change_counts.set(db, party, Some(number + 1));
        CHANGES.put(db, &(party.clone(), number), change);
        Ok(())
    }

    /// Each account changes once, by all its legs in the request.
    fn commit(&mut self, commit: &Commit, desk: &mut Desk) -> Result<(), StoreError> {
        let ((trades, places), context) = (commit.trades.get(), desk.context);
        let (mut moves, mut change, mut balances) = (Moves::new(), NetChange::default(), 0);
        let at = commit.place.offset;
        for (account, movement) in movements(trades, context) {
            let before = self.holdings.get(desk.db, &account)?.unwrap_or_else(|| {
                HOLDERS.put(desk.db, &(account.instrument.clone(), account.name()), &());
                Holding::default()
            });
            let mut holding = Holding { changed_at: at, ..before };
            let payment =
                Payment::new(before.pooled.amount, movement.paid(), movement.credited(), context);
            self.move_pooled(&account, &movement, payment, &mut holding, &mut moves, desk)?;
            change.excuse(&account.instrument, payment.unpaid.cast_signed());
            let lots = commit.lots.iter().find(|it| it.account == account);
            if let Some(lots) = lots {
                holding.lots = lots.left;
                moves.extend(&lots.moves);
                change.excuse(&account.instrument, lots.surplus);
            }
            self.holdings.set(desk.db, &account, Some(holding));
            note_first_use(&account, &before, &holding, desk)?;
            if holding.end() == before.end() || lots.is_some() {
                let consumed_lots = lots.map(|it| it.consumed.clone()).unwrap_or_default();
                let undo = Undo { front: before.front, lots: before.lots, consumed_lots };
                UNDO.put(desk.db, &(account.clone(), at), &undo);
            }
            change.add(&account.instrument, &before, &holding);
            assert_sound(&before, &holding);
            balances += holding.pooled.amount;
        }
        // A look-up that has failed gives other accounts than the core found.
        context.check_directory()?;
        assert_eq!(balances, commit.balances, "the holdings are those that the core votes by");
        change.assert_conserves(trades, context);
        for (index, trade) in trades.iter().enumerate() {
            let signed = (commit.place.requested_at(), commit.signature);
            let proof =
                Proof::new(trade.authority, &trade.tree_proof, places.get(index).cloned(), signed);
            let details = Details { moves: &moves, proof: Some(proof), omits_legs: false };
            self.publish(trade, Outcome::Committed, details, commit.place, desk)?;
        }
        Ok(())
    }

    /// The account's credits pay what is netted in the order of their legs.
    fn move_pooled(
        &mut self,
        account: &Account,
        movement: &Movement,
        Payment { owed, mut netted, .. }: Payment,
        holding: &mut Holding,
        moves: &mut Moves,
        Desk { db, flushed, .. }: &mut Desk,
    ) -> Result<(), StoreError> {
        let (offset, front_found) = (holding.changed_at, holding.front);
        let id = |leg, serial| ContractId { offset, leg, serial };
        let by_amount = |(_, leg): &&(u8, &Leg)| leg.lot.is_none();
        let mut outputs = Vec::from_iter(movement.receives.iter().filter(by_amount).filter_map(
            |(index, leg)| {
                if netted > 0 {
                    let used = leg.amount.get().min(u64::try_from(netted).unwrap_or(u64::MAX));
                    netted -= u128::from(used);
                    let rest = Amount::new(leg.amount.get() - used).ok()?;
                    return Some((id(*index, 0), 1, rest, Move::ReceivedRest(rest)));
                }
                let count = if let LegKind::Issue { contracts } = leg.kind { contracts } else { 1 };
                Some((id(*index, 0), count, leg.amount, Move::Received))
            },
        ));
        if let Some((first_paying_leg, _)) =
            movement.sends.iter().find(by_amount).filter(|_| owed > 0)
        {
            let (taken, change) = self.contracts.consume(*db, *flushed, account, holding, owed)?;
            moves.push((*first_paying_leg, Move::paid(taken, offset)));
            outputs.extend(change.map(|it| (id(*first_paying_leg, 1), 1, it, Move::Change(it))));
        }
        outputs.sort_by_key(|(first, ..)| *first);
        for (first, count, amount, output) in outputs {
            self.contracts.append(db, account, holding, front_found, (first, count, amount));
            moves.push((first.leg, output));
        }
        Ok(())
    }

    /// Gives each party its own update. Sharing a node shows a party nothing of its neighbours.
    fn publish(
        &mut self,
        trade: &LocalTrade,
        outcome: Outcome,
        Details { moves, mut proof, omits_legs }: Details,
        first: UpdatePlace,
        Desk { db, context, touched, .. }: &mut Desk,
    ) -> Result<(), StoreError> {
        for party in trade.hosted_parties(context) {
            let previous = self.latest_updates.get(*db, &party)?;
            let place = first.after(previous);
            self.latest_updates.set(db, &party, Some(place));
            let key = (party, place);
            let mut entry = StoredUpdate::new(&key, previous, trade, outcome, moves, context);
            if omits_legs && key.0 != trade.key.submitter {
                entry.omit_legs();
            }
            entry.proof = proof.take();
            UPDATES.put(db, &key, &entry);
            touched.push(Topic::Updates(key.0));
        }
        Ok(())
    }
}

fn note_first_use(
    account: &Account,
    before: &Holding,
    after: &Holding,
    Desk { db, context, .. }: &mut Desk,
) -> Result<(), StoreError> {
    if before.changed_at == Offset::ZERO
        && after.end() == 0
        && context.protocol().allows(Feature::FirstUses)
    {
        FIRST_USES.put(db, account, &after.changed_at);
    } else if Offset::ZERO < before.changed_at
        && before.end() == 0
        && context.is_live()
        && FIRST_USES.get(*db, account)?.is_none()
    {
        // It has had only lots, from before format 6. This is the earliest use that is still known.
        FIRST_USES.put(db, account, &before.changed_at);
    }
    Ok(())
}
