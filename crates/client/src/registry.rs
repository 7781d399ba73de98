//! The registry: looking names up, and the cache of them with which a client seals.

use std::sync::Arc;
use std::time::{Duration, Instant};

use api::v1;
use futures::{Stream, TryStreamExt, stream};
use ledger::{Code, Problem, Trade};
use parking_lot::RwLock;
use seal::{NameQuery, Registry};

use crate::Client;
use crate::client::rpc;

/// A registry of this age is still used, while the next is fetched behind the caller's back. It can
/// do no harm: a new name is looked up afresh, and a node turns away what is sealed for retired keys.
const RENEW_AFTER: Duration = Duration::from_secs(60);
/// A small directory comes whole with the first fetch, so that no trade waits for a look-up.
const NAMES_PER_PAGE: u32 = 10_000;
/// A cache that has this many names, which take some 20 MiB, is begun afresh.
const MAX_CACHED_NAMES: usize = 100_000;

/// The roster, and the names that a client has met.
pub(crate) struct KnownNames {
    registry: Registry,
    /// A number can come to mean another name only when the log is resumed.
    resumptions: u32,
    checked_at: Instant,
}

impl Client {
    /// The members of the consortium, with whichever of these parties and instruments it has, and their issuers.
    /// Before it leaves any out, the node reads all that was sequenced before the call.
    pub async fn look_up(&self, query: &NameQuery) -> Result<Registry, Problem> {
        let request = v1::GetRegistryRequest::from(query);
        let found = Registry::try_from(self.call(request.clone(), rpc!(get_registry)).await?)?;
        if query.is_answered_by(&found.directory) {
            return Ok(found);
        }
        let request = v1::GetRegistryRequest { catch_up: true, ..request };
        self.call(request, rpc!(get_registry)).await?.try_into()
    }

    /// The registry with one page of its names after another: the parties in alphabetical order, and then the instruments.
    pub fn registry_pages(&self) -> impl Stream<Item = Result<Registry, Problem>> + use<> {
        stream::try_unfold((self.clone(), Some(Default::default())), async |(client, token)| {
            let Some(page_token) = token else { return Ok(None) };
            let request =
                v1::GetRegistryRequest { limit: NAMES_PER_PAGE, page_token, ..Default::default() };
            let answer = client.call(request, rpc!(get_registry)).await?;
            let next = Some(answer.next_page_token.clone()).filter(|it| !it.is_empty());
            Ok(Some((answer.try_into()?, (client, next))))
        })
    }

    /// All members, parties and instruments of the consortium, from a cache that renews itself.
    /// In a large market, use [`look_up`](Self::look_up) instead.
    pub async fn registry(&self) -> Result<Arc<Registry>, Problem> {
        match self.shared.whole_registry.get().map(|(it, fetched_at)| (it, fetched_at.elapsed())) {
            Some((registry, age)) if age < RENEW_AFTER => Ok(registry),
            Some((registry, _)) => {
                drop(self.shared.whole_registry.refresh(self.clone().fetch_whole()));
                Ok(registry)
            }
            None => self.refresh_registry().await,
        }
    }

    /// Asks the node for the whole registry, and caches it.
    pub async fn refresh_registry(&self) -> Result<Arc<Registry>, Problem> {
        self.shared.registry.refresh(self.clone().fetch_first_page()).await?;
        Ok(self.shared.whole_registry.refresh(self.clone().fetch_whole()).await?.0)
    }

    /// The name of the participant that this client calls.
    pub async fn participant(&self) -> Result<String, Problem> {
        let answer = self
            .call(v1::GetRegistryRequest::from(&NameQuery::default()), rpc!(get_registry))
            .await?;
        let own = answer.members.into_iter().find(|it| it.id == answer.this_member);
        own.map(|it| it.name).ok_or_else(|| Code::NotReady.into())
    }

