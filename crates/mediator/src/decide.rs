//! Step 4 of the commit.
//!
//! **Invariant:** the verdict on a request is a function of the roster, that request and the votes
//! that follow it in the log. So any replica, however late it started, reaches the same verdict or
//! none, and the mediator needs no disk. Each participant sees for itself, in the same log, that a deadline
//! has passed. The mediator ends only a netting batch sooner, at its [cutoff](Roster::batch_cutoff).
//!
//! It may reach that verdict early, from votes that the leader has [previewed](crate::lookahead). The
//! verdict then names the deciding vote as its premise, and is sequenced only in a log that has it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use base::NodeError;
use commit::{Decision, Keyring, MissingKey, Reason, Roster, Vote};
use envelope::{Keychain, PublicKeys};
use rayon::prelude::*;
use stream::wire::Role;
use stream::{Batch, Delivery, MemberId, Position, Premise, Preview, Start, Submission, Timestamp};

use crate::lookahead::Lookahead;
use crate::request::{Request, votes_in};
use crate::stall::StallDetector;
use crate::standby::Standby;
use crate::tally::Tally;

/// How far back a starting replica looks. A request that it misses can only time out.
pub(crate) const LOOKBACK: Duration = Duration::from_secs(5);
/// A replica that is further than this from a deadline may just not have read a vote yet.
const BLAME_WITHIN: Duration = Duration::from_millis(250);
/// Bounds the previews that are kept while the committed stream is held up.
const MAX_LOOKAHEAD: Duration = Duration::from_secs(1);
/// Each is about a millisecond of work. A thread that is woken for less spends much of its time looking for more.
const DELIVERIES_PER_THREAD: usize = 384;
const VERDICTS_PER_THREAD: usize = 96;

/// What the calling thread does at every tick for which it waits for the others.
type Meanwhile<'a> = Option<&'a mut dyn FnMut()>;

pub struct Mediator {
    keyring: Keyring,
    governance: PublicKeys,
    undecided: BTreeMap<Timestamp, Undecided>,
    /// It has the cutoff and the timestamp of each recent netting batch.
    cutoffs: BTreeSet<(Timestamp, Timestamp)>,
    lookahead: Option<Lookahead>,
    standby: Standby<(Request, Decision)>,
    /// Verdicts that wait for the replica to catch up.
    outbox: Vec<Submission>,
    position: Position,
    /// The head of the log when the link last connected.
    head: Option<Timestamp>,
    /// The log is known to have come this far, read or not. No verdict can now be as early.
    log_time: Timestamp,
    stall: StallDetector,
    counts: Counts,
}

/// For operators. Nothing is decided by it.
#[derive(Default)]
pub(crate) struct Counts {
    pub commits: u64,
    pub aborts: u64,
    pub early: u64,
    pub timeouts: u64,
    pub missed_votes: BTreeMap<MemberId, u64>,
}

/// A request that the committed votes have yet to decide.
struct Undecided {
    request: Request,
    tally: Tally,
    /// That of the verdict that was last made early.
    premise: Option<Premise>,
}

impl Mediator {
    pub const START: Start = Start::Recent(LOOKBACK);

    pub fn new(keys: impl Into<Keychain>, governance: PublicKeys) -> Self {
        Self {
            keyring: Keyring::new(MemberId::MEDIATOR, keys),
            governance,
            undecided: BTreeMap::new(),
            cutoffs: BTreeSet::new(),
            lookahead: None,
            standby: Standby::default(),
            outbox: Vec::new(),
            position: Position::default(),
            head: None,
            log_time: Timestamp::ZERO,
            stall: StallDetector::default(),
            counts: Counts::default(),
        }
    }

    pub fn offset(&self) -> Timestamp {
        self.position.offset
    }

    /// Give it the seed file's keys again before a batch that [changes the registry](Batch::is_governed).
    pub fn on_keys(&mut self, keys: Keychain) -> Result<(), MissingKey> {
        self.keyring = self.keyring.with_keychain(keys)?;
        Ok(())
    }

