//! Opening, freezing, closing and listing accounts.

use api::{try_convert_all, v1};
use futures::stream::{self, BoxStream, StreamExt};
use ledger::{
    AccountChange, AccountName, AccountSetting, AccountState, AccountStatus, Code, Instrument,
    Offset, Party, Problem,
};

use crate::client::rpc;
use crate::doubt::Doubt;
use crate::{AsOf, Client, new_change_id};

const PAGE_SIZE: u32 = 10_000;
const REOPENED_AT_ONCE: usize = 32;

pub type AccountPages = BoxStream<'static, Result<AsOf<Vec<AccountStatus>>, Problem>>;

impl Client {
    /// The state holds for every trade that is sequenced after the offset returned. One call takes effect at most once.
    /// An opening fails with [`IdConflict`](ledger::Code::IdConflict) if the account is frozen or closed while it is on its way.
    pub async fn set_account(&self, setting: &AccountSetting) -> Result<Offset, Problem> {
        let set = |as_of| self.set_account_as_of(as_of, setting);
        match setting.state {
            AccountState::Open => self.as_of_now(false, set).await,
            AccountState::Frozen | AccountState::Closed => set(Offset::ZERO).await,
        }
    }

    /// The same, for an opening that was decided on [a listing](Self::accounts) with this offset. With
    /// [`Offset::ZERO`], it opens a new account, and never lifts a freeze.
    pub async fn set_account_as_of(
        &self,
        as_of: Offset,
        setting: &AccountSetting,
    ) -> Result<Offset, Problem> {
        let request =
            v1::SetAccountRequest { change_id: new_change_id(), as_of: as_of.0, ..setting.into() };
        let doubt = Doubt::default();
        match self.change(request, &doubt, rpc!(set_account)).await {
            Ok(answer) => Ok(self.observe(answer.offset)),
            Err(last) => {
                Err(doubt.explain(last, "To be sure of the account's state, set it again."))
            }
        }
    }

    /// Opens all accounts and instruments of these parties that only a resumed log has frozen. Make their lost freezes
    /// again first. If it fails, call it again.
    pub async fn reopen(&self, parties: &[Party]) -> Result<Offset, Problem> {
        self.as_of_now(false, |as_of| self.reopen_as_of(as_of, parties)).await
    }

    async fn reopen_as_of(&self, as_of: Offset, parties: &[Party]) -> Result<Offset, Problem> {
        let mut openings = stream::iter(parties.to_vec())
            .map(|party| async move {
                self.set_account_as_of(as_of, &AccountSetting::reopening(party)).await
            })
            .buffer_unordered(REOPENED_AT_ONCE);
        let mut last = as_of;
        while let Some(offset) = openings.next().await {
            last = last.max(offset?);
        }
        Ok(last)
    }

    /// The node's parties for which the token may act. It fails if there is none.
    pub async fn parties_acted_for(&self) -> Result<Vec<Party>, Problem> {
        self.catch_up().await?;
        let answer = self.call(v1::GetAccessRequest::default(), rpc!(get_access)).await?;
        if answer.act.is_empty() {
            return Err(Problem::new(
                Code::PermissionDenied,
                "The token acts for no party of this node",
            ));
        }
        answer.act.iter().map(|it| it.parse()).collect()
    }

    /// One of a party's own accounts.
    pub async fn account(&self, name: &AccountName) -> Result<AsOf<AccountStatus>, Problem> {
        let request = v1::ListAccountsRequest {
            account: name.to_string(),
            ..self.accounts_request(&name.party)
        };
        let mut answer = self.call(request, rpc!(list_accounts)).await?;
        let value = answer.accounts.pop().unwrap_or_default().try_into()?;
        Ok(AsOf { offset: self.observe(answer.offset), value })
    }

    /// The party's main account, and every sub-account that it has ever opened. Each page is fetched when it is wanted.
    pub fn accounts(&self, party: &Party) -> AccountPages {
        self.account_pages(self.accounts_request(party))
    }

    /// The accounts, of any party, in which the issuer has frozen one of its instruments.
    pub fn accounts_frozen_by(&self, issuer: &Party) -> AccountPages {
        self.account_pages(v1::ListAccountsRequest {
            as_issuer: true,
            ..self.accounts_request(issuer)
        })
    }

    /// The issuer's instruments of which a resumed log has frozen all holdings.
    pub async fn instruments_frozen_by_resumption(
        &self,
        issuer: &Party,
    ) -> Result<Vec<Instrument>, Problem> {
        let request = v1::ListAccountsRequest {
            as_issuer: true,
            page_size: 1,
            ..self.accounts_request(issuer)
        };
        let answer = self.call(request, rpc!(list_accounts)).await?;
        answer.instruments_frozen_by_resumption.iter().map(|it| it.parse()).collect()
    }

    /// The oldest changes after that offset, to the party's accounts or by it as an issuer. The answer has all
    /// up to its own offset, from which the next call goes on.
    pub async fn account_changes(
        &self,
        party: &Party,
        after: Offset,
    ) -> Result<AsOf<Vec<AccountChange>>, Problem> {
        let (party, min_offset) = (party.to_string(), self.floor().unwrap_or_default().0);
        let request = v1::ListAccountChangesRequest {
            party,
            after: after.0,
            page_size: PAGE_SIZE,
            min_offset,
        };
        let answer = self.call(request, rpc!(list_account_changes)).await?;
        Ok(AsOf { offset: self.observe(answer.offset), value: try_convert_all(answer.changes)? })
    }

    fn accounts_request(&self, party: &Party) -> v1::ListAccountsRequest {
        let (party, min_offset) = (party.to_string(), self.floor().unwrap_or_default().0);
        v1::ListAccountsRequest { party, page_size: PAGE_SIZE, min_offset, ..Default::default() }
    }

    fn account_pages(&self, request: v1::ListAccountsRequest) -> AccountPages {
        let pages = stream::try_unfold(Some((self.clone(), request)), |next| async move {
            let Some((client, request)) = next else { return Ok(None) };
            let answer = client.call(request.clone(), rpc!(list_accounts)).await?;
            let page = AsOf {
                offset: client.observe(answer.offset),
                value: try_convert_all(answer.accounts)?,
            };
            let page_token = Some(answer.next_page_token).filter(|it| !it.is_empty());
            Ok(Some((
                page,
                page_token
                    .map(|page_token| (client, v1::ListAccountsRequest { page_token, ..request })),
            )))
        });
        pages.boxed()
    }
}
