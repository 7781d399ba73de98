//! Hinted handoff: the envelopes that a replica keeps for members that are far behind, after their
//! segments have left it. With them, the archive is never the only copy of what a member has yet to read.
//!
//! **Invariant.** An envelope is kept until its recipient has said that its own disk has it. A reader
//! is never served past one that is missing, since each excerpt says which envelope came before it.
//! What is kept is bounded by refusing further envelopes, and never by dropping any.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stream::{Batch, Class, Delivery, MemberId, Position, Submission, Timestamp};

use crate::entry::LastEnvelopes;
use crate::segment::Segment;

/// Each sender may have this much kept, however much the others have.
const SENDERS_SHARE: usize = 1 << 20;
/// And beyond that, this much of its urgent envelopes for each recipient. So a member that is behind
/// stops nothing urgent but what is for itself.
const URGENT_SHARE: usize = 256 << 10;

/// Some of the envelopes of one committed entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Excerpt {
    pub position: Position,
    /// Its encoded [`Contents`]. They are a copy, so that the rest of the entry can go.
    pub data: Bytes,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Contents<'a> {
    /// Each recipient, with the time of its last envelope before these.
    pub previous: LastEnvelopes,
    #[serde(borrow)]
    pub submissions: Vec<Envelopes<'a>>,
}

/// Of one submission.
#[derive(Serialize, Deserialize)]
pub struct Envelopes<'a> {
    pub timestamp: Timestamp,
    pub sender: MemberId,
    pub is_urgent: bool,
    pub common: &'a [u8],
    #[serde(borrow)]
    pub parts: Vec<(MemberId, &'a [u8])>,
}

impl Envelopes<'_> {
    fn weight(&self) -> usize {
        let parts: usize = self.parts.iter().map(|(_, part)| part.len()).sum();
        stream::weight(self.common.len() + parts, self.parts.len())
    }
}

impl<'a> Contents<'a> {
    fn weight(&self) -> usize {
        self.submissions.iter().map(Envelopes::weight).sum()
    }

    /// The envelopes of these recipients alone.
    fn narrowed_to(&self, is_kept: impl Fn(MemberId) -> bool) -> Self {
        let mut previous = self.previous.clone();
        previous.retain(|member, _| is_kept(*member));
        let narrow = |envelopes: &Envelopes<'a>| {
            let parts = envelopes.parts.iter().filter(|(to, _)| previous.contains_key(to));
            let parts = Vec::from_iter(parts.copied());
            (!parts.is_empty()).then_some(Envelopes { parts, ..*envelopes })
        };
        let submissions = self.submissions.iter().filter_map(narrow).collect();
        Self { previous, submissions }
    }

    /// The sender and the weight of each urgent envelope for `recipient`.
    fn urgent_for(&self, recipient: MemberId) -> impl Iterator<Item = (MemberId, usize)> {
        self.submissions.iter().filter(|it| it.is_urgent).filter_map(move |it| {
            let (_, part) = it.parts.iter().find(|(to, _)| *to == recipient)?;
            Some((it.sender, stream::weight(it.common.len() + part.len(), 1)))
        })
    }
}

impl Excerpt {
    pub fn new(position: Position, contents: &Contents) -> Self {
        Self { position, data: postcard::to_stdvec(contents).expect("it serialises").into() }
    }

    fn contents(&self) -> Contents<'_> {
        #[cfg(test)]
        tests::DECODED.set(tests::DECODED.get() + 1);
        postcard::from_bytes(&self.data).unwrap_or_default()
    }
}

/// How far each member has said that its own disk reaches.
pub type Synced = BTreeMap<MemberId, Timestamp>;

struct Held {
    excerpt: Excerpt,
    /// How many still need it.
    recipients: usize,
    /// Until shares of this weight have been released, over half of it is needed. An excerpt may have hundreds of recipients,
    /// so it must not be decoded for each.
    slack: usize,
}

/// The share of a recipient for whose release an excerpt must be decoded.
const WHOLE: usize = usize::MAX;

#[derive(Default)]
pub struct HintedHandoff {
    /// By offset.
    excerpts: BTreeMap<Timestamp, Held>,
    /// Each with that member's share, which is at least the weight that the excerpt would lose without it.
    needed: BTreeMap<(MemberId, Timestamp), usize>,
    weight: usize,
    weight_by_sender: BTreeMap<MemberId, usize>,
    /// By recipient and sender, until that recipient needs them no more.
    urgent_weight: BTreeMap<(MemberId, MemberId), usize>,
    /// Not replicated: a replica that knows less only keeps more.
    synced: Synced,
}

