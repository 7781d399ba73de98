//! The hostile member's part in netting. If it is the agent, it asks for whatever releases it can get, and
//! makes sound and unsound batches of them. If it is not, it lies to the agent and sends batches of its own.

use std::collections::{BTreeMap, BTreeSet};

use ledger::{Amount, Coordination, Instruction, Leg, MAX_LEGS, TradeKey};
use participant::{NettingAnswer, NettingNotice, NettingQuestion, Notice, Prospect};
use rand::RngExt;
use seal::{BatchTrade, Warrant};
use sequencer::Sequenced;
use stream::{DedupKey, MemberId, Submission, Timestamp};

use super::HostileNode;
use crate::dice::millis;
use crate::environment::{Environment, narrate};
use crate::hostile::{Hostile, Tampering};
use crate::tally::Group;

/// The chance of each kind of attack at each tick.
const ATTACK_PERCENT: u32 = 8;
const MAX_TRADES: usize = 6;

#[derive(Default)]
pub struct Schemes {
    suggested: Vec<Vec<Prospect>>,
    /// These are the batches for which it has asked, by the number of the question.
    asked: Vec<BTreeMap<TradeKey, BatchTrade>>,
    released: Vec<Vec<BatchTrade>>,
}

impl Schemes {
    pub fn read(
        &mut self,
        env: &mut Environment,
        hostile: &mut Hostile,
        entry: &Sequenced,
    ) -> Vec<Submission> {
        let mut sends = Vec::new();
        for notice in hostile.notices_in(entry.sender, &entry.submission) {
            match notice {
                Notice::Netting(NettingNotice::Suggestions(suggestions)) => {
                    for trades in suggestions {
                        sends.extend(self.ask_for(env, hostile, &trades));
                        self.suggested.push(trades);
                    }
                }
                Notice::Netting(NettingNotice::Answers(answers)) => {
                    for ((_, number), answer) in answers {
                        sends.extend(self.on_answer(env, hostile, number.into(), answer));
                    }
                }
                Notice::Netting(NettingNotice::Questions(questions)) => {
                    let lies = questions.iter().map(|it| (it.id, lie(env, hostile, it))).collect();
                    sends.push(tell(env, hostile, [(entry.sender, NettingNotice::Answers(lies))]));
                }
                _ => {}
            }
        }
        sends
    }

    pub fn act(&mut self, env: &mut Environment, hostile: &mut Hostile) -> Vec<Submission> {
        let mut sends = Vec::new();
        let Some(agent) = env.scenario.netting_agent else { return sends };
        if env.dice.chance(ATTACK_PERCENT) {
            env.tally.count(Group::Attacks, "a batch of its own legs under a guessed id");
            let guess = guess(env);
            let forged = own_trade(env, hostile, &guess);
            sends.push(env.witness.batches.doom(hostile.batch(&[forged])));
            let suggestion = NettingNotice::Suggestions(vec![vec![intrusion(&guess)]]);
            sends.extend(
                (agent != HostileNode::MEMBER).then(|| tell(env, hostile, [(agent, suggestion)])),
            );
        }
        if !self.suggested.is_empty() && env.dice.chance(ATTACK_PERCENT) {
            let again = env.dice.pick(&self.suggested[self.suggested.len().saturating_sub(8)..]);
            sends.extend(self.ask_for(env, hostile, &again));
        }
        if !self.released.is_empty() && env.dice.chance(ATTACK_PERCENT) {
            env.tally.count(Group::Attacks, "a batch of old releases");
            sends.push(hostile.batch(&env.dice.pick(&self.released)));
        }
        sends
    }

    /// It skips the hosts' acceptance, and guesses at the rest of a ring from the suggestions that overlap.
    fn ask_for(
        &mut self,
        env: &mut Environment,
        hostile: &Hostile,
        suggested: &[Prospect],
    ) -> Option<Submission> {
        let by_key = |it: &Prospect| (it.coordination.key.clone(), it.clone());
        let mut trades = BTreeMap::from_iter(suggested.iter().map(by_key));
        for other in self.suggested.iter().rev().take(24) {
            if trades.len() < MAX_TRADES
                && other.iter().any(|it| trades.contains_key(&it.coordination.key))
            {
                trades.extend(other.iter().map(by_key));
            }
        }
        let (registry, id) = (&env.consortium.registry, (Timestamp::ZERO, self.asked.len() as u16));
        let mut questions = BTreeMap::new();
        for (key, Prospect { coordination, .. }) in &trades {
            for party in BTreeSet::from_iter(coordination.sides.iter().chain([&key.submitter])) {
                let first = NettingQuestion {
                    id,
                    cases: Vec::new(),
                    wants_releases: true,
                    to_warrant: Vec::new(),
                };
                let question =
                    questions.entry(registry.directory.host(party).ok()?).or_insert(first);
                question.cases.push((party.clone(), key.clone()));
                question
                    .to_warrant
                    .push((key.clone(), registry.roster.members.keys().copied().collect()));
            }
        }
        let unreleased = |it: Prospect| BatchTrade {
            coordination: it.coordination,
            releases: Vec::new(),
            warrant: Warrant::default(),
        };
        self.asked.push(trades.into_iter().map(|(key, it)| (key, unreleased(it))).collect());
        Some(tell(
            env,
            hostile,
            questions.into_iter().map(|(host, it)| (host, NettingNotice::Questions(vec![it]))),
        ))
    }

