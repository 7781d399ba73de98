//! What breaks during a trace, where, and for how long.

use std::ops::RangeInclusive;

use serde::Serialize;

use super::line::MAX_MS;
use super::{ParticipantId, TraceCode, TraceError, World};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Fault {
    pub at_ms: f64,
    pub action: Action,
    pub target: Target,
    pub for_ms: f64,
    pub severity: Severity,
}

/// How badly a node limps. The first two are for `slow`, and the last for `stutter`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Severity {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub delay_ms: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mbit_s: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub runs_percent: Option<f64>,
}

impl Severity {
    /// Keeps what `action` takes, as a trace's other fields are ignored where they mean nothing.
    fn checked_for(self, action: Action) -> Result<Self, TraceError> {
        let Self { delay_ms, mbit_s, runs_percent } = self;
        let is_within =
            |range: RangeInclusive<f64>, it: Option<f64>| it.is_none_or(|it| range.contains(&it));
        match action {
            Action::Slow
                if is_within(0.0..=MAX_MS, delay_ms) && is_within(0.001..=f64::MAX, mbit_s) =>
            {
                Ok(Self { runs_percent: None, ..self })
            }
            Action::Slow => {
                Err(bad_fault("give `delay_ms` from 0 up, and `mbit_s` from 0.001 up."))
            }
            Action::Stutter if runs_percent.is_some() && is_within(0.0..=100.0, runs_percent) => {
                Ok(Self { runs_percent, ..Self::default() })
            }
            Action::Stutter => Err(bad_fault("give `runs_percent`, from 0 to 100.")),
            _ => Ok(Self::default()),
        }
    }
}

impl Fault {
    pub(super) fn parse(
        at_ms: f64,
        action: &str,
        node: &str,
        for_ms: f64,
        severity: Severity,
        world: &World,
    ) -> Result<Self, TraceError> {
        let Some(action) = Action::ALL.into_iter().find(|known| known.as_str() == action) else {
            return Err(bad_fault(format!(
                "`{action}` is no fault. Use pause, kill, cut, wipe, rollback, corrupt, slow or stutter."
            )));
        };
        let target = Target::parse(node, world)?;
        if target.participant().is_some_and(|id| world.down.contains(&id)) {
            return Err(bad_fault(format!("`{node}` is down throughout. Name another node.")));
        }
        if target.is_group() && !action.strikes_groups() {
            return Err(bad_fault(format!(
                "the group `{node}` takes only pause, kill and cut. Name one node instead."
            )));
        }
        if ![at_ms, for_ms].iter().all(|time_ms| (0.0..=MAX_MS).contains(time_ms)) {
            return Err(bad_fault("give its start and its length in milliseconds, from 0 up."));
        }
        Ok(Self { at_ms, action, target, for_ms, severity: severity.checked_for(action)? })
    }
}

fn bad_fault(message: impl Into<String>) -> TraceError {
    TraceError::new(TraceCode::BadFault, message)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Action {
    /// Frozen, then woken.
    Pause,
    /// Killed without warning, then started again.
    Kill,
    /// Running, but reaching no other node.
    Cut,
    /// Killed, and back with an empty data disk.
    Wipe,
    /// Killed, and back with its data disk as it was before the clock started.
    Rollback,
    /// Killed, and back with one byte changed in the largest file of its data disk.
    Corrupt,
    /// Its links to other nodes are late, or narrow, or both.
    Slow,
    /// Frozen for a part of every 100 ms.
    Stutter,
}

impl Action {
    pub const ALL: [Self; 8] = [
        Self::Pause,
        Self::Kill,
        Self::Cut,
        Self::Wipe,
        Self::Rollback,
        Self::Corrupt,
        Self::Slow,
        Self::Stutter,
    ];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Pause => "pause",
            Self::Kill => "kill",
            Self::Cut => "cut",
            Self::Wipe => "wipe",
            Self::Rollback => "rollback",
            Self::Corrupt => "corrupt",
            Self::Slow => "slow",
            Self::Stutter => "stutter",
        }
    }

    pub fn strikes_groups(self) -> bool {
        matches!(self, Self::Pause | Self::Kill | Self::Cut)
    }

    pub fn kills(self) -> bool {
        self == Self::Kill || self.damages_disk()
    }

    pub fn damages_disk(self) -> bool {
        matches!(self, Self::Wipe | Self::Rollback | Self::Corrupt)
    }
}

/// A role is resolved when the fault falls due.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Target {
    /// All of its replicas.
    Participant(ParticipantId),
    /// Counted from 0, so `p017/1` is the node `p017-1`.
    Replica(ParticipantId, u8),
    SequencerLeader,
    SequencerFollower,
    /// One replica.
    Mediator,
    Mediators,
    Sequencers,
    All,
    /// Every node of the site with this number, counted from 0.
    Site(u8),
    /// Every node of the site where the sequencers' leader is.
    LeaderSite,
}

impl Target {
    pub(super) const ROLES: [Self; 6] = [
        Self::SequencerLeader,
        Self::SequencerFollower,
        Self::Mediator,
        Self::Mediators,
        Self::Sequencers,
        Self::All,
    ];

    pub fn is_group(self) -> bool {
        matches!(
            self,
            Self::Mediators | Self::Sequencers | Self::All | Self::Site(_) | Self::LeaderSite
        )
    }

    pub fn participant(self) -> Option<ParticipantId> {
        match self {
            Self::Participant(id) | Self::Replica(id, _) => Some(id),
            _ => None,
        }
    }

    /// As a trace spells it.
    pub fn name(self, world: &World) -> String {
        match self {
            Self::Participant(id) => world[id].name.clone(),
            Self::Replica(id, replica) => format!("{}/{replica}", world[id].name),
            Self::SequencerLeader => "sequencer-leader".into(),
            Self::SequencerFollower => "sequencer-follower".into(),
            Self::Mediator => "mediator".into(),
            Self::Mediators => "mediators".into(),
            Self::Sequencers => "sequencers".into(),
            Self::All => "all".into(),
            Self::Site(site) => format!("site/{site}"),
            Self::LeaderSite => "site/leader".into(),
        }
    }

    pub(super) fn role(name: &str, world: &World) -> Option<Self> {
        Self::ROLES.into_iter().find(|role| role.name(world) == name)
    }

    fn parse(node: &str, world: &World) -> Result<Self, TraceError> {
        if let Some(role) = Self::role(node, world) {
            return Ok(role);
        }
        let (name, replica) = node.split_once('/').map_or((node, None), |(a, b)| (a, Some(b)));
        let Some(id) = world.participant_id(name) else {
            return match (name, replica, replica.map(str::parse)) {
                ("site", Some("leader"), _) => Ok(Self::LeaderSite),
                ("site", _, Some(Ok(site))) => Ok(Self::Site(site)),
                _ => Err(bad_fault(format!(
                    "there is no node `{node}`. Name a participant, sequencer-leader, \
                     sequencer-follower, mediator, mediators, sequencers, site/0, site/leader or all."
                ))),
            };
        };
        match replica.map(str::parse) {
            None => Ok(Self::Participant(id)),
            Some(Ok(replica)) if replica < world[id].replicas => Ok(Self::Replica(id, replica)),
            Some(_) => Err(bad_fault(format!(
                "there is no replica `{node}`. Count from {name}/0 to {name}/{}.",
                world[id].replicas - 1
            ))),
        }
    }
}
