//! Reading and writing the archive's records, and telling a damaged object from one that cannot be read.
//!
//! An object is damaged only if the store has handed over its bytes, and those are too few or not authentic.
//! Whoever meets one goes on as if it were missing. One that is unreadable may hold anything, so it is
//! never passed over, replaced or deleted for that. A job that depends on it fails, and is tried again.

use std::ops::Range;
use std::sync::{Mutex, MutexGuard};

use object_store::ObjectStoreExt;
use object_store::path::Path;
use serde::Serialize;
use serde::de::DeserializeOwned;
use shell::objects::{self, Content, WrongStore};

use super::key::Place;
use super::{Archive, Error};

const WRITE_ATTEMPTS: usize = 3;

/// A read that has failed while the store's label could be read, and has not succeeded since.
#[derive(Default)]
pub(super) struct FailedRead(Mutex<Option<Read>>);

type Read = (Path, Option<Range<u64>>);

impl FailedRead {
    fn lock(&self) -> MutexGuard<'_, Option<Read>> {
        self.0.lock().expect("no holder of this lock panics")
    }
}

impl Archive<'_> {
    pub(super) async fn fetch(
        &self,
        path: &Path,
        range: Option<Range<u64>>,
    ) -> Result<Content, Error> {
        match objects::read(self.store, path, range.clone()).await {
            Ok(found) => found.ok_or_else(|| Error::Missing(path.clone())),
            Err(unreadable) => {
                self.guard.check_unchanged(self.store, self.serial).await?;
                self.failed_read.lock().get_or_insert((path.clone(), range));
                Err(unreadable.into())
            }
        }
    }

    /// Repeats the read that has failed, and says why if it still does. Some jobs can do without the
    /// object, so nothing else would tell an operator.
    pub(super) async fn retry_failed_read(&self) -> Option<String> {
        let (path, range) = self.failed_read.lock().take()?;
        match self.fetch(&path, range).await {
            Err(Error::Unreadable(unreadable)) => Some(unreadable.to_string()),
            _ => None,
        }
    }

    pub(super) async fn record<T: DeserializeOwned>(
        &self,
        place: Place<'_>,
        range: Option<Range<u64>>,
    ) -> Result<T, Error> {
        let Content { bytes, .. } = self.fetch(place.object, range).await?;
        self.key.take(bytes, place)?.ok_or_else(|| Error::Damaged(place.object.clone()))
    }

    /// Of an object that is one record. `None` if it is damaged.
    pub(super) async fn get_value<T: DeserializeOwned>(
        &self,
        path: &Path,
    ) -> Result<Option<T>, Error> {
        if_sound(self.record(Place::start_of(path), None).await)
    }

    pub(super) async fn put_value(&self, path: &Path, value: &impl Serialize) -> Result<(), Error> {
        let mut bytes = Vec::new();
        self.key.put(&mut bytes, Place::start_of(path), value);
        Ok(self.store.put(path, bytes.into()).await.map(drop)?)
    }

    /// Stores the object, and sees it in the ledger's own store.
    pub(super) async fn put_confirmed(
        &self,
        path: &Path,
        value: &impl Serialize,
    ) -> Result<(), Error> {
        let (Self { store, guard, serial, local, .. }, mut attempts) = (self, 0);
        loop {
            let put = async {
                self.put_value(path, value).await?;
                Ok(guard.put_mark(*store, *serial, local.at.0).await?)
            };
            let error = match put.await {
                Err(Error::Store(error)) => error,
                Err(error) => return Err(error),
                Ok(()) => break,
            };
            if guard.check(*store).await? != *serial {
                return Err(Error::Store(WrongStore::Changed.into()));
            }
            attempts += 1;
            if attempts == WRITE_ATTEMPTS {
                return Err(Error::Refused(error));
            }
        }
        // A read that fails is no sign of a full store, for which pruning would delete out of turn.
        Ok(guard.read_back(*store, *serial, local.at.0, std::slice::from_ref(path)).await?)
    }

    pub(super) async fn delete(&self, path: &Path) -> Result<(), Error> {
        if_found(self.store.delete(path).await.map_err(Error::from)).map(drop)
    }
}

pub(super) fn if_found<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(Error::Missing(_) | Error::Store(object_store::Error::NotFound { .. })) => Ok(None),
        result => result.map(Some),
    }
}

pub(super) fn if_sound<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(Error::Damaged(path)) => {
            tracing::warn!(%path, "passing over a damaged object in the archive");
            Ok(None)
        }
        result => result.map(Some),
    }
}
