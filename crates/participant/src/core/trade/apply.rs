//! Step 5 of the commit: make an outcome so, at the timestamp that decided it.

use std::slice;

use base::FlatSet;
use base::version::Feature;
use commit::{Decision, Reason, SealedVerdict};
use ledger::{
    Account, Amount, Code, ContractId, Leg, LegKind, LotName, MAX_ATTEMPTS, Offset, Outcome, Party,
    TradeKey,
};
use seal::{Authority, BatchPlace};
use store::StoreError;
use stream::Delivery;

use crate::core::speculation::Conclusion;
use crate::core::trade::invariants::{NetChange, assert_sound};
use crate::core::trade::look_ahead::Opened;
use crate::core::trade::needs::{Movement, labels, movements};
use crate::core::{Fault, Step, Topic};
use crate::state::pool::Taken;
use crate::state::schema::{
    FIRST_USES, HOLDERS, Holding, INSTRUCTION_RECORDS, LAST_BATCH, LOT_LABELS, LOTS, LegsDigest,
    LocalTrade, LocalVerdict, Lot, Move, Number, PENDING_REQUESTS, PendingRequest, Proof, Resource,
    StoredUpdate, TRADES, TradeRecord, UNDO, UPDATES, Undo, UpdatePlace,
};

/// What became of the contracts that this node stores, each with the place of its leg in the request.
type Moves = Vec<(u8, Move)>;

/// This node's part of each trade of a request, and their places if the request is a batch.
pub type Committed<'a> = (&'a [LocalTrade], &'a [BatchPlace]);

/// What a trade's updates hold beside its outcome.
#[derive(Default)]
struct Details<'a> {
    moves: &'a [(u8, Move)],
    proof: Option<Proof>,
    /// Only the submitter is shown legs: see `unsolicited.rs`.
    omits_legs: bool,
}

/// Whether this node had set aside all that a commit takes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cover {
    Reserved,
    /// The commit takes what there is. Only stolen keys lead here: see `theft.rs`.
    Unreserved,
}

