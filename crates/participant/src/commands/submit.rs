//! Handing in a trade, a side of one, or a coordination.
//!
//! `REFUSED` is final only if no send of the id had a later expiry. A client that gives the expiry sees
//! to that itself. One that gives none cannot, since an earlier call may reach either replica at any time,
//! and get its expiry only then. Such a call is therefore refused only once the log has a notice of the
//! refusal, after which no replica sends anything for it. A library that chose the expiry for its caller asks
//! for the same.

use std::time::Duration;

use base::version::Feature;
use ledger::{Code, Deadline, Offset, Problem, TradeState, TradeStatus};
use rand::CryptoRng;
use stream::AdmissionError;

use crate::commands::barrier::SEND_AGAIN_AFTER;
use crate::commands::{Command, LOOK_AGAIN, Node, PendingCommand, Step};
use crate::snapshot::DEFAULT_EXPIRY;
use crate::snapshot::submissions::admission::refusal;
use crate::snapshot::submissions::held_coordinations::{Dropping, LoggedExpiry};
use crate::{LedgerSnapshot, Progress, Topic, TradeCommand};

/// If an expiry of the node's choosing is earlier than it should be by more than this, the caller is
/// told to try again.
const MAX_LAG: Duration = Duration::from_secs(3);
/// A side that has not come by then has probably been refused. Calls that went on waiting for such sides
/// would soon take all of their client's places.
const SIDES_DUE_UNDER_OVERLOAD: Duration = Duration::from_secs(1);

/// An older call makes its submission afresh, since that lapses some seconds after it was made.
const KEEP_HELD_FOR: Duration = Duration::from_secs(2);

pub struct SubmitCommand {
    trade_command: TradeCommand,
    until: Until,
    /// How far the node had read when it last sent the notice of a refusal.
    refusal_sent_at: Option<Offset>,
    /// This is what admission control has held back. It is as good as a send that is slow on its way, and
    /// making it again would cost most when there is least to spare.
    held: Option<Box<Progress>>,
    /// Another call may have sent it, as a [rider](TradeCommand::carry).
    was_carried: bool,
    /// Its notice is in the log, so the core keeps its time.
    is_filed: bool,
    /// A coordination that has failed gets this once the log is rid of its expiry.
    failure: Option<Box<Problem>>,
}

/// How far the call goes before it answers, unless the outcome is final sooner.
#[derive(Clone, Copy)]
enum Until {
    /// The node has done what it can for now.
    Taken,
    Sequenced,
    Final,
}

pub struct SubmitResult {
    pub status: TradeStatus,
    /// Whether it is in the log or has ended, so that handing it in again could add nothing.
    pub is_complete: bool,
}

impl SubmitCommand {
    /// A client that `waits` is answered with the outcome. Any other is answered once its request has
    /// been taken, or its notice is in the log.
    pub fn new(trade_command: TradeCommand, waits: bool) -> Self {
        let until = match waits {
            true => Until::Final,
            false if trade_command.sends_notice() => Until::Sequenced,
            false => Until::Taken,
        };
        Self {
            trade_command,
            until,
            refusal_sent_at: None,
            held: None,
            was_carried: false,
            is_filed: false,
            failure: None,
        }
    }

    /// The expiry for a call that gives none. The log is known to have `reached` one time, and is
    /// reckoned to be at `now`. The expiry counts from the first, so that it is never later than a
    /// twin allows for. It must not be short either, as an instruction's is recorded, and closes its id.
    pub fn default_expiry(reached: Offset, now: Offset) -> Result<Offset, Problem> {
        if now.since(reached) > MAX_LAG {
            let what = "The node lags too far to choose an expiry";
            return Err(Problem::new(Code::Unavailable, what).retry_after(LOOK_AGAIN));
        }
        Ok(reached.plus(DEFAULT_EXPIRY))
    }

    /// For a trade command whose expiry is [the node's default](Self::default_expiry).
    pub fn with_default_expiry(mut self) -> Self {
        self.trade_command.has_default_expiry = true;
        self
    }

    /// For a coordination without a settle-by time: the expiry of the one that this replica is seeing through.
    pub fn beside(mut self, standing: Option<Deadline>) -> Self {
        self.trade_command.held_here = standing.map(Box::new);
        self
    }

