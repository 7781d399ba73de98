//! The ledger's names, as ISO's messages give and take them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Instant;

use client::{Client, NameQuery};
use ledger::{Bic, Calendar, Code, Decimals, Instrument, InstrumentKind, Isin, Party, Problem};
use quick_cache::sync::Cache;

use crate::read::{PartyId, QuantityForm, SecurityId};

const CACHED_NAMES: usize = 16_384;

#[derive(Clone, Debug)]
pub struct Holder {
    pub party: Party,
    pub bic: Option<Bic>,
    pub account: String,
}

#[derive(Clone, Debug)]
pub struct Asset {
    pub instrument: Instrument,
    pub kind: InstrumentKind,
    pub isin: Option<Isin>,
    pub decimals: Decimals,
}

impl Holder {
    /// The error says which of the ids is not this party's.
    pub fn checked_against(self, ids: &[PartyId]) -> Result<Self, String> {
        match ids.iter().find(|it| !self.is_named_by(it)) {
            Some(other) => Err(format!("is {}, which does not have {other}", self.party)),
            None => Ok(self),
        }
    }

    fn is_named_by(&self, id: &PartyId) -> bool {
        match id {
            PartyId::Bic(bic) => self.bic.is_some() && self.bic == bic.parse().ok(),
            PartyId::Name(name) => name == self.party.as_str(),
            PartyId::Account(id) => *id == self.account || id == self.party.as_str(),
        }
    }
}

impl Asset {
    /// Whether ISO's amounts can name it.
    pub fn is_currency(&self) -> bool {
        let name = self.instrument.as_str().as_bytes();
        self.kind == InstrumentKind::Cash && matches!(name, [b'A'..=b'Z', b'A'..=b'Z', b'A'..=b'Z'])
    }

    pub fn usual_form(&self) -> QuantityForm {
        if self.kind == InstrumentKind::Bond {
            QuantityForm::FaceAmount
        } else {
            QuantityForm::Units
        }
    }
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Key {
    Party(Party),
    Bic(Bic),
    Instrument(Instrument),
    Isin(Isin),
}

#[derive(Default)]
struct Found {
    holders: Vec<Holder>,
    assets: Vec<Asset>,
}

pub struct Directory {
    client: Client,
    accounts: BTreeMap<Party, String>,
    catches_up: bool,
    renewals: AtomicU64,
    /// A name is kept under the count of renewals before its look-up.
    cache: Cache<(u64, Key), Arc<Found>>,
    calendar: tokio::sync::Mutex<Option<(Instant, Arc<Calendar>)>>,
}

impl Directory {
    pub fn new(client: Client, accounts: BTreeMap<Party, String>) -> Self {
        let (cache, (renewals, calendar)) = (Cache::new(CACHED_NAMES), Default::default());
        Self { client, accounts, catches_up: true, renewals, cache, calendar }
    }

    /// It answers with what the node has read, and so waits for neither the sequencers nor the member's quota.
    pub fn without_catching_up(self) -> Self {
        Self { catches_up: false, ..self }
    }

    /// Later answers are as of this call or later. Governance may change reference data, so call
    /// it whenever new work has come.
    pub fn renew(&self) {
        self.renewals.fetch_add(1, SeqCst);
    }

    /// The calendar as of this call or later. Callers that wait together share one answer.
    pub async fn calendar(&self) -> Result<Arc<Calendar>, Problem> {
        let wanted_at = Instant::now();
        let mut last = self.calendar.lock().await;
        match &*last {
            Some((asked_at, calendar)) if wanted_at < *asked_at => Ok(calendar.clone()),
            _ => {
                let fresh = (Instant::now(), self.client.calendar().await?.into());
                Ok(last.insert(fresh).1.clone())
            }
        }
    }

    pub async fn holder(&self, party: &Party) -> Result<Holder, Problem> {
        let found = self.find(Some(Key::Party(party.clone()))).await?;
        found.holders.first().cloned().ok_or_else(|| Code::UnknownParty.into())
    }

    pub async fn asset(&self, instrument: &Instrument) -> Result<Asset, Problem> {
        self.asset_named(instrument.as_str()).await?.ok_or_else(|| Code::UnknownInstrument.into())
    }

    pub async fn asset_named(&self, name: &str) -> Result<Option<Asset>, Problem> {
        Ok(self.find(name.parse().ok().map(Key::Instrument)).await?.assets.first().cloned())
    }

    /// An instrument that has been given no ISIN may have one as its name.
    pub async fn security(&self, id: &SecurityId) -> Result<Option<Asset>, Problem> {
        match id {
            SecurityId::Name(name) => self.asset_named(name).await,
            SecurityId::Isin(isin) => {
                match self.find(isin.parse().ok().map(Key::Isin)).await?.assets.first() {
                    Some(asset) => Ok(Some(asset.clone())),
                    None => Ok(self.asset_named(isin).await?.filter(|it| it.isin.is_none())),
                }
            }
        }
    }

    /// The one party that all of these ids name, or else a sentence on why there is none.
    pub async fn holder_named(&self, ids: &[PartyId]) -> Result<Result<Holder, String>, Problem> {
        let Some(surest) = ids.iter().min_by_key(|it| matches!(it, PartyId::Bic(_))) else {
            return Ok(Err("needs an AnyBIC, a PrtryId or a SfkpgAcct".into()));
        };
        let key = match surest {
            PartyId::Bic(bic) => bic.parse().ok().map(Key::Bic),
            PartyId::Name(name) => name.parse().ok().map(Key::Party),
            PartyId::Account(id) => {
                let owner = self.accounts.iter().find(|it| it.1 == id).map(|it| it.0.clone());
                owner.or_else(|| id.parse().ok()).map(Key::Party)
            }
        };
        Ok(match &self.find(key).await?.holders[..] {
            [] => Err(format!("is unknown: no party has {surest}")),
            [holder] => holder.clone().checked_against(ids),
            _ => Err(format!("needs a SfkpgAcct, since several parties have {surest}")),
        })
    }

    /// That a name is missing is never kept, since governance may have just added it.
    async fn find(&self, key: Option<Key>) -> Result<Arc<Found>, Problem> {
        let Some(key) = key else { return Ok(Arc::default()) };
        let key = (self.renewals.load(SeqCst), key);
        let found = self.cache.get_or_insert_async(&key, self.look_up(&key.1)).await?;
        if found.holders.is_empty() && found.assets.is_empty() {
            self.cache.remove(&key);
        }
        Ok(found)
    }

    async fn look_up(&self, key: &Key) -> Result<Arc<Found>, Problem> {
        let mut query = NameQuery::default();
        match key.clone() {
            Key::Party(it) => query.parties.push(it),
            Key::Bic(it) => query.bics.push(it),
            Key::Instrument(it) => query.instruments.push(it),
            Key::Isin(it) => query.isins.push(it),
        }
        let found = match self.catches_up {
            true => self.client.look_up(&query).await?.directory,
            false => self.client.look_up_as_read(&query).await?.directory,
        };
        let holders = found.parties.iter().map(|(party, _)| Holder {
            party: party.clone(),
            bic: found.details.bics.get(&party).cloned(),
            account: self.accounts.get(&party).cloned().unwrap_or_else(|| party.to_string()),
        });
        let assets = found.instruments.iter().map(|(instrument, listing)| Asset {
            instrument: instrument.clone(),
            kind: listing.kind,
            isin: found.details.instruments.get(&instrument).and_then(|it| it.isin.clone()),
            decimals: found.details.decimals(&instrument),
        });
        Ok(Arc::new(Found { holders: holders.collect(), assets: assets.collect() }))
    }
}
