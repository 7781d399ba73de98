//! The object store. Each request takes a turn of its own, so that trade commands interleave, a process
//! can die halfway through one, and between two requests the store can go away, or be replaced by
//! one that is empty, older or another ledger's. It can also run out of room, and its objects can be
//! altered, cut short, or unreadable for a while.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fmt;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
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
use shell::objects::{LABEL, Label};
use stream::Timestamp;

use crate::dice::{Dice, millis};
use crate::environment::Environment;
use crate::schedule::{ProcessId, Step};

const REQUEST_DELAY: Duration = millis(1);

pub const LEDGER: &str = "simulated";

#[derive(Default)]
pub struct Objects {
    pub away_until: Duration,
    /// For processes that alone cannot reach it.
    pub away_from: BTreeMap<ProcessId, Duration>,
    full_until: Duration,
    unreadable_until: Duration,
    /// Until then requests go to a stand-in, as they do when a share is not mounted.
    replaced_until: Duration,
    is_away: Arc<AtomicBool>,
    buckets: Vec<Bucket>,
    serial: u64,
    /// Whether it has ever lost anything.
    pub has_lost: bool,
    copied_at: Duration,
    /// What was stored in this time is lost, and no operator has accepted that yet.
    pub unaccepted_loss: Option<Range<Duration>>,
}

impl Objects {
    /// Call it before any request, since a bucket has no clock.
    pub fn set_time(&self, now: Duration) {
        self.is_away.store(now < self.away_until, Relaxed);
        if now >= self.replaced_until {
            self.buckets.iter().for_each(|bucket| bucket.volumes().stand_in = None);
        }
        if now >= self.unreadable_until {
            self.buckets.iter().for_each(|bucket| bucket.volumes().read_errors = None);
        }
        if now >= self.full_until {
            self.buckets.iter().for_each(|bucket| bucket.volumes().capacity_bytes = None);
        }
    }

    /// The same before a request of this process.
    pub fn set_time_for(&self, process: ProcessId, now: Duration) {
        self.set_time(now);
        if self.away_from.get(&process).is_some_and(|until| now < *until) {
            self.is_away.store(true, Relaxed);
        }
    }

    /// Leaves some of the buckets no room, or less than they have used, or not even enough for a name.
    pub fn fill(&mut self, dice: &mut Dice, until: Duration) {
        self.full_until = until;
        for bucket in &self.buckets {
            let used = used_bytes(&bucket.real());
            bucket.volumes().capacity_bytes =
                dice.pick(&[None, Some(0), Some(used / 2), Some(used)]);
        }
    }

    /// Fails every read of some objects, new ones too, while the label and the others can be read.
    pub fn fail_reads(&mut self, dice: &mut Dice, until: Duration) {
        self.unreadable_until = until;
        for bucket in &self.buckets {
            bucket.volumes().read_errors = Some(ReadErrors {
                salt: dice.below(1 << 30),
                percent: dice.pick(&[10, 30, 60, 100]),
                has_listings: dice.chance(20),
            });
        }
    }

    /// Flips a bit in some objects or gives them a neighbour's bytes, or else cuts them short. The log is at `head`.
    pub fn damage(&mut self, dice: &mut Dice, cuts_short: bool, head: Timestamp) -> Vec<Damaged> {
        let bucket = dice.pick(&self.buckets);
        let mut objects = bucket.objects();
        // A second fault must not keep the first from being undone.
        objects.retain(|object| !object.1.is_empty() && !bucket.volumes().damaged.contains(object));
        let count = dice.pick(&[1, 1, 3, 10]).min(objects.len());
        self.has_lost = true;
        bucket.volumes().lost_through = head;
        let damage = |_| {
            let (name, sound) = objects.swap_remove(dice.below(objects.len()));
            let (mut left, place) = (sound.clone(), dice.below(sound.len()));
            let folder = |name: &str| name.rsplit_once('/').map(|(folder, _)| folder.to_owned());
            let neighbour = objects.iter().find(|(other, _)| folder(other) == folder(&name));
            match (cuts_short, neighbour.filter(|_| dice.chance(30))) {
                (false, Some((_, other))) => left.clone_from(other),
                (true, _) => left.truncate(dice.pick(&[0, place, place])),
                (false, None) => left[place] ^= 1 << dice.below(8),
            }
            let path = Path::from(name.as_str());
            bucket.volumes().damaged.push((name, left.clone()));
            block_on(bucket.real().put(&path, left.clone().into())).expect("memory does not fail");
            Damaged { bucket: bucket.clone(), path, sound, left }
        };
        (0..count).map(damage).collect()
    }

