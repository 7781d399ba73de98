//! Thinks of trades. Most can settle. Some cannot be paid, and some want the same contracts.

use rand::RngExt;
use workload::trace::{InstrumentId, Leg, LegKind, LotName, ParticipantId, PartyId, Trade};

use crate::environment::Environment;

const OPENING_AMOUNT: u64 = 1_000;
const LOT_AMOUNT: u64 = 50;

#[derive(Clone)]
struct Lot {
    name: ledger::LotName,
    owner: PartyId,
    instrument: InstrumentId,
}

pub struct Market {
    trades_made: usize,
    /// As far as the clients have heard, which may be out of date.
    lots: Vec<Lot>,
    instructed_percent: u32,
    lot_percent: u32,
}

pub fn any_party(env: &mut Environment) -> PartyId {
    PartyId(env.dice.below(env.scenario.parties) as u32)
}

pub fn any_instrument(env: &mut Environment) -> InstrumentId {
    InstrumentId(env.dice.below(env.scenario.instruments) as u32)
}

/// Each memo is a canary.
fn transfer(
    env: &mut Environment,
    (from, to): (PartyId, PartyId),
    instrument: InstrumentId,
    amount: u64,
) -> Leg {
    let memo = format!("canary-{:016x}", env.dice.0.random::<u64>()).into();
    Leg { kind: LegKind::Transfer, from, to, instrument, amount, lot: None, memo }
}

fn issue(env: &mut Environment, to: PartyId, instrument: InstrumentId, amount: u64) -> Leg {
    let issuer = env.consortium.world[instrument].issuer;
    Leg { kind: LegKind::Issue, ..transfer(env, (issuer, to), instrument, amount) }
}

/// There are so few labels that some are issued twice.
fn issue_lot(env: &mut Environment, instrument: InstrumentId, label: usize) -> Leg {
    let (to, lot) = (any_party(env), Some(format!("L{label}").as_str().into()));
    Leg { lot, ..issue(env, to, instrument, LOT_AMOUNT) }
}

impl Market {
    pub fn new(env: &mut Environment) -> Self {
        Self {
            trades_made: 0,
            lots: Vec::new(),
            instructed_percent: env.dice.pick(&[0, 25, 25, 70]),
            lot_percent: env.dice.pick(&[0, 15, 50]),
        }
    }

    /// Each issuer funds every party, and issues two lots.
    pub fn openings(&mut self, env: &mut Environment) -> Vec<Trade> {
        let world = &env.consortium.world;
        let opening = |instrument| {
            let holdings = world.party_ids().map(|to| issue(env, to, instrument, OPENING_AMOUNT));
            let mut legs: Vec<_> = holdings.collect();
            legs.extend([0, 1].map(|label| issue_lot(env, instrument, label)));
            self.trade(world[instrument].issuer, false, legs)
        };
        world.instrument_ids().map(opening).collect()
    }

    /// An issue locks nothing, and instructions need no mandate.
    pub fn fresh_trade(&mut self, env: &mut Environment) -> Trade {
        let (world, instrument) = (&env.consortium.world, any_instrument(env));
        let one_on_each_node = world.party_ids().take(world.participants().len());
        let legs = one_on_each_node.map(|to| issue(env, to, instrument, 1)).collect();
        self.trade(any_party(env), true, legs)
    }

    /// The same without the parties of one participant. `None` if that one hosts every issuer.
    pub fn fresh_trade_without(
        &mut self,
        env: &mut Environment,
        absent: Option<ParticipantId>,
    ) -> Option<Trade> {
        let world = &env.consortium.world;
        let is_present = |party: &PartyId| Some(world[*party].participant) != absent;
        let instrument = world.instrument_ids().find(|it| is_present(&world[*it].issuer))?;
        let parties =
            Vec::from_iter(world.party_ids().take(world.participants().len()).filter(is_present));
        let legs = parties.iter().map(|to| issue(env, *to, instrument, 1)).collect();
        Some(self.trade(env.dice.pick(&parties), true, legs))
    }

    /// Trades whose first legs tend to draw on one account, or on one lot.
    pub fn burst(&mut self, env: &mut Environment, count: usize) -> Vec<Trade> {
        let hot = self.leg(env);
        let trade = |_| {
            let mut legs: Vec<_> =
                (0..env.dice.pick(&[1, 2, 2, 3, 4])).map(|_| self.leg(env)).collect();
            if count > 1 && hot.kind == LegKind::Transfer && env.dice.chance(70) {
                let sides = (hot.from, any_party(env));
                let leg = transfer(env, sides, hot.instrument, hot.amount);
                legs[0] = Leg { lot: hot.lot.clone(), ..leg };
            }
            let submitter = if env.dice.chance(50) { legs[0].from } else { any_party(env) };
            self.trade(submitter, env.dice.chance(self.instructed_percent), legs)
        };
        (0..count).map(trade).collect()
    }

