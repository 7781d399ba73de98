//! Time that the monotonic clocks have missed, as they do while a virtual machine is suspended.
//!
//! To the replicas, that looks the same as wall clocks that are all ahead by mistake, and a wrong jump ends deadlines
//! early. So [the members](crate::replica::time::clock_witnesses) are asked. A short gap is made up on the word of all
//! replicas, unless most of all the participants keep the log's time. For a long one, for one that is
//! older than the leader's process, or if a replica is away, the members must agree.
//!
//! **Invariant.** Time jumps only to where every replica that is heard says it has got. A leader whose own
//! wall clock has stepped stamps nothing until it has heard the others' again.
//!
//! Machines that have all been put back to snapshots of their memory look just the same, and agree with each
//! other. So once most clocks have jumped ahead of the log, the [witnesses](crate::replica::disaster::audit) may object first.

use std::time::Duration;

use stream::Timestamp;

use crate::Now;
use crate::replica::Replica;
use crate::replica::time::clock::{FAR_APART, LATELY, LEAST_OWN_STEP};
use crate::replica::time::clock_witnesses::{Testimony, WAIT_FOR_OTHERS};

/// Less than this is left to the steering.
const LEAST_GAP: Duration = Duration::from_secs(1);
/// By then, nothing that was heard before a step counts as heard lately.
const SETTLES_WITHIN: Duration = LATELY.saturating_add(Duration::from_millis(200));

#[derive(Default)]
pub struct LostTime {
    /// The wall clock at the last poll, less the monotonic clock.
    origin: Option<Timestamp>,
    settling_until: Duration,
    /// Since when the members have been asked about the present gap.
    asking_since: Option<Duration>,
    /// They have found that the replicas' clocks are wrong. Only most of all the participants can take that
    /// back, so that the few who are left in a partition cannot.
    is_refuted: bool,
    /// It has seen some clock that was not ahead of the log. Until then, a gap may be one that was refuted before its start.
    has_seen_no_gap: bool,
    /// Since when another leader has stamped, although every clock is ahead of the log.
    ignored_since: Option<Duration>,
    /// Some replica's clock has jumped since this one last heard the witnesses.
    pub is_unaudited: bool,
}

impl Replica {
    /// Begins afresh if this replica's wall clock has stepped ahead since the last call.
    pub(crate) fn note_clock_step(&mut self, now: Now) {
        let (lost, origin) = (&mut self.lost_time, now.wall.minus(now.monotonic));
        if lost.origin.replace(origin).is_some_and(|it| origin.since(it) > LEAST_GAP) {
            lost.settling_until = now.monotonic + SETTLES_WITHIN;
            (lost.asking_since, lost.ignored_since, lost.is_refuted) = (None, None, false);
        }
    }

    /// For a follower that has been sent a new entry. A leader that leaves a gap open for longer than it takes to ask
    /// the members has been refused by them, and that binds its successor too.
    pub(crate) fn infer_veto(&mut self, now: Now) {
        let Some(counted) = self.clock.counted(now) else { return };
        let is_ahead = |wall: &Timestamp| wall.since(counted) > LEAST_GAP;
        let has_gap =
            is_ahead(&now.wall) && self.clock.walls_heard_lately(now).iter().all(is_ahead);
        let lost = &mut self.lost_time;
        lost.has_seen_no_gap |= !has_gap;
        lost.ignored_since = has_gap.then(|| lost.ignored_since.unwrap_or(now.monotonic));
        lost.is_refuted = lost.ignored_since.is_some_and(|since| {
            lost.is_refuted || now.monotonic >= since + SETTLES_WITHIN + WAIT_FOR_OTHERS
        });
    }

    /// For a leader that a majority has confirmed since any step. Returns whether it may stamp.
    pub(crate) fn make_up_lost_time(&mut self, now: Now) -> bool {
        let Some(counted) = self.clock.counted(now) else { return true };
        let (lost, walls) = (&mut self.lost_time, self.clock.walls_heard_lately(now));
        let seat = self.consensus.seat();
        let ahead_by = |gap| walls.iter().filter(|wall| wall.since(counted) > gap).count();
        let ahead = ahead_by(LEAST_GAP);
        lost.has_seen_no_gap |= ahead < walls.len();
        if lost.is_unaudited && seat.is_majority(ahead_by(LEAST_OWN_STEP)) {
            self.audit.begin_hearing(now.monotonic, false);
            self.leader.take().into_iter().for_each(|it| it.resign(None, &mut self.connections));
            return false;
        }
        if ahead < walls.len() || !seat.is_majority(ahead) {
            (lost.asking_since, lost.is_refuted) = (None, false);
            return !seat.is_majority(ahead) || now.monotonic >= lost.settling_until;
        }
        let time = walls.into_iter().fold(now.wall, Timestamp::min);
        let gap = time.since(counted);
        // What they said before may be from before they woke.
        let since = *lost.asking_since.get_or_insert_with(|| {
            self.clock_witnesses = Default::default();
            now.monotonic
        });
        let has_waited = now.monotonic >= since + WAIT_FOR_OTHERS;
        let (witnesses, policy) = (&self.clock_witnesses, &self.history.policy);
        // After a veto the log is steered away from the members' clocks, so they soon cease to show its time.
        let is_new = lost.has_seen_no_gap && !lost.is_refuted;
        if ahead == usize::from(seat.replica_count) && gap <= FAR_APART && is_new {
            match witnesses.do_most_show(now.monotonic, counted, gap / 2, policy) {
                Some(false) => {}
                None if has_waited => {}
                None => return false,
                Some(true) => {
                    lost.is_refuted = true;
                    return true;
                }
            }
        } else {
            match witnesses.testimony(now.monotonic, time, gap / 2, policy) {
                Testimony::Agreed { is_by_most_of_all }
                    if is_by_most_of_all || !lost.is_refuted => {}
                _ if lost.is_refuted => return true,
                Testimony::None => return has_waited,
                Testimony::Incomplete(_) => return false,
                Testimony::Agreed { .. } | Testimony::Disputed(_) => {
                    lost.is_refuted = true;
                    return true;
                }
            }
        }
        (lost.asking_since, lost.is_refuted) = (None, false);
        self.clock.saw(now, time);
        // Only what lies between two epochs is known to be time in which the log did not run.
        self.leader.take().into_iter().for_each(|it| it.resign(None, &mut self.connections));
        false
    }
}