    pub fn is_caught_up(&self) -> bool {
        self.head.is_some_and(|head| self.offset() >= head)
    }

    /// Whether it should start afresh. Call it at every turn in which a sequencer is connected.
    pub(crate) fn is_stalled(&mut self, log_time: Timestamp) -> bool {
        self.stall.is_stalled(self.offset(), log_time.max(self.log_time))
    }

    pub(crate) fn in_flight(&self) -> usize {
        self.undecided.len()
    }

    pub(crate) fn roster(&self) -> &Roster {
        self.keyring.roster()
    }

    pub(crate) fn take_counts(&mut self) -> Counts {
        std::mem::take(&mut self.counts)
    }

    pub fn on_head(&mut self, head: Timestamp) {
        self.head = Some(head);
        self.on_log_time(head);
    }

    /// Takes any committed timestamp. A replica that lags passes over the requests whose deadlines
    /// that shows to be past, and so catches up instead of deciding each too late.
    pub fn on_log_time(&mut self, time: Timestamp) {
        self.log_time = self.log_time.max(time);
        while let Some(oldest) = self.undecided.first_entry()
            && oldest.get().request.deadline <= self.log_time
        {
            let Undecided { request, tally, .. } = oldest.remove();
            if request.deadline <= self.offset().plus(BLAME_WITHIN) {
                self.counts.timeouts += 1;
                tally
                    .awaited()
                    .for_each(|it| *self.counts.missed_votes.entry(it).or_default() += 1);
            }
        }
    }

    /// It takes effect with the next batch.
    pub fn set_role(&mut self, role: Role) {
        self.standby.role = role;
    }

    /// Call it if a verdict could not be sent, which leaves that one to the other replicas.
    pub fn on_lost_verdict(&mut self) {
        self.standby.disclaim();
    }

    /// What to send behind a batch's verdicts, so that the other replicas need not send theirs.
    pub fn note(&mut self) -> Option<Submission> {
        self.is_caught_up().then(|| self.standby.note(self.offset())).flatten()
    }

    /// Returns the verdicts to send.
    pub fn on_batch(&mut self, batch: &Batch) -> Result<Vec<Submission>, NodeError> {
        self.on_batch_with(batch, &mut None)
    }

    /// While other threads work on a long batch, this one can go on reporting, and so is not taken for silent.
    pub(crate) fn on_batch_with(
        &mut self,
        batch: &Batch,
        meanwhile: &mut Meanwhile,
    ) -> Result<Vec<Submission>, NodeError> {
        self.on_log_time(batch.through.offset);
        let mut rest = &batch.deliveries[..];
        while let [first, later @ ..] = rest {
            // Every replica seals such a verdict under the keys of its cutoff, however it has read the log.
            self.abort_batches_cut_off_by(first.timestamp.minus(Duration::from_micros(1)));
            if let Some(keyring) = self.keyring.lapsed_by(first.timestamp) {
                self.seal_due(Timestamp::MAX, meanwhile);
                self.keyring = keyring;
            }
            if first.sender == MemberId::GOVERNANCE {
                // A verdict is sealed under the keys of its decision.
                self.seal_due(Timestamp::MAX, meanwhile);
                self.amend(first)?;
                rest = later;
                continue;
            }
            let has_same_keys = |it: &&Delivery| {
                it.sender != MemberId::GOVERNANCE && self.keyring.holds_at(it.timestamp)
            };
            let run;
            (run, rest) = rest.split_at(rest.iter().take_while(has_same_keys).count());
            // A replica that may have missed a vote must reach no verdict, lest it reach another than its twin.
            // Nor is there any under an earlier format, as it could be sequenced after the upgrade has aborted its request.
            match self.keyring.lacks_keys_at(first.timestamp)
                || !self.keyring.protocol().is_current()
            {
                true => {
                    self.undecided.clear();
                    self.standby.disclaim();
                }
                false => self.read(run, batch.through.epoch, meanwhile),
            }
        }
        self.position = batch.through;
        self.abort_batches_cut_off_by(self.offset());
        self.seal_due(self.offset(), meanwhile);
        self.outbox.retain(|verdict| verdict.expires_at > self.log_time);
        Ok(if self.is_caught_up() { std::mem::take(&mut self.outbox) } else { Vec::new() })
    }

