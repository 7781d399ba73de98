//! One connection to the node, and all that runs on it.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use client::{Client, ConsortiumKeys, Holdings, Profile, ReadAt};
use futures::TryStreamExt;
use ledger::{AccountName, Calendar, Code, Event, EventKey, OfferStatus, Offset, Party, Problem};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::sync::watch;

use crate::branch::Branch;
use crate::directory::{Asset, Directory, Holder};
use crate::inbox::HeldInbox;
use crate::origin::Origin;
use crate::reports::FirstIssuers;
use crate::requests::Queue;
use crate::state::State;
use crate::write::offers::Described;
use crate::{Gateway, GatewayError};

pub const RETRY_AFTER: Duration = Duration::from_millis(250);
/// Beyond so many tasks that have not been begun, files stay in the inbox and calls are refused. A hold may be
/// among those files, so this is as many as memory allows.
pub const MAX_BACKLOG: u64 = 1 << 20;

const CACHED_EVENTS: usize = 1024;
const CACHED_PARTIES: usize = 16_384;

pub struct Session {
    pub gateway: Arc<Gateway>,
    pub state: State,
    pub client: Client,
    /// Callers' tokens are checked on a connection of their own, since a node slows one that shows bad tokens.
    pub token_checker: Client,
    pub directory: Directory,
    /// For what only shows names.
    directory_as_read: Directory,
    /// For holds and cancellations, which nothing may delay.
    pub directory_for_holds: Directory,
    /// They say what the ledger had given up when the session began.
    pub keys: ConsortiumKeys,
    /// Statements with lower numbers may have been begun by an earlier session.
    pub first_new_order: u64,
    /// How many tasks have been begun, by any session.
    pub begun: watch::Sender<u64>,
    pub queue: Mutex<Queue>,
    /// The parties that may have open offers.
    pub active: Mutex<BTreeSet<Party>>,
    /// The terms of events that have paid lately.
    pub events: Cache<EventKey, Event>,
    pub first_issuers: tokio::sync::Mutex<FirstIssuers>,
    /// Whether a party had ever opened one, when the node was asked.
    pub has_sub_accounts: Cache<Party, bool>,
    /// The node had read this far when the session began.
    pub opened_at: Offset,
    /// The parties that were served when the node was last asked.
    served: Mutex<BTreeSet<Party>>,
    is_delayed: AtomicBool,
}

impl Session {
    pub async fn open(
        gateway: &Arc<Gateway>,
        state: &State,
        profile: &Profile,
    ) -> Result<Self, GatewayError> {
        let client = Client::connect(profile).await?;
        // A hold may be in the inbox, so no quota must keep the gateway from starting.
        let urgent = client.before_change();
        urgent.catch_up().await?;
        let owner = match &gateway.party {
            Some(party) => party.to_string(),
            None => format!("*{}", client.participant().await?),
        };
        let identity = (client.founded_at().await?, blake3::hash(owner.as_bytes()).into());
        let present = client.offset().await?;
        let (history_begins, upgraded_at) = match state.place().identity {
            None => {
                (start_of_history(gateway, &client, identity.0).await?, urgent.upgraded_at().await?)
            }
            Some(_) => Default::default(),
        };
        let check = state.change(move |tables| {
            if tables.place.identity.is_none() {
                tables.place.stated_after = Some(history_begins.max(upgraded_at));
                (tables.place.begins_after, tables.place.events_checked) =
                    (upgraded_at, Offset::MAX);
                (tables.place.identity, tables.place.doubted_through) = (Some(identity), present);
            }
            Ok(tables.place.identity == Some(identity))
        });
        if !check.await? {
            return Err(GatewayError::Folder(
                "it belongs to another party or another ledger".into(),
            ));
        }
        Ok(Self {
            directory: Directory::new(client.clone(), gateway.accounts.clone()),
            directory_as_read: Directory::new(client.clone(), gateway.accounts.clone())
                .without_catching_up(),
            directory_for_holds: Directory::new(client.before_change(), gateway.accounts.clone())
                .without_catching_up(),
            keys: client.keys_without_names().await?,
            token_checker: Client::connect(profile).await?,
            client,
            gateway: gateway.clone(),
            state: state.clone(),
            first_new_order: state.place().next_order,
            queue: Mutex::default(),
            active: Mutex::default(),
            events: Cache::new(CACHED_EVENTS),
            first_issuers: Default::default(),
            has_sub_accounts: Cache::new(CACHED_PARTIES),
            opened_at: present,
            served: Mutex::default(),
            begun: watch::Sender::new(state.place().next_task),
            is_delayed: false.into(),
        })
    }

    pub async fn run(&self, inbox: HeldInbox) -> Result<Infallible, GatewayError> {
        tracing::info!(after = %self.state.place().offset, "the gateway is running");
        // No request may be answered from what the state remembers of a history that has been given up.
        if let Some(problem) = self.abandonment() {
            return self.pass_over(problem).await;
        }
        let Err(error) = tokio::select! {
            ending = self.keep_reporting() => match ending {
                Ok(problem) => return self.pass_over(problem).await,
                Err(error) => Err(error),
            },
            error = self.keep_reading_inbox(inbox) => error,
            error = self.keep_working() => error,
            error = self.keep_stating() => error,
            error = self.keep_reviewing() => error,
        };
        Err(match error {
            // A read has met an offset that has been given up. Only the stream can say whether that was reported.
            GatewayError::Node(Problem { code: Code::OffsetAbandoned, .. }) => {
                GatewayError::Moved(self.state.place().offset)
            }
            error => error,
        })
    }

