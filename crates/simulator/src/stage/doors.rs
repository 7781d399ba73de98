//! Admission control on the stage: each node's real admission control, behind paces that the test sets.

use std::collections::BTreeMap;
use std::time::Duration;

use stream::wire::{RateLimit, Reply, Role, Status};
use stream::{
    AdmissionError, AdmissionRequest, Liveness, MemberId, Outbox, Quota, QuotaUsage, Route,
    Submission, Timestamp, Work,
};

use super::{NODES, Stage, member};

#[derive(Default)]
pub struct Doors {
    /// By sender.
    paces: BTreeMap<MemberId, Vec<RateLimit>>,
    outboxes: BTreeMap<MemberId, Outbox>,
    liveness: Option<Liveness>,
    busy: Vec<MemberId>,
    roles: BTreeMap<MemberId, Role>,
    usages: BTreeMap<MemberId, QuotaUsage>,
}

/// One node's, at one moment.
pub struct Door<'a>(&'a mut Outbox, Duration);

impl Doors {
    pub fn of(&mut self, member: MemberId, time: Timestamp) -> Door<'_> {
        let now = time.since(Timestamp::ZERO);
        let outbox =
            self.outboxes.entry(member).or_insert_with(|| Outbox::new(Route::new(1, 0), 0));
        outbox.dial(now);
        let status = Status {
            time,
            role: self.roles.get(&member).copied().unwrap_or_default(),
            paces: self.paces.get(&member).cloned().unwrap_or_default(),
            paused: self.busy.clone(),
            usage: self.usages.get(&member).copied(),
            ..Status::default()
        };
        outbox.receive(now, Reply::Status(status));
        self.liveness.iter().for_each(|it| outbox.receive(now, Reply::Liveness(it.clone())));
        Door(outbox, now)
    }
}

impl Door<'_> {
    pub fn admit(&mut self, submission: &Submission, work: Work) -> Result<(), AdmissionError> {
        self.0.admit(self.1, submission, work)
    }

    pub fn hears(&mut self, members: &[MemberId]) -> Result<(), AdmissionError> {
        self.0.hears(self.1, members)
    }

    pub fn congestion(&self) -> stream::Congestion {
        self.0.congestion()
    }

    pub fn glance(&mut self, outline: Option<AdmissionRequest>) -> Result<(), AdmissionError> {
        outline.map_or(Ok(()), |mut call| self.0.glance(self.1, &mut call))
    }
}

impl Stage {
    /// From now on each node may send this one so many envelopes a second, as if it were overloaded.
    pub fn pace(&mut self, name: &str, per_s: Option<u32>) {
        NODES.into_iter().for_each(|sender| self.pace_one(sender, name, per_s));
    }

    /// The leader pauses the work that can wait for these nodes.
    pub fn keep_busy(&mut self, names: &[&str]) {
        self.doors.busy = names.iter().copied().map(member).collect();
    }

    /// The leader gives the node this role, as if it had a twin.
    pub fn give_role(&mut self, name: &str, role: Role) {
        self.doors.roles.insert(member(name), role);
    }

    /// The leader strikes this node off, or takes it back. The node itself carries on.
    pub fn silence(&mut self, name: &str, is_silent: bool) {
        let present = NODES.into_iter().filter(|it| !is_silent || *it != name).map(member);
        self.doors.liveness = Some(present.chain([MemberId::MEDIATOR]).collect());
    }

    /// The node is just over its quota, or has all of it.
    pub fn use_up_quota(&mut self, name: &str, is_used_up: bool) {
        let quota = Quota::default();
        let used_bytes = if is_used_up { quota.burst_bytes.get() } else { 0 };
        self.doors.usages.insert(member(name), QuotaUsage { quota, used_bytes });
    }

    /// As when a node's own share of the log is full, which no other is told.
    pub fn pace_one(&mut self, sender: &str, name: &str, per_s: Option<u32>) {
        let pace = per_s.map(|per_s| RateLimit { reader: member(name), per_s, is_swamped: true });
        self.doors.paces.insert(member(sender), Vec::from_iter(pace));
    }
}
