//! A short story of trades, and ways to reach into its record.

use std::sync::LazyLock;

use super::honest::{Honest, STEP};
use crate::{
    check::*,
    trace::{
        Instrument, InstrumentId, InstrumentKind, Leg, LegKind::*, Participant, ParticipantId,
        Party, PartyId, Trade, TradeIndex, World,
    },
};

pub const BANK: PartyId = PartyId(0);
pub const REGISTRAR: PartyId = PartyId(1);
pub const ALICE: PartyId = PartyId(2);
pub const BOB: PartyId = PartyId(3);
pub const CAROL: PartyId = PartyId(4);
pub const OUTSIDER: PartyId = PartyId(5);
pub const EUR: InstrumentId = InstrumentId(0);
pub const BOND: InstrumentId = InstrumentId(1);

// Places in `TRADES`.
pub const ISSUE: usize = 0;
pub const SALE: usize = 2;
pub const PAYMENT: usize = 3;
pub const TOO_DEAR: usize = 4;
pub const LOSING_BID: usize = 6;
pub const ROUND_TRIP: usize = 9;
/// Nobody gets round to sending this one.
pub const UNSENT: usize = 10;

/// Each party has a participant of its own, `p0` to `p5`, with two replicas.
pub static WORLD: LazyLock<World> = LazyLock::new(|| {
    let mut world = World::default();
    let names = ["bank", "registrar", "alice", "bob", "carol", "outsider-no-1"];
    for (number, name) in (0..).zip(names) {
        world.add_participant(Participant { name: format!("p{number}"), replicas: 2 });
        world.add_party(Party { name: name.into(), participant: ParticipantId(number) });
    }
    for (name, kind, issuer) in
        [("EUR", InstrumentKind::Cash, BANK), ("XS1", InstrumentKind::Bond, REGISTRAR)]
    {
        world.add_instrument(Instrument { name: name.into(), kind, issuer });
    }
    world
});

pub static TRADES: LazyLock<Vec<Trade>> = LazyLock::new(|| {
    let leg = |kind, from, to, instrument, amount| Leg {
        kind,
        from,
        to,
        instrument,
        amount,
        lot: None,
        memo: "private".into(),
    };
    let lot =
        |kind, from, to, name: &str| Leg { lot: Some(name.into()), ..leg(kind, from, to, BOND, 5) };
    let cash = |from, to, amount| leg(Transfer, from, to, EUR, amount);
    let trades = [
        (BANK, vec![leg(Issue, BANK, ALICE, EUR, 100), leg(Issue, BANK, BANK, EUR, 7)]),
        (REGISTRAR, vec![leg(Issue, REGISTRAR, BOB, BOND, 9), lot(Issue, REGISTRAR, BOB, "L1")]),
        (CAROL, vec![leg(Transfer, BOB, ALICE, BOND, 4), cash(ALICE, BOB, 10)]),
        (ALICE, vec![cash(ALICE, CAROL, 40)]),
        (ALICE, vec![cash(ALICE, BOB, 51)]),
        (ALICE, vec![lot(Transfer, BOB, ALICE, "L1"), cash(ALICE, BOB, 1)]),
        (CAROL, vec![lot(Transfer, BOB, CAROL, "L1"), cash(CAROL, BOB, 2)]),
        (ALICE, vec![lot(Transfer, ALICE, CAROL, "L1@1"), cash(ALICE, ALICE, 3)]),
        (CAROL, vec![lot(Redeem, CAROL, REGISTRAR, "L1@2"), leg(Redeem, CAROL, BANK, EUR, 5)]),
        (BOB, vec![cash(CAROL, BOB, 30), cash(BOB, CAROL, 30)]),
        (ALICE, vec![cash(ALICE, BOB, 1)]),
    ];
    let trade = |(number, (submitter, legs)): (usize, (_, Vec<_>))| Trade {
        id: format!("t{number}").into(),
        at_ms: 0.0,
        submitter,
        blind: false,
        settle_by_ms: None,
        controls: Default::default(),
        optimal: None,
        legs: legs.into(),
    };
    trades.into_iter().enumerate().map(trade).collect()
});

pub fn offset_of(trade: usize) -> u64 {
    (trade as u64 + 1) * STEP
}

/// Everybody reads everything after each trade. `forced` commits even if it cannot be paid for.
pub fn story(forced: Option<usize>) -> Record<'static> {
    let mut ledger = Honest::new(&WORLD, TRADES.iter());
    for trade in 0..UNSENT {
        if forced == Some(trade) {
            ledger.decide(trade, Outcome::Committed);
        } else {
            ledger.settle(trade);
        }
        ledger.read_everything();
    }
    ledger.close()
}

impl Record<'_> {
    pub fn batches(&mut self, party: PartyId) -> &mut Vec<Batch> {
        &mut self.streams[party.index()].batches
    }

    pub fn batch(&mut self, party: PartyId, trade: usize) -> &mut Batch {
        self.batches(party).iter_mut().find(|batch| batch.offset == offset_of(trade)).unwrap()
    }

    pub fn update(&mut self, party: PartyId, trade: usize) -> &mut Update {
        &mut self.batch(party, trade).updates[0]
    }

    /// The party's own balances and contracts, as read just after that trade.
    pub fn reads_after(&mut self, party: PartyId, trade: usize) -> [&mut Read; 2] {
        let offset = Some(offset_of(trade));
        let mut reads =
            self.reads.iter_mut().filter(|it| it.party == party && it.call.offset == offset);
        [reads.next().unwrap(), reads.next().unwrap()]
    }

    /// Adds an answer from a node that is not known, as of `offset`.
    pub fn tell(&mut self, trade: usize, request: Request, said: Said, offset: Option<u64>) {
        let call = Call { node: None, began_us: 0, ended_us: 1, offset };
        self.answers.push(Answer {
            trade: TradeIndex(trade as u32),
            party: ALICE,
            request,
            until: None,
            call,
            said,
        });
    }
}
