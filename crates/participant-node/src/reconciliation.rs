//! Reconciles the node's disk with its peers', on a share of the sweeper's thread.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledger::{Comparison, Party};
use parking_lot::Mutex;
use participant::{Author, Context, Reconciler, Statement, StatementPage};
use shell::Alarm;
use store::{Store, StoreError};
use stream::MemberId;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

use crate::Config;
use crate::shared::{Serving, Shared};

const ROWS_PER_STEP: usize = 16_384;
/// It rests this many times as long as it has worked, so it takes a quarter of a core at most, whatever its peers ask of it.
const REST_FOR_WORK: u32 = 3;
/// While it waits for the flusher.
const LOOK_AGAIN: Duration = Duration::from_millis(250);
/// For each author. The inbox is emptied at every step, and a page takes its author many steps.
const INBOX_PAGES: u32 = 4;
/// A peer may begin a round half an interval late, and a restart or a lost statement costs it another.
/// It is overdue after this many rounds, and this much time.
const OVERDUE: (u32, Duration) = (4, Duration::from_secs(15));

#[derive(Default)]
pub struct Reconciliation {
    /// In the order of their arrival.
    inbox: Mutex<Vec<(MemberId, Statement)>>,
    has_mail: Notify,
    found: Mutex<BTreeMap<Author, Vec<Comparison>>>,
}

impl Reconciliation {
    /// For the core's thread.
    pub fn deliver(&self, sender: MemberId, statement: Statement) {
        let place = |sender, it: &Statement| (it.author(sender), it.page.number % INBOX_PAGES);
        let mut inbox = self.inbox.lock();
        inbox.retain(|(from, it)| place(*from, it) != place(sender, &statement));
        inbox.push((sender, statement));
        self.has_mail.notify_one();
    }

    /// Of the accounts that `party` owns, or whose instrument it issues.
    pub fn comparisons(&self, party: &Party, context: &Context) -> Vec<Comparison> {
        let concerns =
            |it: &&Comparison| it.owner.party == *party || context.is_issuer(party, &it.instrument);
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
        let overdue_rounds = OVERDUE.0.max(OVERDUE.1.div_duration_f64(interval) as u32);
        let mut overdue = Vec::new();
        shared.set_alarm(Alarm::BooksUncompared, None);
        loop {
            if !reconciler.uncompared(overdue_rounds).eq(overdue.iter().copied()) {
                overdue = reconciler.uncompared(overdue_rounds).collect();
                report_overdue(&overdue, shared);
            }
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
        let began = Instant::now();
        let (db, context) = (disk.uncached_snapshot(), serving.state.context());
        if begins_round {
            reconciler.begin_round(&*db, &context)?;
        }
        let mail = std::mem::take(&mut *self.inbox.lock());
        mail.into_iter().for_each(|(sender, it)| reconciler.on_statement(sender, it));
        let Some(done) = reconciler.step(&*db, &context, ROWS_PER_STEP)? else {
            return Ok(LOOK_AGAIN);
        };
        // An envelope for a node that is down would keep the log from being pruned. And one that
        // cannot be sent only puts a comparison off.
        if let Some((peer, statement)) = done.send
            && serving.link.hears(&[peer]).is_ok()
        {
            let _ = serving.send(statement);
        }
        if let Some(((author, page), comparisons)) = done.found {
            self.record(author, &page, comparisons, shared);
        }
        Ok(began.elapsed() * REST_FOR_WORK)
    }

    fn record(
        &self,
        author: Author,
        page: &StatementPage,
        comparisons: Vec<Comparison>,
        shared: &Shared,
    ) {
        let differing = |comparisons: &[Comparison]| {
            let differing = comparisons.iter().filter(|it| !it.agrees);
            BTreeSet::from_iter(differing.map(|it| it.instrument.clone()))
        };
        let mut found = self.found.lock();
        let known = found.entry(author).or_default();
        let before = differing(known);
        known.retain(|it| !page.covers(&it.account()));
        known.extend(comparisons);
        known.sort_by(|a, b| (&a.owner, &a.instrument).cmp(&(&b.owner, &b.instrument)));
        let now = differing(known);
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

/// Who shares contracts with whom is for the node's log, and not for its open health port.
fn report_overdue(peers: &[MemberId], shared: &Shared) {
    let code = Alarm::BooksUncompared.code();
    for peer in peers {
        tracing::warn!(code, %peer, "the contracts that are shared with a peer have long not been compared");
    }
    let what = "the contracts that it shares with a peer have long not been compared; its log names the peer";
    shared.set_alarm(Alarm::BooksUncompared, (!peers.is_empty()).then(|| what.to_owned()));
}
