//! Reading through a time in which the member's announced keys were ones that this node does not have.
//!
//! **Invariant:** a node passes over such keys only if its member never acted under them.
//!
//! Governance gives keys up on the member's word that no replica has them. If that word was wrong, a
//! replica that had them may have approved trades that this one cannot open. The log has those votes, and
//! all else that the member sent. So every replica that lacks the keys stops at the same delivery, before
//! it could take a commit for an abort.

use commit::codec::decode;
use commit::{Message, MissingKey, Vote};
use ledger::Offset;
use stream::{Delivery, MemberId};

use super::confirm::OpenedRequest;
use super::{Fault, Step};
use crate::notice::Notice;

impl Step<'_> {
    pub(super) fn check_is_not_sent_under_lost_keys(
        &self,
        delivery: &Delivery,
    ) -> Result<(), MissingKey> {
        let (me, keyring) = (self.context.me(), &self.context.keyring);
        if delivery.sender != me || !keyring.lacks_keys_at(delivery.timestamp) {
            return Ok(());
        }
        let is_readable = match decode(&delivery.common) {
            Ok(Message::Request) => OpenedRequest::new(delivery, self.context).is_ok(),
            Ok(Message::Notice) if delivery.is_copied() => {
                !Notice::open_copied(delivery, keyring).is_empty()
            }
            Ok(Message::Notice) => Notice::open(delivery, keyring).is_ok(),
            _ => true,
        };
        if is_readable { Ok(()) } else { Err(MissingKey(me)) }
    }

    pub(super) fn check_has_not_voted_under_lost_keys(
        &self,
        requested_at: Offset,
        verdict: &Delivery,
    ) -> Result<(), Fault> {
        let keyring = &self.context.keyring;
        if keyring.lacks_keys_at(requested_at)
            && verdict.sender == MemberId::MEDIATOR
            && self.flights.get(requested_at).is_some()
            && Vote::is_any_unreadable(
                &(self.own_votes)(requested_at, verdict.timestamp)?,
                requested_at,
                keyring,
            )
        {
            return Err(MissingKey(keyring.me()).into());
        }
        Ok(())
    }
}
