//! The registry: looking names up, and the cache of them with which a client seals.
//!
//! **Invariant: sealing names nothing to the node,** which may not know who trades what in a hidden leg.
//! So the cache is filled with the whole directory, whichever names a trade has.

use std::sync::Arc;
use std::time::{Duration, Instant};

use api::v1;
use futures::{Stream, TryStreamExt, stream};
use ledger::{Code, Instrument, Party, Problem};
use parking_lot::RwLock;
use seal::{NameQuery, Registry};

use crate::Client;
use crate::client::rpc;

/// A registry of this age is still used, while the next is fetched behind the caller's back. It can
/// do no harm: a new name has it fetched afresh, and a node turns away what is sealed for retired keys.
const RENEW_AFTER: Duration = Duration::from_secs(60);
const NAMES_PER_PAGE: u32 = 10_000;

/// The roster and the whole directory.
pub(crate) struct KnownNames {
    pub registry: Registry,
    /// A number can come to mean another name only when the log is resumed.
    pub resumptions: u32,
    checked_at: Instant,
}

impl Client {
    /// The members of the consortium, with whichever of these parties and instruments it has, and their issuers.
    /// The node first reads all that was sequenced before the call, so the answer may decide what you send.
    pub async fn look_up(&self, query: &NameQuery) -> Result<Registry, Problem> {
        self.named(v1::GetRegistryRequest { catch_up: true, ..query.into() }).await
    }

    /// The same, for showing what the node has read, which needs no sequencer. It catches up only before it
    /// leaves a name out, so decimals and identifiers may be out of date.
    pub async fn look_up_as_read(&self, query: &NameQuery) -> Result<Registry, Problem> {
        let found = self.named(query.into()).await?;
        if query.is_answered_by(&found.directory) {
            return Ok(found);
        }
        self.look_up(query).await
    }

    async fn named(&self, request: v1::GetRegistryRequest) -> Result<Registry, Problem> {
        let ask = || self.get_registry(request.clone());
        self.not_behind(ask, |it| it.offset).await?.try_into()
    }

    /// Who issues an instrument. The node does not learn which one was meant, so it may be that of a hidden leg.
    pub async fn issuer_of(&self, instrument: &Instrument) -> Result<Party, Problem> {
        self.with_names(|it| it.registry.directory.issuer(instrument)).await
    }

    /// The registry with one page of its names after another: the parties in alphabetical order, and then the instruments.
    pub fn registry_pages(&self) -> impl Stream<Item = Result<Registry, Problem>> + use<> {
        self.pages_of_names(false).map_ok(|page| page.registry)
    }

    /// All members, parties and instruments of the consortium, from a cache that renews itself.
    /// In a large market, use [`look_up`](Self::look_up) instead.
    pub async fn registry(&self) -> Result<Arc<Registry>, Problem> {
        match self.shared.whole_registry.get().map(|(it, fetched_at)| (it, fetched_at.elapsed())) {
            Some((registry, age)) if age < RENEW_AFTER => Ok(registry),
            Some((registry, _)) => {
                drop(self.shared.whole_registry.refresh(self.clone().fetch_whole(false)));
                Ok(registry)
            }
            None => {
                Ok(self.shared.whole_registry.refresh(self.clone().fetch_whole(false)).await?.0)
            }
        }
    }

    /// Asks the node for the whole registry, and caches it.
    pub async fn refresh_registry(&self) -> Result<Arc<Registry>, Problem> {
        self.shared.registry.refresh(self.clone().fetch_names(true)).await?;
        Ok(self.shared.whole_registry.refresh(self.clone().fetch_whole(true)).await?.0)
    }

    /// The name of the participant that this client calls.
    pub async fn participant(&self) -> Result<String, Problem> {
        let answer = self
            .call(v1::GetRegistryRequest::from(&NameQuery::default()), rpc!(get_registry))
            .await?;
        let own = answer.members.into_iter().find(|it| it.id == answer.this_member);
        own.map(|it| it.name).ok_or_else(|| Code::NotReady.into())
    }

    /// Returns once the node has read all that was sequenced before the call. No later read is from before that,
    /// even if the twin answers it.
    pub async fn catch_up(&self) -> Result<(), Problem> {
        self.get_registry(outline(true)).await.map(drop)
    }

    /// Up to where the ledger has run under a format before 7. It is zero if it never has.
    pub async fn upgraded_at(&self) -> Result<ledger::Offset, Problem> {
        Ok(ledger::Offset(self.get_registry(outline(true)).await?.upgraded_at))
    }

    /// Fetches what sealing begins with, so that the first trade need not wait for it.
    pub async fn prepare_to_seal(&self) -> Result<(), Problem> {
        self.known_names().await.map(drop)
    }

