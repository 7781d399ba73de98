//! Goes on after history that the node has pruned, or that the ledger has given up, and says so.

use std::convert::Infallible;
use std::time::Duration;

use client::Subscription;
use ledger::{Code, Offset, Party, Problem};

use crate::GatewayError;
use crate::branch::Branch;
use crate::session::Session;
use crate::state::{Note, Tables};
use crate::write::answers::{receipt, retraction};
use crate::write::xml::time;
use crate::write::{MessageId, Outgoing};

/// No operator resumes a log sooner.
const SHORTEST_LOSS: Duration = Duration::from_secs(1);

/// History that is not reported, up to an offset.
#[derive(Clone, Copy)]
pub(super) enum Gap {
    Pruned(Offset),
    /// An earlier release may have reported it, under ids that no new state can give again.
    BeforeUpgrade(Offset),
}

impl Note {
    /// Takes back what followed `shared`. The next change of the offer shows which requests to cancel still stand.
    fn wind_back(&mut self, shared: Offset) {
        self.confirmed.retain(|it| it.0 <= shared);
        self.cancellations.extend(self.decided.extract_if(.., |it| shared < it.1));
        self.cancellations.iter_mut().for_each(|it| it.1 = it.1.min(shared));
        (self.changed_at, self.streamed, self.sent, self.is_void) = (shared, 0, 0, true);
    }
}

impl Tables<'_> {
    fn retract_after(&mut self, shared: Offset, void_at: Offset) -> Result<(), GatewayError> {
        for (party, reference, mut note) in self.notes_changed_after(shared)? {
            note.wind_back(shared);
            self.notes.put((party.as_str(), reference.as_str()), &note)?;
            let id = MessageId::new(void_at, format_args!("void {party} {reference}"), 0);
            let mut message =
                Outgoing::new(id, None, "NONREF", retraction(reference.as_str(), shared));
            message.to = Some(party);
            self.send(&message)?;
        }
        self.forget_answers_after(shared)?;
        for (party, _) in self.all_parties()?.into_iter().filter(|it| Some(shared) < it.1) {
            self.parties.put(party.as_str(), &Some(shared))?;
        }
        let place = &mut self.place;
        place.offset = shared.min(place.offset);
        place.begins_after = shared.min(place.begins_after);
        // The statements of a close in the lost time are void too, and are sent afresh.
        (place.stated_after, place.closed_date, place.closed_at) = (Some(place.offset), 0, None);
        place.retractions += 1;
        Ok(())
    }
}

impl Session {
    /// What the stream would say if the ledger has given up history that has been reported.
    pub fn abandonment(&self) -> Option<Problem> {
        let offset = self.state.place().offset;
        let hit = self.keys.abandoned.iter().filter(|it| it.contains(offset) || it.doubts(offset));
        Some(Problem::offset_abandoned(offset, hit.map(|it| it.shared_through).min()?))
    }

    /// Ends the session if the stream has leapt over a history that was given up since it began, as ids depend on those.
    pub(super) async fn check_branches(&self, through: Offset) -> Result<(), GatewayError> {
        let offset = self.state.place().offset;
        if through.since(offset) > SHORTEST_LOSS
            && self.persist(|| self.client.keys_without_names()).await?.abandoned
                != self.keys.abandoned
        {
            return Err(GatewayError::Moved(offset));
        }
        Ok(())
    }

    /// Moves the gateway's offset if the stream has ended at a gap that may be passed over.
    pub async fn pass_over(&self, ending: Problem) -> Result<Infallible, GatewayError> {
        let Problem { code, earliest_offset: Some(earliest), .. } = ending else {
            return Err(ending.into());
        };
        let place = self.state.place();
        let is_new = place.offset < place.doubted_through;
        match code {
            Code::HistoryPruned if is_new => self.skip(Gap::Pruned(earliest)).await?,
            Code::HistoryPruned if self.gateway.accepts_gaps => {
                let wanted = Subscription { offers: true, ..Subscription::default() };
                let party = self.gateway.party.as_ref();
                self.client.check_all_have_pruned(party, place.offset, wanted).await?;
                self.skip(Gap::Pruned(earliest)).await?
            }
            Code::OffsetAbandoned if self.gateway.accepts_gaps => {
                self.retract_after(earliest).await?
            }
            _ => return Err(ending.into()),
        }
        Err(GatewayError::Moved(earliest))
    }

    /// An admi.007 to each party, about the gateway's own place in the ledger's history.
    async fn notices(
        &self,
        parties: &[Party],
        at: Offset,
        status: &str,
        what: &str,
    ) -> Result<Vec<Outgoing>, Problem> {
        tracing::warn!("{what}");
        let mut notices = Vec::new();
        for party in parties {
            let id = MessageId::new(at, format_args!("{status} {party}"), 0);
            let document = receipt(&id, "NONREF", status, what);
            match self.holder(party).await {
                // The ledger may have given up the very change that added it.
                Err(Problem { code: Code::UnknownParty, .. }) => {}
                holder => notices.push(Outgoing::new(id, Some(&holder?), "NONREF", document)),
            }
        }
        Ok(notices)
    }

    pub(super) async fn notices_of_gap(
        &self,
        parties: &[Party],
        gap: Gap,
    ) -> Result<Vec<Outgoing>, Problem> {
        let what = match gap {
            Gap::Pruned(end) => format!(
                "The node has pruned its history up to {}, so some of that is not reported",
                time(end)
            ),
            Gap::BeforeUpgrade(end) => format!(
                "The ledger ran under an earlier format up to {}, so nothing from before that is reported",
                time(end)
            ),
        };
        self.notices(parties, self.now().await?, "GAPS", &what).await
    }

    pub(super) async fn skip_earlier_formats(&self) -> Result<(), GatewayError> {
        match self.state.place() {
            place if place.offset < place.begins_after => {
                self.skip(Gap::BeforeUpgrade(place.begins_after)).await
            }
            _ => Ok(()),
        }
    }

    async fn skip(&self, gap: Gap) -> Result<(), GatewayError> {
        let (Gap::Pruned(end) | Gap::BeforeUpgrade(end)) = gap;
        let notices = self.notices_of_gap(&self.parties().await?, gap).await?;
        let skip = self.state.change(move |tables| {
            tables.place.offset = end;
            notices.iter().try_for_each(|it| tables.send(it))
        });
        skip.await
    }

    async fn retract_after(&self, shared: Offset) -> Result<(), GatewayError> {
        let what = format!(
            "The ledger has given up its history after {}. What was reported of that is void",
            time(shared)
        );
        let mut told = self.state.change(|tables| tables.all_parties()).await?;
        told.retain(|_, reached| reached.is_none_or(|it| shared < it));
        told.extend(self.parties().await?.into_iter().map(|it| (it, None)));
        let keys = self.persist(|| self.client.keys_without_names()).await?;
        let void_at = Branch::at(&keys, self.state.place().offset).void_at();
        let notices =
            self.notices(&Vec::from_iter(told.into_keys()), void_at, "VOID", &what).await?;
        let retract = self.state.change(move |tables| {
            notices.iter().try_for_each(|it| tables.send(it))?;
            tables.retract_after(shared, void_at)
        });
        retract.await
    }
}
