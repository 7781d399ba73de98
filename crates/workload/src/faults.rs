//! A trace's faults, done to real processes from outside. No node knows that it is being tested.
//!
//! Faults overlap, so each node has a count of those that hold it frozen, dead or cut off, and is
//! released when the count is back at zero. A node that is started again while a pause lasts is
//! frozen at once.
//!
//! The log survives one damaged disk at a time. So a fault that would damage a sequencer's disk
//! waits until the last replica to lose one is ready again, and then lasts as long as it should.

mod absentees;
mod disk;
mod probes;
mod relay;
mod roles;

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use cluster::{Role, START_PATIENCE, Supervisor};
use futures::future::{join_all, try_join_all};
use nix::sys::signal::{self, Signal};
use nix::unistd::Pid;
use parking_lot::Mutex;
use serde::Serialize;
use tempfile::TempDir;
use tokio::time::sleep_until;

pub(crate) use self::absentees::Absentees;
use self::probes::{Probes, count_freezes};
use self::relay::{Cable, Relays};
use self::roles::Roles;
use crate::audit::Wiretap;
use crate::check::{Breach, Findings};
use crate::driver::ReplayError;
use crate::driver::testbed::{NodeIndex, Testbed};
use crate::trace::{Action, Fault, Target, Trace};

const STUTTER_PERIOD: Duration = Duration::from_millis(100);

/// What a fault turned out to be, and how long its nodes took to get over it.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Struck {
    pub at_ms: f64,
    #[serde(rename = "do")]
    pub action: &'static str,
    /// As the trace names it.
    pub node: String,
    /// The processes that this stood for.
    pub nodes: Vec<String>,
    /// If it struck a site, these participants had all of their replicas there.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub lost_with_site: Vec<String>,
    pub for_ms: f64,
    /// When it really began: on the trace's clock, and on that of the nodes' logs.
    pub began_ms: f64,
    pub began_at: String,
    /// The calls that had handed in a trade by then, and had no answer yet.
    pub trades_in_flight: usize,
    /// How many bytes of their data disks the processes lost.
    pub lost_bytes: u64,
    /// Only for a stutter: how often the kernel was seen to stop and wake each of its processes, at least.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub freezes_seen: Option<usize>,
    /// How often another sequencer replica took the lead, from its start until its nodes were ready.
    pub leader_changes: usize,
    /// What every node's health check said while it lasted.
    pub health: Probes,
    /// From the fault's end until all of them were ready, and had read something sequenced
    /// since. `None` if that never happened.
    pub ready_after_ms: Option<f64>,
    /// Why each node that did not come back was given up.
    #[serde(skip)]
    pub given_up: Vec<String>,
}

impl Struck {
    /// A node that was given up fails the run, even if it turns up later for the closing reads.
    pub fn findings(&self) -> Findings {
        let (mut findings, Self { action, node, at_ms, .. }) = (Findings::default(), self);
        for why in &self.given_up {
            let message = format_args!("after the {action} of {node} at {at_ms} ms: {why}");
            findings.add(Breach::NeverRecovered, message);
        }
        findings
    }

    /// On the trace's clock.
    pub fn lasted_ms(&self) -> Range<f64> {
        self.began_ms..self.began_ms + self.for_ms
    }

    /// Without an end if its nodes never came back.
    pub fn until_ready_ms(&self) -> Range<f64> {
        self.began_ms..self.lasted_ms().end + self.ready_after_ms.unwrap_or(f64::INFINITY)
    }
}

/// How many faults hold one node in each state.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Holds {
    frozen: u32,
    dead: u32,
    cut_off: u32,
    limping: u32,
}

impl Holds {
    fn by(&mut self, action: Action) -> &mut u32 {
        match action {
            Action::Pause => &mut self.frozen,
            Action::Kill | Action::Wipe | Action::Rollback | Action::Corrupt => &mut self.dead,
            Action::Cut => &mut self.cut_off,
            Action::Slow | Action::Stutter => &mut self.limping,
        }
    }
}

struct Plan {
    fault: Fault,
    target_name: String,
    candidates: Vec<NodeIndex>,
}

