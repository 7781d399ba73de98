//! Fills in the offers that a feed of format 4 has passed over, since it knew of none.

use futures::StreamExt;
use ledger::{Code, Party, Problem};

use crate::database::Database;
use crate::offers::offer_rows;
use crate::patience::Patience;
use crate::{FeedError, Source};

impl Source<'_> {
    pub(crate) async fn fill_in_offers(
        &self,
        party: &Party,
        database: &mut Database,
        patience: &mut Patience,
    ) -> Result<(), FeedError> {
        let (mut batches, end) =
            (self.client.follow_offers(party, database.offers_offset()), database.offset());
        while database.offers_offset() < end {
            let (rows, through, is_gap) =
                match batches.next().await.expect("the stream ends only with a problem") {
                    Ok(mut batch) => {
                        batch.offers.retain(|it| it.offset <= end);
                        (offer_rows(&batch.offers).collect(), batch.offset, false)
                    }
                    Err(Problem { code, earliest_offset: Some(earliest), .. }) => {
                        batches = self.client.follow_offers(party, earliest);
                        // An offer that was alleged and withdrawn leaves no trace, so nothing can vouch for pruned time.
                        (Vec::new(), earliest, code == Code::HistoryPruned)
                    }
                    Err(problem) => return Err(problem.into()),
                };
            if is_gap {
                tracing::warn!(%through, "the node has pruned a time whose offers an earlier feed may have passed over");
            }
            patience.wait_for(database.fill_in_offers(rows, through.min(end), is_gap)).await?;
        }
        Ok(())
    }
}
