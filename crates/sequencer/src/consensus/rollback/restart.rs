//! The restart rule. Raft assumes that a disk never forgets; ours may have been wiped or rolled
//! back, and the replica cannot tell.
//!
//! **Invariant.** While fewer than a majority of the disks are damaged, a forgotten vote or acknowledgement never elects
//! a leader that lacks a committed entry. So after *every* start:
//!
//! 1. The replica ignores Raft until all the others have answered it twice, each round under a
//!    fresh nonce. The first round draws lines: from then on nothing counts that it said in an
//!    earlier run. Whatever was decided on its old word is therefore over before the second round,
//!    and shows in some answer.
//! 2. It adopts the highest term of either round, and counts itself as having voted in it. The
//!    greatest synced entry of the second is its *floor*.
//! 3. Below the floor it accepts entries, but does not campaign, nor vote for a log below it.
//! 4. Below the floor with no leader, it asks again and replaces the floor.
//! 5. If a round shows that entries may have been lost ([`crate::consensus::rollback::survey`]), it *halts*: it takes no
//!    floor, ignores Raft, and keeps asking. A round in which a replica answered before it had learned
//!    that its disk is [old](crate::consensus::rollback::marks) is repeated.
//! 6. If a round shows that most replicas have started, it goes on only under the ballot of a [cold start](super::cold_start).
//!
//! While enough of the others have kept running, [the quorum rule](crate::consensus::rollback::quorum) lets a round do without the rest.
//! Of four or more replicas, one that an operator has [retired](crate::consensus::rollback::retirement) is not asked.
//!
//! A line is drawn with *passes*. A Raft message counts only if it shows the pass that its receiver
//! last issued to its sender. Whoever is asked issues a new one, which no earlier run of the asker
//! can have seen. The asker issues new ones when it has its answers, which no message made before
//! those answers can show. A late question or greeting costs a few messages, and never safety.
//! These passes have nothing to do with a member's [`stream::RotationSecret`], which shuts out its old keys.
//!
//! An earlier run may still be alive, as on the old machine of a replica that was moved, and may be
//! handed a pass that was meant for its successor. So every message names its *run*, and a replica
//! hears one run of each peer:
//!
//! - A question of the first round claims the seat. It must show the pass, which a late one cannot.
//!   A run that has once joined claims only a seat in which no other is heard.
//! - A replica that has started knows no runs. It takes those that answer its first round, if its
//!   second shows that every other replica hears the same ones.
//! - Any other run is told so. It begins again if it has yet to join, and otherwise ends.
//! - A replica that was skipped as retired forgets the runs that it knows, as if it had started.
//!
//! A machine that runs on from a snapshot of its memory has not started. It goes through the rule once
//! its hypervisor tells it, or a peer shows it [its mark](crate::consensus::rollback::marks). Until then no majority is made with a replica that has been
//! out of touch, unless a witness agrees: see [`crate::consensus::rollback::contact`], and the replica's `candidacy`.
//!
//! The `models` crate checks both rules exhaustively, and shows what goes wrong without each part.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Seat;
use crate::consensus::rollback::cold_start::Ballot;
use crate::consensus::rollback::quorum::{CrashVector, Incarnations};
use crate::consensus::rollback::retirement::Retirement;
use crate::consensus::rollback::survey::{Report, Runs, Survey};
use crate::entry::LogId;

const REPEAT_QUESTION: Duration = Duration::from_millis(50);
/// A round waits this long for all answers before it makes do with a quorum, since any disk may show a disaster.
const WAIT_FOR_ALL: Duration = Duration::from_millis(150);
/// Long enough for an election to finish, which new lines would interrupt.
const ASK_AGAIN: Duration = Duration::from_secs(1);
const ASK_AGAIN_WHILE_HALTED: Duration = Duration::from_millis(100);
/// A cold start takes three rounds, and nothing is ordered meanwhile.
const ASK_AGAIN_IN_COLD_START: Duration = Duration::from_millis(5);
/// A run ends once it has been told for this long that another has its seat. A peer that runs on from
/// a snapshot may say so wrongly, until it finds that out.
const UNHEARD_FOR: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    DrawLines,
    Rejoin,
    ReplaceFloor,
}