pub(crate) struct Faults<'a> {
    testbed: &'a Testbed,
    plans: Vec<Plan>,
    /// These nodes are down throughout, so no fault strikes them, or starts them again.
    absent: &'a [NodeIndex],
    roles: Roles,
    holds: Mutex<Vec<Holds>>,
    last_release: Mutex<Option<Instant>>,
    cables: Vec<Cable>,
    relays: Option<Relays>,
    old_disks: Option<TempDir>,
    /// Held while nodes are being killed and their disks changed, as two faults may want the same.
    disks: tokio::sync::Mutex<()>,
    /// Held from the damage to a sequencer's disk until that replica is ready.
    repair: tokio::sync::Mutex<()>,
}

impl<'a> Faults<'a> {
    /// Call this before the cluster starts, as sites, a cut, a slow link or an audit change where its nodes dial.
    pub async fn prepare(
        testbed: &'a Testbed,
        trace: &Trace,
        absentees: &'a Absentees<'_>,
    ) -> Result<Self, ReplayError> {
        let plan = |&fault: &Fault| Plan {
            fault,
            target_name: fault.target.name(&trace.world),
            candidates: roles::candidates(testbed, &trace.world, fault.target),
        };
        let nodes = &testbed.cluster.nodes;
        let mut faults = Self {
            testbed,
            plans: trace.faults.iter().map(plan).collect(),
            absent: &absentees.nodes,
            roles: Roles::default(),
            holds: Mutex::new(vec![Holds::default(); nodes.len()]),
            last_release: Mutex::default(),
            cables: nodes.iter().map(|_| Cable::plugged_in()).collect(),
            relays: None,
            old_disks: None,
            disks: tokio::sync::Mutex::default(),
            repair: tokio::sync::Mutex::default(),
        };
        if testbed.supervisor().is_none() {
            faults.plans.iter().try_for_each(|plan| faults.allow_on_borrowed(plan))?;
        }
        faults.plans.iter().try_for_each(|plan| faults.require_site(plan))?;
        let is_tapped = testbed.auditor.is_some() && testbed.supervisor().is_some();
        let needs_relays = |fault: &Fault| matches!(fault.action, Action::Cut | Action::Slow);
        let is_everywhere = is_tapped || trace.faults.iter().any(needs_relays);
        if is_everywhere || testbed.site_of(0).is_some() {
            faults.lay_relays(is_everywhere).await?;
        }
        Ok(faults)
    }

    fn require_site(&self, plan: &Plan) -> Result<(), ReplayError> {
        let site = match plan.fault.target {
            Target::Site(site) => site,
            Target::LeaderSite => 0,
            _ => return Ok(()),
        };
        if self.testbed.at_site(site).is_empty() {
            let message = format!(
                "the cluster has no `{}`. Give --sites, and count them from site/0.",
                plan.target_name
            );
            return Err(ReplayError::new("CLUSTER_DOES_NOT_FIT", message));
        }
        Ok(())
    }

    fn allow_on_borrowed(&self, plan: &Plan) -> Result<(), ReplayError> {
        let is_local = |&node: &NodeIndex| self.testbed.pid(node).is_some();
        let only_freezes = matches!(plan.fault.action, Action::Pause | Action::Stutter);
        if only_freezes && plan.candidates.iter().all(is_local) {
            return Ok(());
        }
        let message = format!(
            "cannot {} {}: of a running cluster, only nodes on this machine can be paused. \
             Leave out --cluster.",
            plan.fault.action.as_str(),
            plan.target_name
        );
        Err(ReplayError::new("FAULT_NEEDS_OWN_CLUSTER", message))
    }

