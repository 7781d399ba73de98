//! A party's statements for one business date, for each account that holds or moved something, a page at a time.
//!
//! A page's id follows from the period and its number. So a statement that a restart interrupts is sent again
//! under the same ids. Only the pending instructions are as of the present, and so are a new statement each time.

use std::collections::BTreeMap;
use std::convert::Infallible;

use client::{Accounts, ConsortiumKeys, Holdings, Show};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use jiff::civil::Date;
use ledger::{
    Calendar, Code, Instrument, InstrumentKind, OfferFilter, Offset, Party, Problem, SubAccount,
};

use crate::GatewayError;
use crate::branch::Branch;
use crate::directory::{Asset, Holder};
use crate::read::Unreadable;
use crate::session::{RETRY_AFTER, Session};
use crate::state::StatementOrder;
use crate::write::offers::Described;
use crate::write::statements::{Page, Period, Posting};
use crate::write::xml::Xml;
use crate::write::{Document, Outgoing};

const ENTRIES_PER_PAGE: usize = 1000;
const ORDERS_AT_ONCE: usize = 32;
const ACCOUNTS_AT_ONCE: usize = 256;
/// Once so many postings of sub-accounts have come, their pages are sent, full or not.
const MAX_WAITING: usize = 100_000;

/// One attempt at a party's statements.
struct Run<'a> {
    session: &'a Session,
    /// With its main account.
    owner: Holder,
    period: Period,
    asked_at: Offset,
    keys: ConsortiumKeys,
    is_repeat: bool,
}

/// The entries of one statement that have not been sent.
struct Pages<'a, T> {
    run: &'a Run<'a>,
    owner: Holder,
    name: String,
    at: Offset,
    sent: u32,
    entries: Vec<T>,
    #[expect(clippy::type_complexity, reason = "It has this one use.")]
    write: Box<dyn FnMut(&Page, &[T]) -> Document + 'a>,
}

impl<T> Pages<'_, T> {
    async fn add(&mut self, entry: T) -> Result<(), GatewayError> {
        if self.entries.len() == ENTRIES_PER_PAGE {
            self.send(false).await?;
        }
        self.entries.push(entry);
        Ok(())
    }

    async fn send(&mut self, is_last: bool) -> Result<(), GatewayError> {
        let &Run { session, period, asked_at, ref keys, is_repeat, .. } = self.run;
        let (owner, branch) = (&self.owner, Branch::at(keys, period.closing).count());
        let id = |number| {
            Branch::at(keys, self.at).id(
                self.at,
                format_args!("{} {} {asked_at}{}", self.name, owner.name(), "+".repeat(branch)),
                number,
            )
        };
        let number = self.sent + 1;
        let page = Page { owner, statement: id(0), id: id(number), number, is_last, period };
        let document = (self.write)(&page, &std::mem::take(&mut self.entries));
        let mut message = Outgoing::new(page.id, Some(owner), &page.statement.text, document);
        (message.is_possible_duplicate, self.sent) = (is_repeat, number);
        session.state.change(move |tables| tables.send(&message)).await
    }
}

/// A value for each account, by its own name. The main account has none.
type ByAccount<T> = BTreeMap<Option<SubAccount>, T>;

/// One account's statements of movements.
struct Movements<'a> {
    cash: BTreeMap<Instrument, Pages<'a, Posting>>,
    securities: Pages<'a, Posting>,
}

impl Movements<'_> {
    async fn send(&mut self, is_last: bool) -> Result<(), GatewayError> {
        for pages in self.cash.values_mut().chain([&mut self.securities]) {
            if is_last || !pages.entries.is_empty() {
                pages.send(is_last).await?;
            }
        }
        Ok(())
    }
}

/// The state syncs the pages of many accounts together.
async fn send_all(
    sends: impl Iterator<Item = impl Future<Output = Result<(), GatewayError>>>,
) -> Result<(), GatewayError> {
    stream::iter(sends).buffer_unordered(ACCOUNTS_AT_ONCE).try_collect().await
}

