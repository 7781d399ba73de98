//! Somebody who has a copy of an honest participant's keys, and equivocates with them.
//!
//! A run has two, at the first two participants. Each of those hosts a party that no client uses, and
//! the first party issues an instrument. The thieves trade it back and forth without mandates or
//! funds, under ids that recur, and race the real nodes to vote. Those must go on through every fault,
//! remain functions of their streams, and hold the same contracts when they reconcile. In some
//! seeds a thief also spoils its own victim's view, of a leg that the other victim's node can give it.

use ledger::{Amount, Instrument, InstrumentKind, Leg, LegKind, Party, Trade, TradeKey};
use rand::RngExt;
use seal::{Directory, Listing};
use stream::{MemberId, Start, Submission, Timestamp};

use super::link::Link;
use super::{Loss, Process};
use crate::dice::millis;
use crate::environment::{Checked, Environment};
use crate::hostile::{Aim, Attack, Hostile};
use crate::schedule::{ProcessId, Step};

/// For each tick.
const TRADE_PERCENT: u32 = 10;
/// Of the trades that both victims confirm.
const HIDING_PERCENT: u32 = 25;
const WAYS_TO_HIDE: [Attack; 3] = [Attack::ViewGarbled, Attack::LegHidden, Attack::ViewMisdirected];

pub struct ThiefNode {
    process: ProcessId,
    victim: MemberId,
    hostile: Hostile,
    link: Option<Link>,
    /// How many of the log's submissions it has seen.
    seen: usize,
}

fn party(victim: MemberId) -> Party {
    format!("robbed-{}", victim.0).parse().expect("a valid name")
}

fn instrument() -> Instrument {
    "LOOT".parse().expect("a valid name")
}

impl ThiefNode {
    pub const VICTIMS: [MemberId; 2] =
        [MemberId::FIRST_PARTICIPANT, MemberId(MemberId::FIRST_PARTICIPANT.0 + 1)];

    pub fn list_in(directory: &mut Directory) {
        directory.parties.extend(Self::VICTIMS.map(|victim| (party(victim), victim)));
        let listing = Listing { kind: InstrumentKind::Cash, issuer: party(Self::VICTIMS[0]) };
        directory.instruments.insert(instrument(), listing);
    }

    pub fn new(env: &mut Environment, process: ProcessId, victim: MemberId) -> Self {
        let (keys, mut registry) = (env.consortium.keys(victim), env.consortium.registry.clone());
        // So it opens no view of the clients' trades, whose outcomes the checker must be able to judge.
        let (whole, parties) = (&env.consortium.founders.directory, Self::VICTIMS.map(party));
        registry.directory = whole.without_names();
        registry.directory.hold_from(whole, &parties, &[instrument()]);
        let hostile = Hostile::new(victim, keys.clone(), registry, env.dice.0.random());
        Self { process, victim, hostile, link: None, seen: 0 }
    }

    fn act(&mut self, env: &mut Environment, is_tick: bool) {
        if env.witness.log.submissions[self.seen..]
            .iter()
            .any(|it| it.sender == MemberId::GOVERNANCE)
        {
            self.hostile.follow(&env.registry());
        }
        let unseen = env.witness.log.submissions[self.seen..].iter();
        let approvals =
            unseen.filter_map(|it| self.hostile.see(it.timestamp, it.sender, &it.submission));
        let mut submissions = Vec::from_iter(approvals);
        self.seen = env.witness.log.submissions.len();
        submissions.extend((is_tick && env.dice.chance(TRADE_PERCENT)).then(|| self.request(env)));
        let Some(link) = &mut self.link else { return };
        submissions.into_iter().for_each(|submission| _ = link.send(env, submission));
    }

    fn request(&mut self, env: &mut Environment) -> Submission {
        let [sender, receiver] = [(); 2].map(|()| party(env.dice.pick(&Self::VICTIMS)));
        let amount = Amount::new(env.dice.pick(&[1, 2, 30])).expect("it is in range");
        let is_issue = sender == party(Self::VICTIMS[0]) && env.dice.chance(50);
        let kind = if is_issue { LegKind::Issue { contracts: 1 } } else { LegKind::Transfer };
        let lot = "L1".parse().ok().filter(|_| env.dice.chance(30));
        let leg = Leg { kind, lot, ..Leg::transfer(sender, receiver, instrument(), amount) };
        let id = format!("t{}", env.dice.below(40)).parse().expect("a valid id");
        let trade = Trade { key: TradeKey { submitter: party(self.victim), id }, legs: vec![leg] };
        let expires_at = env.witness.log.head().offset.plus(millis(500));
        // The first victim is the issuer's host, and so confirms every leg.
        let is_shared = trade.legs[0].has_side(&party(Self::VICTIMS[1]));
        let hides = env.scenario.thieves_hide_legs && is_shared && env.dice.chance(HIDING_PERCENT);
        let attack = if hides { env.dice.pick(&WAYS_TO_HIDE) } else { Attack::AsItIs };
        self.hostile.attack(attack, &Aim { trade, victim: self.victim, expires_at }).remove(0)
    }
}

impl Process for ThiefNode {
    fn name(&self) -> String {
        format!("the thief of {}", self.victim)
    }

    fn start(&mut self, env: &mut Environment) -> Checked<bool> {
        self.link = Some(Link::open(env, self.process, self.victim, Start::Recent(millis(0))));
        Ok(true)
    }

    fn step(&mut self, env: &mut Environment, step: Step) -> Checked {
        let Some(link) = &mut self.link else { return Ok(()) };
        let is_tick = matches!(step, Step::Tick);
        match step {
            Step::Tick => link.tick(env),
            Step::Packet(connection, packet) => link.receive(env, connection, packet),
            _ => drop(link.next_event(env)),
        }
        // Its parties are listed at the founding, but governance gives no party a host that is no member.
        let members = &env.witness.log.roster.members;
        if !env.is_calm() && Self::VICTIMS.iter().all(|it| members.contains_key(it)) {
            self.act(env, is_tick);
        }
        Ok(())
    }

    fn crash(&mut self, _: &mut Environment, _: Loss) {
        self.link = None;
    }

    /// Nobody waits for it.
    fn health(&self, _: &Environment) -> Result<Timestamp, String> {
        Ok(Timestamp::MAX)
    }
}
