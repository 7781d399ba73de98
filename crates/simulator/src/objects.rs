//! The object store. Each request takes a turn of its own, so that errands interleave, a process
//! can die halfway through one, and the store can go away between two requests.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use async_trait::async_trait;
use futures::executor::block_on;
use futures::future::LocalBoxFuture;
use futures::stream::{BoxStream, once};
use futures::{FutureExt, StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use stream::Timestamp;

use crate::dice::millis;
use crate::environment::Environment;
use crate::schedule::{ProcessId, Step};

const REQUEST_DELAY: Duration = millis(1);

#[derive(Default)]
pub struct Objects {
    pub away_until: Duration,
    is_away: Arc<AtomicBool>,
}

impl Objects {
    /// Call it before any request, since a bucket has no clock.
    pub fn set_time(&self, now: Duration) {
        self.is_away.store(now < self.away_until, Relaxed);
    }

    pub fn bucket(&self) -> Bucket {
        Bucket { contents: Arc::default(), is_away: self.is_away.clone() }
    }
}

/// A clone is another handle on the same objects.
#[derive(Clone, Debug)]
pub struct Bucket {
    contents: Arc<InMemory>,
    is_away: Arc<AtomicBool>,
}

impl Bucket {
    /// Every object, by name.
    pub fn objects(&self) -> Vec<(String, Vec<u8>)> {
        let read = self.contents.list(None).and_then(async |object| {
            let bytes = self.contents.get(&object.location).await?.bytes().await?;
            Ok((object.location.to_string(), bytes.into()))
        });
        block_on(read.try_collect()).expect("memory does not fail")
    }

    /// The greatest of the times that name the objects in a folder.
    pub fn latest(&self, folder: &str) -> Option<Timestamp> {
        let objects = block_on(self.contents.list(Some(&folder.into())).try_collect::<Vec<_>>());
        let objects = objects.expect("memory does not fail");
        objects.iter().filter_map(|it| it.location.filename()?.parse().ok()).max().map(Timestamp)
    }

    /// A request on its way there, or an answer on its way back.
    async fn travel(&self) -> Result<()> {
        let mut has_waited = false;
        let turn = |context: &mut Context| {
            if std::mem::replace(&mut has_waited, true) {
                return Poll::Ready(());
            }
            // An errand with several requests under way polls only those that have asked.
            context.waker().wake_by_ref();
            Poll::Pending
        };
        std::future::poll_fn(turn).await;
        match self.is_away.load(Relaxed) {
            true => Err(object_store::Error::Generic { store: "simulated", source: "away".into() }),
            false => Ok(()),
        }
    }
}

impl fmt::Display for Bucket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a simulated bucket")
    }
}

#[async_trait]
impl ObjectStore for Bucket {
    /// It may take effect and still fail.
    async fn put_opts(&self, at: &Path, data: PutPayload, how: PutOptions) -> Result<PutResult> {
        self.travel().await?;
        let result = self.contents.put_opts(at, data, how).await;
        self.travel().await?;
        result
    }

    async fn put_multipart_opts(
        &self,
        at: &Path,
        how: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.travel().await?;
        self.contents.put_multipart_opts(at, how).await
    }

    async fn get_opts(&self, at: &Path, how: GetOptions) -> Result<GetResult> {
        self.travel().await?;
        self.contents.get_opts(at, how).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let bucket = self.clone();
        let arrived = paths.and_then(move |path| {
            let bucket = bucket.clone();
            async move { bucket.travel().await.map(|()| path) }
        });
        self.contents.delete_stream(arrived.boxed())
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (bucket, prefix) = (self.clone(), prefix.cloned());
        let listing =
            async move { bucket.travel().await.map(|()| bucket.contents.list(prefix.as_ref())) };
        once(listing).try_flatten().boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.travel().await?;
        self.contents.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, how: CopyOptions) -> Result<()> {
        self.travel().await?;
        self.contents.copy_opts(from, to, how).await
    }
}

/// What one life of one process has under way at the object store.
pub struct Errands<T> {
    process: ProcessId,
    started: u64,
    running: BTreeMap<u64, LocalBoxFuture<'static, T>>,
}

impl<T> Errands<T> {
    pub fn new(process: ProcessId) -> Self {
        Self { process, started: 0, running: BTreeMap::new() }
    }

    pub fn start(&mut self, env: &mut Environment, errand: impl Future<Output = T> + 'static) {
        self.started += 1;
        self.running.insert(self.started, errand.boxed_local());
        env.schedule.step_after(Duration::ZERO, self.process, Step::Objects(self.started));
    }

    /// For [`Step::Objects`].
    pub fn advance(&mut self, env: &mut Environment, number: u64) -> Option<T> {
        env.objects.set_time(env.now());
        let errand = self.running.get_mut(&number)?;
        if let Poll::Ready(outcome) = errand.poll_unpin(&mut Context::from_waker(Waker::noop())) {
            self.running.remove(&number);
            return Some(outcome);
        }
        let is_slow = !env.is_calm() && env.dice.chance(2);
        let delay = env.jitter(if is_slow { 100 * REQUEST_DELAY } else { REQUEST_DELAY });
        env.schedule.step_after(delay, self.process, Step::Objects(number));
        None
    }
}
