use envelope::{SecretKeys, Seed};
use ledger::{Party, TradeKey};
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use object_store::{ObjectStore, ObjectStoreExt};
use participant::Effects;
use stream::MemberId;

use super::*;

const ARCHIVED_THROUGH: u64 = 1000;

struct Scene {
    mirror: Mirror,
    objects: Arc<ThrottledStore<Arc<InMemory>>>,
    /// The same objects, with no delay.
    direct: BackupStore,
}

impl Scene {
    async fn run(latency: Duration, story: impl AsyncFnOnce(&Self)) {
        let (folder, memory) = (tempfile::tempdir().unwrap(), Arc::new(InMemory::new()));
        let delays = ThrottleConfig {
            wait_put_per_call: latency,
            wait_delete_per_call: latency,
            ..ThrottleConfig::default()
        };
        let objects = Arc::new(ThrottledStore::new(memory.clone(), delays));
        let keys = SecretKeys::derive(&Seed::random(&mut rand::rng()));
        let distant = BackupStore::new(objects.clone(), MemberId(7), 0, &keys);
        let direct = BackupStore::new(memory, MemberId(7), 0, &keys);
        let scene = Self { mirror: Mirror::new(folder.path()), objects, direct };
        scene.mirror.on_head(Offset(1)).unwrap();
        scene.read(1, 0);
        let story = async {
            scene.mirror.until_kept(Offset(1)).await;
            story(&scene).await;
        };
        tokio::select! {
            never = scene.mirror.mirror(|| distant.clone(), || Offset(ARCHIVED_THROUGH)) => match never {},
            () = story => {}
        }
    }

    /// The node reads a batch with so many cancellations.
    fn read(&self, at: u64, count: usize) -> Vec<Retraction> {
        let (mut effects, party) = (Effects::default(), "a".parse::<Party>().unwrap());
        for number in 0..count {
            let key =
                TradeKey { submitter: party.clone(), id: format!("t{number}").parse().unwrap() };
            effects.note_cancellation(&party, &key, Offset(at));
        }
        self.mirror.write_ahead(&effects.retractions).unwrap();
        self.mirror.note(effects.retractions.clone(), Offset(at), true);
        effects.retractions
    }

    async fn is_copied_when_answered(&self, at: u64, count: usize) -> bool {
        let read = self.read(at, count);
        self.mirror.until_kept(Offset(at)).await;
        let copies = self.direct.read_retractions(|| ()).await.unwrap().copies;
        let stored = copies.iter().flat_map(|it| decode::<Vec<Retraction>>(it).unwrap());
        BTreeSet::from_iter(stored).is_superset(&read.into_iter().collect())
    }
}

#[tokio::test]
async fn a_copy_does_not_wait_while_old_ones_are_deleted() {
    Scene::run(Duration::from_millis(25), async |scene| {
        scene.objects.config_mut(|it| it.wait_delete_per_call = 10 * PATIENCE_WITH_SILENCE);
        assert!(scene.is_copied_when_answered(2, 1).await);
        // The start moves just before the deletions.
        while scene.direct.read_retractions(|| ()).await.unwrap().whole_after < Some(Offset(2)) {
            sleep(RETRY_AFTER).await;
        }
        assert!(scene.is_copied_when_answered(ARCHIVED_THROUGH + 1, 1).await);
    })
    .await;
}

#[tokio::test]
async fn an_answer_waits_for_as_long_as_the_store_takes_copies() {
    Scene::run(Duration::from_millis(700), async |scene| {
        assert!(scene.is_copied_when_answered(ARCHIVED_THROUGH + 1, 10_000).await);
    })
    .await;
}

#[tokio::test]
async fn it_also_waits_for_those_for_which_the_queue_had_no_room() {
    Scene::run(Duration::from_millis(25), async |scene| {
        scene.read(ARCHIVED_THROUGH + 1, MAX_QUEUED);
        assert!(scene.is_copied_when_answered(ARCHIVED_THROUGH + 2, 2000).await);
    })
    .await;
}

#[tokio::test]
async fn a_silent_store_holds_up_no_answer_for_long() {
    Scene::run(Duration::ZERO, async |scene| {
        scene.objects.config_mut(|it| it.wait_put_per_call = 100 * UPLOAD_TIMEOUT);
        let began = Instant::now();
        assert!(!scene.is_copied_when_answered(ARCHIVED_THROUGH + 1, 1).await);
        assert!(began.elapsed() < UPLOAD_TIMEOUT);
    })
    .await;
}

/// A node withdraws all consent unless it is sure of every retraction after the offset from which the log goes on.
#[tokio::test]
#[should_panic(expected = "known issue 2001")]
async fn a_node_that_has_lost_its_disk_knows_of_a_retraction_that_the_store_missed() {
    Scene::run(Duration::ZERO, async |scene| {
        while scene.direct.read_retractions(|| ()).await.unwrap().whole_after.is_none() {
            sleep(RETRY_AFTER).await;
        }
        scene.objects.config_mut(|it| it.wait_put_per_call = 100 * UPLOAD_TIMEOUT);
        let made_at = Offset(ARCHIVED_THROUGH + 1);
        let retraction = scene.read(made_at.0, 1);
        scene.mirror.until_kept(made_at).await;

        let new_disk = tempfile::tempdir().unwrap();
        let restored = Mirror::new(new_disk.path());
        restored.on_head(Offset(2 * ARCHIVED_THROUGH)).unwrap();
        restored.catch_up(&scene.direct).await.unwrap();
        let found = restored.found.get().unwrap().with(&restored.journal.lock());
        let (whole_after, known) = found.unwrap();
        assert!(known.contains(&retraction[0]) || made_at <= whole_after, "known issue 2001");
    })
    .await;
}

#[tokio::test]
async fn a_store_that_was_replaced_gets_the_start_although_nothing_is_retracted() {
    Scene::run(Duration::ZERO, async |scene| {
        // The second time, the mirror has already found that there is nothing to prune.
        for idle in [Duration::ZERO, PRUNE_EVERY + 2 * RETRY_AFTER] {
            sleep(idle).await;
            for object in scene.objects.list(None).try_collect::<Vec<_>>().await.unwrap() {
                scene.objects.delete(&object.location).await.unwrap();
            }
            let is_back = async {
                while scene.direct.read_retractions(|| ()).await.unwrap().whole_after.is_none() {
                    sleep(RETRY_AFTER).await;
                }
            };
            timeout(6 * PRUNE_EVERY, is_back).await.unwrap();
        }
    })
    .await;
}

#[tokio::test]
async fn a_twin_counts_as_busy_only_if_it_renews_its_hold() {
    Scene::run(Duration::ZERO, async |scene| {
        let keys = SecretKeys::derive(&Seed::random(&mut rand::rng()));
        let renew = async |replica| {
            let twin = BackupStore::new(scene.objects.clone(), MemberId(7), replica, &keys);
            backup::Holder::default().renew(&twin, backup::Need::Backups).await.unwrap();
        };
        renew(1).await;
        scene.mirror.note(Vec::new(), Offset(2), false);
        while scene.mirror.busy_twins.lock().is_empty() {
            renew(2).await;
            sleep(RETRY_AFTER).await;
        }
        assert_eq!(*scene.mirror.busy_twins.lock(), [2].into());
    })
    .await;
}