/// Whether a question asks for its sender's run to be heard from now on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Claim {
    Never,
    /// Unless another run is.
    IfVacant,
    Always,
}

struct Round {
    purpose: Purpose,
    nonce: u64,
    /// When its first question went out.
    began: Option<Duration>,
    unanswered: Vec<u8>,
    survey: Survey,
}

#[derive(Clone, Copy, Default)]
struct Line {
    issued: u64,
    held: u64,
    answered_nonce: u64,
    /// The only run of this peer that is heard.
    run: Option<u64>,
    /// The run that answered the first round.
    met: Option<u64>,
    /// The order under which this run joined without claiming its seat there, until that peer hears it.
    skipped_under: Option<Retirement>,
    /// This run joined without that peer's answer, and has yet to be heard by it.
    is_skipped: bool,
}

/// A round is complete.
pub enum Answered {
    /// Everybody should be greeted with a new pass.
    GoOn {
        /// The term to adopt, and to count as voted in.
        adopt: Option<u64>,
    },
    Halt,
    /// For a cold start.
    Stop,
}

pub struct Restart {
    seat: Seat,
    retirement: Retirement,
    seed: u64,
    drawn: u64,
    /// Tells this process from any other that has had the seat.
    run: u64,
    /// Changes whenever it goes on, or starts over.
    stop: u64,
    /// The one that it took after its last first round.
    incarnation: u64,
    known: Incarnations,
    /// Whether it has gone on from a round since it last claimed the seat.
    has_joined: bool,
    /// For its first round. Once it has joined, it may be the old process of a replica that was moved.
    claim: Claim,
    /// When it was first and last told that another run has its seat.
    unheard: Option<(Duration, Duration)>,
    lines: Vec<Line>,
    round: Option<Round>,
    floor: Option<LogId>,
    ask_at: Duration,
    /// The highest in any answer. Whoever reported it may have lost its disk by the next round.
    term: u64,
    /// Of the last round that was complete.
    survey: Option<Survey>,
    /// How many were answered by all.
    pub survey_count: u64,
    /// No answer in the last of those is older than this.
    pub survey_began: Option<Duration>,
    /// See [`Self::confirmed_halt`].
    is_halt_confirmed: bool,
}

impl Restart {
    pub fn new(seat: Seat, retirement: Retirement, seed: u64) -> Self {
        let lines = vec![Line::default(); seat.replica_count.into()];
        let (round, floor, ask_at, survey) = Default::default();
        let mut restart = Self {
            seat,
            retirement,
            seed,
            drawn: 0,
            run: 0,
            stop: 0,
            incarnation: 0,
            known: Incarnations::default(),
            has_joined: false,
            claim: Claim::Always,
            unheard: None,
            lines,
            round,
            floor,
            ask_at,
            term: 0,
            survey,
            survey_count: 0,
            survey_began: None,
            is_halt_confirmed: false,
        };
        restart.issue_passes();
        restart.begin(Purpose::DrawLines);
        restart.run = restart.fresh();
        restart.stop = restart.run;
        restart
    }

    pub fn run(&self) -> u64 {
        self.run
    }

    /// Tells the present spell in which it ignores Raft from any other.
    pub fn stop(&self) -> Option<u64> {
        self.waiting_for().map(|_| self.stop)
    }

    pub fn incarnation(&self) -> u64 {
        self.incarnation
    }

    pub fn vector_for(&self, peer: u8) -> CrashVector {
        let has_skipped_receiver = self.has_skipped(peer);
        CrashVector { own: self.incarnation, known: self.known, has_skipped_receiver }
    }

