//! An outage that does not end: after an ordinary storm, one thing fails that the ledger must do without.
//!
//! Instructions among the other nodes must settle in time while it lasts. It is mended only once their
//! time has run out, so that the checker can read every node.

use std::time::Duration;

use workload::trace::ParticipantId;

use super::Simulation;
use crate::dice::millis;
use crate::environment::{Checked, narrate};
use crate::faults::{self, Event, crash, pause};
use crate::nodes::{EPOCH, Loss};
use crate::scenario::Outage;
use crate::schedule::{self, ProcessId};
use crate::tally::Group;

/// A leader whose disk hangs gives way after 6 s, and then an attempt may have to time out.
const TIME_TO_SETTLE: Duration = millis(12_000);
const PLAN_EVERY: Duration = millis(1_500);
const PLAN_COUNT: u32 = 4;
const TIME_TO_RETIRE: Duration = millis(3_000);
/// How many of a lost site's survivors fail, one after another.
const MISHAP_COUNT: u32 = 3;
const LONGEST_MISHAP: Duration = millis(1_500);
/// From the beginning of a mishap until every survivor is ready, and has a later commit.
const TIME_TO_GO_ON: Duration = millis(8_000);

impl Simulation<'_> {
    pub(super) fn run_through_an_outage(&mut self, outage: Outage) -> Checked {
        self.env.witness.log.disaster_ended_at = Duration::MAX;
        let preamble = match outage {
            Outage::Site => (1 + MISHAP_COUNT) * TIME_TO_GO_ON,
            _ => TIME_TO_RETIRE,
        };
        let until = self.env.now() + preamble + PLAN_COUNT * PLAN_EVERY + TIME_TO_SETTLE;
        let victim = match outage {
            Outage::Member | Outage::Site => {
                let members = self.nodes.mediators.len() + self.nodes.participants.len();
                self.nodes.sequencers.len() + self.env.dice.below(members)
            }
            _ => faults::pick_sequencer(&mut self.env, &self.nodes),
        };
        let absent = self.participant_that_needs(victim);
        if outage != Outage::Site {
            self.plan_around(absent);
        }
        let round_trip = self.env.scenario.network_delay + self.env.scenario.disk_delay;
        let span = self.env.dice.up_to(20 * round_trip);
        self.run_until(self.env.now() + span)?;

        narrate!(self.env, "outage: {outage:?}, at {}", self.nodes.get(victim).name());
        self.env.tally.count(Group::Faults, "outages that outlast every instruction");
        self.begin(outage, victim, until)?;
        for _ in 0..PLAN_COUNT {
            self.plan_around(absent);
            self.run_until(self.env.now() + PLAN_EVERY)?;
        }
        self.run_until(until)?;
        (self.calm_at, self.env.witness.log.disaster_ended_at) = (until, until);
        Ok(())
    }

    /// The participant that has no other process than this.
    fn participant_that_needs(&mut self, process: ProcessId) -> Option<ParticipantId> {
        let participant = self.nodes.participant(process)?.node.participant;
        (self.nodes.twins(participant).len() == 1).then_some(participant)
    }

    /// Whatever waits for the `absent` participant must not hold up what does not.
    fn plan_around(&mut self, absent: Option<ParticipantId>) {
        self.clients.plan_something(&mut self.env);
        self.clients.plan_what_must_settle(&mut self.env, absent, TIME_TO_SETTLE);
    }

    fn begin(&mut self, outage: Outage, victim: ProcessId, until: Duration) -> Checked {
        let Self { env, nodes, .. } = self;
        let processes = 0..env.schedule.process_count();
        match outage {
            Outage::Sequencer | Outage::Member => self.take_away(victim, until),
            Outage::Retired => {
                self.take_away(victim, until);
                self.restart_the_rest(victim, until)?;
            }
            Outage::Site => {
                env.objects.away_until = until;
                self.take_away(victim, until);
                self.lose_a_site(until)?;
            }
            Outage::Mute => processes.for_each(|other| env.network.cut(victim, other, until)),
            Outage::Deaf => processes.for_each(|other| env.network.cut(other, victim, until)),
            Outage::NarrowLink => {
                processes.for_each(|other| env.network.narrow(victim, other, until))
            }
            Outage::FullDisk => nodes.sequencers[victim].disk_full_until = until,
            Outage::HungDisk => nodes.sequencers[victim].disk_slow_until = until,
            Outage::StoreAwayFromOne => _ = env.objects.away_from.insert(victim, until),
            Outage::Store => env.objects.away_until = until,
        }
        Ok(())
    }

    fn take_away(&mut self, victim: ProcessId, until: Duration) {
        let Self { env, nodes, .. } = self;
        let lasts = until - env.now();
        match env.dice.below(4) {
            0 => crash(env, nodes, victim, Loss::Nothing, lasts),
            1 => crash(env, nodes, victim, Loss::Unsynced, lasts),
            2 => pause(env, victim, until),
            _ => (0..env.schedule.process_count()).for_each(|other| {
                env.network.cut(victim, other, until);
                env.network.cut(other, victim, until);
            }),
        }
    }

    /// The log must go on after each mishap, with no witness and no operator.
    fn lose_a_site(&mut self, until: Duration) -> Checked {
        let (count, first) =
            (self.nodes.sequencers.len(), faults::pick_sequencer(&mut self.env, &self.nodes));
        let mut lost = Vec::from_iter((0..count).map(|turn| (first + turn) % count));
        let survivors = lost.split_off(count / 2 - 1);
        self.nodes.sequencers.iter_mut().for_each(|it| it.copy_disk());
        lost.into_iter().for_each(|replica| self.take_away(replica, until));
        self.see_the_log_go_on(&survivors, Duration::ZERO)?;
        for _ in 0..MISHAP_COUNT {
            self.clients.plan_something(&mut self.env);
            let Self { env, nodes, .. } = self;
            let (victim, lasts) = (env.dice.pick(&survivors), env.dice.up_to(LONGEST_MISHAP));
            env.tally.count(Group::Faults, "mishaps after the loss of a site");
            match env.dice.below(6) {
                0 => crash(env, nodes, victim, Loss::Nothing, lasts),
                1 => crash(env, nodes, victim, Loss::Unsynced, lasts),
                kind @ (2 | 3) => {
                    env.witness.log.damaged = Some(victim);
                    crash(env, nodes, victim, [Loss::Everything, Loss::Recent][kind - 2], lasts);
                }
                4 => pause(env, victim, env.now() + lasts),
                _ => {
                    let error = env.dice.span(millis(10), millis(3_600_000));
                    nodes.sequencers[victim].set_clock(env, error);
                }
            }
            self.see_the_log_go_on(&survivors, lasts)?;
        }
        Ok(())
    }

    fn see_the_log_go_on(&mut self, survivors: &[ProcessId], after: Duration) -> Checked {
        let deadline = self.env.now() + TIME_TO_GO_ON;
        self.run_until(self.env.now() + after)?;
        let later = self.env.witness.log.head().offset.plus(after + millis(500));
        self.wait_until(deadline, |it| {
            survivors.iter().find_map(|replica| it.lag_of(*replica, later))
        })
    }

    /// Once the one that is `gone` has been retired, the other four must be able to restart without it.
    fn restart_the_rest(&mut self, gone: ProcessId, until: Duration) -> Checked {
        faults::retire(&mut self.env, &mut self.nodes, gone, until);
        let deadline = self.env.now() + TIME_TO_RETIRE;
        self.wait_until(deadline, |it| {
            (!it.nodes.retirements.has_retired_one()).then(|| "a retirement".to_owned())
        })?;
        self.env.witness.log.cold_start_at = Some(EPOCH.plus(self.env.now()));
        for other in (0..self.nodes.sequencers.len()).filter(|other| *other != gone) {
            self.nodes.crash(&mut self.env, other, Loss::Unsynced);
            let delay = self.env.dice.up_to(millis(300));
            self.env.schedule.after(delay, schedule::Event::Fault(Event::Start(other)));
        }
        Ok(())
    }
}
