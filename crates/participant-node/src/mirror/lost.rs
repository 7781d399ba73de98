//! When offers and instructions were held or cancelled in histories that were given up. The resumed log has only
//! later repetitions of that, and none for an offer that was lost too.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledger::{Offset, Party, Reference, TradeKey};
use store::StoreError;
use stream::Abandoned;

use super::Mirror;

#[derive(Default)]
pub struct Lost {
    /// For how many abandoned histories they were gathered, and whether with the object store's copies.
    basis: (usize, bool),
    /// When each was last held or cancelled.
    pub withheld_offers: BTreeMap<(Party, Reference), Offset>,
    pub cancelled_offers: BTreeMap<(Party, Reference), Vec<Offset>>,
    pub cancelled_instructions: BTreeMap<(Party, TradeKey), Vec<Offset>>,
}

impl Mirror {
    pub async fn lost(&self, abandoned: &[Abandoned]) -> Result<Arc<Lost>, StoreError> {
        let (mut known, found) = (self.lost.lock().await, self.found.get());
        let basis = (abandoned.len(), found.is_some());
        if !abandoned.is_empty() && known.basis != basis {
            let journal = self.journal.clone();
            let reading = tokio::task::spawn_blocking(move || journal.lock().read_all());
            let (_, mut all) =
                reading.await.map_err(|error| StoreError::Unavailable(error.to_string()))??;
            all.extend(found.iter().flat_map(|it| &it.retractions).cloned());
            all.retain(|it| {
                abandoned.iter().any(|range| range.contains(it.at) || range.doubts(it.at))
            });
            let mut lost = Lost { basis, ..Lost::default() };
            for it in all {
                lost.withheld_offers.extend(it.withheld_offer().zip(Some(it.at)));
                if let Some(offer) = it.cancelled_offer() {
                    lost.cancelled_offers.entry(offer).or_default().push(it.at);
                }
                if let Some(case) = it.cancelled_instruction() {
                    lost.cancelled_instructions.entry(case).or_default().push(it.at);
                }
            }
            *known = lost.into();
        }
        Ok(known.clone())
    }
}