impl<'a> Run<'a> {
    fn pages<T>(
        &'a self,
        account: &Option<SubAccount>,
        name: &str,
        write: impl FnMut(&Page, &[T]) -> Document + 'a,
    ) -> Pages<'a, T> {
        let (name, at, write) = (name.into(), self.period.closing, Box::new(write));
        let mut owner = self.owner.clone();
        owner.sub_account = account.clone();
        Pages { run: self, owner, name, at, sent: 0, entries: Vec::new(), write }
    }

    async fn balances(&self, at: Offset) -> Result<ByAccount<Vec<(Asset, u128)>>, Problem> {
        let holdings = Holdings::of(&self.owner.party).in_accounts(Accounts::All);
        let mut balances = ByAccount::<Vec<_>>::new();
        for (account, units) in self.session.client.balances_at(holdings, at).await? {
            let asset = self.session.asset(&account.instrument).await?;
            balances.entry(account.sub_account).or_default().push((asset, units));
        }
        Ok(balances)
    }

    fn cash_pages(
        &'a self,
        account: &Option<SubAccount>,
        currency: Asset,
        opening: u128,
    ) -> Pages<'a, Posting> {
        // A page may end between the debit and the credit of trades that fund each other, so this can be negative.
        let (mut balance, name) = (opening.cast_signed(), format!("cash {}", currency.instrument));
        self.pages(account, &name, move |page, entries: &[Posting]| {
            let signed = |it: &Posting| i128::from(it.units) * if it.is_credit { 1 } else { -1 };
            let before = balance;
            balance += entries.iter().map(signed).sum::<i128>();
            page.cash(&currency, before, entries, balance)
        })
    }

    fn movements(
        &'a self,
        account: &Option<SubAccount>,
        opening: Vec<(Asset, u128)>,
    ) -> Movements<'a> {
        let currencies = opening.into_iter().filter(|it| it.0.kind == InstrumentKind::Cash);
        let cash = currencies
            .map(|(it, units)| (it.instrument.clone(), self.cash_pages(account, it, units)));
        let securities = self.pages(account, "postings", |page, entries| page.postings(entries));
        Movements { cash: cash.collect(), securities }
    }

    /// Returns the main account, and all others that held or moved something.
    async fn send_movements(
        &'a self,
        calendar: &Calendar,
    ) -> Result<Vec<Option<SubAccount>>, GatewayError> {
        let (Period { opening, closing, .. }, party) = (self.period, &self.owner.party);
        let mut balances = self.balances(opening).await?;
        balances.entry(None).or_default();
        let mut accounts = ByAccount::from_iter(
            balances.into_iter().map(|(it, held)| (it.clone(), self.movements(&it, held))),
        );
        let after = self.session.client.offset_at(opening).await?;
        let (mut batches, mut reached) = (self.session.client.follow_offers(party, after), opening);
        let mut waiting = 0;
        while reached < closing {
            let batch = batches.try_next().await?.expect("the stream ends only with a problem");
            reached = batch.offset;
            let postings = self.session.postings(party, &batch, calendar).await?;
            for posting in postings.into_iter().filter(|it| opening < it.at && it.at <= closing) {
                if waiting == MAX_WAITING {
                    send_all(accounts.values_mut().skip(1).map(|it| it.send(false))).await?;
                    waiting = 0;
                }
                let (account, asset) = (&posting.owner.sub_account, &posting.asset);
                waiting += usize::from(account.is_some());
                let Movements { cash, securities } = accounts
                    .entry(account.clone())
                    .or_insert_with(|| self.movements(account, Vec::new()));
                let pages = match asset.kind == InstrumentKind::Cash {
                    true => cash
                        .entry(asset.instrument.clone())
                        .or_insert_with(|| self.cash_pages(account, asset.clone(), 0)),
                    false => securities,
                };
                pages.add(posting).await?;
            }
        }
        send_all(accounts.values_mut().map(|it| it.send(true))).await?;
        Ok(accounts.into_keys().collect())
    }

    async fn send_holdings(&'a self, accounts: &[Option<SubAccount>]) -> Result<(), GatewayError> {
        let balances = self.balances(self.period.closing).await?;
        let send = async |account| {
            let mut pages = self.pages(account, "holdings", |page, it| page.holdings(it));
            for balance in balances.get(account).into_iter().flatten() {
                if balance.0.kind != InstrumentKind::Cash {
                    pages.add(balance.clone()).await?;
                }
            }
            pages.send(true).await
        };
        send_all(accounts.iter().map(&send)).await
    }

    /// For these accounts, and for any other that has something pending.
    async fn send_pending(&'a self, accounts: &[Option<SubAccount>]) -> Result<(), GatewayError> {
        let (at, calendar) = (self.session.now().await?, self.session.calendar().await?);
        let new_pages = |account: &Option<SubAccount>| {
            let pages = self.pages(account, "pending", |page, offers: &[Described]| {
                let mut entries = Xml::default();
                offers.iter().for_each(|it| it.pending_entry(&mut entries));
                page.pending(&entries)
            });
            Pages { at, ..pages }
        };
        let mut all = ByAccount::from_iter(accounts.iter().map(|it| (it.clone(), new_pages(it))));
        let mut add = async |it: Described| {
            all.entry(it.own.sub_account.clone()).or_insert_with_key(new_pages).add(it).await
        };
        let mut listing =
            self.session.client.offer_pages(&self.owner.party, &OfferFilter::default());
        while let Some(page) = listing.try_next().await? {
            for offer in page.value.into_iter().filter(|it| it.reference.is_some()) {
                add(self.session.describe(offer, &calendar).await?).await?;
            }
        }
        let mut listing = self.session.client.instruction_pages(&self.owner.party, Show::Open);
        while let Some(page) = listing.try_next().await? {
            for instruction in page.value {
                for leg in self.session.pending_legs(instruction, &calendar).await? {
                    add(leg).await?;
                }
            }
        }
        send_all(all.values_mut().map(|it| it.send(true))).await
    }
}

