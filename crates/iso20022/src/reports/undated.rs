//! Finds the open allegements without a date that an earlier state or release has reported.

use jiff::civil::Date;
use ledger::{Calendar, InstructionState, OfferFilter, OfferStatus, Offset, Party, Problem};

use crate::GatewayError;
use crate::session::Session;

impl Session {
    /// A listing does not say when each was alleged, but it can be asked for those of one date.
    pub(super) async fn note_older_undated(&self) -> Result<(), GatewayError> {
        let place = self.state.place();
        if place.has_older_undated {
            return Ok(());
        }
        let (calendar, mut found) = (self.calendar().await?, Vec::new());
        for party in self.parties().await? {
            let mut last = place.offset.max(place.doubted_through);
            while last > Offset::ZERO && !self.undated(&party, Offset::ZERO, last).await?.is_empty()
            {
                let (date, first) = date_and_its_start(&calendar, last);
                let of_date = self.undated(&party, first, last).await?;
                found.extend(of_date.into_iter().map(|it| (it, date, first)));
                last = Offset(first.0.saturating_sub(1));
            }
        }
        let note = self.state.change(move |tables| {
            tables.place.has_older_undated = true;
            found
                .iter()
                .try_for_each(|(it, date, since)| tables.note_older_allegement(it, *date, *since))
        });
        note.await
    }

    async fn undated(
        &self,
        party: &Party,
        first: Offset,
        last: Offset,
    ) -> Result<Vec<OfferStatus>, Problem> {
        let filter = OfferFilter {
            state: Some(InstructionState::Alleged),
            due_from: Some(first),
            due_before: Some(Offset(last.0 + 1)),
            ..OfferFilter::default()
        };
        let mut alleged = self.persist(|| self.client.offers(party, &filter)).await?.value;
        alleged.retain(|it| it.controls.settle_from.is_none());
        Ok(alleged)
    }
}

fn date_and_its_start(calendar: &Calendar, at: Offset) -> (Date, Offset) {
    let (date, mut earlier, mut first) = (calendar.date_at(at), 0, at.0);
    while earlier + 1 < first {
        let middle = u64::midpoint(earlier, first);
        if calendar.date_at(Offset(middle)) == date { first = middle } else { earlier = middle }
    }
    (date, Offset(first))
}