    /// For a caller that gave an expiry, and wants a refusal to hold for any later one too.
    pub fn closing_if(mut self, closes_if_refused: bool) -> Self {
        self.trade_command.closes_if_refused = closes_if_refused;
        self
    }

    /// For a caller that needs no legs and no contracts in its answer.
    pub fn brief_if(mut self, is_brief: bool) -> Self {
        self.trade_command.is_brief = is_brief;
        self
    }

    /// For a coordination that an instruction [may have sent](PendingCommand::has_sent_rider).
    pub fn carried_if(self, was_carried: bool) -> Self {
        Self { was_carried, ..self }
    }
}

impl Command for SubmitCommand {
    type Answer = SubmitResult;

    fn topic(&self) -> Topic {
        Topic::Trade(self.trade_command.key().clone())
    }

    fn was_sent(&self) -> bool {
        self.trade_command.was_sent()
            || self.trade_command.logged.is_some()
            || self.refusal_sent_at.is_some()
    }

    fn is_watched(&self) -> bool {
        self.is_filed
    }

    fn step(
        &mut self,
        node: &mut impl Node,
        age: Duration,
        rng: &mut impl CryptoRng,
    ) -> Result<Step<SubmitResult>, Problem> {
        self.go_on_or_withdraw(node, age, rng).map_err(|problem| match problem.code {
            Code::NotReady | Code::Overloaded | Code::QuotaExceeded | Code::NodeSilent
                if self.was_carried =>
            {
                let what = "The node could not go on after this had gone out with the instruction";
                Problem {
                    retry_after: problem.retry_after,
                    ..Problem::new(Code::Unavailable, what)
                }
            }
            _ => problem,
        })
    }
}

impl SubmitCommand {
    /// A call that fails changes nothing, so it takes back the expiry that it has logged.
    fn go_on_or_withdraw(
        &mut self,
        node: &mut impl Node,
        age: Duration,
        rng: &mut impl CryptoRng,
    ) -> Result<Step<SubmitResult>, Problem> {
        let Some(problem) = self.failure.as_deref() else {
            return self.go_on(node, age, rng).or_else(|problem| {
                // With no client listening, the node goes on trying.
                let goes_on = problem.retryable() && matches!(self.until, Until::Sequenced);
                let is_cut_off = matches!(problem.code, Code::Unavailable | Code::NotReady);
                if self.trade_command.logged.is_none() || goes_on || is_cut_off {
                    return Err(problem);
                }
                self.failure = Some(problem.into());
                Ok(Step::Held(Duration::ZERO))
            });
        };
        let (dropping, offset, is_removed) = node.ask(|it| {
            let dropping = it.drop_coordination(&self.trade_command)?;
            Ok((dropping, it.offset(), it.removes_held_coordinations()))
        })?;
        match dropping {
            Dropping::Send(notice, begun) => {
                node.send(notice)?;
                self.trade_command.logged = Some(begun.into());
            }
            Dropping::Wait => {}
            Dropping::Done => {
                self.trade_command.logged = None;
                if problem.retryable() && !is_removed {
                    let what = "A side's node is silent or overloaded, and no earlier expiry than \
                                this call's can be given";
                    return Err(Problem::new(Code::Unavailable, what));
                }
                return Err(problem.clone());
            }
        }
        Ok(Step::WaitingAt(offset))
    }