    /// It mostly waits for all the trades that it has asked for, and otherwise sends those that it has.
    fn on_answer(
        &mut self,
        env: &mut Environment,
        hostile: &mut Hostile,
        number: usize,
        answer: NettingAnswer,
    ) -> Vec<Submission> {
        let (NettingAnswer::Released(releases, warrants), Some(asked)) =
            (answer, self.asked.get_mut(number))
        else {
            return Vec::new();
        };
        for release in releases {
            asked
                .entry(release.contribution.key.clone())
                .and_modify(|it| it.releases.push(release));
        }
        for (key, warrant) in warrants {
            asked.entry(key).and_modify(|it| it.warrant = warrant);
        }
        let is_whole = |it: &&BatchTrade| it.warrant.as_of > Timestamp::ZERO && it.check().is_ok();
        let whole = Vec::from_iter(asked.values().filter(is_whole).cloned());
        let leaves = Vec::from_iter(
            whole.iter().flat_map(|it| &it.releases).flat_map(|it| &it.contribution.leaves),
        );
        if whole.is_empty()
            || leaves.len() > MAX_LEGS / 2
            || whole.len() < asked.len() && env.dice.chance(85)
        {
            return Vec::new();
        }
        let victim = env.dice.pick(&leaves[0].confirmers);
        asked.clear();
        self.released.push(whole.clone());
        if env.dice.chance(30) {
            env.tally.count(Group::Attacks, "a batch sent twice");
            return vec![hostile.batch(&whole), hostile.batch(&whole)];
        }
        let is_possible =
            |how: &Tampering| *how != Tampering::SideLeftOut || whole[0].releases.len() > 1;
        let possible = Vec::from_iter(Tampering::ALL.into_iter().filter(is_possible));
        Vec::from_iter((0..=env.dice.below(3)).map(|place| {
            let how = env.dice.pick(&possible);
            narrate!(env, "attack: {}", how.name());
            // The first batch spends the releases, so later ones would fail even without their tampering.
            if place == 0 {
                env.tally.count(Group::Attacks, how.name());
            }
            env.witness.batches.doom(hostile.tampered_batch(&whole, how, victim))
        }))
    }
}

fn tell(
    env: &mut Environment,
    hostile: &Hostile,
    notices: impl IntoIterator<Item = (MemberId, NettingNotice)>,
) -> Submission {
    let notices = notices.into_iter().map(|(to, it)| (to, Notice::Netting(it)));
    let (once, expires_at) =
        (DedupKey(env.dice.0.random()), env.witness.log.head().offset.plus(millis(2_000)));
    Notice::submission(notices, once, expires_at, hostile.keyring())
        .expect("it has every member's key")
}

/// Returns a name that an honest client is apt to use.
fn guess(env: &mut Environment) -> TradeKey {
    let submitter = env
        .consortium
        .names
        .party(workload::trace::PartyId(env.dice.below(env.scenario.parties) as u32));
    let id = format!("t{}", env.dice.below(2 * env.scenario.trade_count));
    TradeKey { submitter, id: id.parse().expect("a valid id") }
}

/// It claims to be a side of this trade.
fn intrusion(key: &TradeKey) -> Prospect {
    let coordination = Coordination { key: key.clone(), sides: [HostileNode::party()].into() };
    Prospect { coordination, confirmers: [HostileNode::MEMBER].into() }
}

/// It pays itself, which needs no funds in a batch.
fn own_trade(env: &mut Environment, hostile: &mut Hostile, key: &TradeKey) -> BatchTrade {
    let instrument =
        env.dice.pick(&Vec::from_iter(env.consortium.registry.directory.instruments.names()));
    let (party, now) = (HostileNode::party(), env.witness.log.head().offset);
    let legs = vec![Leg::transfer(party.clone(), party.clone(), instrument, Amount::MAX)];
    hostile.own_batch_trade(&Instruction { party, key: key.clone(), legs, sides: None }, now)
}

fn lie(env: &mut Environment, hostile: &mut Hostile, question: &NettingQuestion) -> NettingAnswer {
    let keys = question.cases.iter().map(|(_, key)| key);
    match question.wants_releases {
        true => NettingAnswer::Released(
            keys.flat_map(|key| own_trade(env, hostile, key).releases).collect(),
            Vec::new(),
        ),
        false => NettingAnswer::Accepted(keys.map(intrusion).collect()),
    }
}
