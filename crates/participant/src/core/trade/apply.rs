//! Step 5 of the commit: make an outcome so, at the timestamp that decided it.

use std::sync::Arc;

use base::FlatSet;
use base::version::Feature;
use commit::{Decision, Reason, SealedVerdict};
use ledger::{Account, Code, ContractId, MAX_ATTEMPTS, Offset, Outcome, Party, Posting, TradeKey};
use seal::Authority;
use store::StoreError;
use stream::Delivery;

use crate::core::trade::bookkeeper::{Commit, Entry, LotMoves, Trades};
use crate::core::trade::books::Payment;
use crate::core::trade::look_ahead::Opened;
use crate::core::trade::needs::{Posted, labels, movements, postings};
use crate::core::{Fault, Step, Topic};
use crate::scheduler::News;
use crate::state::pool::Taken;
use crate::state::schema::{
    HOLDINGS, INSTRUCTION_RECORDS, LAST_BATCH, LOT_LABELS, LOTS, LegsDigest, LocalTrade,
    LocalVerdict, Lot, Move, Number, PendingRequest, Resource, TRADES, Total, TradeRecord,
    UpdatePlace,
};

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
            Some(Opened::Verdict(tagged, decision, _)) => Some((tagged, decision)),
            _ => pending.read_verdict(verdict, delivery, self.context),
        };
        let Some((tagged, decision)) = read else { return Ok(()) };
        let (pending, speculation) = (self.land(verdict.requested_at)?, self.speculation.take());
        let (requested_at, at) = (pending.requested_at, delivery.timestamp);
        if let Some(gap) = self.check_own_approval(&pending, decision, tagged, verdict, delivery)? {
            self.commit_unseen(&pending, gap)?;
            return Ok(self.review()?);
        }
        self.settle_draws(&pending, decision == Decision::Commit)?;
        let is_reserved = pending.local_verdict == LocalVerdict::Approved;
        let shown = || Trades::Shown(pending.clone());
        match (decision, &pending.trade) {
            (Decision::Commit, Some(_)) if is_reserved => {
                self.speculation = speculation;
                let opened = self.opened.take();
                let posted = match &opened {
                    Some(Opened::Verdict(.., posted)) => posted.as_deref(),
                    _ => None,
                };
                self.commit(shown(), posted, verdict, at, Cover::Reserved)?;
                self.opened = opened;
            }
            (Decision::Commit, None) if is_reserved && pending.batch.is_some() => {
                self.commit_without_ids(shown(), verdict, at, Cover::Reserved)?;
            }
            (Decision::Commit, _) => {
                self.commit_unreserved(shown(), !pending.draws.is_empty(), verdict, at)?;
            }
            (Decision::Abort(reason), Some(trade)) => {
                self.speculation = speculation;
                if self.adopt()?.is_none() {
                    self.abort(
                        trade,
                        pending.local_verdict,
                        code(reason, trade),
                        requested_at,
                        at,
                    )?;
                }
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
        let pending = self.land(requested_at)?;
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
    fn land(&mut self, requested_at: Offset) -> Result<Arc<PendingRequest>, StoreError> {
        let pending = self.funds.pending_requests.remove(requested_at);
        self.unreserve(&pending);
        self.book(Entry::Landed(pending.clone())).map(|()| pending)
    }

    /// Commits trades that have not taken their ids: those of a batch, or those that stolen keys approved.
    pub(crate) fn commit_without_ids(
        &mut self,
        committed: Trades,
        verdict: &SealedVerdict,
        at: Offset,
        cover: Cover,
    ) -> Result<(), StoreError> {
        let (trades, places) = committed.get();
        let earlier = trades.iter().map(|trade| TRADES.get(&self.db, &trade.key));
        let earlier = earlier.collect::<Result<Vec<_>, _>>()?;
        self.commit(committed.clone(), None, verdict, at, cover)?;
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
            self.take_id_from_rivals(key)?;
        }
        Ok(())
    }

    /// Changes the balances and closes the ids, and leaves the rest to the bookkeeper. A helper may have `posted` it.
    fn commit(
        &mut self,
        committed: Trades,
        posted: Option<&[Posted]>,
        verdict: &SealedVerdict,
        at: Offset,
        cover: Cover,
    ) -> Result<(), StoreError> {
        let trades = committed.get().0;
        let posted = match posted {
            Some(posted) => posted,
            None => &postings(trades, self.context),
        };
        let (mut lots, mut balances) = (Vec::new(), 0);
        let mut may_take_grants = cover == Cover::Unreserved;
        for Posted { account, paid, credited, has_lots } in posted {
            let mut lots_left = None;
            if *has_lots {
                let held = self.funds.books.open(&self.db, account)?.lots;
                let moved = self.move_lots(account, trades, cover, held, at)?;
                // Even a commit that this node approved may replace a lot that another has reserved.
                may_take_grants |= moved.surplus != 0;
                lots_left = Some(moved.left);
                lots.push(moved);
            }
            let book = self.funds.books.open(&self.db, account)?;
            let Payment { owed, netted, unpaid } =
                Payment::new(book.pooled, *paid, *credited, self.context);
            if cover == Cover::Reserved && unpaid > 0 {
                return Err(StoreError::Damaged("reserved funds are gone".into()));
            }
            book.pooled = book.pooled - owed + credited - netted;
            (book.lots, book.exists) = (lots_left.unwrap_or(book.lots), true);
            let is_covered = cover == Cover::Unreserved || book.funds.granted() <= book.pooled;
            assert!(is_covered, "reservations never exceed a holding");
            balances += book.pooled;
            if self.backlog.is_some() {
                HOLDINGS.put_stand_in(&mut self.db, account, &book.stand_in());
            }
            self.changed.extend(book.funds.has_waiters().then(|| Resource::Funds(account.clone())));
            self.changed.extend(book.room.has_waiters().then(|| Resource::Room(account.clone())));
            if (*credited > 0 || *has_lots) && self.context.hosts(&account.owner) {
                let legs = trades.iter().flat_map(LocalTrade::legs);
                let legs = legs.filter(|it| it.account(Posting::Credit).as_ref() == Some(account));
                legs.for_each(|leg| self.instructions.scheduler.tell(News::credit(account, leg)));
            }
        }
        if !lots.is_empty() {
            labels(trades, self.context)
                .iter()
                .for_each(|it| LOT_LABELS.put(&mut self.db, it, &()));
        }
        self.note_redemptions(trades, at)?;
        let (place, signature) = (UpdatePlace::first(at, verdict.requested_at), verdict.signature);
        let commit = Commit { trades: committed.clone(), signature, place, lots, balances };
        self.book(Entry::Committed(commit))?;
        for trade in trades {
            if self.adopt()?.is_none() {
                let parties = trade.hosted_parties(self.context);
                self.close_id(trade, &parties, Outcome::Committed, verdict.requested_at, at)?;
            }
        }
        if may_take_grants { self.requeue() } else { Ok(()) }
    }

    /// An attempt that may be made again gives its id back, and nobody gets an update.
    pub(super) fn abort(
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
            let place = UpdatePlace::first(at, requested_at);
            self.book(Entry::Aborted { trade: trade.clone().into(), outcome, place, omits_legs })?;
            let parties = trade.hosted_parties(self.context);
            return self.close_id(trade, &parties, outcome, requested_at, at);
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

    /// `left` begins as what the account has.
    fn move_lots(
        &mut self,
        account: &Account,
        trades: &[LocalTrade],
        cover: Cover,
        mut left: Total,
        at: Offset,
    ) -> Result<LotMoves, StoreError> {
        let mut movements = movements(trades, self.context);
        let movement = movements.or_default(account.clone());
        let (mut moves, mut consumed, mut surplus) = (Vec::new(), Vec::new(), 0);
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
            left.amount -= u128::from(lot.amount);
            left.contracts -= 1;
            let taken = Taken { first: lot.id, last: lot.id, count: 1, amount: lot.amount.get() };
            moves.push((*index, Move::paid(taken, at)));
            consumed.push((key.1, lot));
        }
        for (index, leg) in &movement.receives {
            let Some(name) = leg.lot_received() else { continue };
            let id = ContractId { offset: at, leg: *index, serial: 0 };
            let (key, lot) = ((account.clone(), name), Lot { id, amount: leg.amount });
            // A name can recur only once stolen keys have overruled this node, so no other looks.
            if self.last_theft.is_some()
                && let Some(old) = LOTS.get(&self.db, &key)?
            {
                left.amount -= u128::from(old.amount);
                left.contracts -= 1;
                surplus -= i128::from(old.amount.get());
                moves.push((*index, Move::displaced(&old, at)));
                consumed.push((key.1.clone(), old));
            }
            left.amount += u128::from(lot.amount);
            left.contracts += 1;
            moves.push((*index, Move::Received));
            LOTS.put(&mut self.db, &key, &lot);
        }
        Ok(LotMoves { account: account.clone(), left, moves, consumed, surplus })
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

pub(super) fn code(reason: Reason, trade: &LocalTrade) -> Code {
    match reason {
        Reason::Malformed | Reason::Duplicate => Code::Malformed,
        Reason::Expired => Code::Expired,
        Reason::NoMandate => Code::NoMandate,
        Reason::InstructionMismatch => Code::InstructionMismatch,
        Reason::InsufficientFunds => Code::InsufficientFunds,
        Reason::UnknownLot => Code::UnknownLot,
        Reason::LotLabelTaken | Reason::LotLabelTakenInAttempt => Code::LotLabelTaken,
        Reason::Suspended => Code::Suspended,
        Reason::Matured => Code::Matured,
        Reason::BalanceOverflow => Code::BalanceOverflow,
        Reason::Postponed if trade.waits() => Code::Postponed,
        Reason::Contended | Reason::Postponed => Code::Contended,
    }
}
