//! Parties grant each other mandates at the start, and now and then change one, at either twin.

use std::collections::BTreeMap;
use std::time::Duration;

use ledger::{Amount, Code, Mandate, MandateStatus, MandateTerms, Offset, Revocation, Right};
use participant::{ChangeMandates, MandateChange};
use seal::Directory;
use workload::trace::{InstrumentId, PartyId};

use super::market::{any_instrument, any_party};
use super::{Event, is_running, pick_node};
use crate::dice::{micros, millis};
use crate::environment::{Breach, Checked, Environment, narrate, require};
use crate::nodes::calls::Call;
use crate::nodes::{HostileNode, Nodes};
use crate::tally::Group;
use crate::witness::mandates::{Change, Decided, MandateModel, Terms};

/// A change that is handed in, always under one id, until some node confirms or refuses it.
struct Request {
    change: Change,
    /// Whether it also gives the hostile member every right but the one that it attacks with.
    tempts_the_hostile_member: bool,
    was_handed_in: bool,
    /// How far its grantor had seen the log when it last decided on it.
    as_of: Offset,
    confirmed_at: Option<Offset>,
    /// It grants a mandate that lapsed before it could be sequenced.
    is_refused: bool,
}

#[derive(Default)]
pub struct Mandates {
    requests: Vec<Request>,
    calls: Vec<(usize, Call<ChangeMandates>)>,
}

fn full_trust(limit: u64) -> Terms {
    Terms { rights: Right::ALL.into(), limit, total_limit: None, expires_at: Offset::MAX }
}

fn any_terms(env: &mut Environment) -> Terms {
    if !env.scenario.restricts_mandates {
        return full_trust(100);
    }
    let certain = env.dice.pick(&Right::ALL);
    let now = env.witness.log.head().offset.max(crate::nodes::EPOCH);
    let soon = now.plus(env.dice.span(millis(20), millis(3_000)));
    Terms {
        rights: Right::ALL.into_iter().filter(|it| *it == certain || env.dice.chance(70)).collect(),
        limit: env.dice.pick(&[100, 1_000_000, 1_000_000]),
        total_limit: env.dice.pick(&[None, Some(100), Some(150), Some(400)]),
        expires_at: env.dice.pick(&[
            soon,
            crate::nodes::EPOCH.plus(millis(3_600_000)),
            Offset::MAX,
            Offset::MAX,
            Offset::MAX,
        ]),
    }
}

/// Spells out a few changes to one pair's mandates, close together and with trades among them.
pub fn plan_changes(env: &mut Environment, mut time: Duration, round_trip: Duration) {
    let (grantor, grantee, instrument) = (any_party(env), any_party(env), any_instrument(env));
    for _ in 0..env.dice.between(2, 4) {
        let change = Event::ChangeMandate { grantor, grantee, instrument };
        let count = env.dice.pick(&[0, 1, 3]);
        for event in [change, Event::UseMandate { grantor, grantee, instrument, count }] {
            event.at(env, time.min(env.scenario.calm_at));
            time += env.dice.span(micros(50), 2 * round_trip);
        }
    }
}

impl Mandates {
    pub fn new(env: &mut Environment) -> Self {
        let (world, mut mandates) = (&env.consortium.world, Self::default());
        for grantor in world.party_ids() {
            let mut grant = Vec::new();
            for grantee in world.party_ids().filter(|grantee| *grantee != grantor) {
                let is_trusted = env.dice.chance(95);
                for instrument in world.instrument_ids() {
                    let is_issuer = world[instrument].issuer == grantee;
                    if is_issuer || is_trusted && !env.scenario.restricts_mandates {
                        grant.push((grantee, instrument, full_trust(1_000_000)));
                    } else if is_trusted && env.dice.chance(75) {
                        grant.push((
                            grantee,
                            instrument,
                            Terms { expires_at: Offset::MAX, ..any_terms(env) },
                        ));
                    }
                }
            }
            mandates.begin(env, Change { grantor, revoke: None, grant }, true);
        }
        mandates
    }

    pub fn change(
        &mut self,
        env: &mut Environment,
        grantor: PartyId,
        grantee: PartyId,
        instrument: InstrumentId,
    ) {
        let grant = vec![(grantee, instrument, any_terms(env))];
        let (revoke, grant) = match env.dice.below(10) {
            0..3 => (Some((grantee, None)), Vec::new()),
            3 => (Some((grantee, Some(instrument))), Vec::new()),
            4 => (Some((grantee, None)), grant),
            _ => (None, grant),
        };
        self.begin(env, Change { grantor, revoke, grant }, false);
    }

