//! Fills in what a feed that was older than its node has passed over.
//!
//! One of format 4 knew of no offers. One of format 6 knew of no accounts, no events, and neither in offers and trades.

use std::collections::BTreeSet;

use client::UpdateBatch;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use ledger::{AccountChange, Code, Offset, Party, Problem};
use serde_json::Value;

use crate::database::Database;
use crate::offers::offer_rows;
use crate::patience::Patience;
use crate::rows::account_row;
use crate::{CONCURRENT_BATCHES, FeedError, Source, WANTED};

/// A stretch of a party's changes of offers.
struct Stretch {
    rows: Vec<Value>,
    through: Offset,
    is_pruned: bool,
}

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
            // An offer that was alleged and withdrawn leaves no trace, so nothing can vouch for pruned time.
            let Stretch { rows, through, is_pruned } =
                self.next_offers(party, &mut batches, (database.offers_offset(), end)).await?;
            patience.wait_for(database.fill_in_offers(rows, through, is_pruned)).await?;
        }
        Ok(())
    }

    /// Each step may be repeated, and only the last notes that the work is done.
    pub(crate) async fn fill_in_holes(
        &self,
        database: &mut Database,
        patience: &mut Patience,
    ) -> Result<(), FeedError> {
        let Some(after) = database.unchecked_after() else { return Ok(()) };
        let span = (after, database.offset());
        // With this answer the node has caught up, so it knows all that its twin has fed.
        let upgraded_at = self.persist(|| self.client.upgraded_at()).await?;
        // The ledger may have given up the change that added a party, whose rows the stream will then take back.
        let readable = self.persist(|| self.client.access()).await?.read;
        let parties: BTreeSet<_> = match self.party {
            Some(only) => [only.clone()].into(),
            None => database.parties().intersection(&readable).cloned().collect(),
        };
        self.fill_in_account_changes(&parties, span, database, patience).await?;
        let holes =
            patience.wait_for(database.offers_without_accounts(after.max(upgraded_at))).await?;
        for (party, first, last) in holes.iter().filter(|it| parties.contains(&it.0)) {
            self.fill_in_accounts_of_offers(party, (*first, *last), database, patience).await?;
        }
        let events = self.event_changes(parties.first(), span).await?;
        let size = parties.len() * events.count_after(after);
        patience.wait_for_rows(size, database.finish_check(&events, after)).await
    }

    /// The pages of those that follow `after`, up to `through`.
    pub(crate) fn account_changes(
        &self,
        party: &Party,
        (after, through): (Offset, Offset),
    ) -> impl Stream<Item = Result<Vec<AccountChange>, Problem>> {
        stream::try_unfold(after, move |reached| async move {
            if reached >= through {
                return Ok(None);
            }
            let mut page = self.persist(|| self.client.account_changes(party, reached)).await?;
            page.value.retain(|it| it.offset <= through);
            Ok(Some((page.value, page.offset)))
        })
    }

    async fn fill_in_account_changes(
        &self,
        parties: &BTreeSet<Party>,
        span: (Offset, Offset),
        database: &mut Database,
        patience: &mut Patience,
    ) -> Result<(), FeedError> {
        let pages = stream::iter(parties).flat_map_unordered(CONCURRENT_BATCHES, |party| {
            Box::pin(self.account_changes(party, span).map_ok(move |page| (party, page)))
        });
        let mut pages = std::pin::pin!(pages);
        while let Some((party, page)) = pages.try_next().await? {
            if !page.is_empty() {
                let rows = page.iter().map(account_row).map(|mut row| {
                    row["party"] = party.as_str().into();
                    row
                });
                patience.wait_for(database.fill_in_account_changes(rows.collect())).await?;
            }
        }
        Ok(())
    }

    async fn fill_in_accounts_of_offers(
        &self,
        party: &Party,
        (first, last): (Offset, Offset),
        database: &mut Database,
        patience: &mut Patience,
    ) -> Result<(), FeedError> {
        let mut reached = Offset(first.0 - 1);
        let mut batches = self.client.follow_offers(party, reached);
        while reached < last {
            let Stretch { rows, through, is_pruned } =
                self.next_offers(party, &mut batches, (reached, last)).await?;
            if is_pruned {
                patience
                    .wait_for(database.lose_accounts_of_offers(party, (first, through)))
                    .await?;
            } else if !rows.is_empty() {
                patience.wait_for(database.fill_in_accounts_of_offers(party, rows)).await?;
            }
            reached = through;
        }
        Ok(())
    }

    /// What `batches` has next, once it has `reached` an offset. It goes on where the node says that it can.
    async fn next_offers(
        &self,
        party: &Party,
        batches: &mut BoxStream<'static, Result<UpdateBatch, Problem>>,
        (reached, end): (Offset, Offset),
    ) -> Result<Stretch, Problem> {
        match batches.next().await.expect("the stream ends only with a problem") {
            Ok(mut batch) => {
                batch.offers.retain(|it| it.offset <= end);
                let rows = offer_rows(&batch.offers).collect();
                Ok(Stretch { rows, through: batch.offset.min(end), is_pruned: false })
            }
            Err(Problem { code, earliest_offset: Some(earliest), .. }) => {
                let is_pruned = code == Code::HistoryPruned;
                if is_pruned {
                    self.client.check_all_have_pruned(Some(party), reached, WANTED).await?;
                    tracing::warn!(%party, through = %earliest, "the node has pruned a time whose offers an earlier feed may have passed over");
                }
                *batches = self.client.follow_offers(party, earliest);
                Ok(Stretch { rows: Vec::new(), through: earliest.min(end), is_pruned })
            }
            Err(problem) => Err(problem),
        }
    }
}
