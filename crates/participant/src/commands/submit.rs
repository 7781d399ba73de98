//! Handing in a trade, a side of one, or a coordination.
//!
//! **Invariant: `PENDING` means sequenced.** A call is answered only with what the log has, so nothing that a
//! client was told rests on one replica's memory, and a call that ends leaves the node nothing to do or undo.
//!
//! `REFUSED` is final only if no send of the id had a later expiry. A client that gives the expiry sees
//! to that itself. One that gives none cannot, since an earlier call may reach either replica at any time,
//! and get its expiry only then. Such a call is therefore refused only once the log has a notice of the
//! refusal, after which no replica sends anything for it. A library that chose the expiry for its caller asks
//! for the same.

use std::time::Duration;

use ledger::{Code, Offset, Problem, TradeState, TradeStatus};
use rand::CryptoRng;
use stream::AdmissionError;

use crate::commands::barrier::SEND_AGAIN_AFTER;
use crate::commands::{Command, LOOK_AGAIN, Node, PendingCommand, Step};
use crate::snapshot::DEFAULT_EXPIRY;
use crate::snapshot::submissions::admission::refusal;
use crate::{CallError, LedgerSnapshot, Progress, Rider, Topic, TradeCommand};

/// If an expiry of the node's choosing is earlier than it should be by more than this, the caller is
/// told to try again.
const MAX_LAG: Duration = Duration::from_secs(3);
/// An older call makes its submission afresh, since that lapses some seconds after it was made.
const KEEP_HELD_FOR: Duration = Duration::from_secs(2);

pub struct SubmitCommand {
    trade_command: TradeCommand,
    /// It is answered only with the outcome.
    waits: bool,
    /// How far the node had read when it last sent the notice of a refusal.
    refusal_sent_at: Option<Offset>,
    /// This is what admission control has held back. It is as good as a send that is slow on its way, and
    /// making it again would cost most when there is least to spare.
    held: Option<Box<Progress>>,
    /// Another call may have sent it, as a [rider](TradeCommand::carry).
    was_carried: bool,
    /// Its notice is in the log, so the core keeps its time.
    is_filed: bool,
}

impl SubmitCommand {
    /// A client that `waits` is answered with the outcome, and any other once the log has what it handed in.
    pub fn new(trade_command: TradeCommand, waits: bool) -> Self {
        Self {
            trade_command,
            waits,
            refusal_sent_at: None,
            held: None,
            was_carried: false,
            is_filed: false,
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
}

impl Command for SubmitCommand {
    type Answer = TradeStatus;

    fn topic(&self) -> Topic {
        Topic::Trade(self.trade_command.key().clone())
    }

    fn was_sent(&self) -> bool {
        self.trade_command.was_sent() || self.refusal_sent_at.is_some()
    }

    fn is_watched(&self) -> bool {
        self.is_filed
    }

    fn step(
        &mut self,
        node: &mut impl Node,
        age: Duration,
        rng: &mut impl CryptoRng,
    ) -> Result<Step<TradeStatus>, Problem> {
        self.go_on(node, age, rng).map_err(|problem| match problem.code {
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
    fn go_on(
        &mut self,
        node: &mut impl Node,
        age: Duration,
        rng: &mut impl CryptoRng,
    ) -> Result<Step<TradeStatus>, Problem> {
        let trade_command = &mut self.trade_command;
        let advance = |snapshot: &LedgerSnapshot| {
            let progress = match snapshot.advance(trade_command, rng) {
                Err(CallError::Problem(Problem { code: Code::Cancelled, .. }))
                    if snapshot.has_untold_sides(trade_command)? =>
                {
                    snapshot.ruled_out()
                }
                progress => progress?,
            };
            let state = &progress.status.state;
            let must_close = (trade_command.has_default_expiry || trade_command.closes_if_refused)
                && state.is_final()
                && !progress.is_sequenced
                || matches!(state, TradeState::Refused | TradeState::Overloaded)
                    && snapshot.has_untold_sides(trade_command)?;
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
            let is_by_default = trade_command.has_default_expiry && !progress.is_sequenced;
            let owed = if is_by_default { DEFAULT_EXPIRY } else { Duration::ZERO };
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
        let admitted =
            progress.send.as_ref().map_or(Ok(()), |(submission, work)| {
                match (!progress.awaited.is_empty()).then(|| node.hears(&progress.awaited)) {
                    Some(silent @ Err(AdmissionError::Silent(_))) => silent,
                    _ => node.admit(submission, *work),
                }
            });
        if let Err(shut) = admitted {
            let wait = shut.hold_for(age, rng);
            if trade_command.was_sent() && wait.is_some_and(|it| age + it < KEEP_HELD_FOR) {
                self.held = Some(progress.into());
            } else {
                trade_command.was_not_sent();
            }
            return wait.map(Step::Held).ok_or_else(|| refusal(shut, rng));
        }
        if let Some((submission, _)) = progress.send {
            node.send(submission).inspect_err(|_| trade_command.was_not_sent())?;
        }
        self.is_filed = progress.is_sequenced && trade_command.is_of_instructions();
        Ok(match progress.status.state.is_final() || progress.is_sequenced && !self.waits {
            true => Step::Done(progress.status),
            false => Step::WaitingAt(progress.status.offset),
        })
    }
}

impl PendingCommand<SubmitCommand> {
    /// See [`TradeCommand::as_rider`].
    pub fn as_rider(&self) -> Option<Rider> {
        self.command.trade_command.as_rider()
    }

    /// For a coordination whose `carrier` has ended, having [sent it](Self::has_sent_rider). Returns how long its first
    /// poll can wait, unless its topic is touched. One that is filed and waits for the outcome would find nothing to do.
    /// If a rival with other terms came first, the call learns that so much later.
    pub fn was_carried(&mut self, carrier: &Self) -> Duration {
        (self.command.was_carried, self.may_begin) = (true, true);
        let can_wait = self.command.waits && carrier.command.trade_command.has_filed_rider();
        if can_wait { LOOK_AGAIN } else { Duration::ZERO }
    }

    /// Whether the coordination that it was to [carry](TradeCommand::carry) is in the log, or may yet get there.
    pub fn has_sent_rider(&self) -> bool {
        self.command.trade_command.has_sent_rider()
    }
}
