//! Balances, contracts and their reconciliation.

use std::collections::BTreeSet;

use api::{ReadAt, try_convert_all, v1};
use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt};
use ledger::{
    AccountName, Balance, Code, Comparison, Contract, Instrument, Offset, Party, Problem,
    ReconciliationReport, TradeKey,
};

use crate::Client;
use crate::client::{authorization, rpc};

/// An answer, and the offset that it reflects: every commit up to there, and none after.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AsOf<T> {
    pub offset: Offset,
    pub value: T,
}

pub type BalancePages = BoxStream<'static, Result<AsOf<Vec<Balance>>, Problem>>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Access {
    pub read: BTreeSet<Party>,
    pub act: BTreeSet<Party>,
}

impl TryFrom<v1::GetAccessResponse> for Access {
    type Error = Problem;

    fn try_from(answer: v1::GetAccessResponse) -> Result<Self, Problem> {
        let parsed =
            |names: Vec<String>| names.iter().map(|it| it.parse()).collect::<Result<_, _>>();
        Ok(Self { read: parsed(answer.read)?, act: parsed(answer.act)? })
    }
}

/// Which holdings to read, and as of when.
#[derive(Clone, Debug)]
pub struct Holdings {
    pub party: Party,
    /// `None` means all.
    pub instrument: Option<Instrument>,
    /// Everybody's holdings of what `party` issues, rather than its own.
    pub as_issuer: bool,
    pub accounts: Accounts,
    pub at: ReadAt,
}

/// Which of its own accounts a party reads. An issuer is shown those of all holders.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Accounts {
    #[default]
    Main,
    Only(AccountName),
    All,
}

impl Accounts {
    pub fn include(&self, name: &AccountName) -> bool {
        match self {
            Self::Main => name.sub_account.is_none(),
            Self::Only(only) => only == name,
            Self::All => true,
        }
    }

    fn name(&self) -> String {
        if let Self::Only(name) = self { name.to_string() } else { String::new() }
    }
}

impl Holdings {
    /// Whether this account of the party's is among them.
    pub fn include(&self, account: &ledger::Account) -> bool {
        self.instrument.as_ref().is_none_or(|it| *it == account.instrument)
            && self.accounts.include(&account.name())
    }

    pub fn of(party: &Party) -> Self {
        let (party, accounts) = (party.clone(), Accounts::Main);
        Self { party, instrument: None, as_issuer: false, accounts, at: ReadAt::Latest }
    }

    pub fn in_accounts(self, accounts: Accounts) -> Self {
        Self { accounts, ..self }
    }

    pub fn issued_by(issuer: &Party) -> Self {
        Self { as_issuer: true, ..Self::of(issuer) }
    }

    pub fn only(self, instrument: &Instrument) -> Self {
        Self { instrument: Some(instrument.clone()), ..self }
    }

    pub fn at(self, at: ReadAt) -> Self {
        Self { at, ..self }
    }

