//! An object store in memory that goes away when it is told to.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use futures::executor::block_on;
use futures::stream::{BoxStream, iter, once};
use futures::{FutureExt, StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};

#[derive(Debug)]
pub struct Objects {
    inner: InMemory,
    calls_left: AtomicU64,
    pub put_bytes: AtomicU64,
    /// It refuses a put that would take it beyond this, unless the object is empty.
    pub quota_bytes: AtomicU64,
    /// It then refuses empty objects too, as a share can.
    pub is_jammed: AtomicBool,
    /// These cannot be read until they are written again.
    pub bad_sectors: Mutex<BTreeSet<Path>>,
    /// While it is `Some`, the deletion of a catalog times out, and waits here until the test carries it out.
    pub late_deletions: Mutex<Option<Vec<Path>>>,
    /// Whether that is so for parts too.
    pub are_parts_late: AtomicBool,
    /// How many objects the listings have named.
    pub listed: Arc<AtomicU64>,
    /// It takes the place of the nodes' random numbers, so that each test always takes the same course.
    pub drawn: Arc<AtomicU64>,
}

impl Objects {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            inner: InMemory::new(),
            calls_left: u64::MAX.into(),
            put_bytes: 0.into(),
            quota_bytes: u64::MAX.into(),
            is_jammed: false.into(),
            bad_sectors: Mutex::default(),
            late_deletions: Mutex::default(),
            are_parts_late: false.into(),
            listed: Arc::default(),
            drawn: Arc::default(),
        })
    }

    /// A put counts twice, so that one can take effect and still be reported as failed.
    pub fn go_away_after(&self, calls: u64) {
        self.calls_left.store(calls, Ordering::Relaxed);
    }

    pub fn come_back(&self) {
        self.go_away_after(u64::MAX);
    }

    /// By replica, and then by offset.
    pub fn all(&self) -> Vec<ObjectMeta> {
        block_on(self.inner.list(None).try_collect()).unwrap()
    }

    pub fn ending_in(&self, kind: &str) -> Vec<Path> {
        let paths = self.all().into_iter().map(|object| object.location);
        paths.filter(|path| path.extension() == Some(kind)).collect()
    }

    pub fn read(&self, path: &Path) -> Vec<u8> {
        block_on(async { self.inner.get(path).await?.bytes().await }).unwrap().into()
    }

    pub fn write(&self, path: &Path, bytes: Vec<u8>) {
        block_on(self.inner.put(path, bytes.into())).unwrap();
    }

    pub fn remove(&self, path: &Path) {
        block_on(self.inner.delete(path)).unwrap();
    }

    fn call(&self) -> Result<()> {
        let left = self.calls_left.load(Ordering::Relaxed).checked_sub(1);
        self.go_away_after(left.ok_or(Error::Generic { store: "test", source: "away".into() })?);
        Ok(())
    }
}

impl fmt::Display for Objects {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.fmt(f)
    }
}

#[async_trait::async_trait]
impl ObjectStore for Objects {
    async fn put_opts(&self, path: &Path, body: PutPayload, how: PutOptions) -> Result<PutResult> {
        self.call()?;
        let (bytes, quota) =
            (body.content_length() as u64, self.quota_bytes.load(Ordering::Relaxed));
        if (bytes > 0 || self.is_jammed.load(Ordering::Relaxed)) && quota < u64::MAX {
            let sizes = self.inner.list(None).map_ok(|it| it.size).try_collect::<Vec<_>>().await?;
            if sizes.iter().sum::<u64>() + bytes.max(1) > quota {
                return Err(Error::Generic { store: "test", source: "full".into() });
            }
        }
        self.put_bytes.fetch_add(bytes, Ordering::Relaxed);
        self.bad_sectors.lock().unwrap().remove(path);
        let put = self.inner.put_opts(path, body, how).await;
        self.call().and(put)
    }

    async fn get_opts(&self, path: &Path, how: GetOptions) -> Result<GetResult> {
        self.call()?;
        let found = self.inner.get_opts(path, how).await?;
        match self.bad_sectors.lock().unwrap().contains(path) {
            true => Err(Error::Generic { store: "test", source: "input/output error".into() }),
            false => Ok(found),
        }
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let paths: Vec<Path> = paths.try_collect().now_or_never().unwrap().unwrap();
        if let Some(late) = &mut *self.late_deletions.lock().unwrap()
            && (self.are_parts_late.load(Ordering::Relaxed)
                || paths.iter().any(|it| it.extension() == Some("backup")))
        {
            late.extend(paths);
            return failure(Error::Generic { store: "test", source: "timed out".into() });
        }
        let paths = iter(paths).map(Ok).boxed();
        self.call().map_or_else(failure, |()| self.inner.delete_stream(paths))
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let listed = self.listed.clone();
        let count = move |_: &_| _ = listed.fetch_add(1, Ordering::Relaxed);
        self.call().map_or_else(failure, |()| self.inner.list(prefix).inspect(count).boxed())
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        unreachable!("an object is one put")
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.call()?;
        let listed = self.inner.list_with_delimiter(prefix).await?;
        self.listed.fetch_add(listed.objects.len() as u64, Ordering::Relaxed);
        Ok(listed)
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!("an object never moves")
    }
}

fn failure<T: Send + 'static>(error: Error) -> BoxStream<'static, Result<T>> {
    once(async { Err(error) }).boxed()
}
