//! Opening, freezing or closing an account.
//!
//! Every setting goes to the log, where the core judges it. So a replica that lags needs no barrier before it refuses one.
//!
//! All tries of a setting first send the same notice, which the log takes once, so that a retry costs no quota. A refusal
//! of that notice may be from before the call began, so only one under a nonce of the call's own is an answer.

use std::time::Duration;

use ledger::{AccountSetting, Offset, Problem};
use rand::CryptoRng;
use stream::{DedupKey, Submission};

use super::barrier::SEND_AGAIN_AFTER;
use super::{Command, Node, Step};
use crate::{CallError, LedgerSnapshot, Tie, Topic};

/// A closure that an undecided trade has put off is sent again after this long, and so is a shared notice that had no effect.
const PAUSE: Duration = Duration::from_millis(100);
/// An issuer's call waits so long at most for the owner's node to be told, which is no condition of its effect.
const TELL_WITHIN: Duration = Duration::from_secs(1);

pub struct SetAccount {
    setting: AccountSetting,
    tie: Tie,
    /// The send that the core has yet to judge.
    sent: Option<Sent>,
    was_sent: bool,
}

#[derive(Clone, Copy)]
struct Sent {
    nonce: u64,
    /// How far the node had read when it last went out.
    at: Offset,
    /// The notice's tag, if it is the one that all tries share.
    shared: Option<DedupKey>,
}

enum Standing {
    /// The core has not judged it, or has put it off for an undecided trade.
    Untaken {
        was_put_off: bool,
    },
    /// A trade that came before it is undecided.
    Draining,
    Taken {
        at: Offset,
        untold: Option<stream::MemberId>,
    },
}

impl SetAccount {
    /// The `tie` needs an id, so a call without one draws it.
    pub fn new(setting: AccountSetting, tie: Tie) -> Self {
        Self { setting, tie, sent: None, was_sent: false }
    }

    fn standing(&self, snapshot: &LedgerSnapshot) -> Result<Standing, CallError> {
        if let Some(at) = snapshot.setting_taken_at(&self.setting, &self.tie)? {
            return Ok(match snapshot.has_trades_before(&self.setting, at)? {
                true => Standing::Draining,
                false => Standing::Taken { at, untold: snapshot.untold_of(&self.setting)? },
            });
        }
        let own = self.sent.filter(|it| it.shared.is_none());
        let was_refused = own.map_or(Ok(false), |it| snapshot.has_passed_barrier(it.nonce))?;
        if was_refused {
            snapshot.judge_setting(&self.setting, &self.tie)?;
        }
        Ok(Standing::Untaken { was_put_off: was_refused })
    }

    /// For a setting that has not been taken.
    fn next_send(
        &self,
        snapshot: &LedgerSnapshot,
        own_nonce: u64,
    ) -> Result<Option<(Submission, Sent)>, CallError> {
        let (common_nonce, at) =
            (snapshot.common_nonce(&self.setting, &self.tie), snapshot.offset());
        let nonce = match self.sent {
            Some(it) if it.shared.is_none() => {
                (it.at.plus(SEND_AGAIN_AFTER) <= at).then_some(it.nonce)
            }
            _ if snapshot.has_passed_barrier(common_nonce)? => Some(own_nonce),
            // The log may have passed it over for one whose refusal has been forgotten.
            Some(it) => (it.at.plus(PAUSE) <= at).then_some(own_nonce),
            None => Some(if self.was_sent { own_nonce } else { common_nonce }),
        };
        let Some(nonce) = nonce else { return Ok(None) };
        let notice = snapshot.setting_notice(&self.setting, &self.tie, nonce)?;
        let shared = notice.once.filter(|_| nonce == common_nonce);
        Ok(Some((notice, Sent { nonce, at, shared })))
    }
}

impl Command for SetAccount {
    /// The offset at which it was taken, in this call or an earlier one.
    type Answer = Offset;

    fn topic(&self) -> Topic {
        Topic::Accounts(self.setting.party.clone())
    }

    fn was_sent(&self) -> bool {
        self.was_sent
    }

    fn step(
        &mut self,
        node: &mut impl Node,
        _: Duration,
        rng: &mut impl CryptoRng,
    ) -> Result<Step<Offset>, Problem> {
        let (standing, offset, send) = node.ask(|snapshot| {
            let (standing, offset) = (self.standing(snapshot)?, snapshot.offset());
            let send = match standing {
                Standing::Untaken { was_put_off: false } => {
                    self.next_send(snapshot, rng.next_u64())?
                }
                _ => None,
            };
            Ok((standing, offset, send))
        })?;
        if let Some((submission, sent)) = send
            && !self.sent.and_then(|it| it.shared).is_some_and(|it| node.is_sending(it))
        {
            node.send(submission)?;
            (self.sent, self.was_sent) = (Some(sent), true);
        }
        Ok(match standing {
            Standing::Untaken { was_put_off: false } | Standing::Draining => {
                Step::WaitingAt(offset)
            }
            Standing::Untaken { was_put_off: true } => {
                self.sent = None;
                Step::Held(PAUSE)
            }
            Standing::Taken { at, untold: Some(member) }
                if offset < at.plus(TELL_WITHIN) && node.hears(&[member]).is_ok() =>
            {
                Step::WaitingAt(offset)
            }
            Standing::Taken { at, .. } => Step::Done(at),
        })
    }
}