    fn instrument_name(&self) -> String {
        self.instrument.as_ref().map(Instrument::to_string).unwrap_or_default()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ContractPage {
    /// The same for every page of one listing.
    pub offset: Offset,
    pub contracts: Vec<Contract>,
    /// `None` on the last page.
    pub next: Option<PageToken>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PageToken(Bytes);

impl Client {
    pub async fn balances(&self, holdings: &Holdings) -> Result<AsOf<Vec<Balance>>, Problem> {
        let answer = self.call(self.balances_request(holdings), rpc!(get_balances)).await?;
        Ok(AsOf { offset: self.observe(answer.offset), value: try_convert_all(answer.balances)? })
    }

    /// The same in pages, each fetched when it is wanted. All are as of one offset.
    /// After `OVERLOADED` or `QUOTA_EXCEEDED` the stream goes on, with the page that was refused.
    pub fn balance_pages(&self, holdings: &Holdings) -> BalancePages {
        self.pages_of(self.balances_request(holdings))
    }

    /// As [`balance_pages`](Self::balance_pages), with the accounts that have been emptied too.
    pub fn accounts_ever_used(&self, holdings: &Holdings) -> BalancePages {
        self.pages_of(v1::GetBalancesRequest {
            with_emptied: true,
            ..self.balances_request(holdings)
        })
    }

    /// The oldest of the party's undecided trades, each with the offset at which it was sequenced.
    pub async fn trades_in_flight(
        &self,
        party: &Party,
    ) -> Result<AsOf<Vec<(TradeKey, Offset)>>, Problem> {
        let request = v1::ListTradesInFlightRequest { party: party.to_string() };
        let ask = || self.call(request.clone(), rpc!(list_trades_in_flight));
        let answer = self.not_behind(ask, |it| it.offset).await?;
        let trades = answer.trades.into_iter().map(|it| {
            let key = TradeKey { submitter: it.submitter.parse()?, id: it.trade_id.parse()? };
            Ok((key, Offset(it.in_flight.unwrap_or_default().requested_at)))
        });
        let value = trades.collect::<Result<_, Problem>>()?;
        Ok(AsOf { offset: self.observe(answer.offset), value })
    }

    fn balances_request(&self, holdings: &Holdings) -> v1::GetBalancesRequest {
        v1::GetBalancesRequest {
            party: holdings.party.to_string(),
            instrument: holdings.instrument_name(),
            as_issuer: holdings.as_issuer,
            all_accounts: holdings.accounts == Accounts::All,
            account: holdings.accounts.name(),
            at: self.never_backwards(holdings.at).into(),
            ..Default::default()
        }
    }

    fn pages_of(&self, request: v1::GetBalancesRequest) -> BalancePages {
        let first = Some((self.clone(), v1::GetBalancesRequest { page_size: 10_000, ..request }));
        let pages = stream::unfold(first, |next| async move {
            let (client, request) = next?;
            Some(match client.balance_page(request.clone()).await {
                Ok((page, page_token)) => {
                    let has_more = !page_token.is_empty();
                    let next = v1::GetBalancesRequest { page_token, ..request };
                    (Ok(page), has_more.then_some((client, next)))
                }
                Err(problem) => {
                    let lacks_room = matches!(problem.code, Code::Overloaded | Code::QuotaExceeded);
                    (Err(problem), lacks_room.then_some((client, request)))
                }
            })
        });
        pages.boxed()
    }

    async fn balance_page(
        &self,
        request: v1::GetBalancesRequest,
    ) -> Result<(AsOf<Vec<Balance>>, Bytes), Problem> {
        let v1::GetBalancesResponse { offset, balances, next_page_token } =
            self.call(request, rpc!(get_balances)).await?;
        let value = try_convert_all(balances)?;
        Ok((AsOf { offset: self.observe(offset), value }, next_page_token))
    }

    /// How far the log had surely come when this was called, for a program that carries out
    /// changes later than it takes them. Through [`before_change`](Self::before_change) it waits for no other work.
    pub async fn offset_for_changes(&self) -> Result<Offset, Problem> {
        self.offset_before_change(self.is_before_change).await
    }

    /// Which of the node's parties the token may read, and for which it may act.
    pub async fn access(&self) -> Result<Access, Problem> {
        self.call(v1::GetAccessRequest::default(), rpc!(get_access)).await?.try_into()
    }

    /// The same for another token, such as one that a caller has shown to a service in front of the node.
    pub async fn access_of(&self, token: &str) -> Result<Access, Problem> {
        let header = authorization(token).map_err(|_| Code::Unauthenticated)?;
        let request = v1::GetAccessRequest { before_change: self.is_before_change };
        let answer = self.call(request, |mut stub, mut request| {
            request.metadata_mut().insert("authorization", header.clone());
            async move { stub.get_access(request).await }
        });
        answer.await?.try_into()
    }

    /// Every page of a listing, each fetched when it is wanted. `page_size` is at most 10,000.
    pub fn contracts(
        &self,
        holdings: &Holdings,
        page_size: u32,
    ) -> BoxStream<'static, Result<ContractPage, Problem>> {
        let first = Some((self.clone(), holdings.clone(), None));
        let pages = stream::try_unfold(first, move |next| async move {
            let Some((client, holdings, token)) = next else { return Ok(None) };
            let page = client.contract_page(&holdings, page_size, token).await?;
            let next = page.next.clone().map(|token| (client, holdings, Some(token)));
            Ok(Some((page, next)))
        });
        pages.boxed()
    }

    /// The first page of a listing, or the one that `token` names.
    pub async fn contract_page(
        &self,
        holdings: &Holdings,
        page_size: u32,
        token: Option<PageToken>,
    ) -> Result<ContractPage, Problem> {
        let request = v1::ListContractsRequest {
            party: holdings.party.to_string(),
            instrument: holdings.instrument_name(),
            as_issuer: holdings.as_issuer,
            all_accounts: holdings.accounts == Accounts::All,
            account: holdings.accounts.name(),
            at: self.never_backwards(holdings.at).into(),
            page_size,
            page_token: token.map(|token| token.0).unwrap_or_default(),
        };
        let answer = self.call(request, rpc!(list_contracts)).await?;
        Ok(ContractPage {
            offset: self.observe(answer.offset),
            contracts: try_convert_all(answer.contracts)?,
            next: Some(PageToken(answer.next_page_token)).filter(|token| !token.0.is_empty()),
        })
    }

    /// Says of all that `party` owns or issues how it last compared with the other node that stores
    /// it, or that it has not been compared. Each of a participant's replicas answers for its own disk.
    pub async fn reconciliation_report(
        &self,
        party: &Party,
    ) -> Result<ReconciliationReport, Problem> {
        let request = v1::GetReconciliationRequest { party: party.to_string() };
        self.call(request, rpc!(get_reconciliation)).await?.try_into()
    }

    /// Returns only the comparisons of the [report](Self::reconciliation_report), which may not cover every holding.
    pub async fn reconciliation(&self, party: &Party) -> Result<Vec<Comparison>, Problem> {
        Ok(self.reconciliation_report(party).await?.comparisons)
    }

    fn never_backwards(&self, at: ReadAt) -> ReadAt {
        match (at, self.floor()) {
            (ReadAt::Latest, Some(floor)) => ReadAt::AtLeast(floor),
            (ReadAt::AtLeast(offset), Some(floor)) => ReadAt::AtLeast(offset.max(floor)),
            _ => at,
        }
    }
}
