//! Speculative execution, on the mediator's side: the votes that a leader has stamped beyond the end
//! of the committed stream.
//!
//! **Invariant.** The votes that it yields are all those that follow the committed stream in one
//! leader's log, up to some point, opened with the keys that count for them. It holds because it keeps
//! only an unbroken run of previews, yields nothing until the committed stream has reached that run,
//! and is dropped whenever the keys change. It never alters a tally, so there is nothing to undo.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use commit::{Ballot, Keyring};
use stream::{MemberId, Position, Preview, Timestamp};

use crate::request::votes_in;

pub struct Cast {
    pub at: Timestamp,
    pub voter: MemberId,
    pub ballot: Ballot,
}

#[derive(Default)]
pub struct Lookahead {
    epoch: [u8; 8],
    after: Timestamp,
    through: Timestamp,
    /// By request, and then in the log's order.
    votes: BTreeMap<Timestamp, VecDeque<Cast>>,
    /// This has the time and the request of each of those votes, in the log's order.
    oldest_first: VecDeque<(Timestamp, Timestamp)>,
    /// These requests have had votes since they were last yielded.
    changed: BTreeSet<Timestamp>,
}

impl Lookahead {
    /// Goes on from `earlier` if the preview does, and otherwise begins with the preview.
    pub fn extend(earlier: Option<Self>, preview: &Preview, keyring: &Keyring) -> Self {
        let &Preview { epoch, after, through, ref deliveries } = preview;
        let earlier = earlier.filter(|it| (it.epoch, it.through) == (epoch, after));
        let mut run =
            Self { through, ..earlier.unwrap_or(Self { epoch, after, ..Self::default() }) };
        for delivery in deliveries {
            let (at, voter) = (delivery.timestamp, delivery.sender);
            // A vote that comes before its request counts for nothing.
            for vote in votes_in(delivery, keyring).into_iter().filter(|it| it.requested_at < at) {
                let cast = Cast { at, voter, ballot: vote.ballot };
                run.votes.entry(vote.requested_at).or_default().push_back(cast);
                run.oldest_first.push_back((at, vote.requested_at));
                run.changed.insert(vote.requested_at);
            }
        }
        run
    }

    /// The votes that follow `read`, for each request up to there that has new ones. It forgets those that do not.
    ///
    /// No other request can have been decided since the last call. Once the committed stream has reached the
    /// run, each vote that it brings has been previewed, or else follows all that have.
    pub fn beyond(&mut self, read: Position) -> impl Iterator<Item = (Timestamp, &VecDeque<Cast>)> {
        let committed = self.oldest_first.partition_point(|(at, _)| *at <= read.offset);
        for (_, request) in self.oldest_first.drain(..committed) {
            if let Entry::Occupied(mut casts) = self.votes.entry(request) {
                casts.get_mut().pop_front();
                if casts.get().is_empty() {
                    casts.remove();
                }
            }
        }
        let is_reached = self.epoch == read.epoch && self.after <= read.offset;
        let due = is_reached.then(|| self.changed.extract_if(..=read.offset, |_| true));
        due.into_iter().flatten().filter_map(|request| Some((request, self.votes.get(&request)?)))
    }
}