    /// Whether any process can have failed to store something after `time`, or it has ever lost anything.
    pub fn was_disturbed_after(&self, time: Duration) -> bool {
        self.has_lost || self.was_out_after(time)
    }

    pub fn was_out_after(&self, time: Duration) -> bool {
        let ends = [self.away_until, self.full_until, self.replaced_until, self.unreadable_until];
        ends.iter().chain(self.away_from.values()).any(|end| *end > time)
    }

    pub fn bucket(&mut self) -> Bucket {
        let bucket = Bucket { volumes: Arc::default(), is_away: self.is_away.clone() };
        label(&bucket.real(), LEDGER, 0);
        self.buckets.push(bucket.clone());
        bucket
    }

    /// Puts an empty store in its place for a while, or one that `ledger` has labelled.
    pub fn replace(&mut self, until: Duration, ledger: Option<&str>) {
        self.replaced_until = until;
        for bucket in &self.buckets {
            let stand_in = InMemory::new();
            ledger.inspect(|ledger| label(&stand_in, ledger, 0));
            bucket.volumes().stand_in = Some(stand_in.into());
        }
    }

    pub fn copy(&mut self, now: Duration) {
        self.copied_at = now;
        for bucket in &self.buckets {
            let copy = bucket.real().fork();
            bucket.volumes().copy = copy;
        }
    }

    /// It loses for good all that came after the last copy, or else everything. The log is at `head`.
    pub fn lose(&mut self, now: Duration, keeps_copy: bool, head: Timestamp) {
        self.has_lost = true;
        self.unaccepted_loss = Some(if keeps_copy { self.copied_at } else { Duration::ZERO }..now);
        for bucket in &self.buckets {
            let mut volumes = bucket.volumes();
            let left = if keeps_copy { volumes.copy.fork() } else { InMemory::new() };
            (volumes.real, volumes.lost_through) = (left.into(), head);
        }
    }

    /// As an operator does with `harbourline label-store`.
    pub fn label_afresh(&mut self) {
        self.serial += 1;
        self.unaccepted_loss = None;
        self.buckets.iter().for_each(|bucket| label(&bucket.real(), LEDGER, self.serial));
    }
}

/// An object as it was, and as a fault has left it.
pub struct Damaged {
    bucket: Bucket,
    pub path: Path,
    sound: Vec<u8>,
    left: Vec<u8>,
}

impl Damaged {
    /// As an operator does from a bucket's versions, unless a node has replaced it or needs it no more.
    pub fn put_back(self) {
        let real = self.bucket.real();
        let found = block_on(async { real.get(&self.path).await?.bytes().await });
        let serial = |label: &[u8]| {
            str::from_utf8(label)
                .ok()?
                .strip_prefix(LEDGER)?
                .strip_prefix(' ')?
                .trim()
                .parse::<u64>()
                .ok()
        };
        // A label that has only got a higher number passes for a new one, and raises no alarm.
        let passes = self.path.as_ref() == "label" && serial(&self.left) > serial(&self.sound);
        // A node may delete a damaged part before it stores that again, and lose its disk in between.
        let is_part = self.path.extension() == Some("part");
        if !passes && found.map_or(is_part, |bytes| bytes == self.left) {
            block_on(real.put(&self.path, self.sound.into())).expect("memory does not fail");
        }
    }
}

/// These stand for the random numbers in the names of one node's uploads, since they never repeat either.
pub fn serial_numbers() -> impl Fn() -> u64 + Send + Sync {
    let drawn = AtomicU64::default();
    move || drawn.fetch_add(1, Relaxed)
}

