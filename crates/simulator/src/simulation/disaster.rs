//! Disaster recovery: after an ordinary storm, a majority of the sequencers' disks are lost at once.
//!
//! Commits may go with them. What is required: wherever a witness can know of the loss, the sequencers
//! halt before they order or serve anything, and nothing is given up but what the operator was told.
//! Afterwards every store is what the one remaining log makes, trades commit again, and the clients'
//! record holds once the lost offsets are struck from it.

use std::time::Duration;

use stream::wire::{Reply, Request, Resumption, Vouching};
use stream::{Order, Position, Timestamp};

use super::{LOOK_EVERY, Simulation, TIME_TO_END};
use crate::clients::reopenings;
use crate::consortium::member_of;
use crate::dice::millis;
use crate::disk::Platter;
use crate::environment::{Breach, Checked, Environment, narrate, require};
use crate::faults::Event::Start;
use crate::faults::pause;
use crate::nodes::{EPOCH, HostileNode, Loss, ParticipantNode, Process, SequencerNode};
use crate::scenario::{Aftermath, SoleWitness};
use crate::schedule::{Event, ProcessId};
use crate::tally::Group;

/// From when the last sequencer has started again.
const TIME_TO_HALT: Duration = millis(3_000);
/// A second between the leader's notes, and time for an election between two of them.
const TIME_TO_NOTE: Duration = millis(2_500);
/// For a replica to hear another's mark, and to sync it.
const TIME_TO_REMEMBER: Duration = millis(1_500);
/// From when a segment is due to be closed until the archive has it, on a slow disk and after an election.
const TIME_TO_ARCHIVE: Duration = millis(2_000);
/// The object store vouches for a log if its last note is no further than this from the end.
const NOTES_VOUCH_FOR: Duration = millis(3_000);
const TIME_TO_RECOVER: Duration = millis(40_000);

/// What a disaster has taken.
struct Wreck {
    /// The head of the log at that moment.
    head: Position,
    /// The disks as they were, by replica.
    disks: Vec<(ProcessId, Platter)>,
    /// Whether the next disk to take the operator's order is to be lost too.
    cuts_the_order_short: bool,
}

/// Only a fault of the object store after this time can be why it does not vouch for the log.
fn noted_by(env: &Environment) -> Duration {
    env.witness.log.last_stamped_at().since(EPOCH).saturating_sub(NOTES_VOUCH_FOR)
}

