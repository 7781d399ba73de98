//! An operator's orders that go straight to the sequencer's replicas, because the log may be halted.
//! The replicas decide everything. This only repeats an order until it has taken effect.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use ledger::Offset;
use shell::tls::Tls;
use stream::wire::{Reply, Request, Resumption};
use stream::{Addresses, ask_once};

use super::{PATIENCE, credentials};
use crate::layout::CONSORTIUM_FILE;
use crate::processes::POLL_INTERVAL;
use crate::{Cluster, ClusterError, Consortium, Role, files};

const REPLY_PATIENCE: Duration = Duration::from_secs(2);

struct Replicas {
    tls: Tls,
    addresses: Addresses,
    count: u8,
}

impl Replicas {
    fn of(cluster: &Cluster, folder: &Path) -> Result<Self, ClusterError> {
        let tls = Tls::load(&credentials(cluster, folder)?.1)?;
        let consortium: Consortium = files::read_toml(&folder.join(CONSORTIUM_FILE))?;
        let addresses = consortium.sequencer_addresses();
        Ok(Self { tls, count: addresses.len() as u8, addresses: Addresses::new(addresses) })
    }

    /// `None` if it does not answer.
    async fn ask(&self, replica: u8, request: &Request) -> Option<Reply> {
        let asking = ask_once(&self.addresses, &self.tls, replica, request);
        tokio::time::timeout(REPLY_PATIENCE, asking).await.ok()?.ok()
    }
}

/// Retires the sequencer `node`, or reinstates it, and returns once all the others know.
pub async fn set_retired(
    cluster: &Cluster,
    folder: &Path,
    node: &str,
    is_retired: bool,
) -> Result<(), ClusterError> {
    let (replicas, node) = (Replicas::of(cluster, folder)?, cluster.node(node)?);
    let place = cluster.nodes_with(Role::Sequencer).position(|it| it.name == node.name);
    let refused = |why: String| Err(ClusterError::new("INVALID_REQUEST", why));
    let Some(replica) = place.filter(|_| replicas.count == 5).map(|place| place as u8) else {
        return refused("only one of five sequencers can be retired. Replace it instead.".into());
    };
    let (deadline, request) = (Instant::now() + PATIENCE, Request::Retire { replica, is_retired });
    // Twice, since one that had just lost its disk may have answered before it heard the others.
    let others = (0..replicas.count).filter(|other| *other != replica);
    for other in others.clone().chain(others) {
        loop {
            match replicas.ask(other, &request).await {
                Some(Reply::Retired(Some(retired))) if retired != replica => {
                    return refused(format!("sequencer-{retired} is retired. Reinstate it first."));
                }
                Some(Reply::Retired(_)) => break,
                _ if Instant::now() < deadline => tokio::time::sleep(POLL_INTERVAL).await,
                _ => {
                    let message = format!(
                        "sequencer-{other} does not answer. Start it, and give the same command again."
                    );
                    return Err(ClusterError::new("NOT_READY", message).retryable());
                }
            }
        }
    }
    Ok(())
}

#[derive(Debug)]
pub enum Resumed {
    /// Nothing has been given up. The log would go on from `source`, which is a node or the archive.
    NotYet { lost_after: Offset, source: String },
    /// A leader has been elected on a log that goes on at this offset.
    At(Offset),
}

/// Gives up what followed `lost_after`, if that is just what the replicas propose to give up.
pub async fn resume_log(
    cluster: &Cluster,
    folder: &Path,
    lost_after: Option<Offset>,
) -> Result<Resumed, ClusterError> {
    let replicas = Replicas::of(cluster, folder)?;
    let count = replicas.count;
    let (deadline, request) = (Instant::now() + PATIENCE, Request::Resume { lost_after });
    let (mut replica, mut begun_at, mut not_halted) = (0, None, 0);
    let mut obstacles = BTreeMap::new();
    loop {
        let (asked, reply) = (replica, replicas.ask(replica, &request).await);
        let obstacle = match (reply, begun_at) {
            (Some(Reply::Resumption(Resumption::NotHalted)), Some(at)) => {
                return Ok(Resumed::At(at));
            }
            (Some(Reply::Resumption(Resumption::NotHalted)), None) => {
                (replica, not_halted) = ((replica + 1) % count, not_halted + 1);
                if not_halted == count {
                    let message = "no sequencer reports LOG_LOST, so there is nothing to resume. \
                                   Look at `harbourline status`.";
                    return Err(ClusterError::new("NOT_HALTED", message));
                }
                continue;
            }
            (Some(Reply::Resumption(Resumption::Proposed { lost_after, from_archive })), _) => {
                let source = if from_archive {
                    "the archive".into()
                } else {
                    format!("sequencer-{replica}")
                };
                return Ok(Resumed::NotYet { lost_after, source });
            }
            (Some(Reply::Resumption(Resumption::Begun { at })), _) => {
                begun_at = Some(at);
                "the others to elect it".to_owned()
            }
            (Some(Reply::Redirect(best)), _) => {
                replica = best;
                "the others to say which has the best log".to_owned()
            }
            (reply, _) => {
                // This one may have been retired, and then the others go on without it.
                if begun_at.is_none() {
                    replica = (replica + 1) % count;
                }
                match reply {
                    Some(Reply::Resumption(Resumption::Waiting(what))) => what,
                    _ => "a start or a connection, as it does not answer".to_owned(),
                }
            }
        };
        obstacles.insert(asked, obstacle);
        if Instant::now() >= deadline {
            let waits = obstacles
                .iter()
                .map(|(it, what)| format!("sequencer-{it} is waiting for {what}. "));
            let message = String::from_iter(waits)
                + "Every sequencer that is not retired must be running, if only on an empty disk. \
                   Then give the same command again.";
            return Err(ClusterError::new("NOT_READY", message).retryable());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