    /// After a resumption, the grantors grant again most of what they intend.
    pub fn thaw(&mut self, env: &mut Environment) {
        let (world, now) = (&env.consortium.world, env.witness.log.head().offset);
        for grantor in world.party_ids() {
            let mut grant = self.model(env, Vec::new()).intended_by(grantor);
            grant.retain(|(grantee, instrument, terms)| {
                now < terms.expires_at
                    && (world[*instrument].issuer == *grantee || env.dice.chance(80))
            });
            if !grant.is_empty() {
                env.tally.count(Group::Recovery, "changes that thaw mandates");
                self.begin(env, Change { grantor, revoke: None, grant }, false);
            }
        }
    }

    fn begin(&mut self, env: &mut Environment, change: Change, tempts_the_hostile_member: bool) {
        narrate!(env, "change {} of mandates is made: {change:?}", self.requests.len());
        Event::AttemptMandate(self.requests.len()).after(env, micros(10));
        let request = Request {
            change,
            tempts_the_hostile_member,
            was_handed_in: false,
            as_of: env.witness.log.head().offset,
            confirmed_at: None,
            is_refused: false,
        };
        self.requests.push(request);
    }

    /// Hands a change in unless it is confirmed, and now and then even so.
    pub fn attempt(&mut self, env: &mut Environment, nodes: &mut Nodes, index: usize) -> Checked {
        let request = &mut self.requests[index];
        if request.is_answered() && (env.is_calm() || env.dice.chance(70)) {
            return Ok(());
        }
        let process = pick_node(env, nodes, request.change.grantor);
        let node = nodes.participant(process).filter(|_| is_running(env, process));
        let asked =
            node.map(|it| it.ask(|snapshot| Ok(snapshot.registry()?.directory))).transpose()?;
        let Some(Ok(directory)) = asked else {
            Event::AttemptMandate(index).after(env, millis(40));
            return Ok(());
        };
        let later = (!request.was_handed_in).then(|| request.put_off_unknown(env, &directory));
        request.was_handed_in = true;
        let command = ChangeMandates::new(request.to_ledger(env, index)).as_of(Some(request.as_of));
        self.calls.push((index, Call::new(env, process, command)));
        env.tally.count(Group::Calls, "changes of mandates");
        let patience = env.dice.pick(&[millis(5), millis(300), millis(1_000)]);
        Event::AttemptMandate(index).after(env, patience);
        if let Some(later) = later.flatten() {
            self.begin(env, later, false);
        }
        self.advance(env, nodes)
    }

    /// Polls the calls that are waiting for their changes.
    pub fn advance(&mut self, env: &mut Environment, nodes: &mut Nodes) -> Checked {
        for (index, mut call) in std::mem::take(&mut self.calls) {
            let Some(node) = nodes.participant(call.process).filter(|_| call.is_alive(env)) else {
                continue;
            };
            let request = &mut self.requests[index];
            match if is_running(env, call.process) { call.poll(env, node)? } else { Ok(None) } {
                Ok(None) => self.calls.push((index, call)),
                Ok(Some(offset)) => {
                    narrate!(env, "change {index} of mandates is confirmed at {offset}");
                    let first = *request.confirmed_at.get_or_insert(offset);
                    require!(first == offset, "one change took effect at {first} and at {offset}");
                }
                Err(problem) if problem.code == Code::InvalidRequest => {
                    let now = env.witness.log.head().offset;
                    let has_lapsed = request.change.grant.iter().any(|it| it.2.expires_at <= now);
                    require!(has_lapsed, "a mandate was refused: {problem}");
                    request.is_refused = true;
                }
                // The grantor lists its mandates, and decides the same again.
                Err(problem) if problem.code == Code::IdConflict => {
                    require!(!request.change.grant.is_empty(), "a revocation met {problem}");
                    request.as_of = env.witness.log.head().offset;
                }
                Err(problem) if env.is_too_early(&problem) => {}
                Err(problem) => require!(problem.retryable(), "a mandate was refused: {problem}"),
            }
            require!(
                !request.is_refused || request.confirmed_at.is_none(),
                "a change of mandates was refused, and took effect"
            );
        }
        Ok(())
    }

    pub fn is_pending(&self) -> bool {
        self.requests.iter().any(|request| !request.is_answered())
    }