    /// Every connection between nodes is one to a sequencer, so these are all that there are.
    /// Unless they are needed everywhere, relays stand only between sites.
    async fn lay_relays(&mut self, is_everywhere: bool) -> Result<(), ReplayError> {
        let cluster = &self.testbed.cluster;
        let sequencers = self.testbed.with_role(Role::Sequencer);
        let tap_all = |auditor| {
            cluster
                .nodes
                .iter()
                .map(|node| Wiretap::new(auditor, cluster, node))
                .collect::<Result<Vec<_>, _>>()
        };
        let taps = self.testbed.auditor.as_ref().map(tap_all).transpose()?;
        let relays = self.relays.insert(Relays::default());
        for (caller, node) in cluster.nodes.iter().enumerate() {
            let mut route = sequencer_addresses(self.testbed);
            for (&callee, address) in sequencers.iter().zip(&mut route) {
                let latency = self.testbed.latency(caller, callee);
                if latency.is_zero() && !is_everywhere {
                    continue;
                }
                let ends = [&self.cables[caller], &self.cables[callee]];
                let taps = taps.as_ref().map(|taps| [taps[caller].clone(), taps[callee].clone()]);
                let relay =
                    relays.add(address.clone(), ends, latency, taps).await.map_err(|error| {
                        let message =
                            format!("cannot relay: {error}. Raise the limit on open files.");
                        ReplayError::new("OUT_OF_RESOURCES", message)
                    })?;
                *address = relay.to_string();
            }
            cluster.route(&node.name, route)?;
        }
        Ok(())
    }

    /// Call this last thing before the clock starts, since a fault may be due at once.
    pub async fn arm(&mut self) -> Result<(), ReplayError> {
        self.copy_disks().await?;
        for node in self.testbed.with_role(Role::Sequencer) {
            self.roles.hear(node, self.testbed.health(node).await.unwrap_or_default());
        }
        Ok(())
    }

    /// Copies each disk that a rollback may need. Its node is stopped meanwhile, one at a time.
    async fn copy_disks(&mut self) -> Result<(), ReplayError> {
        let rollbacks = self.plans.iter().filter(|plan| plan.fault.action == Action::Rollback);
        let nodes: BTreeSet<_> = rollbacks.flat_map(|plan| plan.candidates.clone()).collect();
        let cluster = &self.testbed.cluster;
        if !nodes.is_empty() {
            let folder = TempDir::with_prefix_in("old-disks-", cluster.dir());
            self.old_disks = Some(folder.map_err(ReplayError::io("write in", cluster.dir()))?);
        }
        for node in nodes {
            let (name, supervisor) = (self.testbed.name(node), self.supervisor());
            self.testbed.sample_usage(node);
            supervisor.stop(name).await?;
            disk::replace(self.old_disk(node), Some(cluster.data_dir(name))).await?;
            supervisor.start_node(name)?;
            supervisor.wait_ready(name, START_PATIENCE).await?;
        }
        Ok(())
    }

    /// Returns once every fault has ended, and its nodes are ready or have been given up.
    ///
    /// `reach` returns when the trades due before a moment are on their way. A fault waits for that,
    /// or on a slow machine it could overtake the trades that the trace meant it to strike.
    pub async fn run(
        &self,
        start: Instant,
        reach: impl AsyncFn(f64),
    ) -> Result<Vec<Struck>, ReplayError> {
        let faults = try_join_all(self.plans.iter().map(|plan| self.one(plan, start, &reach)));
        tokio::select! {
            struck = faults => struck,
            () = self.roles.watch(self.testbed) => unreachable!("the watch has no end"),
        }
    }

