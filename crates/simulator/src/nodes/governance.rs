//! Governance, which changes the registry in mid-storm, and takes a change up again after a crash.

use std::collections::VecDeque;
use std::time::Duration;

use base::version::Protocol;
use commit::Announcement;
use envelope::{SecretKeys, Seed};
use ledger::{BusinessDay, Calendar};
use seal::{Change, Governor, Standing, Subject};
use stream::{Event, MemberId, StreamError, Timestamp};

use super::hostile::HostileNode;
use super::link::Link;
use super::{Loss, Process};
use crate::consortium::member_of;
use crate::dice::millis;
use crate::environment::{Breach, Checked, Environment, narrate};
use crate::scenario::DECISION_TIMEOUTS;
use crate::schedule::{ProcessId, Step};
use crate::tally::Group;

pub struct GovernanceNode {
    pub process: ProcessId,
    /// In the order in which they are to be made, each not before its time.
    agenda: VecDeque<(Duration, Item)>,
    running: Option<(Governor, Link)>,
    /// A later change of the agenda, which was signed while an earlier one was still to be made.
    proposal: Option<Proposal>,
}

struct Proposal {
    change: Change,
    after: base::Fingerprint,
    subject: base::Fingerprint,
    approval: stream::Approval,
}

impl Proposal {
    /// `None` if the change cannot be drafted yet.
    fn of(change: &Change, core: &Governor, signers: &[SecretKeys]) -> Option<Self> {
        let subject = core.draft(change).ok()??.digest();
        let mut approval = stream::Approval::until(Timestamp::MAX);
        signers.iter().for_each(|keys| seal::sign(&mut approval, subject, keys));
        let after = core.roster().charter.last_subject();
        Some(Self { change: change.clone(), after, subject, approval })
    }

    /// `None` unless another change has come since, and has not voided it.
    fn submission(&self, core: &Governor, expires_at: Timestamp) -> Option<stream::Submission> {
        let mut core = core.clone();
        core.draft_as_proposed_after(self.after);
        let draft = core.draft(&self.change).ok()??;
        let holds = draft.is_current(&core.roster().charter) && draft.digest() == self.subject;
        (holds && core.has_changed_since_proposal())
            .then(|| draft.submission(self.approval.clone(), expires_at))
    }
}

enum Item {
    /// The member is given its next keys, some time before governance announces them.
    NewKeys(MemberId, Box<SecretKeys>),
    Change(Box<Change>),
    /// The custodians' security matures so long after the change is drafted.
    Maturity(Duration),
}

