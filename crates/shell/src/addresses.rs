//! Where the sequencer's replicas are, as they move.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures::future::select_ok;

use crate::Identity;
use crate::tls::{Connection, Tls};

const HEAD_START: Duration = Duration::from_millis(100);

/// An address gives no authority, as whoever answers there must still prove to be the replica. So
/// the last one is tried beside the new, and a move may be announced before it happens. So is the
/// configured one, since a thief of the replica's key may have announced both of the others.
#[derive(Clone)]
pub struct Addresses(Arc<Mutex<Vec<Whereabouts>>>);

#[derive(Clone)]
struct Whereabouts {
    latest: String,
    before: Option<String>,
    configured: String,
}

impl Addresses {
    /// In replica order.
    pub fn new(configured: Vec<String>) -> Self {
        let replicas = configured.into_iter().map(|it| Whereabouts {
            latest: it.clone(),
            before: None,
            configured: it,
        });
        Self(Arc::new(Mutex::new(replicas.collect())))
    }

    pub fn learn(&self, replica: u8, address: &str) {
        if let Some(known) = self.lock().get_mut(usize::from(replica))
            && known.latest != address
        {
            tracing::info!(replica, address, "a sequencer replica has a new address");
            known.before = Some(std::mem::replace(&mut known.latest, address.to_owned()));
        }
    }

    pub fn latest(&self, replica: u8) -> String {
        self.lock()[usize::from(replica)].latest.clone()
    }

    /// By replica, the latest.
    pub fn all(&self) -> Vec<String> {
        self.lock().iter().map(|it| it.latest.clone()).collect()
    }

    pub async fn dial(&self, tls: &Tls, replica: u8) -> io::Result<Connection> {
        let Whereabouts { latest, before, configured } = self.lock()[usize::from(replica)].clone();
        let peer = Identity::Sequencer(replica);
        let Some(before) = before else { return tls.connect(&latest, peer).await };
        let is_third = configured != latest && configured != before;
        let at_earlier = async {
            let earlier = std::iter::once(&before).chain(is_third.then_some(&configured));
            Ok(select_ok(earlier.map(|it| Box::pin(tls.connect(it, peer)))).await?.0)
        };
        // An old machine may still answer, so the new address has a head start.
        let mut at_latest = std::pin::pin!(tls.connect(&latest, peer));
        match tokio::time::timeout(HEAD_START, &mut at_latest).await {
            Ok(Ok(connection)) => Ok(connection),
            Ok(Err(_)) => at_earlier.await,
            Err(_) => tokio::select! {
                Ok(connection) = at_latest => Ok(connection),
                Ok(connection) = at_earlier => Ok(connection),
                else => Err(io::ErrorKind::ConnectionRefused.into()),
            },
        }
    }

    fn lock(&self) -> MutexGuard<'_, Vec<Whereabouts>> {
        self.0.lock().expect("nothing panics while it holds the addresses")
    }
}