    pub fn on_preview(&mut self, preview: &Preview) {
        let is_usable = self.keyring.holds_at(preview.through)
            && !self.keyring.lacks_keys_at(self.offset())
            && preview.through <= self.offset().plus(MAX_LOOKAHEAD);
        let earlier = self.lookahead.take();
        self.lookahead = is_usable.then(|| Lookahead::extend(earlier, preview, &self.keyring));
    }

    /// Returns the verdicts that previewed votes decide. Call it after any batch or preview.
    pub fn early_verdicts(&mut self) -> Vec<(Premise, Submission)> {
        let (epoch, is_caught_up) = (self.position.epoch, self.is_caught_up());
        let Some(lookahead) = &mut self.lookahead else { return Vec::new() };
        let votes = lookahead.beyond(self.position).filter(|_| is_caught_up);
        let decided = Vec::from_iter(votes.filter_map(|(requested_at, casts)| {
            let Undecided { request, tally, premise } = self.undecided.get_mut(&requested_at)?;
            let mut tally = premise.is_none_or(|it| it.epoch != epoch).then(|| tally.clone())?;
            let mut casts = casts.iter().filter(|it| request.takes_votes_at(it.at));
            let (decision, timestamp) =
                casts.find_map(|it| Some((tally.count(it.voter, it.ballot)?, it.at)))?;
            Some((requested_at, decision, *premise.insert(Premise { epoch, timestamp })))
        }));
        fork_join(&decided, VERDICTS_PER_THREAD, &mut None, |(requested_at, decision, premise)| {
            (*premise, self.undecided[requested_at].request.verdict(*decision, &self.keyring))
        })
    }

    fn abort_batches_cut_off_by(&mut self, time: Timestamp) {
        let passed = ..=(time, Timestamp::MAX);
        for (_, requested_at) in self.cutoffs.extract_if(passed, |_| true) {
            if let Some(Undecided { request, tally, .. }) = self.undecided.remove(&requested_at) {
                self.counts.aborts += 1;
                self.outbox
                    .push(request.verdict(Decision::Abort(Reason::Postponed), &self.keyring));
                self.outbox.extend(request.absentees(&tally, &self.keyring));
            }
        }
    }

    fn amend(&mut self, delivery: &Delivery) -> Result<(), NodeError> {
        if let Some(amended) = self.roster().amended(delivery, &self.governance)? {
            // Every participant aborts them there.
            if amended.roster.ticket() != self.roster().ticket() {
                self.undecided.clear();
                self.outbox.clear();
            }
            self.keyring = self.keyring.with_roster(amended.roster)?;
            self.lookahead = None;
        }
        Ok(())
    }