/// Each object takes up a byte for its name.
fn used_bytes(store: &InMemory) -> u64 {
    let sum = store.list(None).try_fold(0, async |sum, object| Ok(sum + object.size + 1));
    block_on(sum).expect("memory does not fail")
}

fn label(store: &InMemory, ledger: &str, serial: u64) {
    let label = Label { ledger: ledger.to_owned(), serial };
    block_on(label.write(store, "")).expect("memory does not fail");
}

/// Which objects cannot be read.
#[derive(Clone, Copy, Debug)]
struct ReadErrors {
    salt: usize,
    percent: u64,
    /// Whether as many of the folders cannot be listed.
    has_listings: bool,
}

impl ReadErrors {
    fn check(self, path: &Path) -> Result<()> {
        let mut hasher = DefaultHasher::new();
        (self.salt, path.as_ref()).hash(&mut hasher);
        if path.as_ref() != LABEL && hasher.finish() % 100 < self.percent {
            return Err(object_store::Error::Generic { store: "simulated", source: "busy".into() });
        }
        Ok(())
    }
}

#[derive(Debug, Default)]
struct Volumes {
    real: Arc<InMemory>,
    stand_in: Option<Arc<InMemory>>,
    copy: InMemory,
    capacity_bytes: Option<u64>,
    read_errors: Option<ReadErrors>,
    /// From when pruning is refused a marker or a copy, with no reserve to give up, until a marker is stored.
    must_delete_first: bool,
    /// The segments that were deleted at such a time, and before their marker.
    deleted_first: Vec<Range<Timestamp>>,
    /// Each object as a fault has left it.
    damaged: Vec<(String, Vec<u8>)>,
    lost_through: Timestamp,
}

/// A clone is another handle on the same objects.
#[derive(Clone, Debug)]
pub struct Bucket {
    volumes: Arc<Mutex<Volumes>>,
    is_away: Arc<AtomicBool>,
}

