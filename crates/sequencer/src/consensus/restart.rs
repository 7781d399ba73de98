//! The restart rule. Raft assumes that a disk never forgets; ours may have been wiped or rolled
//! back, and the replica cannot tell.
//!
//! **Invariant.** With one damaged disk at a time, a forgotten vote or acknowledgement never elects
//! a leader that lacks a committed entry. So after *every* start:
//!
//! 1. The replica ignores Raft until all the others have answered it twice, each round under a
//!    fresh nonce. The first round draws lines: from then on nothing counts that it said in an
//!    earlier run. Whatever was decided on its old word is therefore over before the second round,
//!    and shows in some answer.
//! 2. It adopts the highest term of the second round, and counts itself as having voted in it. The
//!    greatest synced entry is its *floor*.
//! 3. Below the floor it accepts entries, but does not campaign, nor vote for a log below it.
//! 4. Below the floor with no leader, it asks again and replaces the floor.
//!
//! A line is drawn with *passes*. A Raft message counts only if it shows the pass that its receiver
//! last issued to its sender. Whoever is asked issues a new one, which no earlier run of the asker
//! can have seen. The asker issues new ones when it has its answers, which no message made before
//! those answers can show. A late question or greeting costs a few messages, and never safety.
//! These passes have nothing to do with a member's [`stream::Pass`], which shuts out its old keys.
//!
//! The `models` crate checks this rule exhaustively, and shows what goes wrong without each part.

use std::time::Duration;

use crate::Seat;
use crate::entry::LogId;

const REPEAT_QUESTION: Duration = Duration::from_millis(50);
/// Long enough for an election to finish, which new lines would interrupt.
const ASK_AGAIN: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    DrawLines,
    Rejoin,
    ReplaceFloor,
}

struct Round {
    purpose: Purpose,
    nonce: u64,
    unanswered: Vec<u8>,
    term: u64,
    floor: LogId,
}

#[derive(Clone, Copy, Default)]
struct Line {
    issued: u64,
    held: u64,
    answered_nonce: u64,
}

/// A round is complete, and everybody should be greeted with a new pass.
pub struct Answered {
    /// The term to adopt, and to count as voted in.
    pub adopt: Option<u64>,
}

pub struct Restart {
    seat: Seat,
    seed: u64,
    drawn: u64,
    lines: Vec<Line>,
    round: Option<Round>,
    floor: Option<LogId>,
    ask_at: Duration,
}

impl Restart {
    pub fn new(seat: Seat, seed: u64) -> Self {
        let lines = vec![Line::default(); seat.replica_count.into()];
        let ask_at = Duration::ZERO;
        let mut restart = Self { seat, seed, drawn: 0, lines, round: None, floor: None, ask_at };
        restart.issue_passes();
        restart.begin(Purpose::DrawLines);
        restart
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
        for peer in self.seat.others() {
            self.lines[usize::from(peer)].issued = self.fresh();
        }
    }

    fn begin(&mut self, purpose: Purpose) {
        let (nonce, unanswered) = (self.fresh(), self.seat.others().collect());
        self.round = Some(Round { purpose, nonce, unanswered, term: 0, floor: LogId::default() });
        self.ask_at = Duration::ZERO;
    }

    /// Whose answers Raft is waiting for, unless it is running.
    pub fn waiting_for(&self) -> Option<&[u8]> {
        let round = self.round.as_ref().filter(|round| round.purpose != Purpose::ReplaceFloor)?;
        Some(&round.unanswered)
    }

    /// Whether a log that ends at `last` may be voted for, this replica's own included.
    pub fn is_electable(&self, last: LogId) -> bool {
        self.waiting_for().is_none() && self.floor.is_none_or(|floor| last >= floor)
    }

    pub fn synced(&mut self, last: LogId) {
        if self.is_electable(last) {
            (self.floor, self.round) = (None, None);
        }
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
        let Some(round) = &self.round else { return Vec::new() };
        self.ask_at = now + REPEAT_QUESTION;
        round.unanswered.iter().map(|peer| (*peer, round.nonce)).collect()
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
        term: u64,
        synced: LogId,
    ) -> Option<Answered> {
        let round = self.round.as_mut().filter(|round| round.nonce == nonce)?;
        round.unanswered.retain(|unanswered| *unanswered != peer);
        (round.term, round.floor) = (round.term.max(term), round.floor.max(synced));
        let round = self.round.take_if(|round| round.unanswered.is_empty())?;
        if round.purpose == Purpose::DrawLines {
            self.begin(Purpose::Rejoin);
            return None;
        }
        (self.floor, self.ask_at) = (Some(round.floor), now + ASK_AGAIN);
        self.issue_passes();
        Some(Answered { adopt: (round.purpose == Purpose::Rejoin).then_some(round.term) })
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
}