impl GovernanceNode {
    pub fn new(env: &mut Environment, process: ProcessId) -> Self {
        let (scenario, consortium) = (env.scenario, env.consortium);
        let mut agenda = Vec::new();
        let mut plan = |time, change| agenda.push((time, Item::Change(Box::new(change))));
        for number in 1..=scenario.amendments {
            // Each differs from the last, or there would be nothing to send.
            let timeout = env.dice.pick(&DECISION_TIMEOUTS) + millis(number as u64);
            plan(env.dice.up_to(scenario.calm_at), Change::DecisionTimeout(timeout));
        }
        if scenario.founded_under < Protocol::default() {
            // It comes early, since nothing trades until then.
            plan(env.dice.up_to(scenario.calm_at) / 4, Change::Upgrade(Protocol::default()));
        }
        if scenario.calendar_moves > 0 {
            plan(Duration::ZERO, Change::SetCalendar(days_across_the_storm(env)));
            for _ in 0..scenario.calendar_moves {
                plan(
                    env.dice.up_to(scenario.calm_at),
                    Change::SetCalendar(days_across_the_storm(env)),
                );
            }
        } else if scenario.has_controls && env.dice.chance(60) {
            plan(env.dice.up_to(scenario.calm_at / 2), Change::SetCalendar(short_days(env)));
        }
        if scenario.holds_the_archive {
            let name = HostileNode::MEMBER.to_string();
            let (time, subject) = (env.dice.up_to(scenario.calm_at), Subject::Member(name.clone()));
            plan(time, Change::Suspend { subject, is_suspended: true });
            plan(time, Change::ReleaseArchive { name, is_released: true });
        }
        let mut time = Duration::ZERO;
        for addition in &consortium.additions {
            time += env.dice.up_to(scenario.calm_at / 2 / consortium.additions.len() as u32);
            plan(time, addition.clone());
        }
        for _ in 0..scenario.suspensions {
            // By then the registry has all of its names.
            let begins = time + env.dice.up_to(scenario.calm_at - time);
            let ends = begins + env.dice.up_to(scenario.calm_at - begins);
            let subject = any_subject(env);
            plan(begins, Change::Suspend { subject: subject.clone(), is_suspended: true });
            plan(ends, Change::Suspend { subject, is_suspended: false });
        }
        if scenario.event_count > 0 && env.dice.chance(75) {
            let span = env.dice.span(scenario.calm_at / 2, scenario.calm_at).min(millis(8_000));
            agenda.push((env.dice.up_to(scenario.calm_at / 4), Item::Maturity(span)));
        }
        let members = consortium.world.participant_ids().map(member_of);
        let members = Vec::from_iter(members.chain([MemberId::MEDIATOR; 2]));
        for _ in 0..scenario.rotations {
            let member = env.dice.pick(&members);
            let earliest = if consortium.is_founder(member) { Duration::ZERO } else { time };
            let made_at = earliest + env.dice.up_to(scenario.calm_at - earliest);
            let announced_at =
                (made_at + env.dice.pick(&[millis(0), millis(300)])).min(scenario.calm_at);
            agenda.extend(rotation(env, member, made_at, announced_at));
        }
        agenda.sort_by_key(|(time, _)| *time);
        Self { process, agenda: agenda.into(), running: None, proposal: None }
    }

    /// Rotates some member's keys at once. Call it while nothing else is on the agenda.
    pub fn rotate_now(&mut self, env: &mut Environment) -> Checked {
        let members = env.consortium.world.participant_ids().map(member_of);
        let member = env.dice.pick(&Vec::from_iter(members.chain([MemberId::MEDIATOR])));
        self.agenda.extend(rotation(env, member, env.now(), env.now()));
        self.wake(env)
    }

    /// Lets a member go on without those of its legs that no node has any more.
    pub fn waive_legs(&mut self, env: &mut Environment, member: MemberId) -> Checked {
        let (name, requested_at) = (member.to_string(), env.witness.log.head().offset);
        // A waiver waits for every member to say that it has none of them, unless it is suspended.
        let subject = Subject::Member(HostileNode::MEMBER.to_string());
        let suspension = env
            .scenario
            .has_hostile_member()
            .then_some(Change::Suspend { subject, is_suspended: true });
        let changes = suspension.into_iter().chain([Change::WaiveLegs { name, requested_at }]);
        self.agenda.extend(changes.map(|change| (env.now(), Item::Change(change.into()))));
        self.wake(env)
    }

    fn wake(&mut self, env: &mut Environment) -> Checked {
        env.begin_again(self.process);
        self.start(env).map(drop)
    }

