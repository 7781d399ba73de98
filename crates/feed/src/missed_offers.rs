//! Fills in the offers that a feed of format 4 has passed over, since it knew of none.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt};
use ledger::{Code, OfferFilter, Offset, Party, Problem};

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
                        let is_gap = code == Code::HistoryPruned && {
                            let unchanged = self.offers_unchanged_since(party, earliest).await?;
                            patience.wait_for(database.lacks_offers(&unchanged, earliest)).await?
                        };
                        (Vec::new(), earliest, is_gap)
                    }
                    Err(problem) => return Err(problem.into()),
                };
            if is_gap {
                tracing::warn!(%through, "the node has pruned offers that an earlier feed had passed over");
            }
            patience.wait_for(database.fill_in_offers(rows, through.min(end), is_gap)).await?;
        }
        Ok(())
    }

    /// The numbers of the offers that the node lists, and of which its stream shows nothing after that offset.
    async fn offers_unchanged_since(
        &self,
        party: &Party,
        mut reached: Offset,
    ) -> Result<Vec<i64>, Problem> {
        let filter = OfferFilter { include_finished: true, ..OfferFilter::default() };
        let (mut pages, mut numbers, mut listed_at) =
            (self.client.offer_pages(party, &filter), BTreeSet::new(), reached);
        while let Some(page) = pages.try_next().await? {
            numbers.extend(page.value.iter().map(|it| it.number));
            listed_at = page.offset;
        }
        let mut batches = self.client.follow_offers(party, reached);
        while reached < listed_at && !numbers.is_empty() {
            match batches.next().await.expect("the stream ends only with a problem") {
                Ok(batch) => {
                    batch.offers.iter().for_each(|it| _ = numbers.remove(&it.number));
                    reached = batch.offset;
                }
                Err(Problem {
                    code: Code::HistoryPruned, earliest_offset: Some(later), ..
                }) => {
                    (batches, reached) = (self.client.follow_offers(party, later), later);
                }
                Err(problem) => return Err(problem),
            }
        }
        Ok(numbers.into_iter().map(u64::cast_signed).collect())
    }
}