    async fn one(
        &self,
        plan: &Plan,
        start: Instant,
        reach: impl AsyncFn(f64),
    ) -> Result<Struck, ReplayError> {
        let fault = plan.fault;
        let moment = |at_ms: f64| (start + Duration::from_secs_f64(at_ms / 1e3)).into();
        sleep_until(moment(fault.at_ms)).await;
        reach(fault.at_ms).await;
        let is_sequencer =
            |&node: &NodeIndex| self.testbed.cluster.nodes[node].role == Role::Sequencer;
        let damages_log = fault.action.damages_disk() && plan.candidates.iter().any(is_sequencer);
        let _repair = if damages_log { Some(self.repair.lock().await) } else { None };
        let (is_away, ask) = (|node| self.is_away(node), async |it| self.testbed.health(it).await);
        let takes_site = fault.target == Target::LeaderSite;
        let target = if takes_site { Target::SequencerLeader } else { fault.target };
        self.roles.confirm(target, &plan.candidates, is_away, ask).await;

        let (began_ms, began_at) = (start.elapsed().as_secs_f64() * 1e3, SystemTime::now());
        let is_struck = |node| self.is_struck(node);
        let nodes = self.roles.resolve(target, plan.candidates.clone(), is_struck);
        let site = takes_site.then(|| self.testbed.site_of(nodes[0])).flatten();
        let mut nodes = site.map_or(nodes, |site| self.testbed.at_site(site));
        nodes.retain(|node| !self.absent.contains(node));
        let leader_changes = self.roles.leader_changes();
        let lost_bytes = self.strike(fault, &nodes).await?;
        let end = moment(began_ms + fault.for_ms);
        let stutterers = nodes.iter().filter(|_| fault.action == Action::Stutter);
        let (health, (), freezes) = tokio::join!(
            Probes::until(self.testbed, end),
            self.stutter(fault, &nodes, end),
            join_all(stutterers.map(|&node| count_freezes(self.testbed.pid(node), end)))
        );

        let (ended, head) = (Instant::now(), self.roles.head());
        nodes.iter().try_for_each(|&node| self.release(fault, node))?;
        let recovered = join_all(nodes.iter().map(|&node| self.recovery(node, head))).await;
        let given_up: Vec<_> = recovered.into_iter().filter_map(Result::err).collect();
        let ready_after_ms = (ended.elapsed().as_secs_f64() * 1e4).round() / 10.0;
        Ok(Struck {
            at_ms: fault.at_ms,
            action: fault.action.as_str(),
            node: plan.target_name.clone(),
            nodes: nodes.iter().map(|&node| self.testbed.name(node).to_owned()).collect(),
            lost_with_site: match fault.target {
                Target::Site(_) | Target::LeaderSite => self.testbed.participants_within(&nodes),
                _ => Vec::new(),
            },
            for_ms: fault.for_ms,
            began_ms: (began_ms * 1e3).round() / 1e3,
            began_at: humantime::format_rfc3339_micros(began_at).to_string(),
            trades_in_flight: 0,
            lost_bytes,
            freezes_seen: freezes.into_iter().min(),
            leader_changes: self.roles.leader_changes() - leader_changes,
            health,
            ready_after_ms: given_up.is_empty().then_some(ready_after_ms),
            given_up,
        })
    }

    /// Returns how many bytes the nodes lost.
    async fn strike(&self, fault: Fault, nodes: &[NodeIndex]) -> Result<u64, ReplayError> {
        let action = fault.action;
        for &node in nodes {
            *self.holds.lock()[node].by(action) += 1;
            match action {
                Action::Cut => self.cables[node].set_plugged_in(false),
                Action::Slow => self.cables[node].slow_down(fault.severity),
                Action::Stutter => {}
                // Dying takes a while, so a group is frozen first, and none sees another die.
                _ => self.signal(node, Signal::SIGSTOP),
            }
        }
        if !action.kills() {
            return Ok(0);
        }
        let _alone = self.disks.lock().await;
        self.testbed.audit_memory(nodes).await;
        for &node in nodes {
            self.testbed.sample_usage(node);
            self.supervisor().kill(self.testbed.name(node))?;
        }
        let mut lost_bytes = 0;
        for &node in nodes.iter().filter(|_| action.damages_disk()) {
            let folder = self.testbed.cluster.data_dir(self.testbed.name(node));
            lost_bytes += match action {
                Action::Corrupt => disk::corrupt(folder).await?,
                Action::Rollback => disk::replace(folder, Some(self.old_disk(node))).await?,
                _ => disk::replace(folder, None).await?,
            };
        }
        Ok(lost_bytes)
    }

    /// Freezes and wakes the nodes in turn until `end`, if the fault is a stutter.
    async fn stutter(&self, fault: Fault, nodes: &[NodeIndex], end: tokio::time::Instant) {
        let Some(runs_percent) = fault.severity.runs_percent else { return };
        let frozen_for = STUTTER_PERIOD.mul_f64(1.0 - runs_percent / 100.0);
        let mut period = tokio::time::Instant::now();
        while period < end {
            for &node in nodes {
                self.holds.lock()[node].frozen += 1;
                self.signal(node, Signal::SIGSTOP);
            }
            sleep_until(end.min(period + frozen_for)).await;
            for &node in nodes {
                let holds = &mut self.holds.lock()[node];
                holds.frozen -= 1;
                if holds.frozen == 0 {
                    self.signal(node, Signal::SIGCONT);
                }
            }
            period += STUTTER_PERIOD;
            sleep_until(end.min(period)).await;
        }
    }

