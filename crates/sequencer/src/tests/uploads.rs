//! Random interleaving of uploads: several replicas store overlapping runs of segments at once, each
//! several segments side by side, while calls fail.

use std::fmt;
use std::sync::{Arc, Mutex};
use std::task::Poll;

use futures::executor::block_on;
use futures::future::{join, join_all, poll_fn};
use futures::stream::BoxStream;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shell::objects::Label;
use stream::{MemberId, Timestamp};

use super::archive::segment;
use super::world::{KEY, LEDGER};
use crate::ConnectionId;
use crate::archive::{Backups, Job, Outcome, Pruning, Session, Stretch, Task};
use crate::entry::{Base, Checkpoint};
use crate::segment::Segment;

const SEGMENTS: usize = 12;
const READER: u16 = 2;

/// Each get and put waits a random number of turns. A put may fail before it takes effect, or after.
#[derive(Debug)]
struct Unsteady {
    inner: InMemory,
    rng: Mutex<ChaCha8Rng>,
    failures_in_ten: u32,
}

impl Unsteady {
    fn new(seed: u64, failures_in_ten: u32) -> Self {
        let inner = InMemory::new();
        block_on(Label::first(LEDGER).write(&inner, "")).unwrap();
        Self { inner, rng: ChaCha8Rng::seed_from_u64(seed).into(), failures_in_ten }
    }

    async fn dawdle(&self) {
        let mut turns = self.rng.lock().unwrap().random_range(0..20);
        poll_fn(|context| {
            turns -= 1;
            context.waker().wake_by_ref();
            if turns < 0 { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
    }

    async fn dawdle_or_fail(&self) -> Result<()> {
        self.dawdle().await;
        let fails = self.rng.lock().unwrap().random_ratio(self.failures_in_ten, 10);
        if fails { Err(Error::Generic { store: "test", source: "away".into() }) } else { Ok(()) }
    }
}

impl fmt::Display for Unsteady {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.fmt(f)
    }
}

#[async_trait::async_trait]
impl ObjectStore for Unsteady {
    async fn put_opts(&self, path: &Path, body: PutPayload, how: PutOptions) -> Result<PutResult> {
        self.dawdle_or_fail().await?;
        let put = self.inner.put_opts(path, body, how).await;
        self.dawdle_or_fail().await.and(put)
    }

    async fn get_opts(&self, path: &Path, how: GetOptions) -> Result<GetResult> {
        self.dawdle().await;
        self.inner.get_opts(path, how).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.inner.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.inner.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.inner.list_with_delimiter(prefix).await
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        unreachable!("an object is one put")
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!("an object never moves")
    }
}

type Chain = [(Arc<Segment>, Checkpoint)];

async fn perform(session: &Session, store: &dyn ObjectStore, task: Task) -> Outcome {
    session.perform(store, &Job { local: Default::default(), task }).await
}

/// How many segments a member can read from the beginning. Each must come once, and in order.
async fn readable(store: &InMemory, chain: &Chain) -> usize {
    let (session, mut from, mut count) = (Session::new(LEDGER, 0, KEY), Timestamp::ZERO, 0);
    while count < chain.len() {
        let read = Task::Read { connection: ConnectionId(0), member: MemberId(READER), from };
        let Outcome::Read(_, Ok(Stretch::Batches(batches))) = perform(&session, store, read).await
        else {
            break;
        };
        for batch in batches {
            assert_eq!((batch.through, batch.deliveries.len()), (chain[count].0.through(), 1));
            (from, count) = (batch.through.offset, count + 1);
        }
    }
    count
}

/// Stores the whole chain, and returns how often a failure left a segment beyond a hole.
async fn upload(replica: u8, store: &Unsteady, chain: &Chain) -> usize {
    let count_through = |offset| chain.partition_point(|(_, end)| end.offset() <= offset);
    let (session, mut stored, mut holes) = (Session::new(LEDGER, replica, KEY), 0, 0);
    while stored < chain.len() {
        let end = chain.len().min(stored + store.rng.lock().unwrap().random_range(1..=8));
        let may_upload = replica == 0 || store.rng.lock().unwrap().random();
        let task = store_task(&chain[stored..end], may_upload);
        if let Outcome::Stored(Ok(outcome)) = perform(&session, store, task).await {
            stored = outcome.through.map_or(stored, count_through);
        }
        // These do not wait, so they see one moment.
        let whole = readable(&store.inner, chain).await;
        let Outcome::End(Ok(end)) = perform(&session, &store.inner, Task::FindEnd).await else {
            panic!("the archive has no end")
        };
        let base = end.base.map_or(0, |base| count_through(base.checkpoint.offset()));
        assert!(stored <= whole, "a replica would let go of a segment that the archive lacks");
        assert!(base <= whole, "a log would be resumed from beyond a hole");
        holes += usize::from(count_through(end.position.offset) > whole);
    }
    holes
}

fn chain() -> Vec<(Arc<Segment>, Checkpoint)> {
    let mut chain = vec![segment(Checkpoint::default(), 1, READER)];
    (1..SEGMENTS).for_each(|last| chain.push(segment(chain[last - 1].1, 1, READER)));
    chain
}

fn store_task(chain: &Chain, may_upload: bool) -> Task {
    Task::Store {
        serial: 0,
        segments: chain.iter().map(|(segment, _)| segment.clone()).collect(),
        end: Box::new(Base { checkpoint: chain[chain.len() - 1].1, ..Base::default() }),
        may_upload,
    }
}

#[test]
fn uploads_that_overlap_and_fail_never_vouch_for_a_hole() {
    let (chain, mut holes) = (chain(), 0);
    for seed in 0..100 {
        let store = Unsteady::new(seed, 1);
        let uploads = join_all((0..3).map(|replica| upload(replica, &store, &chain)));
        holes += block_on(uploads).iter().sum::<usize>();
    }
    assert!(holes > 20, "only {holes} times was a segment stored before an earlier one");
}

/// Bug 9800. Each job that fails raises `ARCHIVE_FAILING`.
#[test]
fn no_job_fails_because_the_leader_prunes_what_it_is_looking_at() {
    let (chain, backups) = (chain(), Backups::from([(MemberId(READER), Timestamp::MAX)]));
    for seed in 0..300 {
        let (store, sessions) =
            (Unsteady::new(seed, 0), [0, 1].map(|it| Session::new(LEDGER, it, KEY)));
        block_on(perform(&sessions[0], &store, store_task(&chain[..4], true)));
        let lead = async {
            for (oldest, newest) in chain.iter().zip(chain[4..].chunks(1)) {
                perform(&sessions[0], &store, store_task(newest, true)).await;
                let pruning = Some(Pruning {
                    backups: backups.clone(),
                    anchors: backups.clone(),
                    older_than: Timestamp(oldest.1.offset().0 + 1),
                    ..Pruning::default()
                });
                perform(&sessions[0], &store, Task::Review { serial: Some(0), pruning }).await;
            }
        };
        let follow = async {
            for run in chain[..9].windows(4) {
                for task in [store_task(run, true), Task::FindEnd] {
                    if let Outcome::Stored(Err(problem)) | Outcome::End(Err(problem)) =
                        perform(&sessions[1], &store, task).await
                    {
                        panic!("{problem}, with the seed {seed}");
                    }
                }
            }
        };
        block_on(join(lead, follow));
        assert_eq!(block_on(readable(&store.inner, &chain)), 0, "nothing was pruned");
    }
}
