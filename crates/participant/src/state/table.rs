//! Typed tables over the key-value store. Keys are encoded so that bytes sort as values do.

use std::cell::Cell;
use std::marker::PhantomData;
use std::ops::Range;

use commit::codec::{decode, encode, with_encoded};
use ledger::{
    Account, AccountName, Instrument, LotLabel, LotName, Offset, Party, SubAccount, TradeId,
    TradeKey,
};
use serde::Serialize;
use serde::de::DeserializeOwned;
use store::{Change, Draft, Measure, Read, StoreError, Transaction};
use stream::{DedupKey, MemberId};

use crate::state::schema::{Bottleneck, Resource};

/// What a table can hold. Decoding must give back exactly what was encoded.
pub trait Row: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {}

impl<T: Clone + Serialize + DeserializeOwned + Send + Sync + 'static> Row for T {}

pub struct Table<K, V> {
    tag: u8,
    rows: PhantomData<fn() -> (K, V)>,
}

impl<K: Key, V: Row> Table<K, V> {
    pub const fn new(tag: u8) -> Self {
        Self { tag, rows: PhantomData }
    }

    /// The first byte of its keys.
    pub const fn tag(&self) -> u8 {
        self.tag
    }

    pub fn get(&self, db: &dyn Read, key: &K) -> Result<Option<V>, StoreError> {
        let value = self.with_key(key, |key| db.get(key))?;
        value.map(|value| decode(&value).map_err(|_| self.damaged())).transpose()
    }

    /// See [`Read::get_early`].
    pub fn get_early(&self, db: &dyn Read, key: &K) -> Result<Option<V>, StoreError> {
        let value = self.with_key(key, |key| db.get_early(key))?;
        value.map(|value| decode(&value).map_err(|_| self.damaged())).transpose()
    }

    /// See [`Transaction::put_stand_in`].
    pub fn put_stand_in(&self, transaction: &mut Transaction, key: &K, value: &V) {
        self.with_key(key, |key| with_encoded(value, |value| transaction.put_stand_in(key, value)));
    }

    /// See [`Read::has_at_least`].
    pub fn has_at_least(
        &self,
        db: &dyn Read,
        key: &K,
        measure: Measure,
        least: u128,
    ) -> Result<bool, StoreError> {
        self.with_key(key, |key| db.has_at_least(key, measure, least))
    }

    /// See [`Draft::may_have_read`].
    pub fn may_be_read_by(&self, draft: &Draft, key: &K) -> bool {
        self.with_key(key, |key| draft.may_have_read(key))
    }

    pub fn put(&self, transaction: &mut Transaction, key: &K, value: &V) {
        self.with_key(key, |key| with_encoded(value, |value| transaction.put(key, value)));
    }

    /// As [`Self::put`], for a value that has been encoded on another thread.
    pub fn put_encoded(&self, transaction: &mut Transaction, key: &K, value: &[u8]) {
        self.with_key(key, |key| transaction.put(key, value));
    }

    /// See [`Transaction::insert`].
    pub fn insert(&self, transaction: &mut Transaction, key: &K, value: &V) {
        self.with_key(key, |key| with_encoded(value, |value| transaction.insert(key, value)));
    }

    /// The value that sorted `changes` give this key, if they give it one.
    pub fn among(&self, changes: &[Change], key: &K) -> Option<V> {
        let place = changes.binary_search_by_key(&&self.encode(key)[..], |(key, _)| key).ok()?;
        decode(changes[place].1?).ok()
    }

    pub fn delete(&self, transaction: &mut Transaction, key: &K) {
        self.with_key(key, |key| transaction.delete(key));
    }

