//! Speculative execution, on the mediator's side: the votes that a leader has stamped beyond the end
//! of the committed stream.
//!
//! **Invariant.** The votes that it yields are all those that follow the committed stream in one
//! leader's log, up to some point, opened with the keys that count for them. It holds because it keeps
//! only an unbroken run of previews, yields nothing until the committed stream has reached that run,
//! and is dropped whenever the keys change. It never alters a tally, so there is nothing to undo.

use std::collections::BTreeMap;

use commit::{Ballot, Keyring};
use stream::{MemberId, Position, Preview, Timestamp};

use crate::request::votes_in;

pub struct Cast {
    pub at: Timestamp,
    pub voter: MemberId,
    pub ballot: Ballot,
}

pub struct Lookahead {
    epoch: [u8; 8],
    after: Timestamp,
    through: Timestamp,
    /// By request, and then in the log's order.
    votes: BTreeMap<Timestamp, Vec<Cast>>,
}

impl Lookahead {
    /// Goes on from `earlier` if the preview does, and otherwise begins with the preview.
    pub fn extend(earlier: Option<Self>, preview: &Preview, keyring: &Keyring) -> Self {
        let &Preview { epoch, after, through, ref deliveries } = preview;
        let earlier = earlier.filter(|it| (it.epoch, it.through) == (epoch, after));
        let (after, mut votes) =
            earlier.map_or((after, BTreeMap::new()), |it| (it.after, it.votes));
        for delivery in deliveries {
            let (at, voter) = (delivery.timestamp, delivery.sender);
            // A vote that comes before its request counts for nothing.
            for vote in votes_in(delivery, keyring).into_iter().filter(|it| it.requested_at < at) {
                let cast = Cast { at, voter, ballot: vote.ballot };
                votes.entry(vote.requested_at).or_default().push(cast);
            }
        }
        Self { epoch, after, through, votes }
    }

    /// The votes that follow `read`, for each request up to there. It forgets those that do not.
    pub fn beyond(&mut self, read: Position) -> impl Iterator<Item = (&Timestamp, &Vec<Cast>)> {
        self.votes.retain(|_, casts| {
            casts.retain(|cast| cast.at > read.offset);
            !casts.is_empty()
        });
        let is_reached = self.epoch == read.epoch && self.after <= read.offset;
        self.votes.range(..=read.offset).take_while(move |_| is_reached)
    }
}