impl Step<'_> {
    pub(crate) fn on_verdict(
        &mut self,
        delivery: &Delivery,
        verdict: &SealedVerdict,
    ) -> Result<(), Fault> {
        let Some(pending) = self.funds.pending_requests.get(verdict.requested_at) else {
            return Ok(());
        };
        let read = match self.opened {
            Some(Opened::Verdict(tagged, decision)) => Some((tagged, decision)),
            _ => pending.read_verdict(verdict, delivery, self.context),
        };
        let Some((tagged, decision)) = read else { return Ok(()) };
        let (pending, speculation) = (self.land(verdict.requested_at), self.speculation.take());
        let (requested_at, at) = (pending.requested_at, delivery.timestamp);
        if let Some(gap) = self.check_own_approval(&pending, decision, tagged, verdict, delivery)? {
            self.commit_unseen(&pending, gap)?;
            return Ok(self.review()?);
        }
        self.settle_draws(&pending, decision == Decision::Commit)?;
        let is_reserved = pending.local_verdict == LocalVerdict::Approved;
        match (decision, &pending.trade) {
            (Decision::Commit, Some(trade)) if is_reserved => {
                self.speculation = speculation;
                self.commit((slice::from_ref(trade), &[]), verdict, at, Cover::Reserved)?;
            }
            (Decision::Commit, None) if is_reserved && pending.batch.is_some() => {
                self.commit_without_ids(pending.shown(), verdict, at, Cover::Reserved)?;
            }
            (Decision::Commit, _) => {
                self.commit_unreserved(pending.shown(), !pending.draws.is_empty(), verdict, at)?;
            }
            (Decision::Abort(reason), Some(trade)) => {
                self.abort(trade, pending.local_verdict, code(reason, trade), requested_at, at)?;
            }
            (Decision::Abort(_), None) => self.abort_stray(&pending, at)?,
        }
        self.end_batch(&pending, at)?;
        Ok(self.review()?)
    }

    /// The deadline has passed without a verdict.
    pub(crate) fn time_out(
        &mut self,
        requested_at: Offset,
        deadline: Offset,
    ) -> Result<(), StoreError> {
        let pending = self.land(requested_at);
        self.settle_draws(&pending, false)?;
        self.end_batch(&pending, deadline)?;
        let Some(trade) = &pending.trade else { return self.abort_stray(&pending, deadline) };
        self.abort(trade, pending.local_verdict, Code::TimedOut, requested_at, deadline)
    }

    /// Every request in flight times out `now`. It is for an offset that all of their recipients read.
    pub(crate) fn abort_undecided(&mut self, now: Offset) -> Result<(), StoreError> {
        for at in Vec::from_iter(self.funds.pending_requests.iter().map(|it| it.requested_at)) {
            self.time_out(at, now)?;
        }
        self.review()
    }

    /// Ends a pending request, and with it its reservations.
    fn land(&mut self, requested_at: Offset) -> Box<PendingRequest> {
        PENDING_REQUESTS.delete(&mut self.db, &requested_at);
        let mut pending = self.funds.pending_requests.remove(requested_at);
        self.unreserve(&mut pending);
        pending
    }

    /// Commits trades that have not taken their ids: those of a batch, or those that stolen keys approved.
    pub(crate) fn commit_without_ids(
        &mut self,
        committed @ (trades, places): Committed,
        verdict: &SealedVerdict,
        at: Offset,
        cover: Cover,
    ) -> Result<(), StoreError> {
        let earlier = trades.iter().map(|trade| TRADES.get(&self.db, &trade.key));
        let earlier = earlier.collect::<Result<Vec<_>, _>>()?;
        self.commit(committed, verdict, at, cover)?;
        for (LocalTrade { key, .. }, earlier) in trades.iter().zip(earlier) {
            if !places.is_empty() {
                LAST_BATCH.delete(&mut self.db, key);
                self.forget_contributions(key)?;
            }
            let Some(earlier) = earlier.filter(TradeRecord::is_taken) else { continue };
            // An id shows its first commit, whatever else has been sequenced under it.
            if matches!(earlier.decided, Some((Outcome::Committed, _))) {
                TRADES.put(&mut self.db, key, &earlier);
            }
            self.take_id_from_rivals(key);
        }
        Ok(())
    }

    /// Each account changes once, by all its legs in the request. How it was funded plays no part here,
    /// since a hostile submitter could tell its owner's node and its issuer's different things.
    fn commit(
        &mut self,
        (trades, places): Committed,
        verdict: &SealedVerdict,
        at: Offset,
        cover: Cover,
    ) -> Result<(), StoreError> {
        let (mut moves, mut change) = (Moves::new(), NetChange::default());
        let mut may_take_grants = cover == Cover::Unreserved;
        for (account, movement) in movements(trades, self.context) {
            let before = self.funds.cache.holdings.get(&self.db, &account)?.unwrap_or_else(|| {
                HOLDERS.put(&mut self.db, &(account.instrument.clone(), account.name()), &());
                Holding::default()
            });
            let mut holding = Holding { changed_at: at, ..before };
            let owed = movement.paid().min(before.pooled.amount);
            let short = movement.paid() - owed;
            let nets = short > 0 && self.context.protocol().allows(Feature::Netting);
            let netted = if nets { short.min(movement.credited()) } else { 0 };
            if cover == Cover::Reserved && netted < short {
                return Err(StoreError::Damaged("reserved funds are gone".into()));
            }
            self.move_pooled(&account, &movement, (owed, netted), &mut holding, &mut moves)?;
            let (consumed_lots, surplus) =
                self.move_lots(&account, &movement, cover, &mut holding, &mut moves)?;
            let surplus = surplus + (short - netted).cast_signed();
            if surplus != 0 {
                change.excuse(&account.instrument, surplus);
                // Even a commit that this node approved may replace a lot that another has reserved.
                may_take_grants = true;
            }
            self.funds.cache.holdings.set(&mut self.db, &account, Some(holding));
            if before.changed_at == Offset::ZERO
                && holding.end() == 0
                && self.context.protocol().allows(Feature::FirstUses)
            {
                FIRST_USES.put(&mut self.db, &account, &at);
            } else if Offset::ZERO < before.changed_at
                && before.end() == 0
                && self.context.is_live()
                && FIRST_USES.get(&self.db, &account)?.is_none()
            {
                // It has had only lots, from before format 6. This is the earliest use that is still known.
                FIRST_USES.put(&mut self.db, &account, &before.changed_at);
            }
            let mut legs = movement.sends.iter().chain(&movement.receives);
            if holding.end() == before.end() || legs.any(|(_, leg)| leg.lot.is_some()) {
                let undo = Undo { front: before.front, lots: before.lots, consumed_lots };
                UNDO.put(&mut self.db, &(account.clone(), at), &undo);
            }
            self.instructions
                .scheduler
                .waitlists
                .on_credit(&account, movement.receives.iter().map(|(_, leg)| *leg));
            change.add(&account.instrument, &before, &holding);
            let resources = [Resource::Funds(account.clone()), Resource::Room(account)];
            let reserved =
                if cover == Cover::Reserved { self.funds.queues.granted(&resources[0]) } else { 0 };
            assert_sound(&before, &holding, reserved);
            self.changed
                .extend(resources.into_iter().filter(|it| self.funds.queues.has_waiters(it)));
        }
        change.assert_conserves(trades, self.context);
        for label in labels(trades, self.context) {
            LOT_LABELS.put(&mut self.db, &label, &());
        }
        for (index, trade) in trades.iter().enumerate() {
            let place = places.get(index).cloned();
            let proof = Proof::new(trade.authority, &trade.tree_proof, place, verdict);
            let details = Details { moves: &moves, proof: Some(proof), omits_legs: false };
            self.publish(trade, Outcome::Committed, details, verdict.requested_at, at)?;
        }
        if may_take_grants { self.requeue() } else { Ok(()) }
    }

    /// An attempt that may be made again gives its id back, and nobody gets an update.
    fn abort(
        &mut self,
        trade: &LocalTrade,
        local_verdict: LocalVerdict,
        code: Code,
        requested_at: Offset,
        at: Offset,
    ) -> Result<(), StoreError> {
        let outcome = Outcome::Aborted(code);
        // Only the coordinator's node knows whether the coordination outlasted an attempt's way to the log.
        // So a count can end each party's own instruction, but it cannot give them all one outcome.
        let is_used_up = trade.attempt >= MAX_ATTEMPTS && !self.shares_expiry();
        let is_last = is_used_up
            || code == Code::LotLabelTaken
                && !self.funds.pending_requests.is_held_by_batch(&trade.key);
        if !trade.waits() || is_last && !self.has_coordination_ended(&trade.key, at)? {
            let omits_legs = !self.may_keep_legs(trade, local_verdict, at)?;
            let details = Details { omits_legs, ..Details::default() };
            return self.publish(trade, outcome, details, requested_at, at);
        }
        let (parties, attempts) = (Vec::new(), trade.attempt);
        let record = TradeRecord {
            requested_at,
            decided: None,
            parties,
            terms: None,
            attempts,
            sides: None,
        };
        TRADES.put(&mut self.db, &trade.key, &record);
        self.effects.outcomes.push((outcome, at.since(requested_at)));
        self.end_attempt(
            trade,
            &trade.hosted_parties(self.context),
            outcome,
            false,
            requested_at,
            at,
        )
    }

    /// At the coordinator's node, which may then have said `REFUSED`, and must not follow that with an outcome.
    fn has_coordination_ended(&self, key: &TradeKey, at: Offset) -> Result<bool, StoreError> {
        let life = INSTRUCTION_RECORDS.get(&self.db, &(key.submitter.clone(), key.clone()))?;
        Ok(life.and_then(|it| it.fate(at)).is_some_and(ledger::InstructionState::is_final))
    }

    /// The account's contracts pay `owed`, and its credits pay `netted`, in the order of their legs.
    fn move_pooled(
        &mut self,
        account: &Account,
        movement: &Movement,
        (owed, mut netted): (u128, u128),
        holding: &mut Holding,
        moves: &mut Moves,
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
            let (taken, change) = self.funds.cache.contract_prefetch.consume(
                &self.db,
                &*self.flushed,
                account,
                holding,
                owed,
            )?;
            moves.push((*first_paying_leg, Move::paid(taken, offset)));
            outputs.extend(change.map(|it| (id(*first_paying_leg, 1), 1, it, Move::Change(it))));
        }
        outputs.sort_by_key(|(first, ..)| *first);
        for (first, count, amount, output) in outputs {
            self.funds.cache.contract_prefetch.append(
                &mut self.db,
                account,
                holding,
                front_found,
                (first, count, amount),
            );
            moves.push((first.leg, output));
        }
        Ok(())
    }

    /// Returns the lots that were consumed, and the [surplus](NetChange::excuse).
    fn move_lots(
        &mut self,
        account: &Account,
        movement: &Movement,
        cover: Cover,
        holding: &mut Holding,
        moves: &mut Moves,
    ) -> Result<(Vec<(LotName, Lot)>, i128), StoreError> {
        let (mut consumed, mut surplus) = (Vec::new(), 0);
        for (index, leg) in &movement.sends {
            let Some(name) = leg.lot.clone() else { continue };
            let key = (account.clone(), name);
            let Some(lot) = LOTS.get(&self.db, &key)?.filter(|it| it.amount == leg.amount) else {
                if cover == Cover::Reserved {
                    return Err(StoreError::Damaged("a reserved lot is gone".into()));
                }
                surplus += i128::from(leg.amount.get());
                continue;
            };
            LOTS.delete(&mut self.db, &key);
            holding.lots.amount -= u128::from(lot.amount);
            holding.lots.contracts -= 1;
            let taken = Taken { first: lot.id, last: lot.id, count: 1, amount: lot.amount.get() };
            moves.push((*index, Move::paid(taken, holding.changed_at)));
            consumed.push((key.1, lot));
        }
        for (index, leg) in &movement.receives {
            let Some(name) = leg.lot_received() else { continue };
            let id = ContractId { offset: holding.changed_at, leg: *index, serial: 0 };
            let (key, lot) = ((account.clone(), name), Lot { id, amount: leg.amount });
            // A name can recur only once stolen keys have overruled this node, so no other looks.
            if self.last_theft.is_some()
                && let Some(old) = LOTS.get(&self.db, &key)?
            {
                holding.lots.amount -= u128::from(old.amount);
                holding.lots.contracts -= 1;
                surplus -= i128::from(old.amount.get());
                moves.push((*index, Move::displaced(&old, holding.changed_at)));
                consumed.push((key.1.clone(), old));
            }
            holding.lots.amount += u128::from(lot.amount);
            holding.lots.contracts += 1;
            moves.push((*index, Move::Received));
            LOTS.put(&mut self.db, &key, &lot);
        }
        Ok((consumed, surplus))
    }

    /// Gives each party its own update. Sharing a node shows a party nothing of its neighbours.
    fn publish(
        &mut self,
        trade: &LocalTrade,
        outcome: Outcome,
        Details { moves, mut proof, omits_legs }: Details,
        requested_at: Offset,
        at: Offset,
    ) -> Result<(), StoreError> {
        let parties = match self.speculation.map(|it| &it.conclusion) {
            Some(Conclusion::Closed(parties)) => parties,
            _ => &trade.hosted_parties(self.context),
        };
        for party in parties {
            let previous = self.funds.cache.latest_updates.get(&self.db, party)?;
            let place = UpdatePlace::first(at, requested_at).after(previous);
            self.funds.cache.latest_updates.set(&mut self.db, party, Some(place));
            let key = (party.clone(), place);
            let mut entry = StoredUpdate::new(&key, previous, trade, outcome, moves, self.context);
            if omits_legs && *party != trade.key.submitter {
                entry.omit_legs();
            }
            entry.proof = proof.take();
            UPDATES.put(&mut self.db, &key, &entry);
            self.effects.touched.push(Topic::Updates(party.clone()));
        }
        match self.adopt()? {
            Some(_) => Ok(()),
            None => self.close_id(trade, parties, outcome, requested_at, at),
        }
    }

    /// Gives the id its outcome, and ends the instructions under it.
    pub(crate) fn close_id(
        &mut self,
        trade: &LocalTrade,
        parties: &FlatSet<Party>,
        outcome: Outcome,
        requested_at: Offset,
        at: Offset,
    ) -> Result<(), StoreError> {
        // A commit out of turn may meet an instruction that its request never did.
        if trade.authority == Authority::Instructions
            || trade.meets_instruction
            || self.last_theft.is_some()
        {
            self.end_attempt(trade, parties, outcome, true, requested_at, at)?;
        }
        let decided = Some((outcome, at.0 - requested_at.0));
        // The sides of an instructed trade have records of their own.
        let keeps_sides = (outcome, trade.authority) == (Outcome::Committed, Authority::Mandates)
            && self.context.protocol().allows(Feature::DigestsOfSides);
        let sides = parties.iter().filter_map(|it| LegsDigest::of(it, trade.legs(), requested_at));
        let record = TradeRecord {
            requested_at,
            decided,
            parties: self.numbers(parties),
            terms: trade.terms,
            attempts: trade.attempt,
            sides: keeps_sides.then(|| sides.collect()).filter(|it: &Vec<_>| !it.is_empty()),
        };
        TRADES.put(&mut self.db, &trade.key, &record);
        self.effects.touched.push(Topic::Trade(trade.key.clone()));
        self.effects.outcomes.push((outcome, at.since(requested_at)));
        Ok(())
    }

    pub(crate) fn numbers(&self, parties: &FlatSet<Party>) -> Vec<Number> {
        parties.iter().map(|party| self.context.names.parties.number(party)).collect()
    }
}

fn code(reason: Reason, trade: &LocalTrade) -> Code {
    match reason {
        Reason::Malformed | Reason::Duplicate => Code::Malformed,
        Reason::Expired => Code::Expired,
        Reason::NoMandate => Code::NoMandate,
        Reason::InstructionMismatch => Code::InstructionMismatch,
        Reason::InsufficientFunds => Code::InsufficientFunds,
        Reason::UnknownLot => Code::UnknownLot,
        Reason::LotLabelTaken | Reason::LotLabelTakenInAttempt => Code::LotLabelTaken,
        Reason::Suspended => Code::Suspended,
        Reason::BalanceOverflow => Code::BalanceOverflow,
        Reason::Postponed if trade.waits() => Code::Postponed,
        Reason::Contended | Reason::Postponed => Code::Contended,
    }
}
