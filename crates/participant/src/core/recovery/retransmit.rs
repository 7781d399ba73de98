//! Rate-limited retransmission: a node gives another member that member's own legs of a commit, which
//! a hostile submitter kept from it (`missing_legs.rs`).
//!
//! An answer holds only what the asker's view should have held, and a node that shares no leg with the
//! asker gives none, unless the asker was the submitter's host. So no answer tells anybody who else
//! took part. Answers come from history and change no state, so replicas need not agree on them.

use std::collections::BTreeMap;
use std::time::Duration;

use commit::Keyring;
use commit::codec::encode;
use ledger::{Offset, Party};
use seal::Excerpt;
use serde::Serialize;
use store::{Read, StoreError};
use stream::{DedupKey, Delivery, MemberId, Submission};

use crate::core::recovery::missing_legs::Gap;
use crate::core::recovery::waivers::MAX_SURVEYED;
use crate::snapshot::stored_commit;
use crate::state::schema::hosted_parties;
use crate::{CommitOffsets, Context, Notice, SurveyId};

/// An older question is not answered. It is longer than the longest pause between two of them.
pub const QUESTION_LIFETIME: Duration = Duration::from_secs(60);
/// After a question, a member's next are ignored for as long as it has cost. So it can use about a
/// kilobyte a second of this member's quota, and have it look ten times a second.
const COST_OF_QUESTION: Duration = Duration::from_millis(100);
const COST_PER_PARTY: Duration = Duration::from_micros(50);
const COST_PER_BYTE: Duration = Duration::from_millis(1);
const COST_OF_SURVEY: Duration = Duration::from_millis(500);
const BURST_OF_SURVEYS: Duration = Duration::from_secs(2);

pub struct Question {
    subject: Subject,
    asker: MemberId,
    asked_at: Offset,
}

enum Subject {
    Legs(CommitOffsets),
    /// Of which of these the node has legs for the asker. Governance had waived them when it asked.
    Survey(Vec<CommitOffsets>),
}

impl Question {
    pub fn of(notice: &Notice, delivery: &Delivery, context: &Context) -> Option<Self> {
        let subject = match notice {
            Notice::LegsWanted(commit) => Subject::Legs(*commit),
            // It is a long search, so it is made only for the requests that governance has waived.
            Notice::LegsSurvey(list) if (1..=MAX_SURVEYED).contains(&list.len()) => {
                let waived = context.keyring.roster().terms_of(delivery.sender).waived_request;
                let is_waived = list.iter().all(|it| Some(it.requested_at) <= waived);
                is_waived.then(|| Subject::Survey(list.clone()))?
            }
            _ => return None,
        };
        Some(Self { subject, asker: delivery.sender, asked_at: delivery.timestamp })
    }
}

#[derive(Default)]
pub struct Retransmitter {
    ignored_until: BTreeMap<MemberId, Offset>,
    /// When each member's surveys will have been paid for. They cost more than a question, and have a
    /// limit of their own.
    surveys_paid_at: BTreeMap<MemberId, Offset>,
}

impl Retransmitter {
    /// `gap` is the commit at which this node is itself held, and the log has reached `now`.
    pub fn answer(
        &mut self,
        Question { subject, asker, asked_at }: Question,
        db: &dyn Read,
        gap: Option<&Gap>,
        context: &Context,
        now: Offset,
    ) -> Result<Option<Submission>, StoreError> {
        let (expires_at, directory) = (asked_at.plus(QUESTION_LIFETIME), &context.directory);
        if expires_at < now || asker == context.me() {
            return Ok(None);
        }
        let legs_of = |commit, hosted: &[Party]| {
            let known = match gap.filter(|it| it.offsets() == commit) {
                Some(gap) => gap.found.clone(),
                None => {
                    let stored = stored_commit(db, &context.names, commit, hosted)?;
                    stored.into_iter().map(|(it, _)| it).collect()
                }
            };
            let shared = known.into_iter().filter_map(|it| it.narrow_to_member(asker, directory));
            Ok::<_, StoreError>(answer_with(shared.collect()))
        };
        let send = |notice| {
            let once = dedup_key(&(asker, asked_at), &context.keyring);
            // The asker is held at its commit, and has the directory of that time, which may have no numbers.
            let (notices, widths) = ([(asker, notice)], directory.name_widths());
            let sent =
                Notice::padded_submission(notices, once, expires_at, &context.keyring, widths);
            sent.ok().map(Submission::urgent)
        };
        // A node that is held at an earlier commit cannot tell yet. It will read the question again.
        let is_early =
            |commit: &CommitOffsets| gap.is_some_and(|it| it.committed_at < commit.committed_at);
        match subject {
            Subject::Legs(commit) => {
                let ignored_until = self.ignored_until.entry(asker).or_default();
                if is_early(&commit) || asked_at < *ignored_until {
                    return Ok(None);
                }
                let hosted = hosted_parties(db, context.me())?;
                let answer = legs_of(commit, &hosted)?.and_then(send);
                // The cost does not depend on whether this node took part, which the asker must not learn.
                let bytes = answer.as_ref().map_or(0, Submission::payload_bytes) as u32;
                let search = COST_PER_PARTY * directory.parties.len() as u32;
                *ignored_until = asked_at.plus(COST_OF_QUESTION + search + COST_PER_BYTE * bytes);
                Ok(answer)
            }
            Subject::Survey(list) => {
                let paid_at = self.surveys_paid_at.entry(asker).or_default();
                if asked_at.plus(BURST_OF_SURVEYS) < *paid_at {
                    return Ok(None);
                }
                *paid_at = asked_at.max(*paid_at).plus(COST_OF_SURVEY);
                let hosted = hosted_parties(db, context.me())?;
                let mut bits = vec![0; list.len().div_ceil(8)];
                for (index, commit) in list.iter().enumerate() {
                    if is_early(commit) || legs_of(*commit, &hosted)?.is_some() {
                        bits[index / 8] |= 1 << (index % 8);
                    }
                }
                Ok(send(Notice::HasLegs { survey: SurveyId::of(&list), bits }))
            }
        }
    }
}

/// Returns the notice that carries these trades of one commit, if there are any.
fn answer_with(mut trades: Vec<Excerpt>) -> Option<Notice> {
    if trades.first()?.batch.is_none() {
        return trades.pop().map(|it| Notice::Legs(it.into()));
    }
    let placed = trades.into_iter().filter_map(|mut it| it.batch.take().map(|place| (it, place)));
    Some(Notice::BatchLegs(placed.collect()))
}

/// The same at each of a member's replicas.
pub fn dedup_key(subject: &impl Serialize, keyring: &Keyring) -> DedupKey {
    let key = keyring.first_secret().own_key("harbourline missing legs");
    DedupKey(*key.fingerprint(&encode(subject)).first_chunk().expect("it has 32 bytes"))
}