impl Simulation<'_> {
    /// Ends when every node has recovered, and every trade has its outcome.
    pub(super) fn run_through_a_disaster(&mut self) -> Checked {
        self.run_until(self.env.scenario.calm_at)?;
        self.vouch_if_nobody_else_can()?;
        self.wait_for(|it| it.node_behind(Timestamp::ZERO).or_else(|| it.clients.waiting_for()))?;
        self.wait_for(|it| (it.env.witness.late_copies > 0).then(|| "a late copy".to_owned()))?;
        let wreck = self.suffer_and_recover()?;
        match self.env.scenario.aftermath {
            Some(Aftermath::DiskTurnsUp | Aftermath::OrderCutShort) => {
                self.start_on_a_lost_disk(wreck)
            }
            Some(Aftermath::SecondDisaster) => {
                self.wait_for_the_order_to_be_archived()?;
                self.suffer_and_recover().map(drop)
            }
            Some(Aftermath::DisksPutBack) | None => Ok(()),
        }?;
        self.wait_until(self.env.now() + TIME_TO_END, |it| {
            let showing = it.nodes.participants.iter().find(|node| node.is_showing_the_freeze());
            let showing = showing.map(|node| format!("{} to show the freeze", node.name()));
            showing.or_else(|| it.unsettled_offer_or_false_belief())
        })?;
        self.wait_for_the_last_outcome()
    }

    /// Most replicas have restarted, the object store was away for the end of the log, and a participant
    /// is hostile or has lost its disk, and does not vouch for it either. The log must then wait for governance, as the
    /// guide says, and the order gives up nothing.
    pub(super) fn vouch_if_nobody_else_can(&mut self) -> Checked {
        let deadline = self.calm_at + TIME_TO_END;
        while self.env.now() < deadline
            && self.nodes.sequencers.iter().any(|it| it.health(&self.env).is_err())
        {
            let Self { env, nodes, .. } = self;
            let is_blank = |it: &ParticipantNode| it.position() == Some(Position::default());
            let has_cause = |what: String| {
                what.contains(&HostileNode::MEMBER.to_string())
                    || nodes.participants.iter().any(is_blank)
            };
            let is_waiting = |it: &SequencerNode| it.missing_witnesses(env).is_some_and(has_cause);
            if env.objects.was_disturbed_after(noted_by(env))
                && let Some(leader) = nodes.sequencers.iter_mut().find(|it| is_waiting(it))
                && let Some(Reply::Vouching(Vouching::Wanted { through, hearing, .. })) =
                    leader.order(env, None, Request::Vouch(None))?
            {
                narrate!(env, "nobody can vouch for the log, so governance does");
                let order = Order::VouchForLog { through, hearing };
                let approval = env.consortium.approve(order);
                leader.order(env, Some(approval), Request::Vouch(Some(order)))?;
                env.tally.count(Group::Recovery, "logs for which only governance could vouch");
                self.calm_at = env.now();
            }
            self.run_until(self.env.now() + LOOK_EVERY)?;
        }
        Ok(())
    }

    /// `govern resume-log` does not return before that.
    fn wait_for_the_order_to_be_archived(&mut self) -> Checked {
        let order = self.env.witness.log.resumed_at();
        self.wait_until(self.env.now() + TIME_TO_RECOVER, |it| {
            let archived = it.nodes.archive.latest("ends").unwrap_or_default();
            (archived < order).then(|| "the archive to record the order".to_owned())
        })
    }

    /// A lost disk is put back although the ledger has gone on without it. Nothing more may be lost.
    fn start_on_a_lost_disk(&mut self, mut wreck: Wreck) -> Checked {
        let Some((replica, platter)) = wreck.disks.pop() else { return Ok(()) };
        narrate!(self.env, "the lost disk of sequencer-{replica} turns up");
        self.env.tally.count(Group::Faults, "lost disks that turned up after the recovery");
        self.env.witness.log.strays.insert(replica);
        self.swap_disk(replica, platter);
        self.start_within(millis(500), [replica].into_iter())?;
        self.trade_for(millis(500))?;
        self.wait_for_the_last_outcome()
    }

    fn suffer_and_recover(&mut self) -> Checked<Wreck> {
        if self.env.objects.has_lost {
            self.wait_for_new_anchors()?;
        }
        let (mut wreck, straggler) = match self.env.scenario.sole_witness {
            Some(witness) => (self.roll_back(witness)?, None),
            None => self.strike()?,
        };
        if self.env.scenario.aftermath == Some(Aftermath::DisksPutBack) {
            let span = self.env.dice.span(millis(20), millis(3_000));
            self.run_until(self.env.now() + span)?;
            // If old disks have gone on unnoticed, taking them out would be another disaster.
            if self.env.witness.log.head() == wreck.head {
                self.env.tally.count(Group::Faults, "disasters in which lost disks were put back");
                let count = self.env.dice.between(1, wreck.disks.len());
                self.put_back(&mut wreck, count)?;
            }
        }
        self.recover(&mut wreck, straggler)?;
        if let Some(straggler) = straggler {
            // Long enough, in most runs, for the archive to be pruned past the loss.
            self.trade_for(millis(3_000))?;
            self.nodes.start(&mut self.env, straggler)?;
            self.recover(&mut wreck, None)?;
        }
        if self.env.scenario.rotations > 0 {
            self.nodes.governance.rotate_now(&mut self.env)?;
            self.recover(&mut wreck, None)?;
        }
        require!(
            self.env.witness.log.has_all_that_was_spared(),
            "the log has lost commits that a sound disk had"
        );
        self.require_agreement(wreck.head)?;
        self.settle_what_is_left(wreck.head).map(|()| wreck)
    }

    /// A member is lost with its disk and its backups, and a store of an abandoned history is as good as
    /// lost. So once the object store has lost backups, each member needs a new one that the archive reaches.
    fn wait_for_new_anchors(&mut self) -> Checked {
        let deadline = self.env.now() + TIME_TO_RECOVER;
        self.wait_until(deadline, |it| it.lost_backup())?;
        let head = self.env.witness.log.head().offset;
        self.wait_until(deadline, |it| {
            (it.nodes.archive.latest("ends") < Some(head)).then(|| "the archive".to_owned())
        })
    }

    /// Call it just before the `victims` lose their disks.
    fn wreck(&mut self, victims: &[ProcessId]) -> Checked<Wreck> {
        if self.env.witness.log.has_had_a_disaster() {
            self.env.witness.log.strays.extend(victims);
        }
        let disks = victims.iter().map(|it| (*it, self.nodes.sequencers[*it].platter()));
        Ok(Wreck {
            head: self.env.witness.log.head(),
            disks: disks.collect(),
            cuts_the_order_short: self.env.scenario.aftermath == Some(Aftermath::OrderCutShort),
        })
    }

    /// The first step of the operator's guide, for this many of the lost disks.
    fn put_back(&mut self, wreck: &mut Wreck, count: usize) -> Checked {
        let disks = Vec::from_iter(wreck.disks.drain(..count));
        let replicas = Vec::from_iter(disks.iter().map(|(replica, _)| *replica));
        narrate!(self.env, "the lost disks of {replicas:?} are put back");
        for (replica, platter) in disks {
            self.swap_disk(replica, platter);
        }
        let still_lost = Vec::from_iter(wreck.disks.iter().map(|(replica, _)| *replica));
        self.env.witness.log.put_back_all_but(&still_lost);
        self.start_within(millis(500), replicas.into_iter())
    }

    /// The disk that is taken out may have acknowledged entries that the `platter` lacks.
    fn swap_disk(&mut self, replica: ProcessId, platter: Platter) {
        self.env.witness.log.before_damage(replica);
        self.nodes.crash(&mut self.env, replica, Loss::Nothing);
        self.nodes.sequencers[replica].put_back(&mut self.env, platter);
    }

    /// The archive lacks only the last segment, so whatever disks are lost, no more of the log is.
    fn must_be_archived(&self, wreck: &Wreck) -> Timestamp {
        let segment = millis(self.env.scenario.retention.segment_ms);
        let due = wreck.head.offset.minus(segment + TIME_TO_ARCHIVE);
        // The store may have been away until the calm, and what it has lost stays lost.
        let has_had_time =
            self.env.scenario.calm_at + TIME_TO_ARCHIVE <= wreck.head.offset.since(EPOCH);
        if due > EPOCH && has_had_time && !self.env.objects.has_lost {
            due
        } else {
            Timestamp::ZERO
        }
    }

    /// Puts old disks under most of the sequencers, and leaves only `witness` to tell.
    fn roll_back(&mut self, witness: SoleWitness) -> Checked<Wreck> {
        self.env.witness.log.disaster_ended_at = Duration::MAX;
        let count = self.nodes.sequencers.len();
        let mut victims = Vec::from_iter(0..count);
        self.nodes.sequencers.iter_mut().for_each(|sequencer| sequencer.copy_disk());
        self.trade_for(TIME_TO_REMEMBER)?;
        while witness == SoleWitness::Survivor && victims.len() > count / 2 + 1 {
            let survivor = victims.remove(self.env.dice.below(victims.len()));
            self.nodes.crash(&mut self.env, survivor, Loss::Unsynced);
        }
        let span = self.env.dice.span(millis(20), millis(2_000));
        self.trade_for(span)?;

        narrate!(self.env, "disaster: {victims:?} get old disks, and only the {witness:?} knows");
        let wreck = self.wreck(&victims)?;
        self.env.witness.log.expect_loss(victims.clone(), true, wreck.head);
        self.clients.write_off();
        victims.iter().for_each(|it| self.nodes.crash(&mut self.env, *it, Loss::Recent));
        let outage = millis(500);
        if witness != SoleWitness::ObjectStore {
            self.env.objects.away_until = self.env.now() + outage + TIME_TO_HALT;
        }
        let processes = 0..self.env.schedule.process_count();
        let participant = self.env.dice.below(self.nodes.participants.len());
        let spared = self.nodes.participants[participant].process;
        for member in processes.clone().skip(count) {
            if (witness, member) != (SoleWitness::Member, spared) {
                self.nodes.crash(&mut self.env, member, Loss::Unsynced);
            }
        }
        self.start_within(outage, 0..count)?;
        if witness == SoleWitness::Latecomer {
            self.run_until(self.env.now() + TIME_TO_HALT)?;
            self.start_within(outage, processes.clone())?;
        }
        self.require_a_loud_stop()?;
        let halts = match witness {
            SoleWitness::Survivor => "halts for old disks, on a survivor's word",
            SoleWitness::ObjectStore => "halts for old disks, on the object store's word",
            SoleWitness::Member => "halts for old disks, on a member's word",
            SoleWitness::Latecomer => "halts for old disks, after waiting for a witness",
        };
        self.env.tally.count(Group::Recovery, halts);
        self.start_within(outage, processes).map(|()| wreck)
    }

    fn start_within(
        &mut self,
        span: Duration,
        processes: impl Iterator<Item = ProcessId>,
    ) -> Checked {
        for process in processes {
            let delay = self.env.dice.span(millis(50), span);
            self.env.schedule.after(delay, Event::Fault(Start(process)));
        }
        self.run_until(self.env.now() + span)
    }

    /// Also returns a participant that stays down for a long time.
    fn strike(&mut self) -> Checked<(Wreck, Option<ProcessId>)> {
        // Replicas fail from here on, so the calm in which nobody may be silent is over.
        self.env.witness.log.disaster_ended_at = Duration::MAX;
        let count = self.nodes.sequencers.len();
        let mut survivors = Vec::from_iter(0..count);
        let lost = if self.env.dice.chance(25) { count } else { count / 2 + 1 };
        let leader = self.nodes.sequencers.iter().position(|it| it.is_leader());
        let spared = leader.filter(|_| {
            self.env.scenario.deposes_the_leader && lost < count && self.env.dice.chance(60)
        });
        survivors.retain(|it| Some(*it) != spared);
        let draw = |_| survivors.remove(self.env.dice.below(survivors.len()));
        let victims = Vec::from_iter((0..lost).map(draw));
        survivors.extend(spared);
        let mut losses = Vec::from_iter(match self.env.dice.below(4) {
            _ if self.env.scenario.hinders_the_resumption => vec![Loss::Everything; lost],
            0 | 1 => vec![Loss::Everything; lost],
            2 => vec![Loss::Recent; lost],
            _ => Vec::from_iter(
                (0..lost)
                    .map(|_| self.env.dice.pick(&[Loss::Everything, Loss::Recent, Loss::OneBit])),
            ),
        });

        self.nodes.sequencers.iter_mut().for_each(|sequencer| sequencer.copy_disk());
        let is_half_repaired = losses[0] == Loss::Everything && self.env.dice.chance(30);
        if is_half_repaired {
            self.nodes.crash(&mut self.env, victims[0], Loss::Everything);
            self.env.witness.log.damaged = Some(victims[0]);
            losses[0] = Loss::Unsynced;
        } else if !self.env.scenario.deposes_the_leader && self.env.dice.chance(80) {
            survivors.iter().for_each(|it| self.nodes.crash(&mut self.env, *it, Loss::Nothing));
        }
        if self.env.scenario.rotations > 0 {
            self.nodes.governance.rotate_now(&mut self.env)?;
        }
        let span = match self.env.scenario.deposes_the_leader {
            true => self.depose_the_leader()?,
            false => self.env.dice.span(millis(20), millis(2_000)),
        };
        self.trade_for(span)?;
        if is_half_repaired {
            self.nodes.start(&mut self.env, victims[0])?;
            let round_trip = self.env.scenario.network_delay + self.env.scenario.disk_delay;
            let span = self.env.dice.up_to(millis(100) + 20 * round_trip);
            self.run_until(self.env.now() + span)?;
            self.env.tally.count(Group::Faults, "disks lost while one was being repaired");
        }

        narrate!(self.env, "disaster: {victims:?} lose {losses:?}");
        let wreck = self.wreck(&victims)?;
        let wiped = losses.iter().filter(|loss| **loss == Loss::Everything).count();
        let are_most_wiped = 2 * wiped > count;
        let may_pass_unseen = losses.iter().any(|it| matches!(it, Loss::Recent | Loss::OneBit));
        let log = &mut self.env.witness.log;
        let noted = log.position_before(TIME_TO_NOTE);
        log.expect_loss(victims.clone(), may_pass_unseen && !are_most_wiped, noted);
        self.clients.write_off();
        for (victim, loss) in victims.iter().zip(losses) {
            self.nodes.crash(&mut self.env, *victim, loss);
        }
        let members = count..count + self.nodes.mediators.len() + self.nodes.participants.len();
        let straggler = self.env.dice.chance(40).then(|| members.end - 1);
        for process in survivors.into_iter().chain(members) {
            if Some(process) == straggler || self.env.dice.chance(40) {
                let loss = match process < count {
                    true => Loss::Unsynced,
                    false => self.env.dice.pick(&[Loss::Nothing, Loss::Unsynced, Loss::Everything]),
                };
                self.nodes.crash(&mut self.env, process, loss);
            }
        }
        let returning = (0..self.env.schedule.process_count()).filter(|it| Some(*it) != straggler);
        self.start_within(millis(500), returning)?;
        if are_most_wiped {
            self.require_a_loud_stop()?;
            self.env.tally.count(Group::Recovery, "halts for a majority of empty disks");
        }
        Ok((wreck, straggler))
    }

    /// Its log then ends in entries that were never committed, or that it does not know to be.
    /// Returns how long it is until the disaster.
    fn depose_the_leader(&mut self) -> Checked<Duration> {
        self.trade_for(millis(100))?;
        let Self { env, nodes, .. } = self;
        let mut span = env.dice.up_to(millis(2_000));
        let Some(leader) = nodes.sequencers.iter().position(|it| it.is_leader()) else {
            return Ok(span);
        };
        if env.dice.chance(50) {
            // No note then tells of its successor's commits.
            span = env.dice.span(millis(400), millis(1_000));
            env.objects.away_until = env.now() + span;
        }
        narrate!(env, "sequencer-{leader} is deposed");
        env.tally.count(Group::Faults, "leaders deposed just before a disaster");
        let (way, until) = (env.dice.below(3), env.now() + env.dice.up_to(millis(300)) + span);
        for other in (0..nodes.sequencers.len()).filter(|it| *it != leader) {
            match way {
                0 => pause(env, leader, until),
                1 => env.network.cut(other, leader, until),
                _ => env.network.jam(other, leader, until),
            }
            if way != 0 && env.dice.chance(70) {
                env.network.cut(leader, other, until);
            }
        }
        Ok(span)
    }

    /// The `chosen` replica loses its disk just as that has the order, and is started on an empty one.
    fn cut_the_order_short(&mut self, wreck: &mut Wreck, chosen: ProcessId) -> Checked {
        let span = self.env.dice.up_to(8 * self.env.scenario.disk_delay);
        self.run_until(self.env.now() + span)?;
        self.env.tally.count(Group::Faults, "disks lost with the order to resume");
        self.env.witness.log.spare_nothing();
        // Whichever disks come back, some hold the order, and the others what it gives up.
        self.env.witness.log.strays.extend(wreck.disks.iter().map(|it| it.0).chain([chosen]));
        wreck.disks.retain(|(replica, _)| *replica != chosen);
        wreck.disks.push((chosen, self.nodes.sequencers[chosen].platter()));
        self.nodes.crash(&mut self.env, chosen, Loss::Everything);
        self.start_within(millis(500), [chosen].into_iter())
    }

    fn require_a_loud_stop(&mut self) -> Checked {
        self.run_until(self.env.now() + TIME_TO_HALT)?;
        for sequencer in &self.nodes.sequencers {
            require!(
                sequencer.has_halted(&self.env),
                "most disks were lost, and {TIME_TO_HALT:?} later a sequencer does not say so"
            );
        }
        Ok(())
    }

    fn trade_for(&mut self, span: Duration) -> Checked {
        let until = self.env.now() + span;
        while self.env.now() < until {
            self.clients.place_fresh_trade(&mut self.env);
            self.clients.desks.retract_something(&mut self.env);
            self.clients.custodians.freeze_something(&mut self.env);
            let pause = self.env.dice.span(millis(5), millis(300));
            self.run_until(until.min(self.env.now() + pause))?;
        }
        Ok(())
    }

    /// Plays the operator until every node but the `absent` one has read as far as the log reached
    /// at some moment.
    fn recover(&mut self, wreck: &mut Wreck, absent: Option<ProcessId>) -> Checked {
        let deadline = self.env.now() + TIME_TO_RECOVER;
        let (mut replica, mut proposed, mut calm_since) = (0, None, self.env.now());
        let mut mishaps = self.env.dice.pick(&[0, 0, 2]);
        while self.env.now() < calm_since + millis(1_500) {
            self.run_until(self.env.now() + LOOK_EVERY)?;
            let mut obstacle = self.unrecovered(absent);
            for node in &self.nodes.participants {
                let frozen = reopenings::awaited_at(&self.env, node)?.pop();
                obstacle =
                    obstacle.or(frozen.map(|party| format!("{party} to reopen its accounts")));
            }
            if self.nodes.sequencers.iter().any(|it| it.has_halted(&self.env))
                || absent.is_some_and(|it| self.lacks_the_word_of(it))
            {
                obstacle.get_or_insert_with(|| "an operator".to_owned());
                proposed.into_iter().for_each(|after| self.env.witness.log.give_up_after(after));
                match self.nodes.sequencers[replica].order_to_resume(&mut self.env, proposed)? {
                    Some(Reply::Redirect(best)) => replica = best.into(),
                    Some(Reply::Resumption(Resumption::Proposed {
                        lost_after,
                        kept_through,
                        from_archive,
                    })) => {
                        narrate!(self.env, "the operator is told of a loss after {lost_after}");
                        let held = self.env.witness.log.spared().held_through;
                        require!(
                            kept_through >= held,
                            "the log is to be cut at {kept_through}, though a sound disk has commits through {held}"
                        );
                        let spared = self.env.witness.log.spared().proven_through;
                        require!(
                            lost_after >= spared,
                            "the operator is asked to give up all after {lost_after}, though a sound disk has the log through {spared}"
                        );
                        let archived = self.nodes.archive.latest("ends").unwrap_or_default();
                        // If old disks have gone on, the order keeps their branch, and names where it left the other.
                        let forked_at = self.env.witness.log.cut_at().unwrap_or(archived);
                        require!(
                            kept_through >= archived && lost_after >= archived.min(forked_at),
                            "the operator is asked to give up all after {lost_after}, though the archive has the log through {archived}"
                        );
                        let due = self.must_be_archived(wreck);
                        require!(
                            lost_after >= due.min(self.env.witness.log.cut_at().unwrap_or(due)),
                            "the operator is asked to give up all after {lost_after}, though the log through {due} was due to be archived"
                        );
                        proposed = Some(lost_after);
                        let source = match from_archive {
                            true => "offers to resume from the archive",
                            false => "offers to resume from a replica's log",
                        };
                        self.env.tally.count(Group::Recovery, source);
                    }
                    Some(Reply::Resumption(Resumption::Waiting(_))) if self.is_all_lost() => {
                        let due = self.must_be_archived(wreck);
                        require!(
                            due == Timestamp::ZERO,
                            "the whole ledger is lost, though the log through {due} was due to be archived"
                        );
                        self.env.tally.count(
                            Group::Recovery,
                            "ledgers that only their lost disks could bring back",
                        );
                        self.put_back(wreck, wreck.disks.len())?;
                    }
                    Some(Reply::Resumption(Resumption::Begun { .. }))
                        if self.env.scenario.hinders_the_resumption =>
                    {
                        self.hinder(replica)?
                    }
                    Some(Reply::Resumption(Resumption::Begun { .. }))
                        if wreck.cuts_the_order_short =>
                    {
                        wreck.cuts_the_order_short = false;
                        self.cut_the_order_short(wreck, replica)?;
                    }
                    Some(Reply::Resumption(Resumption::Waiting(_) | Resumption::Begun { .. })) => {}
                    _ => replica = (replica + 1) % self.nodes.sequencers.len(),
                }
                if mishaps > 0 && proposed.is_some() && self.env.dice.chance(30) {
                    mishaps -= 1;
                    let victim = self.env.dice.below(self.nodes.sequencers.len());
                    self.nodes.crash(&mut self.env, victim, Loss::Unsynced);
                    self.env.schedule.after(LOOK_EVERY, Event::Fault(Start(victim)));
                }
            }
            if let Some(obstacle) = obstacle {
                require!(self.env.now() < deadline, "the operator still waits for {obstacle}");
                calm_since = self.env.now();
            }
        }
        self.clients.hear_the_operator(&mut self.env);
        Ok(())
    }

    /// Whether the leader waits for the `absent` node to vouch for its log, since the object store has missed its notes.
    fn lacks_the_word_of(&self, absent: ProcessId) -> bool {
        let Self { env, nodes, .. } = self;
        let absent = nodes.participants.iter().find(|it| it.process == absent);
        let member = absent.map(|it| member_of(it.node.participant).to_string());
        let mut waits = nodes.sequencers.iter().filter_map(|it| it.missing_witnesses(env));
        env.objects.was_out_after(noted_by(env))
            && member.is_some_and(|it| waits.any(|what| what.contains(&it)))
    }

    /// Once the `chosen` replica has the order on its disk, the log must go on without another.
    fn hinder(&mut self, chosen: ProcessId) -> Checked {
        let (count, deadline) = (self.nodes.sequencers.len(), self.env.now() + TIME_TO_RECOVER);
        while self.nodes.sequencers[chosen].has_halted(&self.env) {
            require!(self.env.now() < deadline, "the order to resume the log has no effect");
            self.run_until(self.env.now() + millis(1))?;
        }
        for _ in 0..3 {
            let (span, outage) =
                (self.env.dice.up_to(millis(500)), self.env.dice.up_to(millis(2_000)));
            self.run_until(self.env.now() + span)?;
            for victim in 0..count {
                let until = self.env.now() + outage;
                match self.env.dice.below(3) {
                    0 => pause(&mut self.env, victim, until),
                    1 => {
                        self.nodes.crash(&mut self.env, victim, Loss::Unsynced);
                        self.env.schedule.at(until, Event::Fault(Start(victim)));
                    }
                    _ => {}
                }
            }
            self.run_until(self.env.now() + outage)?;
        }
        self.env.tally.count(Group::Recovery, "resumptions that were hindered");
        self.wait_until(deadline, |it| {
            (0..count).find_map(|replica| it.nodes.get(replica).health(&it.env).err())
        })
    }

    fn is_all_lost(&self) -> bool {
        let is_empty = |it: &SequencerNode| it.has_no_log(&self.env);
        self.env.witness.log.spared().held_through == Timestamp::ZERO
            && self.nodes.archive.latest("ends").is_none()
            && self.nodes.sequencers.iter().all(is_empty)
    }

    /// A node that is not ready, or stands on a position that the log does not have.
    fn unrecovered(&mut self, absent: Option<ProcessId>) -> Option<String> {
        let processes = (0..self.env.schedule.process_count()).filter(|it| Some(*it) != absent);
        processes.into_iter().find_map(|process| {
            let log = &self.env.witness.log;
            let position = self.nodes.participant(process).and_then(|node| node.position());
            if position.is_some_and(|position| !log.contains(position)) {
                return Some(format!("process {process}, which holds a lost history"));
            }
            let node = self.nodes.get(process);
            let what = node.health(&self.env).err()?;
            Some(format!("{}, which waits for {what}", node.name()))
        })
    }

    fn settle_what_is_left(&mut self, read_furthest: Position) -> Checked {
        let cut_at = self.env.witness.log.cut_at().unwrap_or(read_furthest.offset);
        let lost = Timestamp(cut_at.0 + 1)..Timestamp(read_furthest.offset.0 + 1);
        self.clients.carry_on_without(&mut self.env, lost);
        self.wait_for_the_last_outcome()
    }

    fn wait_for_the_last_outcome(&mut self) -> Checked {
        let deadline = self.env.now() + TIME_TO_RECOVER;
        self.wait_until(deadline, |it| it.clients.waiting_for())?;
        let head = self.env.witness.log.head().offset;
        // The nodes may settle an instruction by themselves at any time.
        self.wait_until(deadline, |it| {
            it.node_behind(head.max(it.env.witness.log.last_verdict_at()))
        })?;
        self.clients.ask_after_plans(&self.env, &self.nodes)?;
        self.nodes.participants.iter().try_for_each(|node| node.flush())
    }

    fn require_agreement(&mut self, read_furthest: Position) -> Checked {
        self.clients.write_off();
        self.env.witness.log.end_the_disaster(self.env.now());
        let deadline = self.env.now() + TIME_TO_RECOVER;
        let mut trades = Vec::new();
        while !trades.iter().any(|trade| self.clients.is_committed(*trade)) {
            require!(self.env.now() < deadline, "no trade commits after the disaster");
            trades.push(self.clients.place_fresh_trade(&mut self.env));
            self.run_until(self.env.now() + millis(500))?;
        }
        self.env.tally.count(Group::Recovery, "disasters after which trades commit");
        let (env, log) = (&self.env, &self.env.witness.log);
        let is_given_up = log.was_given_up(read_furthest);
        env.objects.set_time(env.now());
        for node in &self.nodes.participants {
            node.flush()?;
            node.audit(env)?;
            let answer =
                node.ask(|it| Ok(it.context().check_not_abandoned(read_furthest.offset)?))?;
            if is_given_up && answer.is_ok() {
                let offset = read_furthest.offset;
                return Err(Breach(format!("a client may go on from {offset}, which was lost")));
            }
        }
        self.env.tally.add(Group::Recovery, "disasters that lost commits", is_given_up.into());
        Ok(())
    }
}
