//! Reconciles the node's disk with its peers', slowly, on the sweeper's thread.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledger::{Comparison, Party};
use parking_lot::Mutex;
use shell::Alarm;
use store::{Store, StoreError};
use stream::MemberId;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

use super::Config;
use super::shared::{Serving, Shared};
use crate::{Author, Context, Reconciler, Statement};

const ROWS_PER_STEP: usize = 1024;
/// So it reads 20,000 rows a second at most, whatever its peers ask of it.
const PAUSE_PER_ROW: Duration = Duration::from_micros(50);
/// While it waits for the flusher.
const LOOK_AGAIN: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Reconciliation {
    inbox: Mutex<BTreeMap<Author, Statement>>,
    has_mail: Notify,
    found: Mutex<BTreeMap<Author, Vec<Comparison>>>,
}

impl Reconciliation {
    /// For the core's thread.
    pub fn deliver(&self, sender: MemberId, statement: Statement) {
        self.inbox.lock().insert(statement.author(sender), statement);
        self.has_mail.notify_one();
    }

    /// Of the accounts that `party` owns, or whose instrument it issues.
    pub fn comparisons(&self, party: &Party, context: &Context) -> Vec<Comparison> {
        let concerns =
            |it: &&Comparison| it.owner == *party || context.is_issuer(party, &it.instrument);
        self.found.lock().values().flatten().filter(concerns).cloned().collect()
    }

    /// Ends only with a failure of the store.
    pub async fn keep_reconciling(
        &self,
        config: &Config,
        disk: &dyn Store,
        serving: &Serving,
        shared: &Shared,
    ) -> StoreError {
        // What was found is about the store that was open before, which may have been replaced.
        shared.set_alarm(Alarm::BooksDiffer, None);
        let interval = Duration::from_millis(config.reconcile_interval_ms.get().into());
        // Or nodes that started together would go on reading their disks at the same moment.
        let mut next_round = Instant::now() + interval.mul_f64(rand::random_range(0.5..1.5));
        let mut reconciler = Reconciler::new(config.backup.replica);
        loop {
            if reconciler.is_idle() {
                let _ = timeout_at(next_round, self.has_mail.notified()).await;
            }
            let is_due = Instant::now() >= next_round;
            if is_due {
                next_round = Instant::now() + interval;
            }
            match self.step(&mut reconciler, is_due, disk, serving, shared) {
                Ok(pause) => sleep(pause).await,
                Err(error) => return error,
            }
        }
    }

    /// Returns how long to rest.
    fn step(
        &self,
        reconciler: &mut Reconciler,
        begins_round: bool,
        disk: &dyn Store,
        serving: &Serving,
        shared: &Shared,
    ) -> Result<Duration, StoreError> {
        let (db, keyring) = (disk.uncached_snapshot(), serving.state.context().keyring);
        if begins_round {
            reconciler.begin_round(&*db)?;
        }
        let mail = std::mem::take(&mut *self.inbox.lock());
        mail.into_iter().for_each(|((sender, _), it)| reconciler.on_statement(sender, it));
        let Some(done) = reconciler.step(&*db, &keyring, ROWS_PER_STEP)? else {
            return Ok(LOOK_AGAIN);
        };
        // An envelope for a node that is down would keep the log from being pruned. And one that
        // cannot be sent only puts a comparison off.
        if let Some((peer, statement)) = done.send
            && serving.link.hears(&[peer]).is_ok()
        {
            let _ = serving.send(statement);
        }
        if let Some((author, comparisons)) = done.found {
            self.record(author, comparisons, shared);
        }
        Ok(PAUSE_PER_ROW * u32::try_from(done.rows).unwrap_or(u32::MAX))
    }

    fn record(&self, author: Author, comparisons: Vec<Comparison>, shared: &Shared) {
        let differing = |comparisons: &[Comparison]| {
            let differing = comparisons.iter().filter(|it| !it.agrees);
            BTreeSet::from_iter(differing.map(|it| it.instrument.clone()))
        };
        let (now, mut found) = (differing(&comparisons), self.found.lock());
        let before = differing(&found.insert(author, comparisons).unwrap_or_default());
        if now == before {
            return;
        }
        let (code, (peer, replica)) = (Alarm::BooksDiffer.code(), author);
        for instrument in now.difference(&before) {
            tracing::error!(code, %instrument, %peer, replica, "a peer holds other contracts");
        }
        let differs = found.values().flatten().any(|it| !it.agrees);
        let what = "its contracts differ from a peer's; its log, and `harbourline reconciliation`, \
                    name the instrument";
        shared.set_alarm(Alarm::BooksDiffer, differs.then(|| what.to_owned()));
    }
}
