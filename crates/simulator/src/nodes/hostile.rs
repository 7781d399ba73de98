//! A member that attacks at random until the faults stop.
//!
//! Its one party holds nothing, and has either no mandates or every right but the one that its trades
//! need. So none of them may commit, or be told anything about funds, and the honest trades around
//! them are judged as in any other run. Honest parties also make it their coordinator, and it then
//! always leaves sides out or adds one. Such a trade may commit only if the added leg concerns no honest node.

mod netting;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledger::{
    Amount, Code, Instrument, Leg, LegKind, Mandate, MandateTerms, Outcome, Party, Right, Rights,
    Trade, TradeKey, Update,
};
use rand::RngExt;
use rand::seq::SliceRandom;
use seal::{Contribution, Ties};
use stream::{Class, MemberId, Start, Submission, Timestamp};
use workload::trace::{InstrumentId, PartyId};

use super::link::Link;
use super::{Loss, Process};
use crate::consortium::member_of;
use crate::dice::millis;
use crate::environment::{Checked, Environment, narrate, require};
use crate::hostile::{Aim, Cover, Hostile, Target};
use crate::schedule::{ProcessId, Step};
use crate::tally::Group;

/// For each tick.
const ATTACK_PERCENT: u32 = 15;
const FLOOD_BYTES: usize = 1_500_000;

pub struct HostileNode {
    process: ProcessId,
    hostile: Hostile,
    link: Option<Link>,
    /// How many of the log's submissions it has seen.
    seen: usize,
    floods_at: Option<Duration>,
    /// For the trades that it coordinates, until every side has instructed.
    contributions: BTreeMap<TradeKey, Vec<Contribution>>,
    /// The offers that honest parties have made to it.
    targets: Vec<Target>,
    schemes: netting::Schemes,
}

impl HostileNode {
    pub const MEMBER: MemberId = MemberId(100);
    /// How the ids begin that honest parties leave to it to coordinate.
    pub const COORDINATED: &str = "bound-";
    /// How those of them begin that a date or a hold rules out.
    pub const RULED_OUT: &str = "bound-by-controls-";

    pub fn party() -> Party {
        "mallory".parse().expect("a valid name")
    }

    pub fn new(env: &mut Environment, process: ProcessId) -> Self {
        let (keys, registry) =
            (env.consortium.keys(Self::MEMBER).clone(), &env.consortium.registry);
        let hostile = Hostile::new(Self::MEMBER, keys, registry.clone(), env.dice.0.random());
        let floods_at = env.scenario.has_flood.then(|| env.dice.up_to(env.scenario.calm_at));
        Self {
            process,
            hostile,
            link: None,
            seen: 0,
            floods_at,
            contributions: BTreeMap::new(),
            targets: Vec::new(),
            schemes: netting::Schemes::default(),
        }
    }

    /// What each honest party grants it at the start, if anything.
    pub fn mandate(env: &Environment, instruments: BTreeSet<Instrument>) -> Option<Mandate> {
        let rights: Rights =
            Right::ALL.into_iter().filter(|it| *it != env.scenario.withheld_right).collect();
        let terms = MandateTerms::new(rights, Amount::MAX, Timestamp::MAX);
        let mandate =
            Mandate { grantee: Self::party(), instruments: Vec::from_iter(instruments), terms };
        (env.scenario.has_hostile_member() && env.scenario.restricts_mandates).then_some(mandate)
    }

    /// Whether this is the commit of a whole trade, to which it has added only a leg that concerns no honest node.
    pub fn has_done_no_harm(env: &Environment, update: &Update) -> bool {
        let mut requests =
            env.witness.harmless_requests.iter().filter(|it| it.0.id == update.trade_id);
        let sequenced = env.witness.log.between(Timestamp::ZERO, update.requested_at).last();
        update.outcome == Outcome::Committed
            && sequenced.is_some_and(|it| requests.any(|(_, own)| own.parts == it.submission.parts))
    }