    /// Returns once the node has read all that was sequenced before the call.
    pub async fn catch_up(&self) -> Result<(), Problem> {
        let request = v1::GetRegistryRequest {
            catch_up: true,
            without_members: true,
            ..(&NameQuery::default()).into()
        };
        self.call(request, rpc!(get_registry)).await.map(drop)
    }

    /// Fetches what sealing begins with, so that the first trade need not wait for it.
    pub async fn prepare_to_seal(&self) -> Result<(), Problem> {
        self.known_names().await.map(drop)
    }

    /// Calls `seal` with a registry that has the trade's names, if the ledger has them.
    pub(crate) async fn with_names_of<T>(
        &self,
        trade: &Trade,
        seal: impl Fn(&Registry) -> Result<T, Problem>,
    ) -> Result<T, Problem> {
        let mut known = self.known_names().await?;
        // The first look-up may go to a replica that lags.
        for catch_up in [false, true] {
            let sealed = seal(&known.read().registry);
            if !matches!(
                sealed,
                Err(Problem { code: Code::UnknownParty | Code::UnknownInstrument, .. })
            ) {
                return sealed;
            }
            known = self.learn(known, &NameQuery::of(trade), catch_up).await?;
        }
        seal(&known.read().registry)
    }

    async fn known_names(&self) -> Result<Arc<RwLock<KnownNames>>, Problem> {
        let Some(known) = self.shared.registry.get() else {
            return self.shared.registry.refresh(self.clone().fetch_first_page()).await;
        };
        if known.read().checked_at.elapsed() >= RENEW_AFTER {
            known.write().checked_at = Instant::now();
            let (client, known) = (self.clone(), known.clone());
            tokio::spawn(async move { client.learn(known, &NameQuery::default(), false).await });
        }
        Ok(known)
    }

    /// Returns a cache that has whatever the node has of these names. It is `known`, unless that has gone out of date.
    async fn learn(
        &self,
        known: Arc<RwLock<KnownNames>>,
        query: &NameQuery,
        catch_up: bool,
    ) -> Result<Arc<RwLock<KnownNames>>, Problem> {
        let request = v1::GetRegistryRequest { catch_up, ..query.into() };
        let brief = v1::GetRegistryRequest { without_members: true, ..request.clone() };
        let found = KnownNames::of(self.call(brief, rpc!(get_registry)).await?)?;
        let is_current = known.write().absorb(&found);
        if !is_current || known.read().registry.directory.held_count() > MAX_CACHED_NAMES {
            self.shared.registry.forget_if(|it| Arc::ptr_eq(it, &known));
        }
        if is_current {
            return Ok(known);
        }
        Ok(Arc::new(KnownNames::of(self.call(request, rpc!(get_registry)).await?)?.into()))
    }

    async fn fetch_first_page(self) -> Result<Arc<RwLock<KnownNames>>, Problem> {
        let request = v1::GetRegistryRequest { limit: NAMES_PER_PAGE, ..Default::default() };
        Ok(Arc::new(KnownNames::of(self.call(request, rpc!(get_registry)).await?)?.into()))
    }

    async fn fetch_whole(self) -> Result<(Arc<Registry>, Instant), Problem> {
        let mut pages = Box::pin(self.registry_pages());
        let mut whole = pages.try_next().await?.expect("there is always a first page");
        while let Some(page) = pages.try_next().await? {
            whole.directory.absorb(&page.directory);
        }
        Ok((Arc::new(whole), Instant::now()))
    }
}

impl KnownNames {
    fn of(answer: v1::GetRegistryResponse) -> Result<Self, Problem> {
        let resumptions = answer.resumptions;
        Ok(Self { registry: answer.try_into()?, resumptions, checked_at: Instant::now() })
    }

    /// Returns false, and takes nothing, if the members or the meanings of numbers may have changed.
    fn absorb(&mut self, found: &Self) -> bool {
        let generation =
            |it: &Self| (it.resumptions, it.registry.roster.edition, it.registry.roster.protocol());
        let is_current = generation(self) == generation(found);
        if is_current {
            self.registry.directory.absorb(&found.registry.directory);
        }
        is_current
    }
}