impl Session {
    pub async fn keep_stating(&self) -> Result<Infallible, GatewayError> {
        let mut next = 0;
        loop {
            let mut sends = Vec::new();
            for (number, order) in self.state.orders(&mut next, ORDERS_AT_ONCE).await? {
                let asked_at = self.asked_at(number, &order).await?;
                sends.push(self.send_statements(number, order, asked_at));
            }
            try_join_all(sends).await?;
        }
    }

    /// It is stored before any page is sent, since their ids follow from it.
    async fn asked_at(&self, number: u64, order: &StatementOrder) -> Result<Offset, GatewayError> {
        if let Some(asked_at) = order.asked_at {
            return Ok(asked_at);
        }
        let asked_at = self.present().await?;
        let order = StatementOrder { asked_at: Some(asked_at), ..order.clone() };
        self.state.change(move |tables| tables.orders.put(number, &order).map(|()| asked_at)).await
    }

    async fn send_statements(
        &self,
        number: u64,
        order: StatementOrder,
        asked_at: Offset,
    ) -> Result<(), GatewayError> {
        let StatementOrder { party, date, .. } = &order;
        let mut is_repeat =
            number < self.first_new_order || asked_at < self.state.place().doubted_through;
        let problem = loop {
            match self.try_statements(party, date, asked_at, is_repeat).await {
                Ok(()) => {
                    return self.state.change(move |tables| tables.orders.remove(number)).await;
                }
                Err(GatewayError::Node(problem)) if problem.retryable() => {
                    is_repeat = true;
                    tokio::time::sleep(problem.retry_after.unwrap_or_default().max(RETRY_AFTER))
                        .await;
                }
                Err(GatewayError::Node(problem)) if !crate::is_own_trouble(&problem) => {
                    break problem;
                }
                Err(error) => return Err(error),
            }
        };
        let to = Some(party).filter(|_| problem.code != Code::UnknownParty);
        let why = Unreadable { id: None, why: problem.message };
        let refusal = self.refusal(to, &format!("{date}.statements"), why).await?;
        self.state
            .change(move |tables| tables.send(&refusal).and(tables.orders.remove(number)))
            .await
    }

    async fn try_statements(
        &self,
        party: &Party,
        date: &str,
        asked_at: Offset,
        is_repeat: bool,
    ) -> Result<(), GatewayError> {
        self.renew_names();
        let (owner, calendar) = (self.holder(party).await?, self.calendar().await?);
        let date = date.parse().ok().filter(|it: &Date| it.year() > 1970 && it.to_string() == date);
        let date = date
            .ok_or_else(|| Problem::new(Code::InvalidRequest, "Give a date such as 2027-03-01"))?;
        let (opening, closing, is_whole_day) =
            calendar.statement_period(date, self.client.founded_at().await?, asked_at)?;
        let period = Period { date, opening, closing, is_whole_day };
        let keys = self.client.keys_without_names().await?;
        let run = Run { session: self, owner, period, asked_at, keys, is_repeat };
        let accounts = run.send_movements(&calendar).await?;
        run.send_holdings(&accounts).await?;
        run.send_pending(&accounts).await
    }
}
