//! The simplest honest ledger: one process that sees everything. It makes the clean records that
//! the tests then damage.

use std::collections::{BTreeMap, VecDeque};

use crate::{
    check::*,
    trace::{InstrumentId, Leg, LegKind, PartyId, Trade, TradeIndex, World},
};

/// Offsets and the clients' clock both move on by this much with each trade.
pub const STEP: u64 = 100;

pub struct Honest<'a> {
    pub record: Record<'a>,
    held: BTreeMap<(PartyId, InstrumentId), VecDeque<Contract>>,
    now: u64,
    /// How many contracts an issue makes, for the positions where that is not three.
    pub issued_as: BTreeMap<(PartyId, InstrumentId), u32>,
}

impl<'a> Honest<'a> {
    pub fn new(world: &'a World, trades: impl IntoIterator<Item = &'a Trade>) -> Self {
        let mut record = Record::new(world, trades.into_iter().collect());
        record.streams = world.party_ids().map(|party| Stream { party, batches: vec![] }).collect();
        Self { record, held: BTreeMap::new(), now: 0, issued_as: BTreeMap::new() }
    }

    /// Settles some more trades, and hands over their record instead of keeping it.
    pub fn settle_apart<'b>(&mut self, trades: &'b [Trade]) -> Record<'b>
    where
        'a: 'b,
    {
        let (held, issued_as) =
            (std::mem::take(&mut self.held), std::mem::take(&mut self.issued_as));
        let mut apart =
            Honest { held, issued_as, now: self.now, ..Honest::new(self.record.world, trades) };
        (0..trades.len()).for_each(|trade| apart.settle(trade));
        (self.held, self.issued_as, self.now) = (apart.held, apart.issued_as, apart.now);
        apart.record
    }

    fn call(&self, party: PartyId) -> Call {
        let node = Node { participant: self.record.world[party].participant, replica: 0 };
        Call {
            node: Some(node),
            began_us: self.now,
            ended_us: self.now + 1,
            offset: Some(self.now),
        }
    }

    /// Commits the trade if it can be paid for, and otherwise aborts it.
    pub fn settle(&mut self, index: usize) {
        let legs = &self.record.trades[index].legs;
        let can_pay = |leg: &Leg| {
            let held = self.held.get(&(leg.from, leg.instrument)).into_iter().flatten();
            let mut sums = held.filter(|it| it.lot == leg.lot).scan(0, |sum, it| {
                *sum += it.amount;
                Some(*sum)
            });
            leg.kind == LegKind::Issue || sums.any(|sum| sum >= leg.amount)
        };
        let outcome = if legs.iter().all(can_pay) { Outcome::Committed } else { Outcome::Aborted };
        self.decide(index, outcome);
    }

    /// A commit takes whatever the senders have, even if that is too little.
    pub fn decide(&mut self, index: usize, outcome: Outcome) {
        self.now += STEP;
        let (trade, offset) = (self.record.trades[index], self.now);
        let (mut consumed, mut created) = (Vec::new(), Vec::new());
        if outcome == Outcome::Committed {
            for (number, leg) in (1..).zip(&trade.legs) {
                let first = ContractId { offset, leg: number, serial: 0 };
                self.pay(leg, first, &mut consumed, &mut created);
            }
        }
        self.publish(index, outcome, consumed, created);
    }

    /// Commits two opposite payments at one offset. Only their difference moves, in the first, which is the larger.
    pub fn commit_net(&mut self, larger: usize, smaller: usize) {
        self.now += STEP;
        let [out, back] = [larger, smaller].map(|it| &self.record.trades[it].legs[0]);
        let difference = Leg { amount: out.amount - back.amount, ..out.clone() };
        let (mut consumed, mut created) = (Vec::new(), Vec::new());
        self.pay(
            &difference,
            ContractId { offset: self.now, leg: 1, serial: 0 },
            &mut consumed,
            &mut created,
        );
        self.publish(larger, Outcome::Committed, consumed, created);
        self.publish(smaller, Outcome::Committed, Vec::new(), Vec::new());
        for stream in &mut self.record.streams {
            if let [.., first, second] = &mut stream.batches[..]
                && first.offset == second.offset
            {
                first.updates = [&*first.updates, &*second.updates].concat().into();
                stream.batches.pop();
            }
        }
    }

    fn publish(&mut self, index: usize, outcome: Outcome, consumed: Vec<Run>, created: Vec<Run>) {
        let (world, trade, offset) = (self.record.world, self.record.trades[index], self.now);
        for run in &created {
            let count = u64::from(run.count);
            let contracts = (0..run.count).map(|place| Contract {
                id: ContractId { serial: run.first.serial + place, ..run.first },
                owner: run.owner,
                instrument: run.instrument,
                amount: run.amount / count + u64::from(u64::from(place) < run.amount % count),
                lot: run.lot.clone(),
            });
            self.held.entry((run.owner, run.instrument)).or_default().extend(contracts);
        }

        let index = TradeIndex(index as u32);
        for party in trade.parties(world) {
            let visible = |runs: &[Run]| {
                let own = |run: &&Run| run.owner == party || world[run.instrument].issuer == party;
                runs.iter().filter(own).cloned().collect::<Vec<_>>()
            };
            let legs = trade.legs.iter().filter(|leg| leg.stakeholders(world).contains(&party));
            let (consumed, created) = (visible(&consumed).into(), visible(&created).into());
            let legs = legs.map(Fingerprint::of).collect();
            let submitter = trade.submitter;
            self.show(
                party,
                [Update {
                    trade: index,
                    submitter,
                    outcome,
                    requested_at: offset - 1,
                    offset,
                    legs,
                    consumed,
                    created,
                }],
            );
        }
        let (party, said) = (trade.submitter, Said::Decided(outcome, offset));
        let call = self.call(party);
        self.record.answers.push(Answer {
            trade: index,
            party,
            request: Request::Submit,
            until: None,
            call,
            said,
        });
    }

    fn pay(
        &mut self,
        leg: &Leg,
        first: ContractId,
        consumed: &mut Vec<Run>,
        created: &mut Vec<Run>,
    ) {
        let Leg { instrument, amount, .. } = *leg;
        let run = |owner, first, amount, lot| Run {
            owner,
            instrument,
            first,
            last: first,
            count: 1,
            amount,
            lot,
        };
        if leg.kind == LegKind::Issue {
            let most = self.issued_as.get(&(leg.to, instrument)).copied().unwrap_or(3);
            let count = if leg.lot.is_some() { 1 } else { amount.min(most.into()) as u32 };
            let last = ContractId { serial: count - 1, ..first };
            return created.push(Run {
                last,
                count,
                ..run(leg.to, first, amount, leg.lot.clone())
            });
        }
        let held = self.held.entry((leg.from, instrument)).or_default();
        // The change from an earlier leg goes first.
        let is_change =
            |it: &Run| (it.owner, it.instrument, it.first.serial) == (leg.from, instrument, 1);
        let change = created.iter().position(is_change).filter(|_| leg.lot.is_none());
        let mut taken = change.map_or(0, |place| created.remove(place).amount);
        while taken < amount
            && let Some(oldest) = held.iter().position(|contract| contract.lot == leg.lot)
        {
            let contract = held.remove(oldest).unwrap();
            taken += contract.amount;
            let is_same_pool = |it: &&mut Run| {
                (it.owner, it.instrument) == (leg.from, instrument)
                    && it.lot.is_none()
                    && leg.lot.is_none()
            };
            if let Some(range) = consumed.iter_mut().find(is_same_pool) {
                range.last = contract.id;
                range.count += 1;
                range.amount += contract.amount;
            } else {
                consumed.push(run(leg.from, contract.id, contract.amount, contract.lot));
            }
        }
        if taken > amount {
            created.push(run(leg.from, ContractId { serial: 1, ..first }, taken - amount, None));
        }
        if leg.kind == LegKind::Transfer {
            let successor = leg.lot.as_ref().map(|lot| match lot.as_str().split_once('@') {
                Some((label, count)) => format!("{label}@{}", count.parse::<u32>().unwrap() + 1),
                None => format!("{lot}@1"),
            });
            created.push(run(leg.to, first, amount, successor.as_deref().map(Into::into)));
        }
    }

    fn show(&mut self, party: PartyId, updates: impl Into<Box<[Update]>>) {
        let (node, offset) = (self.call(party).node, self.now);
        let batch = Batch { node, received_us: offset + 1, offset, updates: updates.into() };
        self.record.streams[party.index()].batches.push(batch);
    }

    /// The party's balances, then its contracts.
    fn look(&self, party: PartyId, as_issuer: bool) -> [Read; 2] {
        let world = self.record.world;
        let held = self.held.iter().filter(|((owner, instrument), contracts)| {
            party == if as_issuer { world[*instrument].issuer } else { *owner }
                && !contracts.is_empty()
        });
        let balances = held.clone().map(|(&(owner, instrument), contracts)| {
            let total = |lots| {
                let some = contracts.iter().filter(|it| it.lot.is_some() == lots);
                some.fold((0, 0), |(amount, count), it| (amount + it.amount, count + 1))
            };
            let ((amount, contracts), (amount_in_lots, lots)) = (total(false), total(true));
            Balance { owner, instrument, amount, contracts, amount_in_lots, lots }
        });
        let contracts = held.flat_map(|(_, contracts)| contracts).cloned().collect();
        let call = self.call(party);
        [Found::Balances(balances.collect()), Found::Contracts { contracts, whole: true }].map(
            |found| Read {
                party,
                as_issuer,
                instrument: None,
                at_least: 0,
                exactly: false,
                call,
                found,
            },
        )
    }

    pub fn read_everything(&mut self) {
        for party in self.record.world.party_ids() {
            let reads = [false, true].map(|as_issuer| self.look(party, as_issuer));
            self.record.reads.extend(reads.into_iter().flatten());
        }
    }

    pub fn close(mut self) -> Record<'a> {
        self.now += STEP;
        for party in self.record.world.party_ids() {
            self.show(party, []);
            for as_issuer in [false, true] {
                let [balances, _] = self.look(party, as_issuer);
                self.record.closing.push(balances);
            }
        }
        self.record
    }
}

/// The trades that issue a world's holdings.
pub fn opening_trades(world: &World) -> Vec<Trade> {
    let issue = |(number, holding): (usize, &crate::trace::Holding)| {
        let (instrument, amount) = (holding.instrument, holding.amount);
        let (from, to) = (world[instrument].issuer, holding.owner);
        let leg =
            Leg { kind: LegKind::Issue, from, to, instrument, amount, lot: None, memo: "".into() };
        let id = format!("open-{number}").into();
        Trade {
            id,
            at_ms: 0.0,
            submitter: from,
            blind: false,
            settle_by_ms: None,
            controls: Default::default(),
            optimal: None,
            legs: [leg].into(),
        }
    };
    world.holdings.iter().enumerate().map(issue).collect()
}