    /// The rows whose keys begin with `prefix`, which is some of the key's leading fields.
    pub fn with_prefix<'a, P: Key>(
        &self,
        db: &'a dyn Read,
        prefix: &P,
    ) -> impl Iterator<Item = Result<(K, V), StoreError>> + use<'a, K, V, P> {
        self.between(db, prefix, prefix)
    }

    /// The rows from the first that begins with `first` to the last that begins with `last`.
    pub fn between<'a, F: Key, L: Key>(
        &self,
        db: &'a dyn Read,
        first: &F,
        last: &L,
    ) -> impl Iterator<Item = Result<(K, V), StoreError>> + use<'a, K, V, F, L> {
        self.scan(db, self.keys(first, last))
    }

    /// The keys of the rows of [`Self::between`].
    pub fn keys(&self, first: &impl Key, last: &impl Key) -> Range<Vec<u8>> {
        self.encode(first)..just_after(self.encode(last))
    }

    /// The same, but only up to the first that begins with `end`.
    pub fn keys_before(&self, first: &impl Key, end: &impl Key) -> Range<Vec<u8>> {
        self.encode(first)..self.encode(end)
    }

    /// The keys that begin with this very account, and not with another of its party's.
    pub fn keys_of_account(&self, name: &AccountName) -> Range<Vec<u8>> {
        self.keys_before(name, &(name.clone(), SUB_ACCOUNT_MARK))
    }

    /// The rows whose keys begin with `prefix`, from `first` on if it is given.
    pub fn resume<'a, P: Key>(
        &self,
        db: &'a dyn Read,
        prefix: &P,
        first: Option<&K>,
    ) -> impl Iterator<Item = Result<(K, V), StoreError>> + use<'a, K, V, P> {
        self.scan(db, self.keys_from(prefix, first))
    }

    /// The keys of the rows of [`Self::resume`].
    pub fn keys_from(&self, prefix: &impl Key, first: Option<&K>) -> Range<Vec<u8>> {
        let prefix = self.encode(prefix);
        let start = first.map(|first| self.encode(first)).unwrap_or_default().max(prefix.clone());
        start..just_after(prefix)
    }

    pub fn scan<'a>(
        &self,
        db: &'a dyn Read,
        keys: Range<Vec<u8>>,
    ) -> impl Iterator<Item = Result<(K, V), StoreError>> + use<'a, K, V> {
        let table = Self::new(self.tag);
        db.scan(keys).map(move |row| {
            let (key, value) = row?;
            let key = key.get(1..).and_then(|mut bytes| K::read(&mut bytes));
            key.zip(decode(&value).ok()).ok_or_else(|| table.damaged())
        })
    }

    /// The keys of so many rows from the encoded key `first` on, and the encoding of the next.
    pub fn page(
        &self,
        db: &dyn Read,
        first: Vec<u8>,
        rows: usize,
    ) -> Result<(Vec<K>, Option<Vec<u8>>), StoreError> {
        let found = self.scan(db, first..just_after(vec![self.tag])).take(rows + 1);
        let mut keys = found.map(|row| Ok(row?.0)).collect::<Result<Vec<_>, StoreError>>()?;
        let next = keys.drain(rows.min(keys.len())..).next().map(|it| self.encode(&it));
        Ok((keys, next))
    }

    pub fn encode(&self, key: &impl Key) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(64);
        bytes.push(self.tag);
        key.write(&mut bytes);
        bytes
    }

    /// Lends out the encoded key, which allocates nothing: each thread keeps a buffer for it.
    fn with_key<T>(&self, key: &K, read: impl FnOnce(&[u8]) -> T) -> T {
        thread_local!(static SCRATCH: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });
        let mut bytes = SCRATCH.take();
        bytes.clear();
        bytes.push(self.tag);
        key.write(&mut bytes);
        let result = read(&bytes);
        SCRATCH.set(bytes);
        result
    }

    fn damaged(&self) -> StoreError {
        StoreError::Damaged(format!("a row of table '{}' cannot be decoded", char::from(self.tag)))
    }
}

/// The least key that is greater than every key that begins with `prefix`.
fn just_after(mut prefix: Vec<u8>) -> Vec<u8> {
    while prefix.pop_if(|byte| *byte == u8::MAX).is_some() {}
    *prefix.last_mut().expect("a table's tag is ASCII") += 1;
    prefix
}

pub trait Key: Sized {
    fn write(&self, bytes: &mut Vec<u8>);
    fn read(bytes: &mut &[u8]) -> Option<Self>;
}

macro_rules! integer_keys {
    ($($type:ty),*) => {$(
        impl Key for $type {
            fn write(&self, bytes: &mut Vec<u8>) {
                bytes.extend_from_slice(&self.to_be_bytes());
            }

            fn read(bytes: &mut &[u8]) -> Option<Self> {
                let (number, rest) = bytes.split_first_chunk()?;
                *bytes = rest;
                Some(Self::from_be_bytes(*number))
            }
        }
    )*};
}
integer_keys!(u8, u16, u32, u128);

