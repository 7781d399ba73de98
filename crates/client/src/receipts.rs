//! Finality receipts. [`Receipt::verify`] needs no client, and no network.

use api::v1;
use ledger::{Offset, Problem};
use seal::{ConsortiumKeys, Receipt};

use crate::client::rpc;
use crate::{Client, TradeQuery};

impl Client {
    /// Proof that the party's legs of a trade committed. Ask while the node still has its history.
    pub async fn receipt(&self, query: &TradeQuery) -> Result<Receipt, Problem> {
        let request = v1::GetReceiptRequest {
            party: query.party.to_string(),
            submitter: query.key.submitter.to_string(),
            trade_id: query.key.id.to_string(),
            min_offset: query.min_offset.max(self.floor()).unwrap_or_default().0,
        };
        self.call(request, rpc!(get_receipt)).await?.try_into()
    }

    /// Take them from a node that you trust, and not from whoever shows you a receipt.
    pub async fn public_keys(&self) -> Result<ConsortiumKeys, Problem> {
        self.call(v1::GetPublicKeysRequest::default(), rpc!(get_public_keys)).await?.try_into()
    }

    /// The offset at which the ledger was founded, which tells it from any other.
    pub async fn founded_at(&self) -> Result<Offset, Problem> {
        let request = v1::GetPublicKeysRequest { without_names: true };
        let keys = ConsortiumKeys::try_from(self.call(request, rpc!(get_public_keys)).await?)?;
        Ok(keys.eras.into_keys().next().unwrap_or_default())
    }
}