impl HintedHandoff {
    pub fn insert(&mut self, excerpt: Excerpt) {
        let (offset, contents) = (excerpt.position.offset, excerpt.contents());
        if self.excerpts.contains_key(&offset) {
            return;
        }
        self.count(&contents);
        let mut shares = BTreeMap::from_iter(contents.previous.keys().map(|it| (*it, 0)));
        for Envelopes { sender, is_urgent, common, parts, .. } in &contents.submissions {
            for (recipient, part) in parts {
                let Some(share) = shares.get_mut(recipient) else { continue };
                let weight = stream::weight(common.len() + part.len(), 1);
                *share = if *is_urgent { WHOLE } else { weight.saturating_add(*share) };
                if *is_urgent {
                    *self.urgent_weight.entry((*recipient, *sender)).or_default() += weight;
                }
            }
        }
        let (recipients, slack) = (shares.len(), contents.weight() / 2);
        self.needed.extend(shares.into_iter().map(|(member, share)| ((member, offset), share)));
        self.excerpts.insert(offset, Held { excerpt, recipients, slack });
    }

    fn count(&mut self, contents: &Contents) {
        for envelopes in &contents.submissions {
            self.weight += envelopes.weight();
            *self.weight_by_sender.entry(envelopes.sender).or_default() += envelopes.weight();
        }
    }

    /// Takes what is still needed out of a segment that is about to leave the replica.
    pub fn keep_from(&mut self, segment: &Segment) {
        let excerpts = segment.excerpts(|member, envelope| self.needs(member, envelope));
        excerpts.into_iter().for_each(|excerpt| self.insert(excerpt));
    }

    pub fn needs_any_of(&self, segment: &Segment) -> bool {
        segment.recipients().any(|(member, last)| self.needs(member, last))
    }

    fn needs(&self, member: MemberId, envelope: Timestamp) -> bool {
        // The mediator and governance keep no disk, and need nothing but the recent past.
        member >= MemberId::FIRST_PARTICIPANT && self.synced.get(&member) < Some(&envelope)
    }

    pub fn weight(&self) -> usize {
        self.weight
    }

    /// Whether the excerpts that these `members` need take up so many `bytes`.
    pub fn has_at_least(&self, bytes: usize, members: impl Iterator<Item = MemberId>) -> bool {
        let needed =
            members.flat_map(|it| self.needed.range((it, Timestamp::ZERO)..=(it, Timestamp::MAX)));
        let sizes = needed.map(|((_, offset), _)| self.excerpts[offset].excerpt.data.len());
        self.weight >= bytes && sizes.sum::<usize>() >= bytes
    }

    /// Where an envelope is first missing that `member` still needs, between `from` and its `last`.
    pub fn first_hole(
        &self,
        member: MemberId,
        from: Timestamp,
        last: Timestamp,
    ) -> Option<Timestamp> {
        let mut from = from.max(self.synced.get(&member).copied().unwrap_or_default());
        while let Some(next) = self.next_for(member, from)
            && next.contents().previous.get(&member).is_some_and(|previous| *previous <= from)
        {
            from = next.position.offset;
        }
        (from < last).then_some(from)
    }

    /// Adds the envelopes of `batch`, which are `member`'s next after `from` and `previous`. Returns
    /// whether they were needed. Other members' may end at the same entry, and share the excerpt.
    pub fn mend(
        &mut self,
        member: MemberId,
        from: Timestamp,
        previous: Timestamp,
        batch: &Batch,
    ) -> bool {
        let offset = batch.through.offset;
        let last = batch.deliveries.last().map(|it| it.timestamp);
        // A reader takes its excerpts in order, so none may overlap one that it already has.
        let overlaps = self.next_for(member, from).is_some_and(|next| {
            next.position.offset <= offset || next.contents().previous.get(&member).copied() < last
        });
        if last <= self.synced.get(&member).copied() || overlaps {
            return false;
        }
        let (old, recipients) =
            self.excerpts.remove(&offset).map(|it| (it.excerpt, it.recipients)).unzip();
        let mut contents = old.as_ref().map(Excerpt::contents).unwrap_or_default();
        contents.previous.insert(member, previous);
        for Delivery { timestamp, sender, common, part, .. } in &batch.deliveries {
            let parts = vec![(member, &part[..])];
            let envelopes = Envelopes {
                timestamp: *timestamp,
                sender: *sender,
                is_urgent: false,
                common,
                parts,
            };
            self.weight += envelopes.weight();
            *self.weight_by_sender.entry(*sender).or_default() += envelopes.weight();
            contents.submissions.push(envelopes);
        }
        let excerpt = Excerpt::new(batch.through, &contents);
        let recipients = recipients.unwrap_or(0) + 1;
        self.excerpts.insert(offset, Held { excerpt, recipients, slack: 0 });
        self.needed.insert((member, offset), WHOLE).is_none()
    }

    pub fn synced(&self) -> &Synced {
        &self.synced
    }

