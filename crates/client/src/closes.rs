//! How things stood at a time, such as a close, in the history that the ledger has kept.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use ledger::{Account, Offset, Outcome, Problem};

use crate::{Client, Holdings, ReadAt};

impl Client {
    /// The latest offset up to that time from which a client may read or follow. The ledger stood still in any
    /// time that it has given up. But among offsets that are in doubt, commits may lie between the two.
    pub async fn offset_at(&self, time: Offset) -> Result<Offset, Problem> {
        Ok(self.last_shared(time).await?.0)
    }

    /// Also returns whether any offset in between is in doubt.
    async fn last_shared(&self, time: Offset) -> Result<(Offset, bool), Problem> {
        let abandoned = self.keys_without_names().await?.abandoned;
        let (mut offset, mut is_in_doubt) = (time, false);
        while let Some(range) = abandoned.iter().find(|it| it.contains(offset) || it.doubts(offset))
        {
            is_in_doubt |= abandoned.iter().any(|it| it.doubts(offset));
            offset = range.after;
        }
        Ok((offset, is_in_doubt))
    }

    /// What the party's own accounts held at that time, lots included.
    pub async fn balances_at(
        &self,
        holdings: Holdings,
        time: Offset,
    ) -> Result<BTreeMap<Account, u128>, Problem> {
        let (mut reached, is_in_doubt) = self.last_shared(time).await?;
        let holdings = Holdings { as_issuer: false, ..holdings.at(ReadAt::Exactly(reached)) };
        let (mut pages, mut balances) = (self.balance_pages(&holdings), BTreeMap::new());
        while let Some(page) = pages.try_next().await? {
            for it in page.value {
                let units = u128::from(it.amount) + u128::from(it.amount_in_lots);
                balances.insert(Account::named(it.owner, it.instrument), units);
            }
        }
        let mut batches = self.follow(&holdings.party, reached);
        while is_in_doubt && reached < time {
            let batch = batches.try_next().await?.expect("the stream ends only with a problem");
            reached = batch.offset;
            let commits = batch
                .updates
                .iter()
                .filter(|it| it.offset <= time && it.outcome == Outcome::Committed);
            for leg in commits.flat_map(|it| &it.legs) {
                for (is_credit, name, _) in leg.postings_of(&holdings.party) {
                    // A debit may come before the credit that funds it.
                    let units = i128::from(leg.amount.get()) * if is_credit { 1 } else { -1 };
                    let account = Account::named(name, leg.instrument.clone());
                    let balance = balances.entry(account).or_default();
                    *balance = u128::wrapping_add_signed(*balance, units);
                }
            }
        }
        balances.retain(|account, units| *units > 0 && holdings.include(account));
        Ok(balances)
    }
}
