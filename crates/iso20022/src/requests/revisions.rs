//! Tells which changes of an offer the sender of a request cannot have seen.
//!
//! **Invariant: a release or a priority undoes no change that others made after its message had come.** It may wait in
//! the gateway for long, and behind the sender's own earlier requests, so the offer's last change alone cannot say.

use std::time::{Duration, SystemTime};

use client::Client;
use ledger::{Amendment, Controls, OfferStatus, Offset, Priority, Problem};
use serde::{Deserialize, Serialize};

use super::Case;
use crate::GatewayError;
use crate::directory::Holder;
use crate::session::Session;
use crate::state::Note;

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

    /// Whether the amendment would undo what others have done after that offset.
    fn would_undo(&self, amendment: Amendment, seen_through: Offset) -> bool {
        let mut later = self.foreign.iter().filter(|it| seen_through < it.1);
        later.any(|(.., sets_priority)| *sets_priority || amendment.hold == Some(false))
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

    /// Whether the amendment would undo a change of this offer that came after its message.
    pub(super) async fn is_outdated(
        &self,
        case: &Case,
        owner: &Holder,
        amendment: Amendment,
        offer: &OfferStatus,
    ) -> Result<bool, GatewayError> {
        let changes_nothing = amendment.is_met_by(offer.controls, offer.settle_by);
        let Some(seen_through) = case.task.seen_through else { return Ok(false) };
        if changes_nothing || offer.state.is_final() || offer.controls.revision == 0 {
            return Ok(false);
        }
        let read = || {
            let note = self.state.note(&owner.party, &case.request.reference)?;
            Ok::<_, GatewayError>(note.map(|it: Note| it.revisions).unwrap_or_default())
        };
        if read()?.shown.is_none_or(|it| it.0 < offer.controls.revision) {
            self.state.wait_until(|it| offer.offset <= it.offset).await?;
        }
        Ok(read()?.would_undo(amendment, seen_through))
    }
}
