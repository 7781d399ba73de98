//! Changing mandates by compare-and-set: a change that another overtakes is made again, unless it
//! would grant against [the rule for changes](crate::state::change_rule). Nothing stops one that only revokes.

use std::time::Duration;

use ledger::{Code, Offset, Problem};
use rand::CryptoRng;

use super::{Command, Node, Step};
use crate::snapshot::Withdrawal;
use crate::{MandateChange, Topic};

pub struct ChangeMandates {
    change: MandateChange,
    sent: Option<Sent>,
    as_of: Option<Offset>,
}

/// The last send. It can be sequenced only directly after one change, and only until its expiry.
struct Sent {
    follows: Offset,
    expires_at: Offset,
}

impl ChangeMandates {
    pub fn new(change: MandateChange) -> Self {
        Self { change, sent: None, as_of: None }
    }

    /// How far the caller had seen the log. Without an offset, it has seen nothing.
    pub fn as_of(self, as_of: Option<Offset>) -> Self {
        Self { as_of, ..self }
    }

    fn conflict(&self, node: &mut impl Node) -> Result<Step<Offset>, Problem> {
        let effect = match node.ask(|it| it.has_begun(&self.change))? {
            true => "only a part of this change was made",
            false => "nothing was changed",
        };
        let message = match self.as_of {
            Some(_) => format!(
                "A mandate that this call grants may have been changed or revoked meanwhile, so \
                 {effect}. List the mandates again before you decide."
            ),
            None => format!(
                "A mandate that this call grants has been granted or revoked before, so {effect}. \
                 List the mandates, and give that listing's `offset` as `as_of`."
            ),
        };
        Err(Problem { message, ..Code::IdConflict.into() })
    }
}

impl Command for ChangeMandates {
    /// The offset at which the change took effect, in this call or an earlier one.
    type Answer = Offset;

    fn topic(&self) -> Topic {
        Topic::Mandates(self.change.grantor.clone())
    }

    fn was_sent(&self) -> bool {
        self.sent.is_some()
    }

    fn step(
        &mut self,
        node: &mut impl Node,
        _: Duration,
        _: &mut impl CryptoRng,
    ) -> Result<Step<Offset>, Problem> {
        let found = node.ask(|snapshot| {
            if let Some(changed_at) = snapshot.mandates_changed_at(&self.change)? {
                return Ok(Some((Step::Done(changed_at), None)));
            }
            if snapshot.grants_over_unseen(&self.change, self.as_of)? {
                return Ok(None);
            }
            if self.change.expires_at == Offset::ZERO {
                self.change.expires_at = snapshot.default_expiry();
            }
            let (offset, follows) =
                (snapshot.offset(), snapshot.last_mandate_change(&self.change.grantor)?);
            if offset >= self.change.expires_at && self.was_sent() {
                // A replica that lags gives a call without an expiry one that has nearly passed.
                let what = "The change did not come back in time";
                return Err(Problem::new(Code::Unavailable, what).into());
            } else if offset >= self.change.expires_at {
                let message = "The change was not sequenced before its expiry. Make it afresh.";
                return Err(Problem { message: message.into(), ..Code::Expired.into() }.into());
            }
            let is_on_its_way = |it: &Sent| it.follows == follows && offset < it.expires_at;
            let send = match self.sent.as_ref().is_some_and(is_on_its_way) {
                true => None,
                false => Some((follows, snapshot.change_or_withdrawal(&self.change)?)),
            };
            Ok(Some((Step::WaitingAt(offset), send)))
        })?;
        let Some((step, send)) = found else { return self.conflict(node) };
        if let Some((follows, Withdrawal { whole, alone })) = send {
            let expires_at = whole.expires_at;
            node.send(whole)?;
            self.sent = Some(Sent { follows, expires_at });
            alone.map_or(Ok(()), |it| node.send(it))?;
        }
        Ok(step)
    }
}