    /// Calls `work` with a registry that has the names which it needs, if the ledger has them.
    pub(crate) async fn with_names<T>(
        &self,
        work: impl Fn(&KnownNames) -> Result<T, Problem>,
    ) -> Result<T, Problem> {
        let mut known = self.known_names().await?;
        // The first refresh may join a fetch that began before the name was added.
        for _ in 0..2 {
            let done = work(&known.read());
            if !matches!(
                done,
                Err(Problem { code: Code::UnknownParty | Code::UnknownInstrument, .. })
            ) {
                return done;
            }
            let present = KnownNames::of(self.get_registry(outline(true)).await?)?;
            if known.read().has_all_of(&present) {
                return done;
            }
            known = self.shared.registry.refresh(self.clone().fetch_names(true)).await?;
        }
        work(&known.read())
    }

    async fn known_names(&self) -> Result<Arc<RwLock<KnownNames>>, Problem> {
        let Some(known) = self.shared.registry.get() else {
            return self.shared.registry.refresh(self.clone().fetch_names(false)).await;
        };
        if known.read().checked_at.elapsed() >= RENEW_AFTER {
            known.write().checked_at = Instant::now();
            tokio::spawn(self.clone().forget_if_outdated(known.clone()));
        }
        Ok(known)
    }

    async fn forget_if_outdated(self, known: Arc<RwLock<KnownNames>>) -> Result<(), Problem> {
        let found = KnownNames::of(self.get_registry(outline(false)).await?)?;
        if known.read().generation() == found.generation() {
            known.write().registry.directory.absorb(&found.registry.directory);
        } else {
            self.shared.registry.forget_if(|it| Arc::ptr_eq(it, &known));
        }
        Ok(())
    }

    async fn fetch_names(self, catch_up: bool) -> Result<Arc<RwLock<KnownNames>>, Problem> {
        Ok(Arc::new(self.all_names(catch_up).await?.into()))
    }

    async fn fetch_whole(self, catch_up: bool) -> Result<(Arc<Registry>, Instant), Problem> {
        Ok((Arc::new(self.all_names(catch_up).await?.registry), Instant::now()))
    }

    async fn all_names(&self, catch_up: bool) -> Result<KnownNames, Problem> {
        let mut pages = Box::pin(self.pages_of_names(catch_up));
        let mut whole = pages.try_next().await?.expect("there is always a first page");
        while let Some(page) = pages.try_next().await? {
            whole.registry.directory.absorb(&page.registry.directory);
        }
        Ok(whole)
    }

    fn pages_of_names(
        &self,
        catch_up: bool,
    ) -> impl Stream<Item = Result<KnownNames, Problem>> + use<> {
        stream::try_unfold(
            (self.clone(), Some(Default::default())),
            move |(client, token)| async move {
                let Some(page_token) = token else { return Ok(None) };
                let request = v1::GetRegistryRequest {
                    catch_up,
                    limit: NAMES_PER_PAGE,
                    page_token,
                    ..Default::default()
                };
                let answer = client.get_registry(request).await?;
                let next = Some(answer.next_page_token.clone()).filter(|it| !it.is_empty());
                Ok(Some((KnownNames::of(answer)?, (client, next))))
            },
        )
    }

    async fn get_registry(
        &self,
        request: v1::GetRegistryRequest,
    ) -> Result<v1::GetRegistryResponse, Problem> {
        let catches_up = request.catch_up;
        let request = v1::GetRegistryRequest { before_change: self.is_before_change, ..request };
        let answer = self.call(request, rpc!(get_registry)).await?;
        if catches_up {
            self.observe(answer.offset);
        }
        Ok(answer)
    }
}

/// Asks for the registry's edition and size, without members or names.
fn outline(catch_up: bool) -> v1::GetRegistryRequest {
    v1::GetRegistryRequest { catch_up, without_members: true, ..(&NameQuery::default()).into() }
}

impl KnownNames {
    fn of(answer: v1::GetRegistryResponse) -> Result<Self, Problem> {
        let resumptions = answer.resumptions;
        Ok(Self { registry: answer.try_into()?, resumptions, checked_at: Instant::now() })
    }

    /// It changes when the members or the meanings of numbers may have.
    fn generation(&self) -> impl PartialEq + use<> {
        (self.resumptions, self.registry.roster.edition, self.registry.roster.protocol())
    }

    /// Within a generation, names are only added, so it is enough to count them.
    fn has_all_of(&self, later: &Self) -> bool {
        self.generation() == later.generation()
            && self.registry.directory.held_count() >= later.registry.directory.size()
    }
}
