//! An operator's order to resume a log that has lost entries. The replicas decide everything. This
//! only repeats the order to the one that they name, until the log has gone on.

use std::path::Path;
use std::time::{Duration, Instant};

use ledger::Offset;
use shell::tls::Tls;
use stream::wire::{Reply, Request, Resumption};
use stream::{Addresses, ask_once};

use super::{PATIENCE, credentials};
use crate::layout::CONSORTIUM_FILE;
use crate::processes::POLL_INTERVAL;
use crate::{Cluster, ClusterError, Consortium, files};

const REPLY_PATIENCE: Duration = Duration::from_secs(2);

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
    let tls = Tls::load(&credentials(cluster, folder)?.1)?;
    let consortium: Consortium = files::read_toml(&folder.join(CONSORTIUM_FILE))?;
    let addresses = consortium.sequencer_addresses();
    let (count, sequencers) = (addresses.len() as u8, Addresses::new(addresses));
    let (deadline, request) = (Instant::now() + PATIENCE, Request::Resume { lost_after });
    let (mut replica, mut begun_at, mut not_halted) = (0, None, 0);
    loop {
        let asking = ask_once(&sequencers, &tls, replica, &request);
        let reply = tokio::time::timeout(REPLY_PATIENCE, asking).await.ok().and_then(Result::ok);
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
            (Some(Reply::Resumption(Resumption::Waiting(what))), _) => what,
            (Some(Reply::Redirect(best)), _) => {
                replica = best;
                "the others to say which has the best log".to_owned()
            }
            _ => "a start or a connection, as it does not answer".to_owned(),
        };
        if Instant::now() >= deadline {
            let message = format!(
                "sequencer-{replica} is waiting for {obstacle}. Every sequencer must be running, \
                 if only on an empty disk. Then give the same command again."
            );
            return Err(ClusterError::new("NOT_READY", message).retryable());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
