//! Reading through a time in which the member's announced keys were ones that this node does not have.
//!
//! **Invariant:** a node passes over an envelope for such keys only if no twin has claimed them
//! (`key_claims.rs`), and its member never acted under them.
//!
//! A member that has a single replica makes no claims, and a thief need not. Either may have approved trades
//! that this node cannot open. The log has those votes, and all else that the member sent. So every replica
//! that lacks the keys stops at the same delivery, before it could take a commit for an abort.

use commit::codec::decode;
use commit::{Keyring, Message, MissingKey, Vote};
use envelope::PublicKeys;
use ledger::Offset;
use stream::{Delivery, MemberId};

use crate::core::recovery::key_claims::filed_fates;
use crate::core::trade::confirm::OpenedRequest;
use crate::core::{Fault, Step};
use crate::notice::Notice;
use crate::state::schema::KeyFate;

impl Step<'_> {
    pub(crate) fn check_needs_no_lost_keys(&mut self, delivery: &Delivery) -> Result<(), Fault> {
        let (me, keyring, now) = (self.context.me(), &self.context.keyring, delivery.timestamp);
        if !keyring.lacks_keys_at(now) || delivery.sender == MemberId::GOVERNANCE {
            return Ok(());
        }
        let is_readable = match decode(&delivery.common) {
            Ok(Message::Request) => OpenedRequest::new(delivery, self.context).is_ok(),
            Ok(Message::Notice) if delivery.is_copied() => {
                !Notice::open_copied(delivery, keyring, &self.context.directory).is_empty()
            }
            Ok(Message::Notice) => Notice::open(delivery, keyring, &self.context.directory).is_ok(),
            _ => return Ok(()),
        };
        let (fates, lacked) = (filed_fates(&self.db)?, lacked_at(keyring, now));
        let is_missed = |it: &KeyFate| it.heir.is_none() && lacked.contains(&it.keys);
        if fates.iter().any(is_missed) {
            return Err(MissingKey(me).into());
        }
        if is_readable || delivery.sender != me { Ok(()) } else { self.demand_keys_at(now) }
    }

    pub(crate) fn check_has_not_voted_under_lost_keys(
        &mut self,
        requested_at: Offset,
        verdict: &Delivery,
    ) -> Result<(), Fault> {
        let keyring = &self.context.keyring;
        if keyring.lacks_keys_at(requested_at)
            && verdict.sender == MemberId::MEDIATOR
            && self.funds.pending_requests.get(requested_at).is_some()
            && Vote::is_any_unreadable(
                &(self.own_votes)(requested_at, verdict.timestamp)?,
                requested_at,
                keyring,
            )
        {
            return self.demand_keys_at(requested_at);
        }
        Ok(())
    }

    /// The member has acted under keys of that time. That counts as a claim of them from here on.
    fn demand_keys_at(&mut self, time: Offset) -> Result<(), Fault> {
        let lacked = lacked_at(&self.context.keyring, time);
        for fate in filed_fates(&self.db)?.into_iter().filter(|it| lacked.contains(&it.keys)) {
            self.set_key_fate(KeyFate { heir: None, decided_at: time, ..fate })?;
        }
        let keyring = &self.context.keyring;
        if keyring.lacks_keys_at(time) { Err(MissingKey(keyring.me()).into()) } else { Ok(()) }
    }
}

fn lacked_at(keyring: &Keyring, time: Offset) -> Vec<PublicKeys> {
    let counting = keyring.roster().keys_at(keyring.me(), time);
    counting.filter(|it| keyring.keychain().find(it).is_none()).copied().collect()
}
