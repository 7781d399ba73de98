//! Opening, freezing or closing an account.
//!
//! Every setting goes to the log, where the core judges it. So a replica that lags needs no barrier before it refuses one.

use std::time::Duration;

use ledger::{AccountSetting, Offset, Problem};
use rand::CryptoRng;

use super::barrier::SEND_AGAIN_AFTER;
use super::{Command, Node, Step};
use crate::{CallError, LedgerSnapshot, Tie, Topic};

/// A closure that an undecided trade has put off is sent again after this long.
const PAUSE: Duration = Duration::from_millis(100);
/// An issuer's call waits so long at most for the owner's node to be told, which is no condition of its effect.
const TELL_WITHIN: Duration = Duration::from_secs(1);

pub struct SetAccount {
    setting: AccountSetting,
    tie: Tie,
    /// Of the send that the core has yet to judge, with how far the node had read when it last went out.
    sent: Option<(u64, Offset)>,
    was_sent: bool,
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
        let was_refused = self.sent.map_or(Ok(false), |it| snapshot.has_passed_barrier(it.0))?;
        if was_refused {
            snapshot.judge_setting(&self.setting, &self.tie)?;
        }
        Ok(Standing::Untaken { was_put_off: was_refused })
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
        let (nonce, sent_at) = self.sent.unwrap_or_else(|| (rng.next_u64(), Offset::ZERO));
        let (standing, offset, send) = node.ask(|snapshot| {
            let (standing, offset) = (self.standing(snapshot)?, snapshot.offset());
            let is_due = matches!(standing, Standing::Untaken { was_put_off: false })
                && (self.sent.is_none() || sent_at.plus(SEND_AGAIN_AFTER) <= offset);
            let send = is_due.then(|| snapshot.setting_notice(&self.setting, &self.tie, nonce));
            Ok((standing, offset, send.transpose()?))
        })?;
        if let Some(submission) = send {
            node.send(submission)?;
            (self.sent, self.was_sent) = (Some((nonce, offset)), true);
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