    /// Judges anything else that an honest party shows of one of its trades.
    pub fn check(update: &Update) -> Checked {
        use Code::{InstructionMismatch, Malformed, NoMandate, Suspended, TimedOut};
        let (id, outcome) = (&update.trade_id, update.outcome);
        if id.as_str().starts_with(Self::COORDINATED) {
            require!(
                outcome != Outcome::Committed,
                "{id} committed without exactly its named sides, before its date or on hold"
            );
            // The sides agreed to their own legs, and only the leg that it adds names a lot.
            let is_considered = outcome == Outcome::Aborted(Code::UnknownLot);
            require!(!is_considered, "an issuer accepted a leg of {id} whose sides nobody named");
            return Ok(());
        }
        require!(
            matches!(
                update.outcome,
                Outcome::Aborted(
                    NoMandate | InstructionMismatch | Malformed | Suspended | TimedOut
                )
            ),
            "the hostile member's {} is {:?}",
            update.trade_id,
            update.outcome
        );
        Ok(())
    }

    fn act(&mut self, env: &mut Environment) {
        let Some(link) = &mut self.link else { return };
        if env.witness.log.submissions[self.seen..]
            .iter()
            .any(|it| it.sender == MemberId::GOVERNANCE)
        {
            self.hostile.follow(&env.registry());
        }
        let (log, mut submissions) = (&env.witness.log, Vec::new());
        for it in &log.submissions[self.seen..] {
            submissions.extend(self.hostile.see(it.timestamp, it.sender, &it.submission));
            self.hostile.note_offers(&mut self.targets, it.sender, &it.submission);
            for side in self.hostile.contributions_in(it.sender, &it.submission) {
                if side.key.id.as_str().starts_with(Self::RULED_OUT) && !side.leaves.is_empty() {
                    env.tally.count(Group::Attacks, "an attempt before its date or on hold");
                    submissions.push(self.hostile.coordinate(&[side], &[], Cover::NoLeaves));
                    continue;
                }
                let sides = self.contributions.entry(side.key.clone()).or_default();
                sides.retain(|earlier| earlier.party != side.party);
                sides.push(side);
            }
        }
        let now = log.head().offset;
        let unseen = std::mem::replace(&mut self.seen, log.submissions.len())..self.seen;
        if env.scenario.netting_agent.is_some() {
            for index in unseen {
                let entry = env.witness.log.submissions[index].clone();
                submissions.extend(self.schemes.read(env, &mut self.hostile, &entry));
            }
            submissions.extend(self.schemes.act(env, &mut self.hostile));
        }
        let is_whole = |sides: &[Contribution]| matches!(sides[0].ties, Ties::Sides { count, .. } if count == sides.len());
        for (_, sides) in self.contributions.extract_if(.., |_, sides| is_whole(sides)) {
            submissions.push(tamper(env, &mut self.hostile, sides));
        }
        if !self.targets.is_empty() && env.dice.chance(30) {
            let (name, attack) = self.hostile.harass(&env.dice.pick(&self.targets), now);
            env.tally.count(Group::Attacks, name);
            submissions.push(attack);
        }
        if env.dice.chance(ATTACK_PERCENT) {
            let attack = env.dice.pick(&env.scenario.attacks);
            narrate!(env, "attack: {}", attack.name());
            env.tally.count(Group::Attacks, attack.name());
            submissions.extend(self.hostile.attack(attack, &aim(env, now)));
        }
        if self.floods_at.take_if(|at| *at <= env.now()).is_some() {
            narrate!(env, "attack: a flood");
            env.tally.count(Group::Attacks, "a flood");
            submissions.extend(flood(env, now));
        }
        submissions.into_iter().for_each(|submission| _ = link.send(env, submission));
    }
}