/// A count is mostly small, so it is written as its length and then without its leading zeros.
impl Key for u64 {
    fn write(&self, bytes: &mut Vec<u8>) {
        let digits = &self.to_be_bytes()[self.leading_zeros() as usize / 8..];
        bytes.push(digits.len() as u8);
        bytes.extend_from_slice(digits);
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        let length = u8::read(bytes).filter(|length| *length <= 8)?;
        let digits = bytes.split_off(..usize::from(length))?;
        Some(digits.iter().fold(0, |number, digit| number << 8 | Self::from(*digit)))
    }
}

/// A name ends in a zero byte, which it cannot contain, so none is a prefix of another.
macro_rules! name_keys {
    ($($type:ty),*) => {$(
        impl Key for $type {
            fn write(&self, bytes: &mut Vec<u8>) {
                self.append_to(bytes);
                bytes.push(0);
            }

            fn read(bytes: &mut &[u8]) -> Option<Self> {
                let (name, rest) = bytes.split_at(bytes.iter().position(|byte| *byte == 0)?);
                *bytes = &rest[1..];
                str::from_utf8(name).ok()?.parse().ok()
            }
        }
    )*};
}
name_keys!(
    Party,
    Instrument,
    TradeId,
    LotLabel,
    ledger::EventId,
    SubAccount,
    ledger::Reference,
    ledger::Bic,
    ledger::Isin
);

/// Field after field, in the order given.
macro_rules! struct_keys {
    ($($type:ty { $($field:tt),* })*) => {$(
        impl Key for $type {
            fn write(&self, bytes: &mut Vec<u8>) {
                $(self.$field.write(bytes);)*
            }

            fn read(bytes: &mut &[u8]) -> Option<Self> {
                Some(Self { $($field: Key::read(bytes)?),* })
            }
        }
    )*};
}
struct_keys! {
    Offset { 0 }
    MemberId { 0 }
    Account { owner, sub_account, instrument }
    AccountName { party, sub_account }
    TradeKey { submitter, id }
    ledger::EventKey { issuer, id }
    LotName { label, transfers }
}

/// It comes between a party and its sub-account. No name begins with it, so the rows of all of a party's
/// sub-accounts follow those of its main account, and a scan by the party finds both.
const SUB_ACCOUNT_MARK: u8 = u8::MAX;

/// What follows it in a key must be a name, or nothing.
impl Key for Option<SubAccount> {
    fn write(&self, bytes: &mut Vec<u8>) {
        if let Some(sub_account) = self {
            bytes.push(SUB_ACCOUNT_MARK);
            sub_account.write(bytes);
        }
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        let [SUB_ACCOUNT_MARK, rest @ ..] = bytes else { return Some(None) };
        *bytes = rest;
        SubAccount::read(bytes).map(Some)
    }
}

impl Key for DedupKey {
    fn write(&self, bytes: &mut Vec<u8>) {
        u128::from_be_bytes(self.0).write(bytes);
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self(u128::read(bytes)?.to_be_bytes()))
    }
}

/// Resources are in no useful order, but the rows of each are together.
impl Key for Resource {
    fn write(&self, bytes: &mut Vec<u8>) {
        let encoded = encode(self);
        u16::try_from(encoded.len()).expect("it is a few short names").write(bytes);
        bytes.extend_from_slice(&encoded);
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        let length = u16::read(bytes)?;
        decode(bytes.split_off(..usize::from(length))?).ok()
    }
}

impl Key for Bottleneck {
    fn write(&self, bytes: &mut Vec<u8>) {
        bytes.extend_from_slice(&encode(self));
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        let bottleneck;
        (bottleneck, *bytes) = postcard::take_from_bytes(bytes).ok()?;
        Some(bottleneck)
    }
}

impl Key for () {
    fn write(&self, _: &mut Vec<u8>) {}

    fn read(_: &mut &[u8]) -> Option<Self> {
        Some(())
    }
}

impl<A: Key, B: Key> Key for (A, B) {
    fn write(&self, bytes: &mut Vec<u8>) {
        self.0.write(bytes);
        self.1.write(bytes);
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        Some((A::read(bytes)?, B::read(bytes)?))
    }
}

impl<A: Key, B: Key, C: Key> Key for (A, B, C) {
    fn write(&self, bytes: &mut Vec<u8>) {
        self.0.write(bytes);
        self.1.write(bytes);
        self.2.write(bytes);
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        Some((A::read(bytes)?, B::read(bytes)?, C::read(bytes)?))
    }
}

#[cfg(test)]
mod tests;