    fn work(&mut self, env: &mut Environment) -> Checked {
        let Some((core, link)) = &mut self.running else { return Ok(()) };
        let halt = |error: &dyn std::fmt::Display| Breach(format!("governance halted: {error}"));
        match link.next_event(env) {
            Some(Event::Head(head)) => core.on_head(head),
            Some(Event::Batch(batch)) => core.on_batch(&batch).map_err(|it| halt(&it))?,
            Some(Event::Broken(StreamError::Pruned { .. })) => {
                env.begin_again(self.process);
                return self.start(env).map(drop);
            }
            Some(Event::Broken(StreamError::Fork { .. } | StreamError::Abandoned(_)))
                if env.witness.log.is_in_a_disaster() =>
            {
                env.begin_again(self.process);
                return self.start(env).map(drop);
            }
            Some(Event::Broken(error)) => return Err(halt(&error)),
            Some(Event::Abandoned(_) | Event::Epochs(_) | Event::Disconnected) | None => {}
        }
        while let Some((_, item)) = self.agenda.front().filter(|(time, _)| *time <= env.now()) {
            match item {
                Item::NewKeys(member, keys) => {
                    narrate!(env, "{member} is given new keys");
                    let longer = env.seed_files[member].clone().with((**keys).clone());
                    env.seed_files.insert(*member, longer);
                }
                Item::Maturity(_) if !core.is_caught_up() => break,
                Item::Maturity(span) => {
                    if core.registry().directory.details.maturities.is_empty() {
                        let change =
                            maturity(env, core.offset().plus(core.notice_of_maturity() + *span));
                        let sent = core.advance_with(&change, &env.consortium.signers);
                        if let Standing::Send(submission) = sent.map_err(|it| halt(&it))? {
                            let _ = link.send(env, submission);
                        }
                        break;
                    }
                    env.tally.count(Group::Calls, "maturities set");
                }
                Item::Change(change) => {
                    match core
                        .advance_with(change, &env.consortium.signers)
                        .map_err(|it| halt(&it))?
                    {
                        Standing::Done(at) => narrate!(env, "as of {at}: {change:?}"),
                        Standing::Waiting => break,
                        Standing::Send(fresh) => {
                            let proposal = self.proposal.take().filter(|it| it.change == **change);
                            let signed_before =
                                proposal.and_then(|it| it.submission(core, fresh.expires_at));
                            if signed_before.is_some() {
                                env.tally.count(Group::Calls, "proposals that outlasted a change");
                            }
                            let submission = signed_before.unwrap_or(fresh);
                            if let Some((_, Item::Change(next))) = self.agenda.get(1) {
                                self.proposal = Proposal::of(next, core, &env.consortium.signers);
                            }
                            if let Change::Suspend { subject, is_suspended } = &**change {
                                env.witness.suspensions.sent(
                                    &submission,
                                    subject.clone(),
                                    *is_suspended,
                                );
                            }
                            if let Change::SetCalendar(listed) = &**change {
                                env.witness.calendars.sent(&submission, listed);
                            }
                            // If it does not go out, it expires, and is made again.
                            let _ = link.send(env, submission);
                            break;
                        }
                    }
                    env.tally.count(Group::Calls, describe(change));
                }
            }
            self.agenda.pop_front();
        }
        Ok(())
    }
}

/// Days and nights last up to a second or so. The first day has no beginning to speak of, and the last no end.
fn short_days(env: &mut Environment) -> Calendar {
    let (mut days, mut opens_at) = (Vec::new(), Timestamp::ZERO);
    for number in 1..=12 {
        let length =
            if number < 12 { env.dice.span(millis(20), millis(1_500)) } else { millis(1 << 40) };
        let cash_cut_off = opens_at.max(super::EPOCH).plus(length);
        let closes_at = cash_cut_off.plus(env.dice.up_to(millis(300)));
        days.push(BusinessDay {
            date: format!("2031-03-{number:02}"),
            opens_at,
            cash_cut_off,
            closes_at,
        });
        opens_at = closes_at.plus(env.dice.up_to(env.scenario.calm_at / 10));
    }
    days.try_into().expect("they are in order")
}

/// Each list has the same dates at other hours, so a day moves earlier as often as later. The last day has no end
/// to speak of. It opens by the calm, or else the one before it is extended by an hour.
fn days_across_the_storm(env: &mut Environment) -> Calendar {
    const DAYS: usize = 5;
    let draw = |_| super::EPOCH.plus(env.dice.up_to(env.scenario.calm_at));
    let mut times = Vec::from_iter((0..3 * DAYS - 3).map(draw));
    times.sort();
    let extension = env.dice.pick(&[Duration::ZERO, millis(3_600_000)]);
    times.iter_mut().rev().take(3).for_each(|it| *it = it.plus(extension));
    let times = [&[Timestamp::ZERO], &times[..], &[super::EPOCH.plus(millis(1 << 40)); 2]].concat();
    let days = (1..).zip(times.chunks(3)).map(|(number, hours)| BusinessDay {
        date: format!("2031-03-{number:02}"),
        // The added microseconds keep equal draws apart.
        opens_at: Timestamp(hours[0].0 + number),
        cash_cut_off: Timestamp(hours[1].0 + number + 1),
        closes_at: Timestamp(hours[2].0 + number + 1),
    });
    Vec::from_iter(days).try_into().expect("they are in order")
}

