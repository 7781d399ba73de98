//! Granting, revoking and listing mandates.

use api::{convert_all, try_convert_all, v1};
use ledger::{Mandate, Offset, Party, Problem, Revocation};

use crate::client::rpc;
use crate::{AsOf, Client};

impl Client {
    /// Grants, replaces or revokes. The change holds for every trade that is sequenced after the
    /// offset returned. At most [`ledger::MAX_MANDATE_CHANGES`] pairs change in one call.
    pub async fn set_mandates(
        &self,
        grantor: &Party,
        grant: &[Mandate],
        revoke: &[Revocation],
    ) -> Result<Offset, Problem> {
        let request = v1::SetMandatesRequest {
            grantor: grantor.to_string(),
            grant: convert_all(grant.iter().cloned()),
            revoke: convert_all(revoke.iter().cloned()),
        };
        Ok(self.observe(self.call(request, rpc!(set_mandates)).await?.offset))
    }

    /// What `grantor` has granted to one party, or to all.
    pub async fn mandates(
        &self,
        grantor: &Party,
        grantee: Option<&Party>,
    ) -> Result<AsOf<Vec<Mandate>>, Problem> {
        let grantee = grantee.map(Party::to_string).unwrap_or_default();
        let request = v1::ListMandatesRequest { grantor: grantor.to_string(), grantee };
        let answer = self.call(request, rpc!(list_mandates)).await?;
        Ok(AsOf { offset: self.observe(answer.offset), value: try_convert_all(answer.mandates)? })
    }
}