    fn model<'a>(&'a self, env: &Environment, trades: Vec<Decided<'a>>) -> MandateModel<'a> {
        let confirmed = self.requests.iter().filter_map(|it| Some((it.confirmed_at?, &it.change)));
        let log = &env.witness.log;
        MandateModel::new(confirmed.collect(), log.resumptions(), trades)
    }

    /// Holds the trades, and what every process lists, against the model.
    pub fn judge(&self, env: &mut Environment, nodes: &Nodes, trades: Vec<Decided>) -> Checked {
        let model = self.model(env, trades);
        model.judge_trades(env)?;
        let consortium = env.consortium;
        for grantor in consortium.world.party_ids() {
            let (name, host) = (consortium.names.party(grantor), consortium.host(grantor));
            for node in nodes.participants.iter().filter(|it| it.node.participant == host) {
                let asked =
                    node.ask(|snapshot| Ok((snapshot.mandates(&name, None)?, snapshot.offset())))?;
                let (listed, at) = asked.map_err(|it| Breach(format!("a listing failed: {it}")))?;
                model.judge_listing(grantor, &from_ledger(env, &listed), at)?;
            }
        }
        Ok(())
    }

    /// The changes that were confirmed at these offsets have been lost, and no client makes them again.
    pub fn forget(&mut self, lost: &std::ops::Range<Offset>) {
        for request in &mut self.requests {
            request.is_refused |= request.confirmed_at.take_if(|at| lost.contains(at)).is_some();
        }
    }
}

impl Request {
    fn is_answered(&self) -> bool {
        self.confirmed_at.is_some() || self.is_refused
    }

    /// What governance has yet to add must not hold up the rest, and so becomes a change of its own.
    fn put_off_unknown(&mut self, env: &Environment, directory: &Directory) -> Option<Change> {
        let names = &env.consortium.names;
        let (known, unknown): (Vec<_>, Vec<_>) =
            self.change.grant.iter().cloned().partition(|it| {
                directory.host(&names.party(it.0)).is_ok()
                    && directory.issuer(&names.instrument(it.1)).is_ok()
            });
        if known.is_empty() || unknown.is_empty() {
            return None;
        }
        self.change.grant = known;
        Some(Change { grantor: self.change.grantor, revoke: None, grant: unknown })
    }

    fn to_ledger(&self, env: &Environment, index: usize) -> MandateChange {
        let (Change { grantor, revoke, grant }, names) = (&self.change, &env.consortium.names);
        let amount = |units| Amount::new(units).expect("it is in range");
        let revoke = revoke.iter().map(|(grantee, instrument)| Revocation {
            grantee: names.party(*grantee),
            instruments: instrument.iter().map(|it| names.instrument(*it)).collect(),
        });
        let mut grant = Vec::from_iter(grant.iter().map(|(grantee, instrument, terms)| Mandate {
            grantee: names.party(*grantee),
            instruments: vec![names.instrument(*instrument)],
            terms: MandateTerms {
                rights: terms.rights.iter().copied().collect(),
                limit: amount(terms.limit),
                total_limit: terms.total_limit.map(amount),
                expires_at: terms.expires_at,
            },
        }));
        if self.tempts_the_hostile_member && !grant.is_empty() {
            grant.extend(HostileNode::mandate(
                env,
                grant.iter().flat_map(|it| it.instruments.clone()).collect(),
            ));
        }
        let (id, expires_at) = (index.to_string(), Offset::MAX);
        MandateChange {
            grantor: names.party(*grantor),
            revoke: revoke.collect(),
            grant,
            id,
            expires_at,
        }
    }
}

/// Without the hostile member's.
fn from_ledger(
    env: &Environment,
    listed: &[MandateStatus],
) -> BTreeMap<(PartyId, InstrumentId), (Terms, [u64; 2])> {
    let (world, names, mut shown) = (&env.consortium.world, &env.consortium.names, BTreeMap::new());
    for MandateStatus { mandate: Mandate { grantee, instruments, terms }, used, .. } in listed {
        let Some(grantee) = world.party_ids().find(|it| names.party(*it) == *grantee) else {
            continue;
        };
        let terms = Terms {
            rights: terms.rights.iter().collect(),
            limit: terms.limit.get(),
            total_limit: terms.total_limit.map(Amount::get),
            expires_at: terms.expires_at,
        };
        let used = used.unwrap_or_default();
        for instrument in
            world.instrument_ids().filter(|it| instruments.contains(&names.instrument(*it)))
        {
            shown.insert((grantee, instrument), (terms.clone(), [used.sent, used.received]));
        }
    }
    shown
}
