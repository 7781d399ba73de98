//! Granting, revoking and listing mandates.

use std::time::Duration;

use api::{convert_all, try_convert_all, v1};
use ledger::{Code, Mandate, MandateStatus, Offset, Party, Problem, Revocation};

use crate::client::rpc;
use crate::doubt::Doubt;
use crate::{AsOf, Client, new_change_id};

/// How long after a call begins its change can still take effect.
const CHANGE_LIFETIME: Duration = Duration::from_secs(10);

impl Client {
    /// Grants, replaces or revokes. The change holds for every trade that is sequenced after the
    /// offset returned. At most [`ledger::MAX_MANDATE_CHANGES`] pairs are named in one call.
    ///
    /// One call takes effect at most once, and not later than ten seconds after it began. It fails with
    /// [`IdConflict`](Code::IdConflict) if a mandate that it grants is changed or revoked in that time.
    pub async fn set_mandates(
        &self,
        grantor: &Party,
        grant: &[Mandate],
        revoke: &[Revocation],
    ) -> Result<Offset, Problem> {
        self.set_mandates_as_of(None, grantor, grant, revoke).await
    }

    /// Grants these as if they had been revoked first, so that their totals count from zero.
    pub async fn renew_mandates(
        &self,
        grantor: &Party,
        grant: &[Mandate],
    ) -> Result<Offset, Problem> {
        self.set_mandates(grantor, grant, &Vec::from_iter(grant.iter().map(Mandate::revocation)))
            .await
    }

    /// The same as [`Self::set_mandates`], for grants that were decided on [a listing](Self::mandates) with this offset. Any later change of
    /// those mandates is a conflict.
    pub async fn set_mandates_as_of(
        &self,
        as_of: Option<Offset>,
        grantor: &Party,
        grant: &[Mandate],
        revoke: &[Revocation],
    ) -> Result<Offset, Problem> {
        // In the API, naming no rights stands for two of them.
        if grant.iter().any(|mandate| mandate.terms.rights.is_empty()) {
            return Err(Problem::new(Code::InvalidRequest, "A mandate needs at least one right"));
        }
        let id = new_change_id();
        let change = |as_of| self.change_mandates((&id, as_of), grantor, grant, revoke);
        match as_of {
            None if !grant.is_empty() => self.as_of_now(false, change).await,
            given => change(given.unwrap_or_default()).await,
        }
    }

    async fn change_mandates(
        &self,
        (id, as_of): (&str, Offset),
        grantor: &Party,
        grant: &[Mandate],
        revoke: &[Revocation],
    ) -> Result<Offset, Problem> {
        let expires_at = match self.now().await {
            // No quota may stop a revocation, so the node then chooses its expiry.
            Err(Problem { code: Code::QuotaExceeded, .. }) if grant.is_empty() => Offset::ZERO,
            now => now?.plus(CHANGE_LIFETIME),
        };
        let request = v1::SetMandatesRequest {
            grantor: grantor.to_string(),
            grant: convert_all(grant.iter().cloned()),
            revoke: convert_all(revoke.iter().cloned()),
            change_id: id.into(),
            as_of: as_of.0,
            renew: false,
            expires_at: expires_at.0,
        };
        let doubt = Doubt::default();
        match self.change(request, &doubt, rpc!(set_mandates)).await {
            Ok(answer) => Ok(self.observe(answer.offset)),
            // The expiry is ours, and the caller's next call gets a new one.
            Err(Problem { code: Code::Expired, message, .. }) => {
                self.shared.clock.forget_if(|_| true);
                Err(Problem { message, ..Code::Unavailable.into() })
            }
            Err(last) if expires_at == Offset::ZERO => {
                Err(doubt.explain(last, "To be sure of the revocation, make it again."))
            }
            Err(last) => {
                let subject = format_args!(
                    "The change has the id {id}, and its expiry is {expires_at}. To find out, list \
                     the mandates with that as the minimum offset."
                );
                Err(doubt.explain(last, subject))
            }
        }
    }

    /// What `grantor` has granted to one party, or to all, with what has been used of each total limit.
    pub async fn mandates(
        &self,
        grantor: &Party,
        grantee: Option<&Party>,
    ) -> Result<AsOf<Vec<MandateStatus>>, Problem> {
        self.list_mandates(grantor, grantee, false).await
    }

    /// What `grantor`, at any node, has granted to `issuer` for the instruments that it issues. Ask the issuer's node.
    pub async fn mandates_to_issuer(
        &self,
        grantor: &Party,
        issuer: &Party,
    ) -> Result<AsOf<Vec<MandateStatus>>, Problem> {
        self.list_mandates(grantor, Some(issuer), true).await
    }

    async fn list_mandates(
        &self,
        grantor: &Party,
        grantee: Option<&Party>,
        as_issuer: bool,
    ) -> Result<AsOf<Vec<MandateStatus>>, Problem> {
        let grantee = grantee.map(Party::to_string).unwrap_or_default();
        let min_offset = self.floor().unwrap_or_default().0;
        let request = v1::ListMandatesRequest {
            grantor: grantor.to_string(),
            grantee,
            min_offset,
            as_issuer,
            before_change: false,
        };
        let answer = self.call(request, rpc!(list_mandates)).await?;
        Ok(AsOf { offset: self.observe(answer.offset), value: try_convert_all(answer.mandates)? })
    }
}