    /// A trade of one leg that the grantee submits, and that needs one right or another of the grantor's.
    pub fn under_mandate(
        &mut self,
        env: &mut Environment,
        grantor: PartyId,
        grantee: PartyId,
        instrument: InstrumentId,
    ) -> Trade {
        let (issuer, amount) =
            (env.consortium.world[instrument].issuer, env.dice.pick(&[25, 50, 100]));
        let leg = match env.dice.below(6) {
            0 => transfer(env, (grantee, grantor), instrument, amount),
            1 => Leg {
                kind: LegKind::Redeem,
                ..transfer(env, (grantor, issuer), instrument, amount)
            },
            2 if grantor == issuer => issue(env, grantee, instrument, amount),
            _ => transfer(env, (grantor, grantee), instrument, amount),
        };
        self.trade(grantee, false, vec![leg])
    }

    /// A trade whose first sender is far short, and an issue that would make that good.
    pub fn unfunded(&mut self, env: &mut Environment) -> (Trade, Trade) {
        let (sides, instrument) = ((any_party(env), any_party(env)), any_instrument(env));
        let legs = vec![transfer(env, sides, instrument, 10 * OPENING_AMOUNT), self.leg(env)];
        let funding = vec![issue(env, sides.0, instrument, 10 * OPENING_AMOUNT)];
        (self.trade(any_party(env), true, legs), self.trade(any_party(env), true, funding))
    }

    pub fn payments_of_one_pair(&mut self, env: &mut Environment, count: usize) -> Vec<Trade> {
        let (sides, instrument) = ((any_party(env), any_party(env)), any_instrument(env));
        (0..count)
            .map(|_| self.trade(sides.1, true, vec![transfer(env, sides, instrument, 1)]))
            .collect()
    }

    /// Payments that go round, each of which is far more than its sender holds.
    pub fn ring(&mut self, env: &mut Environment) -> Vec<Trade> {
        let (instrument, amount) =
            (any_instrument(env), (1_000 + self.trades_made as u64) * OPENING_AMOUNT);
        let parties = Vec::from_iter((0..env.dice.between(2, 4)).map(|_| any_party(env)));
        let payment = |(place, from): (usize, &PartyId)| {
            let leg =
                transfer(env, (*from, parties[(place + 1) % parties.len()]), instrument, amount);
            self.trade(any_party(env), true, vec![leg])
        };
        parties.iter().enumerate().map(payment).collect()
    }

    /// Notes where the lots of a committed trade have gone.
    pub fn committed(&mut self, trade: &Trade) {
        for leg in &trade.legs {
            let Some(Ok(name)) = leg.lot.as_ref().map(|lot| lot.as_str().parse()) else { continue };
            let lot = Lot { name, owner: leg.to, instrument: leg.instrument };
            self.lots.retain(|it| (&it.name, it.instrument) != (&lot.name, lot.instrument));
            match leg.kind {
                LegKind::Issue => self.lots.push(lot),
                LegKind::Transfer => self.lots.push(Lot { name: lot.name.successor(), ..lot }),
                LegKind::Redeem => {}
            }
        }
    }

    fn leg(&self, env: &mut Environment) -> Leg {
        let (from, to, instrument) = (any_party(env), any_party(env), any_instrument(env));
        let leg = if !self.lots.is_empty() && env.dice.chance(self.lot_percent) {
            let Lot { name, owner, instrument } = env.dice.pick(&self.lots);
            let lot = Some(LotName::from(name.to_string().as_str()));
            Leg { lot, ..transfer(env, (owner, to), instrument, LOT_AMOUNT) }
        } else {
            let amount = match env.dice.below(20) {
                0 => OPENING_AMOUNT,
                1 => env.dice.between(400, 1_500) as u64,
                _ => env.dice.between(1, 150) as u64,
            };
            transfer(env, (from, to), instrument, amount)
        };
        match env.dice.below(30) {
            0..3 => issue(env, to, instrument, leg.amount),
            3 => {
                let label = env.dice.below(6);
                issue_lot(env, instrument, label)
            }
            4..6 => {
                let to = env.consortium.world[leg.instrument].issuer;
                Leg { kind: LegKind::Redeem, to, ..leg }
            }
            _ => leg,
        }
    }

    fn trade(&mut self, submitter: PartyId, blind: bool, legs: Vec<Leg>) -> Trade {
        self.trades_made += 1;
        let id = format!("t{}", self.trades_made).into();
        Trade {
            id,
            at_ms: 0.0,
            submitter,
            blind,
            settle_by_ms: None,
            controls: Default::default(),
            optimal: None,
            legs: legs.into(),
        }
    }
}