    pub fn is_latest(&self, replica: u8, incarnation: u64) -> bool {
        incarnation >= self.known[usize::from(replica)]
    }

    /// Whether the sender of `vector` had heard of this replica's incarnation. The first round does not need that.
    pub fn is_known_to(&self, vector: CrashVector) -> bool {
        self.is_in_first_round() || vector.known[usize::from(self.seat.replica)] >= self.incarnation
    }

    /// Returns whether that is news. If it is of this replica's own seat, nothing that it says counts any more, so it begins again.
    pub fn learn(&mut self, replica: u8, incarnation: u64) -> bool {
        let is_news = incarnation > self.known[usize::from(replica)];
        if is_news {
            self.known[usize::from(replica)] = incarnation;
            if replica == self.seat.replica && !self.is_in_first_round() {
                if self.has_joined {
                    self.claim = Claim::Never;
                }
                self.begin(Purpose::DrawLines);
            }
        }
        is_news
    }

    /// Gives a seat to a run that has not claimed it here, as one of the two joined without the other. Returns whether it did.
    pub fn seat_unasked(&mut self, peer: u8, run: u64, shown: u64, vector: CrashVector) -> bool {
        let is_due = match self.hears(peer, run) {
            None => self.has_joined,
            Some(is_heard) => !is_heard && vector.has_skipped_receiver,
        };
        let is_seated = is_due
            && shown == self.passes(peer).1
            && vector.own > 0
            && self.is_latest(peer, vector.own);
        if is_seated {
            self.lines[usize::from(peer)].run = Some(run);
            self.issue_pass(peer);
        }
        is_seated
    }

    pub fn has_skipped(&self, peer: u8) -> bool {
        self.lines[usize::from(peer)].is_skipped
    }

    /// A peer that has yet to join may still take an earlier run's answer for this one's.
    pub fn note_heard_by(&mut self, peer: u8, has_joined: bool) {
        let line = &mut self.lines[usize::from(peer)];
        line.skipped_under = None;
        if has_joined && line.run.is_some() && std::mem::take(&mut line.is_skipped) {
            // Its late messages may still say that it does not hear this run.
            self.issue_pass(peer);
        }
    }

    fn is_in_first_round(&self) -> bool {
        self.round.as_ref().is_some_and(|round| round.purpose == Purpose::DrawLines)
    }

    /// Whether the open round may end without all answers. One that a replica has begun at its floor is meant to hear all.
    fn may_do_with_quorum(&self, now: Duration) -> bool {
        let has_waited = |round: &Round| round.began.is_some_and(|at| now >= at + WAIT_FOR_ALL);
        self.round.as_ref().is_some_and(has_waited)
            && (self.waiting_for().is_some() || self.floor.is_some())
            && self.halt().is_none()
            && self.seat.replica_count > 3
    }

    /// For an answer: the run that it knows of each replica, in their order.
    pub fn runs(&self) -> Runs {
        let mut runs = Runs::default();
        runs.iter_mut().zip(&self.lines).for_each(|(run, line)| *run = line.run.or(line.met));
        runs[usize::from(self.seat.replica)] = Some(self.run);
        runs
    }

    /// `None` if it knows of no run of `peer` yet.
    pub fn hears(&self, peer: u8, run: u64) -> Option<bool> {
        self.lines[usize::from(peer)].run.map(|heard| heard == run)
    }

    /// Only the questions of the first round claim the seat.
    pub fn own_claim(&self) -> Claim {
        let first = self.round.as_ref().filter(|round| round.purpose == Purpose::DrawLines);
        first.map_or(Claim::Never, |_| self.claim)
    }

    fn is_claiming(&self) -> bool {
        self.own_claim() != Claim::Never
    }

    /// Returns whether `run` is heard from now on, in place of any other.
    pub fn claim(&mut self, peer: u8, run: u64, shown: u64) -> bool {
        let line = &mut self.lines[usize::from(peer)];
        if shown == line.issued {
            line.run = Some(run);
        }
        line.run == Some(run)
    }

