//! Reading and writing the archive's records, and telling a damaged object from a store that is away.
//!
//! An object is damaged if it is not authentic, if it is cut short, or if it cannot be read time after
//! time while the store's label can. Whoever meets one goes on as if it were missing.

use std::ops::Range;

use bytes::Bytes;
use object_store::path::Path;
use object_store::{GetOptions, ObjectStoreExt};
use serde::Serialize;
use serde::de::DeserializeOwned;
use shell::objects::WrongStore;

use super::key::Place;
use super::{Archive, Error};

const READ_ATTEMPTS: usize = 3;
const WRITE_ATTEMPTS: usize = 3;

impl Archive<'_> {
    /// Returns the size of the whole object too.
    pub(super) async fn fetch(
        &self,
        path: &Path,
        range: Option<Range<u64>>,
    ) -> Result<(Bytes, u64), Error> {
        for _ in 0..READ_ATTEMPTS {
            let read = async {
                let options = GetOptions::new().with_range(range.clone());
                let answer = self.store.get_opts(path, options).await?;
                let size = answer.meta.size;
                Ok((answer.bytes().await?, size))
            };
            match read.await {
                Ok(read) => return Ok(read),
                Err(error @ object_store::Error::NotFound { .. }) => return Err(error.into()),
                // A range that the object lacks fails in this way too, and so does a bad sector.
                Err(error) => tracing::debug!(%path, %error, "cannot read an object"),
            }
            self.guard.check_unchanged(self.store, self.serial).await?;
        }
        Err(Error::Damaged(path.clone()))
    }

    pub(super) async fn record<T: DeserializeOwned>(
        &self,
        place: Place<'_>,
        range: Option<Range<u64>>,
    ) -> Result<T, Error> {
        let (bytes, _) = self.fetch(place.object, range).await?;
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
                Ok(guard.confirm(*store, *serial, local.at.0, std::slice::from_ref(path)).await?)
            };
            let error = match put.await {
                Err(Error::Store(error)) => error,
                done => return done,
            };
            if guard.check(*store).await? != *serial {
                return Err(Error::Store(WrongStore::Changed.into()));
            }
            attempts += 1;
            if attempts == WRITE_ATTEMPTS {
                return Err(Error::Refused(error));
            }
        }
    }

    pub(super) async fn delete(&self, path: &Path) -> Result<(), Error> {
        if_found(self.store.delete(path).await.map_err(Error::from)).map(drop)
    }
}

pub(super) fn if_found<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(Error::Store(object_store::Error::NotFound { .. })) => Ok(None),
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