    fn release(&self, fault: Fault, node: NodeIndex) -> Result<(), ReplayError> {
        let action = fault.action;
        *self.last_release.lock() = Some(Instant::now());
        let holds = &mut self.holds.lock()[node];
        *holds.by(action) -= 1;
        match action {
            Action::Slow => self.cables[node].speed_up(fault.severity),
            Action::Stutter => {}
            _ if *holds.by(action) > 0 => {}
            Action::Pause => self.signal(node, Signal::SIGCONT),
            Action::Cut => self.cables[node].set_plugged_in(true),
            Action::Kill | Action::Wipe | Action::Rollback | Action::Corrupt => {
                self.supervisor().start_node(self.testbed.name(node))?;
                if holds.frozen > 0 {
                    self.signal(node, Signal::SIGSTOP);
                }
            }
        }
        Ok(())
    }

    /// Waits for the node to come back. Standing still is excused while another fault may be the cause.
    async fn recovery(&self, node: NodeIndex, head: u64) -> Result<(), String> {
        // A node that has just been woken still says what it said before, so it must also move.
        let head = head.max(self.testbed.health(node).await.unwrap_or_default().offset);
        let any_struck = || (0..self.cables.len()).any(|node| self.is_struck(node));
        loop {
            let since = Instant::now();
            let caught_up = self.testbed.catch_up(node, head).await;
            let excused = any_struck() || *self.last_release.lock() > Some(since);
            if caught_up.is_ok() || self.testbed.crash().is_some() || !excused {
                return caught_up;
            }
        }
    }

    fn is_struck(&self, node: NodeIndex) -> bool {
        self.holds.lock()[node] != Holds::default()
    }

    /// Whether it can take no part in an election.
    fn is_away(&self, node: NodeIndex) -> bool {
        Holds { limping: 0, ..self.holds.lock()[node] } != Holds::default()
    }

    fn supervisor(&self) -> &'a Supervisor {
        self.testbed.supervisor().expect("somebody else's cluster is only ever paused")
    }

    fn old_disk(&self, node: NodeIndex) -> PathBuf {
        let folder = self.old_disks.as_ref().expect("disks are copied before the clock starts");
        folder.path().join(self.testbed.name(node))
    }

    /// A node that is down needs no signal.
    fn signal(&self, node: NodeIndex, signal: Signal) {
        if let Some(pid) = self.testbed.pid(node).and_then(|pid| i32::try_from(pid).ok()) {
            let _ = signal::kill(Pid::from_raw(pid), signal);
        }
    }
}

/// However the replay ends, no node stays frozen, or set to dial a relay that has gone.
impl Drop for Faults<'_> {
    fn drop(&mut self) {
        for (node, holds) in self.holds.lock().iter().enumerate() {
            if holds.frozen > 0 {
                self.signal(node, Signal::SIGCONT);
            }
            if self.relays.is_some() {
                let route = sequencer_addresses(self.testbed);
                if let Err(error) = self.testbed.cluster.route(self.testbed.name(node), route) {
                    eprintln!("warning: {error}");
                }
            }
        }
    }
}

fn sequencer_addresses(testbed: &Testbed) -> Vec<String> {
    testbed.cluster.nodes_with(Role::Sequencer).filter_map(|node| node.address.clone()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_was_given_up_fails_the_run() {
        let wipe = |given_up: &[&str]| Struck {
            action: "wipe",
            node: "p001/1".into(),
            given_up: given_up.iter().map(ToString::to_string).collect(),
            ..Struck::default()
        };
        assert!(wipe(&[]).findings().is_clean());
        assert_eq!(
            wipe(&["p001-1 has stood still."]).findings().to_string(),
            "NeverRecovered: after the wipe of p001/1 at 0 ms: p001-1 has stood still.\n"
        );
    }
}