    /// Goes back to its first round, and returns true, if it has yet to join.
    pub fn claim_again(&mut self) -> bool {
        let may_try_again = self.claim == Claim::Always;
        if may_try_again && !self.is_claiming() {
            self.issue_passes();
            self.begin(Purpose::DrawLines);
        }
        may_try_again
    }

    /// A peer hears another run in this seat. Returns whether that is the end of this one.
    pub fn yield_seat(&mut self, now: Duration) -> bool {
        let may_try_again = self.claim_again();
        let unbroken = self.unheard.filter(|(_, last)| now < *last + UNHEARD_FOR / 2);
        let since = unbroken.map_or(now, |(since, _)| since);
        self.unheard = Some((since, now));
        !may_try_again && now >= since + UNHEARD_FOR
    }

    /// The order under which this run joined without asking `peer`, unless that peer has since heard it.
    pub fn skipped_under(&mut self, peer: u8) -> &mut Option<Retirement> {
        &mut self.lines[usize::from(peer)].skipped_under
    }

    /// Goes through both rounds as if it had started, but takes the seat from nobody. Its memory is a copy's, so with the same seed it
    /// would draw the numbers that the original has used.
    pub fn start_over(&mut self, entropy: u64) {
        self.seed ^= entropy;
        self.stop = self.stop.wrapping_add(entropy);
        self.issue_passes();
        self.set_retirement(self.retirement, true);
        self.claim = Claim::Never;
    }

