//! Finality receipts. [`Receipt::verify`] needs no client, and no network.

use api::v1;
use ledger::{Offset, Problem};
use seal::{ConsortiumKeys, Receipt};

use crate::client::rpc;
use crate::{Client, TradeQuery};

impl Client {
    /// Proof that the party's legs of a trade committed. Ask while the node still has its history.
    pub async fn receipt(&self, query: &TradeQuery) -> Result<Receipt, Problem> {
        self.unchecked_receipt(query).await?.try_into()
    }

    /// [The receipt](Self::receipt) as the node wrote it, in a version that every program of the format in force takes.
    pub async fn receipt_to_keep(&self, query: &TradeQuery) -> Result<v1::Receipt, Problem> {
        let message = self.unchecked_receipt(query).await?;
        Receipt::try_from(message.clone()).map(|_| message)
    }

    async fn unchecked_receipt(&self, query: &TradeQuery) -> Result<v1::Receipt, Problem> {
        let request = v1::GetReceiptRequest {
            party: query.party.to_string(),
            submitter: query.key.submitter.to_string(),
            trade_id: query.key.id.to_string(),
            min_offset: query.min_offset.max(self.floor()).unwrap_or_default().0,
        };
        self.call(request, rpc!(get_receipt)).await
    }

    /// Take them from a node that you trust, and not from whoever shows you a receipt.
    pub async fn public_keys(&self) -> Result<ConsortiumKeys, Problem> {
        self.call(v1::GetPublicKeysRequest::default(), rpc!(get_public_keys)).await?.try_into()
    }

    /// [The keys](Self::public_keys) with an empty directory, as the node has them at present.
    pub async fn keys_without_names(&self) -> Result<ConsortiumKeys, Problem> {
        let request = v1::GetPublicKeysRequest { without_names: true };
        self.call(request, rpc!(get_public_keys)).await?.try_into()
    }

    /// The offset at which the ledger was founded, which tells it from any other.
    pub async fn founded_at(&self) -> Result<Offset, Problem> {
        Ok(self.keys_without_names().await?.eras.into_keys().next().unwrap_or_default())
    }
}
