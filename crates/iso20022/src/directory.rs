//! The ledger's names, as ISO's messages give and take them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Instant;

use client::{Client, NameQuery};
use ledger::{
    AccountName, Bic, Calendar, Code, Decimals, Instrument, InstrumentKind, Isin, Party, Problem,
    SubAccount,
};
use quick_cache::sync::Cache;

use crate::read::{PartyId, QuantityForm, SecurityId};

const CACHED_NAMES: usize = 16_384;

/// A party, and one of its accounts.
#[derive(Clone, Debug)]
pub struct Holder {
    pub party: Party,
    pub bic: Option<Bic>,
    /// What messages call its main account.
    number: String,
    pub sub_account: Option<SubAccount>,
    /// Neither its BIC nor the account's id tells it from other parties.
    pub needs_name: bool,
}

#[derive(Clone, Debug)]
pub struct Asset {
    pub instrument: Instrument,
    pub kind: InstrumentKind,
    pub isin: Option<Isin>,
    pub decimals: Decimals,
}

impl Holder {
    pub fn name(&self) -> AccountName {
        AccountName::new(&self.party, &self.sub_account)
    }

    /// What a message calls the account in a field of `most` characters. A full name that is too long loses its party.
    pub fn account_id(&self, most: usize) -> String {
        let Some(own_name) = &self.sub_account else { return self.number.clone() };
        let full_name = self.name().to_string();
        if full_name.len() <= most { full_name } else { own_name.to_string() }
    }

    /// With the account that the ids name. The error says which of them is not this party's.
    pub fn checked_against(self, ids: &[PartyId]) -> Result<Self, String> {
        let mut named = None;
        for id in ids {
            let is_own = match id {
                PartyId::Bic(bic) => self.bic.is_some() && self.bic == bic.parse().ok(),
                PartyId::Name(name) => name == self.party.as_str(),
                PartyId::CashAccount(id) => self.account_named(id) == Some(None),
                PartyId::Account(id) => match self.account_named(id) {
                    Some(account) if *named.get_or_insert_with(|| account.clone()) != account => {
                        return Err("has two different accounts in its SfkpgAcct fields".into());
                    }
                    account => account.is_some(),
                },
            };
            if !is_own {
                return Err(format!("is {}, which does not have {id}", self.party));
            }
        }
        Ok(Self { sub_account: named.flatten(), ..self })
    }

    /// `None` if the party can have no such account. Whether it has opened it, only its own node knows.
    fn account_named(&self, id: &str) -> Option<Option<SubAccount>> {
        if id == self.number || id == self.party.as_str() {
            return Some(None);
        }
        let own_name = id.strip_prefix(self.party.as_str()).and_then(|it| it.strip_prefix('/'));
        own_name.unwrap_or(id).parse().ok().map(Some)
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
        let mut by_sureness = Vec::from_iter(ids);
        by_sureness.sort_by_key(|it| matches!(it, PartyId::Bic(_)));
        let (mut why, mut mismatch) =
            ("needs an AnyBIC, a PrtryId or a SfkpgAcct".to_owned(), None);
        for id in by_sureness {
            match &self.find(self.key_of(id)).await?.holders[..] {
                [] => why = format!("is unknown: no party has {id}"),
                [holder] => match holder.clone().checked_against(ids) {
                    Ok(holder) => return Ok(Ok(holder)),
                    Err(why) => _ = mismatch.get_or_insert(why),
                },
                _ => return Ok(Err(format!("needs a SfkpgAcct, since several parties have {id}"))),
            }
            // A sub-account's own name stands beside another id of its party, and may be the name of another party too.
            if !matches!(id, PartyId::Account(_)) {
                break;
            }
        }
        Ok(Err(mismatch.unwrap_or(why)))
    }

    /// A party with one of its accounts, named so that [`holder_named`](Self::holder_named) finds just that.
    pub async fn holder_of(&self, account: &AccountName) -> Result<Holder, Problem> {
        let mut holder = self.holder(&account.party).await?;
        holder.sub_account = account.sub_account.clone();
        if holder.sub_account.is_some() && holder.account_id(35) != account.to_string() {
            let sharers = self.find(holder.bic.clone().map(Key::Bic)).await?;
            holder.needs_name = sharers.holders.len() > 1;
        }
        Ok(holder)
    }

    fn key_of(&self, id: &PartyId) -> Option<Key> {
        match id {
            PartyId::Bic(bic) => bic.parse().ok().map(Key::Bic),
            PartyId::Name(name) => name.parse().ok().map(Key::Party),
            PartyId::Account(id) | PartyId::CashAccount(id) => {
                let owner = self.accounts.iter().find(|it| it.1 == id).map(|it| it.0.clone());
                owner.or_else(|| Some(id.parse::<AccountName>().ok()?.party)).map(Key::Party)
            }
        }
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
            number: self.accounts.get(&party).cloned().unwrap_or_else(|| party.to_string()),
            sub_account: None,
            needs_name: false,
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