    /// A number that neither this run nor any other has used.
    pub fn fresh(&mut self) -> u64 {
        self.drawn += 1;
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.seed.to_le_bytes()).update(&self.drawn.to_le_bytes());
        let mut bytes = [0; 8];
        hasher.update(&[self.seat.replica]).finalize_xof().fill(&mut bytes);
        u64::from_le_bytes(bytes)
    }

    fn issue_passes(&mut self) {
        self.seat.others().for_each(|peer| self.issue_pass(peer));
    }

    fn issue_pass(&mut self, peer: u8) {
        self.lines[usize::from(peer)].issued = self.fresh();
    }

    fn begin(&mut self, purpose: Purpose) {
        let (nonce, retired) = (self.fresh(), self.retirement.retired());
        let unanswered = self.seat.others().filter(|peer| Some(*peer) != retired).collect();
        let survey =
            Survey(vec![Report { is_absent: true, ..Report::default() }; self.lines.len()]);
        self.round = Some(Round { purpose, nonce, began: None, unanswered, survey });
        if purpose == Purpose::DrawLines {
            self.has_joined = false;
            self.lines.iter_mut().for_each(|line| line.met = None);
        }
        self.ask_at = Duration::ZERO;
    }

    pub fn retirement(&self) -> Retirement {
        self.retirement
    }

    /// No answer counts that was given under another order. With `as_if_started`, it goes through
    /// both rounds even if Raft was running.
    pub fn set_retirement(&mut self, retirement: Retirement, as_if_started: bool) {
        self.retirement = retirement;
        if as_if_started {
            // The others may have restarted without asking it.
            self.lines.iter_mut().for_each(|line| line.run = None);
            self.claim = self.claim.max(Claim::IfVacant);
        }
        if as_if_started || self.waiting_for().is_some() {
            self.begin(Purpose::DrawLines);
        } else if self.round.is_some() {
            self.begin(Purpose::ReplaceFloor);
        }
    }

    /// Ignores Raft from now on, until a round that begins after this finds that the log may go on.
    pub fn suspend(&mut self) {
        if !self.is_in_first_round() {
            self.begin(Purpose::Rejoin);
        }
    }

    /// Another replica has halted, so this one finds out for itself whether it must.
    pub fn look_into_it(&mut self) {
        if self.round.is_none() {
            self.begin(Purpose::ReplaceFloor);
        }
    }

    pub fn survey(&self) -> Option<&Survey> {
        self.survey.as_ref()
    }

    /// The round for which it has halted, if it has.
    pub fn halt(&self) -> Option<&Survey> {
        self.survey().filter(|survey| survey.must_halt())
    }

    /// The round for which it has stopped for a cold start, if it has.
    pub fn cold_start(&self) -> Option<&Survey> {
        let is_due = |it: &&Survey| !it.must_halt() && it.needs_cold_start();
        self.survey()
            .filter(|_| self.waiting_for().is_some() && !self.is_in_first_round())
            .filter(is_due)
    }

    /// A halt that is worth an operator's time. A round's answers can be far apart, so its suspect disks
    /// may never have been suspect together. They were, if two rounds in a row find the same ones.
    pub fn confirmed_halt(&self) -> Option<&Survey> {
        self.halt().filter(|_| self.is_halt_confirmed)
    }

    /// Whose answers Raft is waiting for, unless it is running.
    pub fn waiting_for(&self) -> Option<&[u8]> {
        let round = self.round.as_ref().filter(|round| round.purpose != Purpose::ReplaceFloor)?;
        Some(&round.unanswered)
    }

    /// Why the open round cannot make do with the bare quorum that it has.
    pub fn objection_to_bare_quorum(&self) -> Option<String> {
        self.round.as_ref()?.survey.objection_to_bare_quorum(self.seat.replica, &self.known)
    }

    /// Whether Raft is waiting for the round with this nonce.
    pub fn is_waiting_for_round(&self, nonce: u64) -> bool {
        self.waiting_for().and(self.round.as_ref()).is_some_and(|round| round.nonce == nonce)
    }

    /// Whether a log that ends at `last` may be voted for, this replica's own included.
    pub fn is_electable(&self, last: LogId) -> bool {
        self.waiting_for().is_none() && self.floor.is_none_or(|floor| last >= floor)
    }

    /// Returns whether the log has reached the floor, and so lacks nothing that it once acknowledged.
    pub fn synced(&mut self, last: LogId) -> bool {
        let has_reached = self.is_electable(last);
        if has_reached {
            (self.floor, self.round) = (None, None);
        }
        has_reached
    }

    /// The questions to send now, as peer and nonce.
    pub fn questions(&mut self, now: Duration, has_leader: bool) -> Vec<(u8, u64)> {
        if self.round.is_none() && has_leader {
            self.ask_at = now + ASK_AGAIN;
        }
        if now < self.ask_at {
            return Vec::new();
        }
        if self.round.is_none() && self.floor.is_some() {
            self.begin(Purpose::ReplaceFloor);
        }
        // Those who have answered may have come to vouch since.
        let asks_all = self.may_do_with_quorum(now);
        let Some(round) = &mut self.round else { return Vec::new() };
        round.began.get_or_insert(now);
        self.ask_at = now + REPEAT_QUESTION;
        let is_asked = |peer: &u8| {
            round.unanswered.contains(peer)
                || (asks_all && !round.survey.0[usize::from(*peer)].is_absent)
        };
        self.seat.others().filter(is_asked).map(|peer| (peer, round.nonce)).collect()
    }

    /// Returns whether a new line was drawn, in which case a leader must forget how far `peer` had
    /// got. A repeated question is already behind its line.
    pub fn asked(&mut self, peer: u8, nonce: u64) -> bool {
        let peer = usize::from(peer);
        let is_new = std::mem::replace(&mut self.lines[peer].answered_nonce, nonce) != nonce;
        if is_new {
            self.lines[peer].issued = self.fresh();
        }
        is_new
    }

    pub fn answer(
        &mut self,
        now: Duration,
        peer: u8,
        nonce: u64,
        report: Report,
        own: Report,
    ) -> Option<Answered> {
        let may_do_with_quorum = self.may_do_with_quorum(now);
        let round = self.round.as_mut().filter(|round| round.nonce == nonce)?;
        round.unanswered.retain(|unanswered| *unanswered != peer);
        self.term = self.term.max(report.term);
        round.survey.0[usize::from(peer)] = report;
        round.survey.0[usize::from(self.seat.replica)] = own;
        let round = self.round.take_if(|round| {
            round.unanswered.is_empty()
                || (may_do_with_quorum && round.survey.has_quorum(self.seat.replica, &self.known))
        })?;
        if round.purpose == Purpose::DrawLines {
            for (replica, line) in self.lines.iter_mut().enumerate() {
                line.met = round.survey.0[replica].runs[replica];
            }
            let own = &mut self.known[usize::from(self.seat.replica)];
            *own = own.saturating_add(1);
            self.incarnation = *own;
            self.begin(Purpose::Rejoin);
            return None;
        }
        round.unanswered.iter().for_each(|peer| self.lines[usize::from(*peer)].met = None);
        if !round.survey.agrees_on_runs() {
            self.begin(if self.has_joined { round.purpose } else { Purpose::DrawLines });
            self.ask_at = now + REPEAT_QUESTION;
            return None;
        }
        self.lines.iter_mut().for_each(|line| line.run = line.run.or(line.met));
        if round.survey.is_outdated(own.marks) && !round.survey.must_halt() {
            self.begin(round.purpose);
            return None;
        }
        let is_repeat = self.halt().is_some_and(|it| it.suspects() == round.survey.suspects());
        if round.unanswered.is_empty() {
            self.survey_count += 1;
            self.survey_began = round.began;
        }
        let survey = self.survey.insert(round.survey);
        self.is_halt_confirmed =
            survey.must_halt() && (self.is_halt_confirmed || is_repeat || survey.loss().is_some());
        if survey.must_halt() {
            self.begin(Purpose::Rejoin);
            self.ask_at = now + ASK_AGAIN_WHILE_HALTED;
            return Some(Answered::Halt);
        }
        if survey.needs_cold_start() {
            self.begin(Purpose::Rejoin);
            self.ask_at = now + ASK_AGAIN_IN_COLD_START;
            return Some(Answered::Stop);
        }
        let adopt = (round.purpose == Purpose::Rejoin).then_some(self.term);
        let floor = survey.floor().max(survey.won_ballot().map(Ballot::entry).unwrap_or_default());
        (self.floor, self.ask_at) = (Some(floor), now + ASK_AGAIN);
        self.stop = self.stop.wrapping_add(1);
        self.issue_passes();
        if let Some(retired) = self.retirement.retired().filter(|_| self.claim == Claim::Always) {
            self.lines[usize::from(retired)].skipped_under = Some(self.retirement);
        }
        for peer in self.seat.others().filter(|it| Some(*it) != self.retirement.retired()) {
            let line = &mut self.lines[usize::from(peer)];
            line.is_skipped |= !self.has_joined && line.met.is_none();
        }
        (self.has_joined, self.claim) = (true, self.claim.min(Claim::IfVacant));
        Some(Answered::GoOn { adopt })
    }

    /// For a message to `peer`: the pass to show, and the one to issue.
    pub fn passes(&self, peer: u8) -> (u64, u64) {
        let line = self.lines[usize::from(peer)];
        (line.held, line.issued)
    }

    /// For a message from `peer`. Returns whether it is on this side of the line.
    pub fn check_passes(&mut self, peer: u8, shown: u64, issued: u64) -> bool {
        let line = &mut self.lines[usize::from(peer)];
        line.held = issued;
        shown == line.issued
    }

    /// The question to repeat at once, now that `peer` has handed over the pass that it must show.
    pub fn unanswered_claim(&self, peer: u8) -> Option<u64> {
        let round = self.round.as_ref().filter(|_| self.is_claiming())?;
        round.unanswered.contains(&peer).then_some(round.nonce)
    }
}