/// A request with a leg of its own added, or with only one sender and some of the other sides.
fn tamper(
    env: &mut Environment,
    hostile: &mut Hostile,
    mut sides: Vec<Contribution>,
) -> Submission {
    if env.dice.chance(20) {
        env.tally.count(Group::Attacks, "a side added that nobody named");
        let (me, instruments) =
            (HostileNode::party(), &env.consortium.registry.directory.instruments);
        let (instrument, listed) = env.dice.pick(&Vec::from_iter(instruments.iter()));
        let concerns_nobody_else = listed.issuer == me;
        let leg = Leg::transfer(me.clone(), me, instrument, Amount::MAX);
        let request =
            hostile.coordinate_with_a_stranger(&sides, Leg { lot: "none".parse().ok(), ..leg });
        if concerns_nobody_else {
            env.witness.harmless_requests.push((sides[0].key.clone(), request.clone()));
        }
        return request;
    }
    sides.shuffle(&mut env.dice.0);
    let (senders, mut receivers): (Vec<_>, Vec<_>) =
        sides.into_iter().partition(|it| !it.leaves.is_empty());
    let mut kept = vec![senders[0].clone()];
    kept.extend(receivers.pop_if(|_| senders[0].receives == 0));
    let cover = env.dice.pick(&Cover::ALL);
    narrate!(env, "attack: sides are left out of {} under {cover:?}", kept[0].key.id);
    env.tally.count(Group::Attacks, "named sides left out");
    hostile.coordinate(&kept, &[&senders[1..], &receivers].concat(), cover)
}

/// More than a window, a batch or a connection's buffer holds, so that each has to be waited for.
fn flood(env: &mut Environment, now: Timestamp) -> Vec<Submission> {
    let bytes = env.dice.pick(&[20 << 10, 200 << 10, 700 << 10]);
    let junk = Submission {
        class: env.dice.pick(&[Class::NewWork, Class::Completion]),
        expires_at: now.plus(millis(5_000)),
        once: None,
        common: vec![u8::MAX; bytes].into(),
        parts: env
            .consortium
            .registry
            .roster
            .members
            .keys()
            .map(|it| (*it, Default::default()))
            .collect(),
    };
    vec![junk; FLOOD_BYTES.div_ceil(bytes)]
}

/// Two legs that take from one party, or issue in its name, under an id that an honest client is apt to use too.
fn aim(env: &mut Environment, now: Timestamp) -> Aim {
    let consortium = env.consortium;
    let (names, world) = (&consortium.names, &consortium.world);
    let instruments =
        [(); 2].map(|()| InstrumentId(env.dice.below(env.scenario.instruments) as u32));
    let victim = match env.scenario.withheld_right {
        Right::Issue => world[instruments[0]].issuer,
        _ => PartyId(env.dice.below(env.scenario.parties) as u32),
    };
    let legs = instruments.map(|instrument| {
        let amount = Amount::new(env.dice.pick(&[1, 100, Amount::MAX.get()])).expect("in range");
        let issuer = names.party(world[instrument].issuer);
        let leg = Leg::transfer(
            names.party(victim),
            HostileNode::party(),
            names.instrument(instrument),
            amount,
        );
        match env.scenario.withheld_right {
            Right::Issue => Leg { kind: LegKind::Issue { contracts: 1 }, sender: issuer, ..leg },
            Right::Redeem => Leg { kind: LegKind::Redeem, receiver: issuer, ..leg },
            Right::Send | Right::Receive => leg,
        }
    });
    let id = format!("t{}", env.dice.below(2 * env.scenario.trade_count));
    let key = TradeKey { submitter: HostileNode::party(), id: id.parse().expect("a valid id") };
    Aim {
        trade: Trade { key, legs: legs.into() },
        victim: member_of(consortium.host(victim)),
        expires_at: now.plus(millis(5_000)),
    }
}

impl Process for HostileNode {
    fn name(&self) -> String {
        "the hostile member".into()
    }

    fn start(&mut self, env: &mut Environment) -> Checked<bool> {
        self.link = Some(Link::open(env, self.process, Self::MEMBER, Start::Recent(millis(0))));
        Ok(true)
    }

    fn step(&mut self, env: &mut Environment, step: Step) -> Checked {
        let Some(link) = &mut self.link else { return Ok(()) };
        match step {
            Step::Tick => {
                link.tick(env);
                if !env.scenario.holds_the_archive {
                    let head = env.witness.log.head().offset;
                    env.witness.promises.backed_up(Self::MEMBER, head);
                    link.backed_up(env, head);
                }
                if !env.is_calm() {
                    self.act(env);
                }
            }
            Step::Packet(connection, packet) => link.receive(env, connection, packet),
            _ => drop(link.next_event(env)),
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