    /// Opens deliveries that come under the same keys, counts them in order, and seals the verdicts.
    /// Any member can address anything to the mediator, and what makes no sense is passed over.
    fn read(&mut self, deliveries: &[Delivery], epoch: [u8; 8], meanwhile: &mut Meanwhile) {
        let (keyring, log_time) = (&self.keyring, self.log_time);
        let has_undecided = !self.undecided.is_empty();
        let opened = fork_join(deliveries, DELIVERIES_PER_THREAD, meanwhile, |delivery| {
            // A replica that is catching up need not open votes whose requests have all timed out.
            let may_count =
                has_undecided || keyring.roster().deadline(delivery.timestamp) > log_time;
            let votes = if may_count { votes_in(delivery, keyring) } else { Vec::new() };
            (Request::open(delivery, keyring, log_time), votes)
        });
        for (delivery, (request, votes)) in deliveries.iter().zip(opened) {
            let &Delivery { timestamp, sender, .. } = delivery;
            self.standby.read(delivery);
            match request {
                Some((request, Ok(tally))) => {
                    self.cutoffs.extend(request.cutoff.map(|cutoff| (cutoff, timestamp)));
                    self.undecided.insert(timestamp, Undecided { request, tally, premise: None });
                }
                Some((request, Err(reason))) => {
                    self.counts.aborts += 1;
                    self.standby.decide(
                        timestamp,
                        timestamp,
                        Some((request, Decision::Abort(reason))),
                    );
                }
                None => {}
            }
            let here = Premise { epoch, timestamp };
            votes.into_iter().for_each(|vote| _ = self.count(sender, vote, here));
        }
    }

    fn seal_due(&mut self, through: Timestamp, meanwhile: &mut Meanwhile) {
        let decided = self.standby.take_due(through);
        self.outbox.extend(fork_join(
            &decided,
            VERDICTS_PER_THREAD,
            meanwhile,
            |(request, decision)| request.verdict(*decision, &self.keyring),
        ));
    }

    /// What the vote decides needs no verdict if one that rests on this very vote has been sent.
    fn count(&mut self, voter: MemberId, vote: Vote, here: Premise) -> Option<()> {
        let undecided = self.undecided.get_mut(&vote.requested_at);
        let undecided = undecided.filter(|it| it.request.takes_votes_at(here.timestamp))?;
        let decision = undecided.tally.count(voter, vote.ballot)?;
        let Undecided { request, premise, .. } = self.undecided.remove(&vote.requested_at)?;
        match decision {
            Decision::Commit => self.counts.commits += 1,
            Decision::Abort(_) => self.counts.aborts += 1,
        }
        let was_early = premise == Some(here);
        self.counts.early += u64::from(was_early);
        let verdict = (!was_early).then_some((request, decision));
        self.standby.decide(vote.requested_at, here.timestamp, verdict);
        Some(())
    }
}

/// Maps `items` in order, on as many threads as have a `share` of them each. A mediator that keeps up
/// has small batches and stays on one thread, and one that falls behind gets larger ones.
fn fork_join<T: Sync, U: Send>(
    items: &[T],
    share: usize,
    meanwhile: &mut Meanwhile,
    work: impl Fn(&T) -> U + Sync,
) -> Vec<U> {
    if items.len() < 2 * share {
        return items.iter().map(work).collect();
    }
    let map = || items.par_iter().with_min_len(share).map(&work).collect();
    let Some(meanwhile) = meanwhile else { return map() };
    let (done, result) = mpsc::channel();
    rayon::in_place_scope(|scope| {
        scope.spawn(move |_| _ = done.send(map()));
        loop {
            match result.recv_timeout(stream::TICK) {
                Err(RecvTimeoutError::Timeout) => meanwhile(),
                mapped => break mapped.expect("the work does not panic"),
            }
        }
    })
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering};
    use std::time::Instant;

    use super::*;

    /// Bug 668. The other threads get nothing done until it has.
    #[test]
    fn a_mediator_goes_on_reporting_while_it_waits_for_its_other_threads() {
        let (has_reported, began) = (AtomicBool::new(false), Instant::now());
        let mut report = || has_reported.store(true, Ordering::Relaxed);
        let mapped = fork_join(&[1, 2, 3, 4], 1, &mut Some(&mut report), |item| {
            while !has_reported.load(Ordering::Relaxed) && began.elapsed().as_secs() < 30 {
                std::thread::sleep(Duration::from_millis(1));
            }
            (*item, has_reported.load(Ordering::Relaxed))
        });
        assert_eq!(mapped, [1, 2, 3, 4].map(|item| (item, true)));
    }
}
