//! Random interleaving of uploads: several replicas store overlapping runs of segments at once, each
//! several segments side by side, while calls fail.

use std::fmt;
use std::sync::{Arc, Mutex};
use std::task::Poll;

use futures::executor::block_on;
use futures::future::{join_all, poll_fn};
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
use crate::archive::{Job, Outcome, Session, Stretch, Task};
use crate::entry::{Base, Checkpoint};
use crate::segment::Segment;

const SEGMENTS: usize = 12;
const READER: u16 = 2;

/// Each get and put waits a random number of turns. A put may fail before it takes effect, or after.
#[derive(Debug)]
struct Unsteady {
    inner: InMemory,
    rng: Mutex<ChaCha8Rng>,
}

impl Unsteady {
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
        let fails = self.rng.lock().unwrap().random_ratio(1, 10);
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
        let task = Task::Store {
            serial: 0,
            segments: chain[stored..end].iter().map(|(segment, _)| segment.clone()).collect(),
            end: Box::new(Base { checkpoint: chain[end - 1].1, ..Base::default() }),
            may_upload: replica == 0 || store.rng.lock().unwrap().random(),
        };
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

#[test]
fn uploads_that_overlap_and_fail_never_vouch_for_a_hole() {
    let mut chain = vec![segment(Checkpoint::default(), 1, READER)];
    (1..SEGMENTS).for_each(|last| chain.push(segment(chain[last - 1].1, 1, READER)));
    let mut holes = 0;
    for seed in 0..100 {
        let rng = ChaCha8Rng::seed_from_u64(seed).into();
        let store = Unsteady { inner: InMemory::new(), rng };
        block_on(Label::first(LEDGER).write(&store.inner, "")).unwrap();
        let uploads = join_all((0..3).map(|replica| upload(replica, &store, &chain)));
        holes += block_on(uploads).iter().sum::<usize>();
    }
    assert!(holes > 20, "only {holes} times was a segment stored before an earlier one");
}
