//! The order of an offer's holds, releases and requests to cancel, which outlasts a history that is given up.
//!
//! **Invariant: a void request that comes again keeps its place.** So a release lifts no hold that followed it. It is
//! known by its id, or else is taken for the oldest void one of its kind. Holds that came by another way show as
//! revisions that the gateway has not made.

use ledger::{InstructionState, OfferStatus, Offset};
use serde::{Deserialize, Serialize};

/// A hash of a request and its id.
type Key = [u8; 32];

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wish {
    Hold,
    Release,
    Cancel,
}

#[derive(Clone, Serialize, Deserialize)]
struct Entry {
    wish: Wish,
    keys: Vec<Key>,
    /// It is `None` for what has not come through the gateway.
    answered_at: Option<Offset>,
    /// The ledger has given it up, and it has not come again.
    is_void: bool,
    /// It was taken for a void one under a new id. For a sender that keeps its ids, it is a request of its own.
    is_doubtful: bool,
}

impl Entry {
    fn new(wish: Wish, key: Option<Key>, answered_at: Option<Offset>) -> Self {
        Self { wish, keys: Vec::from_iter(key), answered_at, is_void: false, is_doubtful: false }
    }
}

/// The revision of an offer that is made afresh, until the stream shows at which it has begun.
const UNSEEN: u32 = u32::MAX;

/// What has followed a void release.
#[derive(Debug, PartialEq, Eq)]
pub struct Overruled {
    pub by_cancellation: bool,
    /// The release has its old id, and only its sender's own requests have followed it.
    pub is_known_to_sender: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Consent {
    /// The offer is held or cancelled.
    pub is_withheld: bool,
    /// The offer's revision after the gateway's last change of it.
    revision: u32,
    entries: Vec<Entry>,
}

impl Consent {
    pub fn note_streamed(&mut self, offer: &OfferStatus) {
        self.is_withheld = offer.controls.is_held || offer.state == InstructionState::Cancelled;
        if self.revision == UNSEEN {
            self.revision = offer.controls.revision;
        }
    }

    /// The ledger has lost the whole offer, and it is made afresh.
    pub fn begun_again(self) -> Self {
        Self { revision: UNSEEN, ..self }
    }

    /// The gateway has answered a request `at` that offset, and the `offer` stood like this after it.
    pub fn note(&mut self, wish: Option<Wish>, key: Option<Key>, offer: &OfferStatus, at: Offset) {
        self.note_others(offer, 1);
        if let Some(wish) = wish {
            self.note_streamed(offer);
            self.enter(wish, key, at);
        }
    }

    /// Of the offer's new revisions, so many are the gateway's `own`.
    pub fn note_others(&mut self, offer: &OfferStatus, own: u32) {
        if self.revision.saturating_add(own) < offer.controls.revision && offer.controls.is_held {
            let wish = if offer.is_cancel_requested { Wish::Cancel } else { Wish::Hold };
            self.entries.push(Entry::new(wish, None, None));
        }
        self.revision = offer.controls.revision;
    }

    fn enter(&mut self, wish: Wish, key: Option<Key>, at: Offset) {
        let new = Entry::new(wish, key, Some(at));
        let Some((place, has_old_id)) = self.place_of(wish, key) else {
            return self.entries.push(new);
        };
        let entry = &mut self.entries[place];
        (entry.answered_at, entry.is_void) = (Some(at), false);
        if !has_old_id {
            entry.keys.extend(key);
            self.entries.push(Entry { is_doubtful: true, ..Entry::new(wish, None, None) });
        }
    }

    /// The ledger has given up all after `shared`.
    pub fn wind_back(&mut self, shared: Offset) {
        self.entries.iter_mut().for_each(|it| it.is_void |= Some(shared) < it.answered_at);
        if self.is_withheld {
            self.withhold();
        }
    }

    /// A hold or a cancellation has followed all that the gateway has answered.
    pub fn withhold(&mut self) {
        self.is_withheld = true;
        if self.entries.last().is_some_and(|it| it.wish == Wish::Release) {
            self.entries.push(Entry::new(Wish::Hold, None, None));
        }
    }

    pub fn knows_release(&self, key: Option<Key>) -> bool {
        self.place_of(Wish::Release, key).is_some()
    }

    /// For a release that has no answer which stands. It is `None` if the release is to be carried out.
    pub fn overruling(&self, key: Option<Key>) -> Option<Overruled> {
        let (place, has_old_id) = self.place_of(Wish::Release, key)?;
        let counts = |it: &&Entry| it.wish != Wish::Release && (has_old_id || !it.is_doubtful);
        let later = Vec::from_iter(self.entries[place..].iter().filter(counts));
        (!later.is_empty()).then(|| Overruled {
            by_cancellation: later.iter().any(|it| it.wish == Wish::Cancel),
            is_known_to_sender: has_old_id && later.iter().all(|it| it.answered_at.is_some()),
        })
    }

    /// The entry that a request repeats, and whether it has the same id.
    fn place_of(&self, wish: Wish, key: Option<Key>) -> Option<(usize, bool)> {
        let by_id = key.and_then(|key| self.entries.iter().position(|it| it.keys.contains(&key)));
        let oldest_void = || self.entries.iter().position(|it| it.is_void && it.wish == wish);
        Some((by_id.or_else(oldest_void)?, by_id.is_some()))
    }
}

#[cfg(test)]
mod tests {
    use super::Wish::{Hold, Release};
    use super::*;

    /// Which of the releases among the requests that come `again`, each with its id, are carried out.
    fn lifts(lost: &[Wish], again: &[(Wish, u8)]) -> Vec<bool> {
        let (mut consent, mut lifts) = (Consent::default(), Vec::new());
        (0..).zip(lost).for_each(|(id, wish)| consent.enter(*wish, Some([id; 32]), Offset(2)));
        consent.wind_back(Offset(1));
        for (wish, id) in again {
            let key = Some([*id; 32]);
            lifts.extend((*wish == Release).then(|| consent.overruling(key).is_none()));
            consent.enter(*wish, key, Offset(3));
        }
        lifts
    }

    #[test]
    fn only_the_release_that_no_hold_followed_is_carried_out_again_under_any_ids() {
        for first in [0, 10] {
            let lost = [Hold, Release, Hold, Release];
            let again = Vec::from_iter(lost.into_iter().zip(first..));
            assert_eq!(lifts(&lost, &again), [false, true]);
        }
    }

    #[test]
    fn a_release_is_new_once_the_void_one_has_come_again() {
        let again = [(Release, 10), (Release, 0), (Release, 11)];
        assert_eq!(lifts(&[Release, Hold], &again), [false, false, true]);
    }

    #[test]
    fn a_void_release_does_not_lift_a_hold_that_was_sent_after_the_loss() {
        assert_eq!(lifts(&[Release], &[(Hold, 10), (Release, 0)]), [false]);
        assert_eq!(lifts(&[Hold, Release], &[(Hold, 10), (Release, 1)]), [false]);
    }
}