impl Bucket {
    fn volumes(&self) -> MutexGuard<'_, Volumes> {
        self.volumes.lock().expect("a panic ends the run")
    }

    fn real(&self) -> Arc<InMemory> {
        self.volumes().real.clone()
    }

    /// Every object, by name.
    pub fn objects(&self) -> Vec<(String, Vec<u8>)> {
        let real = self.real();
        let read = real.list(None).and_then(async |object| {
            let bytes = real.get(&object.location).await?.bytes().await?;
            Ok((object.location.to_string(), bytes.into()))
        });
        block_on(read.try_collect()).expect("memory does not fail")
    }

    /// The greatest of the times that name the objects in a folder.
    pub fn latest(&self, folder: &str) -> Option<Timestamp> {
        self.times(folder).into_iter().max()
    }

    fn times(&self, folder: &str) -> Vec<Timestamp> {
        let objects = block_on(self.real().list(Some(&folder.into())).try_collect::<Vec<_>>());
        let objects = objects.expect("memory does not fail");
        objects
            .iter()
            .filter_map(|it| it.location.filename()?.parse().ok())
            .map(Timestamp)
            .collect()
    }

    /// Of an archive: whose envelopes it keeps apart, after when and through when.
    pub fn kept(&self) -> Vec<(stream::MemberId, Timestamp, Timestamp)> {
        let objects = block_on(self.real().list(Some(&"kept".into())).try_collect::<Vec<_>>());
        let parse = |name: &str| {
            let mut fields = name.split('-');
            let member = stream::MemberId(fields.next()?.parse().ok()?);
            let mut time = || fields.next()?.parse().ok().map(Timestamp);
            Some((member, time()?, time()?))
        };
        let objects = objects.expect("memory does not fail");
        objects.iter().filter_map(|it| parse(it.location.filename()?)).collect()
    }

    /// Of an archive: nothing later than this has been pruned or lost.
    pub fn gone_through(&self) -> Timestamp {
        let deleted_through = self.volumes().deleted_first.iter().map(|it| it.end).max();
        self.latest("pruned").max(deleted_through).unwrap_or_default().max(self.lost_through())
    }

    /// Of an archive: the end of a gap that it has a note of, unless that is where pruning had to
    /// delete a segment first. The next leader takes those for lost if the store never had room for the record of intent.
    pub fn unexplained_gap(&self) -> Option<Timestamp> {
        let (gaps, volumes) = (self.times("gaps"), self.volumes());
        let is_explained =
            |end| volumes.deleted_first.iter().any(|it| it.start < end && end <= it.end);
        gaps.into_iter().find(|end| !is_explained(*end))
    }

    fn note_refused(&self, path: &Path) {
        let is_for_pruning = ["pruned/", "kept/"].iter().any(|it| path.as_ref().starts_with(it));
        if is_for_pruning && self.latest("reserve").is_none() {
            self.volumes().must_delete_first = true;
        }
    }

    /// A segment is named for its beginning, so it ends where the next begins, or where the archive does.
    fn note_deleted(&self, path: &Path) {
        let began = path.as_ref().strip_prefix("segments/").and_then(|it| it.parse().ok());
        let Some(began) = began.map(Timestamp) else { return };
        if self.volumes().must_delete_first && self.latest("pruned") <= Some(began) {
            let next = self.times("segments").into_iter().filter(|it| *it > began).min();
            let end = next.or_else(|| self.latest("ends")).unwrap_or_default();
            self.volumes().deleted_first.push(began..end);
        }
    }

    pub fn lost_through(&self) -> Timestamp {
        self.volumes().lost_through
    }

    async fn travel_to_list(&self, folder: Option<&Path>) -> Result<Arc<InMemory>> {
        let mounted = self.travel().await?;
        let errors = self.volumes().read_errors.filter(|it| it.has_listings);
        errors.zip(folder).map_or(Ok(()), |(errors, folder)| errors.check(folder))?;
        Ok(mounted)
    }

    /// A request on its way there, or an answer on its way back. Returns what is mounted then.
    async fn travel(&self) -> Result<Arc<InMemory>> {
        let mut has_waited = false;
        let turn = |context: &mut Context| {
            if std::mem::replace(&mut has_waited, true) {
                return Poll::Ready(());
            }
            // A trade command with several requests under way polls only those that have asked.
            context.waker().wake_by_ref();
            Poll::Pending
        };
        std::future::poll_fn(turn).await;
        match self.is_away.load(Relaxed) {
            true => Err(object_store::Error::Generic { store: "simulated", source: "away".into() }),
            false => {
                let volumes = self.volumes();
                Ok(volumes.stand_in.as_ref().unwrap_or(&volumes.real).clone())
            }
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
        let mounted = self.travel().await?;
        let capacity = self.volumes().capacity_bytes;
        if capacity.is_some_and(|it| used_bytes(&mounted) + data.content_length() as u64 >= it) {
            self.note_refused(at);
            return Err(object_store::Error::Generic { store: "simulated", source: "full".into() });
        }
        let result = mounted.put_opts(at, data, how).await;
        if result.is_ok() && at.as_ref().starts_with("pruned/") {
            self.volumes().must_delete_first = false;
        }
        self.travel().await?;
        result
    }

    async fn put_multipart_opts(
        &self,
        at: &Path,
        how: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.travel().await?.put_multipart_opts(at, how).await
    }

    async fn get_opts(&self, at: &Path, how: GetOptions) -> Result<GetResult> {
        let mounted = self.travel().await?;
        self.volumes().read_errors.map_or(Ok(()), |errors| errors.check(at))?;
        mounted.get_opts(at, how).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let bucket = self.clone();
        let deleted = paths.and_then(move |path| {
            let bucket = bucket.clone();
            async move {
                bucket.travel().await?.delete(&path).await?;
                bucket.note_deleted(&path);
                Ok(path)
            }
        });
        deleted.boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (bucket, prefix) = (self.clone(), prefix.cloned());
        let listing = async move {
            bucket
                .travel_to_list(prefix.as_ref())
                .await
                .map(|mounted| mounted.list(prefix.as_ref()))
        };
        once(listing).try_flatten().boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.travel_to_list(prefix).await?.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, how: CopyOptions) -> Result<()> {
        self.travel().await?.copy_opts(from, to, how).await
    }
}

pub type Stall = Rc<Cell<Duration>>;