    /// The member needs nothing up to `through` any more. An excerpt that others need is written afresh
    /// once half of it is needed by nobody, or a small envelope could keep any number of large ones.
    pub fn release(&mut self, member: MemberId, through: Timestamp) {
        let synced = self.synced.entry(member).or_default();
        *synced = through.max(*synced);
        let released = (member, Timestamp::ZERO)..=(member, *synced);
        for ((_, offset), share) in Vec::from_iter(self.needed.extract_if(released, |_, _| true)) {
            let held = self.excerpts.get_mut(&offset).expect("it is needed");
            held.recipients -= 1;
            if held.recipients > 0 && share < held.slack {
                held.slack -= share;
                continue;
            }
            let (excerpt, recipients) = (held.excerpt.clone(), held.recipients);
            let contents = excerpt.contents();
            for (sender, weight) in contents.urgent_for(member) {
                *self.urgent_weight.entry((member, sender)).or_default() -= weight;
            }
            let rest = contents.narrowed_to(|it| self.needed.contains_key(&(it, offset)));
            held.slack = rest.weight().saturating_sub(contents.weight() / 2);
            if recipients > 0 && held.slack > 0 {
                continue;
            }
            self.excerpts.remove(&offset);
            for envelopes in &contents.submissions {
                self.weight -= envelopes.weight();
                *self.weight_by_sender.entry(envelopes.sender).or_default() -= envelopes.weight();
            }
            if recipients > 0 {
                self.count(&rest);
                let (excerpt, slack) = (Excerpt::new(excerpt.position, &rest), rest.weight() / 2);
                self.excerpts.insert(offset, Held { excerpt, recipients, slack });
            }
        }
    }

    /// Those of the submission's recipients that are absent, or for which envelopes are kept.
    pub fn laggards(
        &self,
        submission: &Submission,
        is_present: impl Fn(MemberId) -> bool,
    ) -> impl Iterator<Item = MemberId> {
        submission.parts.iter().map(|(recipient, _)| *recipient).filter(move |member| {
            *member >= MemberId::FIRST_PARTICIPANT
                && (!is_present(*member) || self.next_for(*member, Timestamp::ZERO).is_some())
        })
    }

    pub fn through(&self, time: Timestamp) -> Vec<Excerpt> {
        self.excerpts.range(..=time).map(|(_, held)| held.excerpt.clone()).collect()
    }

    fn next_for(&self, member: MemberId, from: Timestamp) -> Option<&Excerpt> {
        let later = (Excluded((member, from)), Included((member, Timestamp::MAX)));
        self.needed.range(later).next().map(|((_, offset), _)| &self.excerpts[offset].excerpt)
    }

    /// The next of `reader`'s envelopes later than `from`, if those are here.
    pub fn batch(&self, reader: MemberId, from: Timestamp) -> Option<Batch> {
        let excerpt = self.next_for(reader, from)?;
        let Contents { previous, submissions } = excerpt.contents();
        let later = submissions.iter().filter(|envelopes| envelopes.timestamp > from);
        let deliveries = later.filter_map(|envelopes| {
            let &Envelopes { timestamp, sender, common, ref parts, .. } = envelopes;
            let (_, part) = parts.iter().find(|(recipient, _)| *recipient == reader)?;
            let (common, part) = (excerpt.data.slice_ref(common), excerpt.data.slice_ref(part));
            Some(Delivery { timestamp, sender, common, part, recipients: Vec::new() })
        });
        (previous[&reader] <= from)
            .then(|| Batch { deliveries: deliveries.collect(), through: excerpt.position })
    }

    /// Once more than `room` is kept, a participant that has used up its share may write only to members
    /// that keep up. Verdicts are never refused, as they answer requests that were let in. What is urgent
    /// is refused only for a member that has its [share](URGENT_SHARE) of that from this sender.
    pub fn refuses(
        &self,
        room: usize,
        sender: MemberId,
        submission: &Submission,
        is_present: impl Fn(MemberId) -> bool,
    ) -> bool {
        let is_behind = |member| {
            member >= MemberId::FIRST_PARTICIPANT
                && (!is_present(member) || self.next_for(member, Timestamp::ZERO).is_some())
        };
        let has_no_share = |member| {
            submission.class != Class::Urgent
                || self.urgent_weight.get(&(member, sender)) > Some(&URGENT_SHARE)
        };
        self.weight > room
            && sender >= MemberId::FIRST_PARTICIPANT
            && self.weight_by_sender.get(&sender) > Some(&SENDERS_SHARE)
            && submission.parts.iter().any(|(to, _)| is_behind(*to) && has_no_share(*to))
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    thread_local! {
        pub static DECODED: Cell<usize> = const { Cell::new(0) };
    }

    /// Bug 8601.
    #[test]
    fn an_excerpt_for_a_thousand_members_is_seldom_decoded_and_never_kept_half_unneeded() {
        let members = || (2..1002).map(MemberId);
        let envelopes = |member| Envelopes {
            timestamp: Timestamp(1),
            sender: member,
            is_urgent: false,
            common: &[0; 100],
            parts: vec![(member, &[0; 200])],
        };
        let contents = Contents {
            previous: members().map(|it| (it, Timestamp::ZERO)).collect(),
            submissions: members().map(envelopes).collect(),
        };
        let mut spare = HintedHandoff::default();
        spare.insert(Excerpt::new(Position::default(), &contents));
        for (member, left) in members().zip((0..1000).rev()) {
            spare.release(member, Timestamp(1));
            let needed = left * stream::weight(300, 1);
            assert!((needed..=2 * needed).contains(&spare.weight()), "with {left} left");
        }
        assert!(DECODED.get() < 30, "it was decoded {} times", DECODED.get());
    }
}
