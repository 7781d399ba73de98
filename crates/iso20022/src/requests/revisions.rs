//! Tells which changes of an offer the sender of a request cannot have seen.
//!
//! **Invariant: a release or a priority undoes no change that others made after its message had come.** It may wait in
//! the gateway for long, and behind the sender's own earlier requests, so the offer's last change alone cannot say.

use std::ops::Range;
use std::time::{Duration, SystemTime};

use client::Client;
use ledger::{Amendment, Controls, OfferStatus, Offset, Priority, Problem};
use serde::{Deserialize, Serialize};

use super::Case;
use crate::GatewayError;
use crate::directory::Holder;
use crate::session::Session;
use crate::state::Task;

/// A note keeps so many revisions of each kind.
const MAX_KEPT: usize = 64;
/// A file that has waited no longer counts as having come when it is taken, which the log can time exactly.
const PROMPT: Duration = Duration::from_secs(1);

/// What the stream has shown of an offer's revisions, and which of them the gateway has made.
#[derive(Default, Serialize, Deserialize)]
pub struct Revisions {
    shown: Option<(u32, Priority)>,
    /// Those that the stream has shown and the gateway may not have made, with their offsets and whether they
    /// changed the priority. One that the gateway has made is taken out once its call has returned.
    foreign: Vec<(u32, Offset, bool)>,
    own: Vec<u32>,
    /// The first that the stream has shown, if it has not shown the one before. That may be older than its offset.
    undated: Option<u32>,
}

impl Revisions {
    pub fn is_empty(&self) -> bool {
        self.shown.is_none() && self.own.is_empty()
    }

    pub fn show(&mut self, Controls { revision, priority, .. }: Controls, at: Offset) {
        let earlier = self.shown.replace((revision, priority));
        if earlier.map_or(0, |it| it.0) < revision && !self.own.contains(&revision) {
            if self.foreign.len() == MAX_KEPT {
                // The next is later, and answers for it.
                self.foreign[1].2 |= self.foreign[0].2;
                self.foreign.remove(0);
            }
            self.undated = if earlier.is_none() { Some(revision) } else { self.undated };
            self.foreign.push((revision, at, earlier.is_none_or(|it| it.1 != priority)));
        }
        self.own.retain(|it| revision < *it);
    }

    pub fn add_own(&mut self, revision: u32) {
        self.foreign.retain(|it| it.0 != revision);
        if self.shown.is_none_or(|it| it.0 < revision) && self.own.len() < MAX_KEPT {
            self.own.push(revision);
        }
    }

    pub fn wind_back(&mut self, shared: Offset) {
        self.foreign.retain(|it| it.1 <= shared);
        (self.shown, self.own) = (None, Vec::new());
    }

    /// The revisions that others may have made after that offset, and that the amendment would undo.
    fn undone_by(&self, amendment: Amendment, seen_through: Offset) -> impl Iterator<Item = u32> {
        let later = self.foreign.iter().filter(move |it| seen_through < it.1);
        later.filter(move |it| it.2 || amendment.hold == Some(false)).map(|it| it.0)
    }

    /// The node knows when an offer's last revision was made, and so is left to judge that one if it is undated.
    fn would_undo(&self, amendment: Amendment, seen_through: Offset, last: u32) -> bool {
        self.undone_by(amendment, seen_through).any(|it| it != last || self.undated != Some(last))
    }
}

impl Session {
    /// Gives for the time at which a message came how far its sender can have seen the log. It gives `None` if
    /// the token may change nothing.
    pub async fn clock_of_arrivals(
        &self,
        client: &Client,
    ) -> Result<impl Fn(SystemTime) -> Option<Offset> + use<>, Problem> {
        let ask = async || Ok((SystemTime::now(), client.offset_for_changes().await?));
        let reading = match self.persist(ask).await {
            Err(problem) if crate::is_own_trouble(&problem) => return Err(problem),
            reading => reading.ok(),
        };
        Ok(move |came_at| {
            let (asked_at, offset) = reading?;
            let age = asked_at.duration_since(came_at).unwrap_or_default();
            Some(offset.minus(if age > PROMPT { age } else { Duration::ZERO }))
        })
    }

    /// Notes in the tasks of a message that is stored already how far its sender can have seen the log.
    pub async fn time_arrival(
        &self,
        mut tasks: Range<u64>,
        came_at: SystemTime,
    ) -> Result<(), GatewayError> {
        let offset = self.clock_of_arrivals(&self.client).await?(came_at);
        let note = move |task: &mut Task| task.seen_through = task.seen_through.or(offset);
        self.state
            .change(move |tables| tasks.try_for_each(|it| tables.tasks.change(it, note)))
            .await
    }

    async fn seen_through(
        &self,
        &Case { number, .. }: &Case,
    ) -> Result<Option<Offset>, GatewayError> {
        if let Task { came_at: Some(at), seen_through: None, .. } = self.state.task(number)? {
            self.time_arrival(number..number + 1, at).await?;
        }
        Ok(self.state.task(number)?.seen_through)
    }

    fn revisions(&self, case: &Case, owner: &Holder) -> Result<Revisions, GatewayError> {
        let note = self.state.note(&owner.party, &case.request.reference)?;
        Ok(note.map(|it| it.revisions).unwrap_or_default())
    }

    /// The offset as of which the node must judge an amendment that is tied to an undated revision.
    pub(super) fn judged_as_of(
        &self,
        case: &Case,
        owner: &Holder,
        tied: Amendment,
    ) -> Result<Option<Offset>, GatewayError> {
        let revisions = self.revisions(case, owner)?;
        if tied.if_revision.is_none() || tied.if_revision != revisions.undated {
            return Ok(None);
        }
        let is_in_doubt = |seen: &Offset| revisions.undone_by(tied, *seen).next().is_some();
        Ok(self.state.task(case.number)?.seen_through.filter(is_in_doubt))
    }

    /// Whether the amendment would undo a change of this offer that came after its message.
    pub(super) async fn is_outdated(
        &self,
        case: &Case,
        owner: &Holder,
        amendment: Amendment,
        offer: &OfferStatus,
    ) -> Result<bool, GatewayError> {
        let changes_nothing = amendment.is_met_by(offer.controls, offer.settle_by);
        if changes_nothing || offer.state.is_final() || offer.controls.revision == 0 {
            return Ok(false);
        }
        let Some(seen_through) = self.seen_through(case).await? else { return Ok(false) };
        if self.revisions(case, owner)?.shown.is_none_or(|it| it.0 < offer.controls.revision) {
            self.state.wait_until(|it| offer.offset <= it.offset).await?;
        }
        Ok(self.revisions(case, owner)?.would_undo(
            amendment,
            seen_through,
            offer.controls.revision,
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_node_judges_a_revision_whose_making_the_stream_has_not_shown() {
        let release = Amendment { hold: Some(false), ..Amendment::NONE };
        let held_at = |revision| Controls { revision, is_held: true, ..Controls::default() };
        let mut revisions = Revisions::default();
        revisions.show(held_at(1), Offset(20));
        assert!(!revisions.would_undo(release, Offset(10), 1));
        assert_eq!(Vec::from_iter(revisions.undone_by(release, Offset(10))), [1]);
        revisions.add_own(2);
        revisions.show(held_at(2), Offset(30));
        assert!(revisions.would_undo(release, Offset(10), 2));
        revisions.show(held_at(3), Offset(40));
        assert!(revisions.would_undo(release, Offset(35), 3));
    }
}