/// What one life of one process has under way at the object store.
pub struct TradeCommands<T> {
    pub process: ProcessId,
    started: u64,
    running: BTreeMap<u64, (LocalBoxFuture<'static, T>, Stall)>,
}

impl<T> TradeCommands<T> {
    pub fn new(process: ProcessId) -> Self {
        Self { process, started: 0, running: BTreeMap::new() }
    }

    pub fn start(
        &mut self,
        env: &mut Environment,
        trade_command: impl Future<Output = T> + 'static,
    ) {
        self.start_with_stalls(env, Rc::default(), trade_command);
    }

    /// Whenever the trade command sets `stall`, its next request takes that much longer.
    pub fn start_with_stalls(
        &mut self,
        env: &mut Environment,
        stall: Stall,
        trade_command: impl Future<Output = T> + 'static,
    ) {
        self.started += 1;
        self.running.insert(self.started, (trade_command.boxed_local(), stall));
        env.schedule.step_after(Duration::ZERO, self.process, Step::Objects(self.started));
    }

    /// For [`Step::Objects`].
    pub fn advance(&mut self, env: &mut Environment, number: u64) -> Option<T> {
        env.objects.set_time_for(self.process, env.now());
        let (trade_command, stall) = self.running.get_mut(&number)?;
        if let Poll::Ready(outcome) =
            trade_command.poll_unpin(&mut Context::from_waker(Waker::noop()))
        {
            self.running.remove(&number);
            return Some(outcome);
        }
        let is_slow = !env.is_calm() && env.dice.chance(2);
        let delay = env.jitter(if is_slow { 100 * REQUEST_DELAY } else { REQUEST_DELAY });
        let delay = delay + stall.take();
        env.schedule.step_after(delay, self.process, Step::Objects(number));
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A bucket blocks on requests of its own, so this cannot.
    fn finish<T>(request: impl Future<Output = T>) -> T {
        let mut request = std::pin::pin!(request);
        std::iter::repeat_with(|| request.as_mut().now_or_never()).flatten().next().unwrap()
    }

    fn put(archive: &Bucket, name: &str, has_room: bool) {
        archive.volumes().capacity_bytes = (!has_room).then_some(0);
        assert_eq!(finish(archive.put(&name.into(), "bytes".into())).is_ok(), has_room);
    }

    fn delete(archive: &Bucket, name: &str) {
        finish(archive.delete(&name.into())).unwrap();
    }

    fn archive_without_a_reserve() -> Bucket {
        let archive = Objects::default().bucket();
        for began in [10, 20, 30, 40] {
            put(&archive, &format!("segments/{began}"), true);
        }
        archive
    }

    /// Bug 682.
    #[test]
    fn a_mediator_may_begin_after_a_segment_that_had_to_go_before_its_marker() {
        for refused in ["pruned/20", "kept/2-10-20"] {
            let archive = archive_without_a_reserve();
            put(&archive, refused, false);
            delete(&archive, "segments/10");
            assert_eq!(archive.gone_through(), Timestamp(20));
        }
    }

    #[test]
    fn no_other_refusal_excuses_a_deletion() {
        for (has_a_reserve, refused) in [(false, "segments/50"), (true, "pruned/20")] {
            let archive = archive_without_a_reserve();
            if has_a_reserve {
                put(&archive, "reserve/0", true);
            }
            put(&archive, refused, false);
            delete(&archive, "segments/10");
            put(&archive, "gaps/20", true);
            assert_eq!(archive.gone_through(), Timestamp::ZERO);
            assert_eq!(archive.unexplained_gap(), Some(Timestamp(20)));
        }
    }

    #[test]
    fn a_refusal_excuses_no_deletion_after_the_next_marker() {
        let archive = archive_without_a_reserve();
        put(&archive, "pruned/20", false);
        delete(&archive, "segments/10");
        put(&archive, "gaps/20", true);
        put(&archive, "pruned/20", true);
        assert_eq!(archive.unexplained_gap(), None);

        delete(&archive, "segments/20");
        put(&archive, "gaps/30", true);
        assert_eq!(archive.gone_through(), Timestamp(20));
        assert_eq!(archive.unexplained_gap(), Some(Timestamp(30)));
    }
}
