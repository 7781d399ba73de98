//! The cold start: once most replicas have started, the log goes on only by one unanimous election.
//!
//! Old disks can hold an election too, so an election's entry says nothing of a log's age, and Raft's own order of logs would
//! let it outvote a real disk. A cold start goes by the last *stamp* of each log instead.
//!
//! 1. A replica whose round finds most replicas unconfirmed stops, even if it has kept running. Its questions make the others look.
//! 2. Once all have stopped, the first of them proposes a [`Ballot`]: the latest stamp, under a new term.
//! 3. Each replica that finds the same in a round of its own votes, by naming that ballot in its answers.
//! 4. Each that sees all name it goes on, in [doubt](super::doubt). Those with that stamp put the ballot's entry right after it,
//!    in place of any elections. That entry is everybody's floor, and Raft elects one of its holders.
//!    If none is elected, they [hand their log on](super::tails).
//!
//! **Invariant.** Until a leader's first stamp is committed, the log goes on from the latest stamp that any disk has shown. It holds
//! because every voter has been stopped ever since the ballot was proposed, so any restart voids it, and most stay unconfirmed
//! until that commit.
//!
//! A passed-over tail may so come back, which is why [nothing is served on an election's entry](crate::consensus::decided).
//! The `models` crate checks both rules together.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stream::Timestamp;

use crate::TICK;
use crate::config::MAX_REPLICAS;
use crate::consensus::Consensus;
use crate::consensus::entries::to_raft;
use crate::consensus::rollback::survey::{Report, Survey};
use crate::entry::{Entry, LogId};

/// In case the clocks are slow. No other election skips so many.
pub(super) const LEAST_TERMS_SKIPPED: u64 = 64;

/// It is kept in memory alone, as it dies with any of its voters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ballot {
    pub term: u64,
    pub(super) stamp: LogId,
    /// The [stop](super::survey::Report::stop) in which each replica must vote, in their order.
    stops: [Option<u64>; MAX_REPLICAS],
}

impl Ballot {
    pub fn entry(self) -> LogId {
        LogId { term: self.term, index: self.stamp.index + 1 }
    }
}

impl Survey {
    /// An operator's order to resume the log has stopped all replicas and chosen a log already.
    pub fn needs_cold_start(&self) -> bool {
        self.is_doubtful() && !self.has_chosen() && self.won_ballot().is_none()
    }

    /// A majority must have synced its term, so that no later ballot has an earlier one.
    pub fn won_ballot(&self) -> Option<Ballot> {
        let ballot = self.proposal()?;
        let synced = self.present().filter(|it| it.synced_term >= ballot.term);
        (self.present().all(|it| it.ballot == Some(ballot)) && self.is_majority(synced.count()))
            .then_some(ballot)
    }

    fn proposer(&self) -> Option<u8> {
        self.0.iter().position(|it| !it.is_absent).map(|it| it as u8)
    }

    fn proposal(&self) -> Option<Ballot> {
        self.0[usize::from(self.proposer()?)].ballot.filter(|it| self.admits(*it))
    }

    /// Whether it can still be won, or has been.
    fn admits(&self, ballot: Ballot) -> bool {
        let backs = |(it, stop): (&Report, Option<u64>)| match stop {
            None => it.is_absent,
            Some(_) => it.ballot == Some(ballot) || (it.stop == stop && it.term < ballot.term),
        };
        (ballot.stamp == self.latest_stamp() || self.floor() >= ballot.entry())
            && self.0.iter().zip(ballot.stops).all(backs)
    }

    /// A lost history may have used the next terms, and Raft would take its entries for the same as new ones, or prefer them.
    /// So the term moves on by more than that history can have, which is one for each tick from the log's end until `time`.
    fn propose(&self, own_term: u64, time: Timestamp) -> Ballot {
        let latest = self.latest();
        let ticks = time.since(latest.end.offset).as_micros() / TICK.as_micros();
        let unused = latest.stamped.term + LEAST_TERMS_SKIPPED + ticks as u64;
        let term = unused.max(self.term().max(own_term) + 1);
        let stops = std::array::from_fn(|replica| self.0.get(replica)?.stop);
        Ballot { term, stamp: latest.stamped, stops }
    }
}

impl Consensus {
    /// Proposes or votes, if it has stopped for a cold start and its last round allows that.
    pub fn vote_in_cold_start(&mut self, now: Duration, time: impl FnOnce() -> Timestamp) {
        let Some(survey) = self.restart.cold_start().cloned() else { return };
        self.ballot.take_if(|it| !survey.admits(*it));
        if !self.is_settled() && !self.is_disk_failing() {
            return;
        }
        self.drop_ruled_out_stamps(now, &survey);
        let (own, have_all_stopped) =
            (self.seat.replica, survey.present().all(|it| it.stop.is_some()));
        let named = survey.0[usize::from(own)];
        // A stamp that it has yet to sync would be overwritten, and raise an alarm as if it had been lost.
        let has_named_its_last = named.stamped == self.stamped_at(u64::MAX).0;
        if self.ballot.is_some()
            || named.stop != self.restart.stop()
            || !(has_named_its_last || self.is_disk_failing())
        {
            return;
        }
        let proposal = match survey.proposer() == Some(own) {
            true => have_all_stopped.then(|| survey.propose(self.term(), time())),
            false => survey.proposal(),
        };
        if let Some(ballot) = proposal.filter(|it| it.term > self.term()) {
            self.ballot = Some(ballot);
            self.adopt(ballot.term);
        }
    }

    /// For its questions: the term of the ballot that it names, or zero, if it has stopped for a cold start.
    pub(crate) fn call_to_cold_start(&self) -> Option<u64> {
        self.restart.cold_start().map(|_| self.ballot.map_or(0, |it| it.term))
    }

    /// A replica that has gone on under a ballot is not disturbed by those that have yet to see it won.
    pub(crate) fn hear_call_to_cold_start(&mut self, term: u64) {
        if self.ballot.is_none_or(|it| it.term != term) {
            self.restart.look_into_it();
        }
    }

    /// As it goes on. Nothing after its last stamp may count as committed.
    pub(super) fn follow_ballot(&mut self) {
        let Some(survey) = self.restart.survey() else { return };
        let Some(ballot) = survey.won_ballot() else {
            // Its vote counts only while it is stopped, unless the ballot has been won.
            self.ballot.take_if(|it| survey.floor() < it.entry());
            return;
        };
        self.append_ballots_entry(ballot);
    }

    /// If its log ends with the ballot's stamp.
    pub(super) fn append_ballots_entry(&mut self, ballot: Ballot) {
        let (last, log) = (self.stamped_at(u64::MAX).0, &mut self.node.raft.raft_log);
        if last == ballot.stamp && log.last_term() < ballot.term {
            let entry = to_raft(&Entry { id: ballot.entry(), data: Default::default() });
            log.maybe_append(last.index, last.term, 0, &[entry]).expect("it follows its own stamp");
        }
    }
}