    /// How many tasks have not been begun.
    pub fn backlog(&self) -> u64 {
        self.state.place().next_task.saturating_sub(*self.begun.borrow())
    }

    pub async fn wait_for_room(&self) {
        let mut begun = self.begun.subscribe();
        while self.backlog() >= MAX_BACKLOG {
            _ = begun.changed().await;
        }
    }

    /// Repeats a call until it has an answer, or a problem that no retry can cure.
    pub async fn persist<T, F>(&self, mut call: impl FnMut() -> F) -> Result<T, Problem>
    where
        F: Future<Output = Result<T, Problem>>,
    {
        let mut has_warned = false;
        loop {
            match call().await {
                Err(problem) if problem.retryable() => {
                    if !self.is_delayed.swap(true, Relaxed) {
                        tracing::warn!(why = %problem, "the gateway is delayed, and keeps trying");
                        has_warned = true;
                    }
                    tokio::time::sleep(problem.retry_after.unwrap_or_default().max(RETRY_AFTER))
                        .await;
                }
                answer => {
                    self.is_delayed.fetch_and(!has_warned, Relaxed);
                    return answer;
                }
            }
        }
    }

    pub async fn now(&self) -> Result<Offset, Problem> {
        self.persist(|| self.client.now()).await
    }

    /// An offset that follows all that was sequenced before the call.
    pub async fn present(&self) -> Result<Offset, Problem> {
        self.persist(|| self.client.catch_up()).await?;
        self.persist(|| self.client.offset()).await
    }

    pub fn renew_names(&self) {
        self.directory.renew();
        self.directory_as_read.renew();
        self.directory_for_holds.renew();
    }

    pub async fn calendar(&self) -> Result<Arc<Calendar>, Problem> {
        self.persist(|| self.directory.calendar()).await
    }

    pub async fn holder(&self, party: &Party) -> Result<Holder, Problem> {
        self.persist(|| self.directory_as_read.holder(party)).await
    }

    pub async fn holder_of(&self, account: AccountName) -> Result<Holder, Problem> {
        self.persist(|| self.directory_as_read.holder_of(&account)).await
    }

    pub async fn asset(&self, instrument: &ledger::Instrument) -> Result<Asset, Problem> {
        self.persist(|| self.directory_as_read.asset(instrument)).await
    }

    pub async fn addressee(&self, party: Option<&Party>) -> Result<Option<Holder>, Problem> {
        futures::future::OptionFuture::from(party.map(|it| self.holder(it))).await.transpose()
    }

    pub async fn parties(&self) -> Result<Vec<Party>, Problem> {
        match &self.gateway.party {
            Some(party) => Ok(vec![party.clone()]),
            None => Ok(self.persist(|| self.client.access()).await?.read.into_iter().collect()),
        }
    }

    /// For a question that has one answer for all of them.
    pub async fn any_party(&self) -> Result<Option<Party>, Problem> {
        if self.served.lock().is_empty() {
            let parties = self.parties().await?;
            self.served.lock().extend(parties);
        }
        Ok(self.served.lock().first().cloned())
    }

    /// Whether the party's offers are reported. Governance may have added it since the session began.
    pub async fn serves(&self, party: &Party) -> Result<bool, Problem> {
        if !self.served.lock().contains(party) {
            let parties = self.parties().await?;
            self.served.lock().extend(parties);
        }
        Ok(self.served.lock().contains(party))
    }

    pub async fn describe(
        &self,
        offer: OfferStatus,
        calendar: &Arc<Calendar>,
    ) -> Result<Described, Problem> {
        let terms = &offer.terms;
        let opening = || calendar.date_opening_at(offer.controls.settle_from?);
        Ok(Described {
            own: self.holder_of(terms.account_name()).await?,
            other: self.holder_of(terms.counterparty_account()).await?,
            security: self.asset(&terms.instrument).await?,
            currency: match terms.currency() {
                Some(currency) => Some(self.asset(currency).await?),
                None => None,
            },
            date: offer.controls.settle_on.or_else(opening).map(|it| it.to_string()),
            calendar: calendar.clone(),
            branch: Branch::at(&self.keys, offer.offset),
            particulars: Origin::of_offer(&offer).map(|it| it.particulars),
            trade: None,
            offer,
        })
    }
}

/// The earliest offset at which the node still knows balances.
async fn start_of_history(
    gateway: &Gateway,
    client: &Client,
    founded_at: Offset,
) -> Result<Offset, Problem> {
    let Some(party) = gateway.party.clone().or(client.access().await?.read.pop_first()) else {
        return client.offset().await;
    };
    let holdings = Holdings::of(&party).at(ReadAt::Exactly(founded_at));
    match client.balance_pages(&holdings).try_next().await {
        Err(Problem { code: Code::HistoryPruned, earliest_offset: Some(earliest), .. }) => {
            Ok(earliest)
        }
        page => page.map(|_| founded_at),
    }
}
