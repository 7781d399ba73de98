//! Latency-aware replica selection: a client that is in use probes all of its participant's replicas, and leaves
//! the current one when another is much quicker. It hangs up on one that is stuck, so that the calls there are repeated.

mod probes;

use std::sync::{Arc, Weak};
use std::time::Duration;

use api::v1;
use futures::future::join_all;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use self::probes::{Answer, Probes};
use crate::Client;
use crate::client::{Miss, Shared};

/// Drawn afresh each time, or a node that stalls at regular intervals could always be probed between them.
const PROBE_AFTER_MS: std::ops::Range<u64> = 10..70;
const PROBE_TIMEOUT: Duration = Duration::from_millis(250);
/// The first probes may have to dial.
const LOOK_TIMEOUT: Duration = Duration::from_secs(1);
/// Probing stops this long after the client was last used.
const IDLE_AFTER: Duration = Duration::from_secs(2);
/// Older probes say too little of whether the current replica has been cut off.
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Selection {
    uses: Arc<Notify>,
    probed_at: parking_lot::Mutex<Option<Instant>>,
    /// Held by the call that looks for all.
    looking: tokio::sync::Mutex<()>,
}

impl Selection {
    pub fn note_use(&self) {
        self.uses.notify_one();
    }

    fn note_probed(&self) {
        *self.probed_at.lock() = Some(Instant::now());
    }

    fn is_current(&self) -> bool {
        self.probed_at.lock().is_some_and(|at| at.elapsed() < LOOK_AGAIN_AFTER)
    }
}

impl Client {
    pub(crate) fn begin_selecting(&self) {
        let uses = self.shared.selection.uses.clone();
        tokio::spawn(keep_selecting(Arc::downgrade(&self.shared), uses));
    }

    pub(crate) fn must_look(&self) -> bool {
        self.has_twins() && !self.shared.selection.is_current()
    }

    /// A replica that is cut off still answers reads, so a client that has been idle first makes sure that its own is not.
    pub(crate) async fn look(&self) {
        let _looking = self.shared.selection.looking.lock().await;
        if self.must_look() {
            let (count, turn) = (self.shared.replicas.len(), self.turn());
            let chosen = probes::look(count, turn % count, |it| self.probe(it, LOOK_TIMEOUT)).await;
            self.move_to(chosen, turn);
            self.shared.selection.note_probed();
        }
    }

    async fn probe(&self, replica: usize, patience: Duration) -> Option<Answer> {
        let (replica, began) = (&self.shared.replicas[replica], Instant::now());
        let ask = async {
            let connection = replica.spare_connection().await.ok()?;
            let request = self.authorized(v1::GetOffsetRequest::default());
            let answer = connection.stub().get_offset(request).await.map_err(|status| {
                if let Miss::Broken(_) = status.into() {
                    replica.discard(&connection);
                }
            });
            answer.ok()
        };
        let answer = timeout(patience, ask).await.ok()??.into_inner();
        let lag = Duration::from_millis(answer.lag_ms.into());
        Some(Answer { round_trip: began.elapsed(), lag, offset: answer.offset })
    }

    async fn take_round(&self, probes: &mut Probes) {
        let count = self.shared.replicas.len();
        let answers = join_all((0..count).map(|it| self.probe(it, PROBE_TIMEOUT))).await;
        let turn = self.turn();
        self.move_to(probes.add(self.shared.created_at.elapsed(), &answers, turn % count), turn);
        self.shared.selection.note_probed();
        // A probe may be queueing behind this client's own calls. So only pings say that a silent replica is gone.
        let stuck = probes.stuck().filter(|it| answers[*it].is_some());
        stuck.for_each(|it| self.shared.replicas[it].hang_up());
    }
}

/// Ends when the last handle on the client has gone.
async fn keep_selecting(shared: Weak<Shared>, uses: Arc<Notify>) {
    let (mut probes, mut last_use) = (None, (ledger::Offset::ZERO, None::<Instant>));
    loop {
        let pause = Duration::from_millis(rand::random_range(PROBE_AFTER_MS));
        let patience = if probes.is_some() { Duration::ZERO } else { IDLE_AFTER };
        let is_used = timeout(patience, uses.notified()).await.is_ok();
        sleep(pause).await;
        let Some(client) = shared.upgrade().map(Client::from_shared) else { return };
        if is_used || client.highest_offset() > last_use.0 {
            last_use = (client.highest_offset(), Some(Instant::now()));
        }
        if last_use.1.is_some_and(|at| at.elapsed() < IDLE_AFTER) {
            let count = client.shared.replicas.len();
            client.take_round(probes.get_or_insert_with(|| Probes::new(count))).await;
        } else {
            probes = None;
        }
    }
}