    fn go_on(
        &mut self,
        node: &mut impl Node,
        age: Duration,
        rng: &mut impl CryptoRng,
    ) -> Result<Step<SubmitResult>, Problem> {
        let trade_command = &mut self.trade_command;
        let advance = |snapshot: &LedgerSnapshot| {
            let progress = snapshot.advance(trade_command, rng)?;
            let state = &progress.status.state;
            let is_asked = trade_command.closes_if_refused
                && snapshot.context().protocol().allows(Feature::RecordedRefusals);
            let must_close = (trade_command.has_default_expiry || is_asked)
                && state.is_final()
                && !progress.is_sequenced;
            let closing = must_close
                .then(|| snapshot.refusal(trade_command, *state == TradeState::Overloaded));
            Ok((progress, closing.transpose()?))
        };
        let (progress, closing) = match self.held.take() {
            Some(held) => (*held, None),
            None => node.ask(advance)?,
        };
        if let Some(closing) = closing {
            let offset = progress.status.offset;
            let has_chosen = trade_command.has_default_expiry && !trade_command.has_adopted_expiry;
            let owed = if has_chosen { DEFAULT_EXPIRY } else { Duration::ZERO };
            if age + MAX_LAG < owed {
                let what = "The node lagged, so the expiry that it chose has passed already";
                return Err(Problem::new(Code::Unavailable, what));
            } else if age >= owed
                && self.refusal_sent_at.is_none_or(|it| it.plus(SEND_AGAIN_AFTER) <= offset)
            {
                node.send(closing)?;
                self.refusal_sent_at = Some(offset);
            }
            return Ok(Step::WaitingAt(offset));
        }
        let admitted = match &progress.send {
            // A refusal would not be true while an earlier copy is on its way.
            Some(_) if progress.awaits_twin && trade_command.logged.is_some() => Ok(()),
            Some(submission) if progress.awaits_twin => match node.hears(&progress.awaited) {
                silent @ Err(AdmissionError::Silent(_)) => silent,
                _ => node.admit(submission, trade_command.work()),
            },
            Some(submission) => node.admit(submission, trade_command.work()),
            None if progress.awaited.is_empty() => Ok(()),
            None => match node.hears(&progress.awaited) {
                Err(AdmissionError::Overloaded(_)) if age < SIDES_DUE_UNDER_OVERLOAD => Ok(()),
                heard => heard,
            },
        };
        if let Err(shut) = admitted {
            let wait = shut.hold_for(age, rng);
            if trade_command.was_sent() && wait.is_some_and(|it| age + it < KEEP_HELD_FOR) {
                self.held = Some(progress.into());
            } else {
                trade_command.was_not_sent();
            }
            return wait.map(Step::Held).ok_or_else(|| refusal(shut, rng));
        }
        if let Some(submission) = progress.send {
            let sent = LoggedExpiry::SentUntil(submission.expires_at);
            node.send(submission).inspect_err(|_| trade_command.was_not_sent())?;
            if progress.awaits_twin {
                trade_command.logged = Some(sent.into());
            }
        }
        self.is_filed = progress.is_sequenced && trade_command.sends_notice();
        let is_final = progress.status.state.is_final();
        let is_complete = is_final || progress.is_sequenced;
        let is_far_enough = match self.until {
            Until::Taken => !progress.awaits_twin,
            Until::Sequenced => is_complete,
            Until::Final => is_final,
        };
        Ok(match is_far_enough {
            true => Step::Done(SubmitResult { status: progress.status, is_complete }),
            false => Step::WaitingAt(progress.status.offset),
        })
    }
}

impl PendingCommand<SubmitCommand> {
    /// Whether the coordination that it was to [carry](TradeCommand::carry) is in the log, or may yet get there.
    pub fn has_sent_rider(&self) -> bool {
        self.command.trade_command.has_sent_rider()
    }

    /// What the node must still do if the call has ended with no answer, as when its client has hung up.
    pub fn withdrawal(self, now: Duration) -> Option<Self> {
        self.command.trade_command.logged.is_some().then(|| {
            let failure = Some(Problem::from(Code::Cancelled).into());
            Self {
                retry_at: Some(now),
                ..Self::new(SubmitCommand { failure, ..self.command }, now)
            }
        })
    }

    /// What the node must still do after this answer. A call that does not wait is answered before its
    /// request is in the log, and a coordination even before its sides have instructed. A send lapses
    /// after ten seconds of the log, counted from how far the node had read. So the node sees the request
    /// into the log, and sends it again in its client's place.
    pub fn remainder(self, answer: &SubmitResult, now: Duration) -> Option<Self> {
        let trade_command = self.command.trade_command;
        (!answer.is_complete).then(|| Self {
            retry_at: Some(now),
            ..Self::new(
                SubmitCommand {
                    until: Until::Sequenced,
                    ..SubmitCommand::new(trade_command, false)
                },
                now,
            )
        })
    }
}