fn maturity(env: &Environment, at: Timestamp) -> Change {
    let [instrument, currency] =
        crate::clients::Keeper::ISSUES.map(|it| it.1.parse().expect("it is well spelt"));
    let price = ["1/10", "2/1", "3/2"][env.scenario.twins.len() % 3].parse().expect("it is a rate");
    Change::SetMaturity { instrument, maturity: ledger::Maturity { at, currency, price } }
}

fn any_subject(env: &mut Environment) -> Subject {
    let (world, names) = (&env.consortium.world, &env.consortium.names);
    let members = world.participant_ids().map(|it| Subject::Member(member_of(it).to_string()));
    let parties = world.party_ids().map(|it| Subject::Party(names.party(it)));
    let instruments = world.instrument_ids().map(|it| Subject::Instrument(names.instrument(it)));
    let mut subjects = Vec::from_iter(members.chain(parties).chain(instruments));
    subjects.swap_remove(env.dice.below(subjects.len()))
}

fn rotation(
    env: &mut Environment,
    member: MemberId,
    made_at: Duration,
    announced_at: Duration,
) -> [(Duration, Item); 2] {
    let keys = SecretKeys::derive(&Seed::random(&mut env.dice.0));
    let (name, to) = (member.to_string(), Announcement::from(&keys));
    let change =
        Change::RotateKeys { name, to, overlap: *Change::OVERLAPS.start(), lost: Vec::new() };
    [(made_at, Item::NewKeys(member, keys.into())), (announced_at, Item::Change(change.into()))]
}

fn describe(change: &Change) -> &'static str {
    match change {
        Change::Admit { .. } => "participants admitted",
        Change::AddParty { .. } => "parties added",
        Change::AddInstrument { .. } => "instruments added",
        Change::Add(_) => "names added together",
        Change::Withdraw { .. } => "proposals voided",
        Change::RotateKeys { .. } => "keys rotated",
        Change::MoveSequencer { .. } => "sequencers moved",
        Change::DecisionTimeout(_) => "decision timeouts changed",
        Change::SetQuota { .. } => "quotas changed",
        Change::ReleaseArchive { .. } => "releases of the archive",
        Change::WaiveLegs { .. } => "waivers of legs",
        Change::Upgrade(_) => "upgrades",
        Change::SetCalendar(_) => "calendars set",
        Change::SetNettingAgent { .. } => "netting agents named",
        Change::SetMaturity { .. } => "maturities set",
        Change::Suspend { is_suspended: false, .. } => "suspensions ended",
        Change::Suspend { subject: Subject::Member(_), .. } => "members suspended",
        Change::Suspend { subject: Subject::Party(_), .. } => "parties suspended",
        Change::Suspend { subject: Subject::Instrument(_), .. } => "instruments suspended",
        Change::SetGovernors { .. } => "governors replaced",
    }
}

impl Process for GovernanceNode {
    fn name(&self) -> String {
        "governance".into()
    }

    fn start(&mut self, env: &mut Environment) -> Checked<bool> {
        self.running = (!self.agenda.is_empty()).then(|| {
            let link = Link::open(env, self.process, MemberId::GOVERNANCE, Governor::START);
            (Governor::new(env.consortium.governance.clone()), link)
        });
        Ok(true)
    }

    fn step(&mut self, env: &mut Environment, step: Step) -> Checked {
        let Some((_, link)) = &mut self.running else { return Ok(()) };
        match step {
            Step::Tick => link.tick(env),
            Step::Packet(connection, packet) => link.receive(env, connection, packet),
            _ => self.work(env)?,
        }
        Ok(())
    }

    fn crash(&mut self, _: &mut Environment, _: Loss) {
        self.running = None;
    }

    fn health(&self, _: &Environment) -> Result<Timestamp, String> {
        if self.agenda.is_empty() { Ok(Timestamp::MAX) } else { Err("a change to be made".into()) }
    }
}
