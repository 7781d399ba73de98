//! Holds all that a replica says on one connection against the true log.

use std::time::Duration;

use stream::wire::Reply;
use stream::{Attestation, Class, MemberId, Position, RotationSecret, Timestamp};

use super::TrueLog;
use crate::environment::{Checked, require};
use crate::objects::Bucket;

pub struct Reader {
    pub member: MemberId,
    pub shown: Vec<RotationSecret>,
    /// What had been committed when it subscribed.
    least_head: Timestamp,
    after: Position,
    recent: Option<Duration>,
    /// Up to here it has asked for nothing but the registry.
    skips_through: Timestamp,
    /// Until it has had any of the recent past, it can do without what has been pruned of that.
    may_begin_later: bool,
}

impl Reader {
    pub fn new(member: MemberId) -> Self {
        Self {
            member,
            shown: Vec::new(),
            least_head: Timestamp::ZERO,
            after: Position::default(),
            recent: None,
            skips_through: Timestamp::ZERO,
            may_begin_later: false,
        }
    }

    pub fn subscribes(&mut self, after: Position, recent: Option<Duration>, log: &TrueLog) {
        (self.least_head, self.after, self.recent) = (log.lasting_head(), after, recent);
        self.may_begin_later = recent.is_some();
    }

    fn check_pass(&self, through: Timestamp, log: &TrueLog) -> Checked {
        let (member, passes) = (self.member, log.passes_for(self.member, through));
        require!(
            passes.is_empty() || self.shown.iter().any(|it| passes.contains(&it.hash())),
            "{through} was sent to somebody who has only the retired keys of {member}"
        );
        Ok(())
    }

    pub fn is_sent(&mut self, reply: &Reply, log: &TrueLog, archive: &Bucket) -> Checked {
        let member = self.member;
        match reply {
            Reply::Head(head) => {
                require!(
                    log.contains(self.after),
                    "{member} was let in at {}, which the log does not have",
                    self.after.offset
                );
                require!(
                    (self.least_head..=log.head().offset).contains(head),
                    "{member} was told that the head is {head}, though it was {} when it asked",
                    self.least_head
                );
                self.skips_through = self.recent.map_or(Timestamp::ZERO, |span| head.minus(span));
            }
            Reply::Batch { after, batch } => {
                let (after, through) = (after.offset, batch.through.offset);
                require!(log.contains(batch.through), "{member} was sent {through} uncommitted");
                self.check_pass(through, log)?;
                let pruned = self.may_begin_later.then(|| archive.gone_through());
                let mut owed = Vec::new();
                for it in log.between(after, through) {
                    let Some(delivery) = it.submission.delivery_to(member, it.sender, it.timestamp)
                    else {
                        continue;
                    };
                    if it.submission.class != Class::Registry {
                        let is_gone = self.may_begin_later
                            && Some(it.timestamp) <= pruned
                            && !batch.deliveries.contains(&delivery);
                        if it.timestamp <= self.skips_through || is_gone {
                            continue;
                        }
                        self.may_begin_later = false;
                    }
                    owed.push(delivery);
                }
                self.may_begin_later &=
                    through <= self.skips_through.max(pruned.unwrap_or_default());
                require!(
                    owed == batch.deliveries,
                    "from {after} to {through}, {member} was sent {:?}, but the log has {owed:?}",
                    batch.deliveries
                );
            }
            Reply::Status(status) => {
                require!(status.time <= log.head().offset, "{member} was told a time uncommitted");
            }
            Reply::Preview(preview) => {
                require!(member == MemberId::MEDIATOR, "{member} was sent what is not committed");
                self.check_pass(log.known_to(preview.epoch, preview.through), log)?;
            }
            Reply::Attestation(Attestation { parts, .. }) => {
                let founding = log.between(Timestamp::ZERO, Timestamp::MAX).first();
                require!(
                    founding.is_none_or(|it| it.submission.parts != *parts),
                    "{member} was sent the salt of the replicas' key"
                );
            }
            Reply::Liveness(_)
            | Reply::WantsChanges(_)
            | Reply::Abandoned(_)
            | Reply::Epochs(_)
            | Reply::Prefer(_)
            | Reply::Resumption(_)
            | Reply::Vouching(_)
            | Reply::NotApproved { .. }
            | Reply::Pending(_)
            | Reply::Retired(_) => {}
            Reply::Alive
            | Reply::Recalled(_)
            | Reply::SecondFront(_)
            | Reply::Reopen
            | Reply::Invitation
            | Reply::Neighbour(_)
            | Reply::LogEnds(_)
            | Reply::Redirect(_)
            | Reply::Refused(_)
            | Reply::KeysChanged
            | Reply::Broken(_) => {}
        }
        Ok(())
    }
}
