//! Rate-limited retransmission: a node gives another member that member's own legs of a commit, which
//! a hostile submitter kept from it (`missing_legs.rs`).
//!
//! An answer holds only what the asker's view should have held, and a node that shares no leg with the
//! asker stays silent, unless the asker was the submitter's host. So no answer tells anybody who else
//! took part. Answers come from history and change no state, so replicas need not agree on them.

use std::collections::BTreeMap;
use std::time::Duration;

use commit::Keyring;
use commit::codec::encode;
use ledger::Offset;
use seal::Excerpt;
use serde::Serialize;
use store::{Read, StoreError};
use stream::{Delivery, MemberId, OnceTag, Submission};

use super::missing_legs::Gap;
use crate::desk::stored_commit;
use crate::{CommitOffsets, Context, Notice};

/// An older question is not answered. It is longer than the longest pause between two of them.
pub const QUESTION_LIFETIME: Duration = Duration::from_secs(60);
/// After a question, a member's next are ignored for as long as it has cost. So it can use about a
/// kilobyte a second of this member's quota, and have it look ten times a second.
const COST_OF_QUESTION: Duration = Duration::from_millis(100);
const COST_PER_PARTY: Duration = Duration::from_micros(50);
const COST_PER_BYTE: Duration = Duration::from_millis(1);

pub struct Question {
    commit: CommitOffsets,
    asker: MemberId,
    asked_at: Offset,
}

impl Question {
    pub fn new(commit: CommitOffsets, delivery: &Delivery) -> Self {
        Self { commit, asker: delivery.sender, asked_at: delivery.timestamp }
    }
}

#[derive(Default)]
pub struct Retransmitter {
    ignored_until: BTreeMap<MemberId, Offset>,
}

impl Retransmitter {
    /// `gap` is the commit at which this node is itself held, and the log has reached `now`.
    pub fn answer(
        &mut self,
        Question { commit, asker, asked_at }: Question,
        db: &dyn Read,
        gap: Option<&Gap>,
        context: &Context,
        now: Offset,
    ) -> Result<Option<Submission>, StoreError> {
        let (expires_at, directory) = (asked_at.plus(QUESTION_LIFETIME), &context.directory);
        let ignored_until = self.ignored_until.entry(asker).or_default();
        // A node that is held at an earlier commit will read this question again, and can answer it then.
        let is_early = gap.is_some_and(|it| it.committed_at < commit.committed_at);
        if is_early || expires_at < now || asked_at < *ignored_until {
            return Ok(None);
        }
        let known: Option<Excerpt> = match gap.filter(|it| it.offsets() == commit) {
            Some(gap) => gap.found.clone(),
            None => {
                let hosted = directory.parties.iter().filter(|(_, host)| **host == context.me());
                stored_commit(db, &context.names, commit, hosted.map(|(party, _)| party))?
                    .map(|(it, _)| it)
            }
        };
        let answer = known.and_then(|it| it.narrow_to_member(asker, directory)).and_then(|legs| {
            let once = once_tag(&(asker, asked_at), &context.keyring);
            let notices = [(asker, Notice::Legs(legs.into()))];
            Notice::submission(notices, once, expires_at, &context.keyring)
                .ok()
                .map(Submission::urgent)
        });
        // The cost does not depend on whether this node took part, which the asker must not learn.
        let bytes = answer.as_ref().map_or(0, Submission::payload_bytes) as u32;
        let search = COST_PER_PARTY * directory.parties.len() as u32;
        *ignored_until = asked_at.plus(COST_OF_QUESTION + search + COST_PER_BYTE * bytes);
        Ok(answer)
    }
}

/// The same at each of a member's replicas.
pub fn once_tag(subject: &impl Serialize, keyring: &Keyring) -> OnceTag {
    let key = keyring.first_secret().own_key("harbourline missing legs");
    OnceTag(*key.fingerprint(&encode(subject)).first_chunk().expect("it has 32 bytes"))
}
