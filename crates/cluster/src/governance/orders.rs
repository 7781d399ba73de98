//! The governors' orders, which go straight to the sequencer's replicas, because the log may be halted.
//! The replicas decide everything. This only repeats an order until it has taken effect.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::{Duration, Instant};

use ledger::Offset;
use link::ask_once;
use shell::Addresses;
use shell::tls::Tls;
use stream::wire::{MAX_REPLAY_WEIGHT, Reply, Request, Resumption};
use stream::{Approval, Charter, MAX_SUBMISSION_BYTES, Order, Submission, Ticket};

use super::proposal::{not_approved, wall_clock};
use super::vouching::{self, Vouched};
use super::{Credentials, Governance, PATIENCE, changes, connect, sequencer_addresses};
use crate::layout::CLUSTER_FILE;
use crate::processes::POLL_INTERVAL;
use crate::{Cluster, ClusterError, Role};

const REPLY_PATIENCE: Duration = Duration::from_secs(2);
/// An order to resume the log is repeated about so often before it succeeds, each time with the lost changes.
const STEPS_OF_AN_ORDER: u32 = 8;
/// Far longer than a resumed log takes to get its changes back, even if it is halted once more meanwhile.
const REPLAYED_WITHIN: Duration = Duration::from_secs(24 * 3600);

pub(super) struct Replicas {
    tls: Tls,
    addresses: Addresses,
    pub count: u8,
    /// For an order to resume the log: the changes to the registry that it would lose.
    lost: Vec<Submission>,
}

impl Replicas {
    pub fn of(cluster: &Cluster, folder: &Path) -> Result<Self, ClusterError> {
        let tls = Tls::load(&Credentials::load(cluster, folder)?.tls)?;
        let addresses = sequencer_addresses(cluster);
        Ok(Self {
            tls,
            count: addresses.len() as u8,
            addresses: Addresses::new(addresses),
            lost: Vec::new(),
        })
    }

    /// `None` if it does not answer.
    pub async fn ask(&self, replica: u8, request: &Request, approval: &Approval) -> Option<Reply> {
        let mut requests = vec![Request::Approve(approval.clone())];
        requests.extend(replays(&self.lost));
        requests.push(request.clone());
        let asking = ask_once(&self.addresses, &self.tls, replica, &requests);
        tokio::time::timeout(REPLY_PATIENCE + self.time_to_send(), asking).await.ok()?.ok()
    }

    /// For the lost changes, at 1 MB a second.
    fn time_to_send(&self) -> Duration {
        Duration::from_micros(self.lost.iter().map(Submission::weight).sum::<usize>() as u64)
    }
}

/// How many of the first `changes` weigh no more than `limit` together.
fn count_within(limit: usize, changes: &[Submission]) -> usize {
    let totals = changes.iter().scan(0, |total, change| {
        *total += change.weight();
        Some(*total)
    });
    totals.take_while(|total| *total <= limit).count()
}

/// As few requests as will hold the `changes`.
fn replays(mut changes: &[Submission]) -> impl Iterator<Item = Request> {
    std::iter::from_fn(move || {
        let count = count_within(MAX_SUBMISSION_BYTES, changes).max(1);
        Some(Request::Replay(changes.split_off(..count)?.to_vec()))
    })
}

/// An order that has been given, and how it ended.
#[derive(Debug)]
pub enum Obeyed {
    Retirement { replica: u8, is_retired: bool },
    Resumption(Resumed),
    Vouching(Vouched),
}

/// With the signature of this governor alone, which must be a quorum.
pub async fn order_alone(
    cluster: &Cluster,
    folder: &Path,
    order: Order,
) -> Result<Obeyed, ClusterError> {
    // A resumption renews other signatures for as long as its own hold.
    let mut approval = Approval::until(match order {
        Order::ResumeLog { lost_after } => wall_clock().max(lost_after).plus(REPLAYED_WITHIN),
        Order::RetireSequencer { .. } | Order::VouchForLog { .. } => Offset::MAX,
    });
    let subject = order.digest(Charter::ledger_named(&cluster.id));
    Credentials::load(cluster, folder)?.sign(&mut approval, subject)?;
    give(cluster, folder, order, &approval).await
}

pub(super) async fn give(
    cluster: &Cluster,
    folder: &Path,
    order: Order,
    approval: &Approval,
) -> Result<Obeyed, ClusterError> {
    let replicas = Replicas::of(cluster, folder)?;
    match order {
        Order::ResumeLog { lost_after } => {
            let credentials = Credentials::load(cluster, folder)?;
            let lost = changes::made_after(lost_after, cluster.dir(), &credentials)?;
            // Any that do not fit are sent once the log has been resumed.
            let first = &lost[..count_within(MAX_REPLAY_WEIGHT, &lost)];
            let replicas = Replicas { lost: first.to_vec(), ..replicas };
            let folders = changes::folders(cluster.dir(), &credentials);
            let links = folders.iter().map(|it| connect(cluster, &credentials, it, None));
            let links = links.collect::<Result<Vec<_>, _>>()?;
            let mut resumed = resume_log(&replicas, Some(lost_after), approval).await?;
            drop(links);
            if let Resumed::At { offset, changes, are_restored, ticket, .. } = &mut resumed {
                if !lost.is_empty() {
                    // The log has been resumed, whatever becomes of the note.
                    let through = offset.unwrap_or_else(wall_clock).plus(REPLAYED_WITHIN);
                    let _ = changes::note_resumed(folder, lost_after, through);
                }
                (*changes, *are_restored) = (lost.len(), lost.is_empty());
                // One of them may have removed this very governor, which then cannot tell.
                if let Ok(mut governance) = Governance::open(cluster.clone(), folder).await {
                    *ticket = governance.governor.roster().ticket();
                    *are_restored = governance.restore(&lost).await.unwrap_or(lost.is_empty());
                    *changes = lost.len().max(governance.governor.replayed());
                }
            }
            Ok(Obeyed::Resumption(resumed))
        }
        Order::VouchForLog { through, hearing } => {
            vouching::give(cluster, &replicas, (through, hearing), approval)
                .await
                .map(Obeyed::Vouching)
        }
        Order::RetireSequencer { replica, is_retired, serial } => {
            set_retired(&replicas, (replica, is_retired, serial), approval).await?;
            Ok(Obeyed::Retirement { replica, is_retired })
        }
    }
}

/// The order that would retire the sequencer `node`, or reinstate it.
pub async fn retirement(
    cluster: &Cluster,
    folder: &Path,
    node: &str,
    is_retired: bool,
) -> Result<Order, ClusterError> {
    let (replicas, node) = (Replicas::of(cluster, folder)?, cluster.node(node)?);
    if node.role != Role::Sequencer || replicas.count <= 3 {
        let message = "only one of four or more sequencers can be retired. Replace it instead.";
        return Err(ClusterError::new("INVALID_REQUEST", message));
    }
    let (replica, deadline, mut latest) = (node.replica as u8, Instant::now() + PATIENCE, 0);
    let (request, unsigned) = (Request::Retire { replica, is_retired }, Approval::default());
    for other in (0..replicas.count).filter(|other| *other != replica) {
        loop {
            match replicas.ask(other, &request, &unsigned).await {
                Some(Reply::NotApproved { serial, .. }) => break latest = latest.max(serial),
                Some(_) => break,
                None => pause(deadline, other, None).await?,
            }
        }
    }
    Ok(Order::RetireSequencer { replica, is_retired, serial: latest })
}

/// Returns once all the others have it on disk. One replica that takes the order tells the rest, so it
/// is enough that the one with the latest log knows the governors.
async fn set_retired(
    replicas: &Replicas,
    (replica, is_retired, serial): (u8, bool, u64),
    approval: &Approval,
) -> Result<(), ClusterError> {
    let (deadline, request) = (Instant::now() + PATIENCE, Request::Retire { replica, is_retired });
    let others = Vec::from_iter((0..replicas.count).filter(|other| *other != replica));
    // Twice, since one that had just lost its disk may have answered before it heard the others.
    let mut rounds = 0;
    while rounds < 2 {
        let (mut unconvinced, mut refusals) = (Vec::new(), Vec::new());
        for &other in &others {
            let reply = replicas.ask(other, &request, approval).await;
            match reply {
                Some(Reply::Retired(Some(retired))) if retired != replica => {
                    let message = format!("sequencer-{retired} is retired. Reinstate it first.");
                    return Err(ClusterError::new("INVALID_REQUEST", message));
                }
                Some(Reply::Retired(None)) if is_retired => {
                    let message = format!(
                        "sequencer-{other} runs with a shorter list of sequencers, and cannot retire \
                         sequencer-{replica}. Restart the old replicas with the new list first."
                    );
                    return Err(ClusterError::new("NOT_READY", message).retryable());
                }
                Some(Reply::Retired(_)) => continue,
                Some(Reply::NotApproved { serial: now, .. }) if now > serial => {
                    let message = "another such order has been given since, or all proposals have been voided. Propose it again, if it is still wanted.";
                    return Err(ClusterError::new("STALE_PROPOSAL", message));
                }
                Some(Reply::NotApproved { threshold, .. }) => refusals.push(threshold),
                _ => {}
            }
            unconvinced.push((other, reply));
        }
        // One that is silent is the likeliest cause of the others' waiting.
        let awaited = unconvinced.into_iter().min_by_key(|(_, reply)| reply.is_some());
        match (awaited, refusals.iter().flatten().max()) {
            (_, Some(&threshold)) if refusals.len() == others.len() => {
                return Err(not_approved(threshold, None));
            }
            (Some((other, reply)), _) => pause(deadline, other, reply).await?,
            (None, _) => rounds += 1,
        }
    }
    Ok(())
}

async fn pause(deadline: Instant, awaited: u8, reply: Option<Reply>) -> Result<(), ClusterError> {
    if Instant::now() >= deadline {
        let trouble = match reply {
            Some(Reply::Pending(what)) => format!("is waiting for {what}. See to that"),
            _ => "does not answer. Start it".to_owned(),
        };
        let message = format!("sequencer-{awaited} {trouble}, and give the same command again.");
        return Err(ClusterError::new("NOT_READY", message).retryable());
    }
    tokio::time::sleep(POLL_INTERVAL).await;
    Ok(())
}

#[derive(Debug)]
pub enum Resumed {
    /// Nothing has been given up. The log would go on from `source`, which is a node or the archive.
    /// No commit up to `lost_after` is lost, and all that the source has up to `kept_through` is kept.
    NotYet { lost_after: Offset, kept_through: Offset, source: String },
    /// A leader has been elected on the resumed log, and the archive has recorded the order.
    At {
        /// Where the log goes on. `None` if this command did not see the order taken, as when it is run again.
        offset: Option<Offset>,
        lost_after: Offset,
        /// The last offset that the log has kept. It is known whenever `offset` is.
        kept_through: Option<Offset>,
        /// How many lost changes to the registry were handed in again, by this governor or by members.
        changes: usize,
        /// Whether the registry was then seen to have them all.
        are_restored: bool,
        /// `None` if this governor could not read the resumed log.
        ticket: Option<Ticket>,
    },
}

/// Asks what would be given up. It changes nothing, and so takes no approval.
pub async fn preview_resumption(cluster: &Cluster, folder: &Path) -> Result<Resumed, ClusterError> {
    resume_log(&Replicas::of(cluster, folder)?, None, &Approval::default()).await
}

/// Gives up what followed `lost_after`, if that is just what the replicas propose to give up.
async fn resume_log(
    replicas: &Replicas,
    lost_after: Option<Offset>,
    approval: &Approval,
) -> Result<Resumed, ClusterError> {
    let count = replicas.count;
    let deadline = Instant::now() + PATIENCE + STEPS_OF_AN_ORDER * replicas.time_to_send();
    let request = Request::Resume { lost_after };
    let (mut replica, mut begun, mut not_halted) = (0, None, 0);
    let (mut obstacles, mut going_on) = (BTreeMap::new(), BTreeSet::new());
    loop {
        let (asked, reply) = (replica, replicas.ask(replica, &request, approval).await);
        let obstacle = match reply {
            // To an order, a replica says this only if its log was last resumed after that very offset.
            Some(Reply::Resumption(Resumption::NotHalted)) if lost_after.is_some() => {
                return Ok(Resumed::At {
                    offset: begun.map(|(at, _)| at),
                    kept_through: begun.map(|(_, kept_through)| kept_through),
                    lost_after: lost_after.unwrap_or_default(),
                    changes: 0,
                    are_restored: true,
                    ticket: None,
                });
            }
            Some(Reply::NotApproved { threshold: Some(threshold), .. }) => {
                return Err(not_approved(threshold, None));
            }
            Some(Reply::Resumption(Resumption::NotHalted | Resumption::NotResumed)) => {
                obstacles.remove(&asked);
                going_on.insert(asked);
                (replica, not_halted) = ((replica + 1) % count, not_halted + 1);
                if not_halted == count {
                    let message = match begun {
                        None => {
                            "no sequencer reports LOG_LOST, so there is nothing to resume. \
                                 Look at `harbourline status`."
                        }
                        Some(_) => {
                            "the order is void, as the sequencers have gone on from disks that \
                                    do not have it. Look at `harbourline status`."
                        }
                    };
                    return Err(ClusterError::new("NOT_HALTED", message));
                }
                continue;
            }
            Some(Reply::Resumption(Resumption::Proposed {
                lost_after,
                kept_through,
                from_archive,
            })) => {
                let source = if from_archive {
                    "the archive".into()
                } else {
                    format!("sequencer-{replica}")
                };
                return Ok(Resumed::NotYet { lost_after, kept_through, source });
            }
            Some(Reply::Resumption(Resumption::Begun { at, kept_through })) => {
                begun = Some((at, kept_through));
                "the others to elect it".to_owned()
            }
            Some(Reply::Redirect(best)) if best >= count => {
                return Err(ClusterError::config(format!(
                    "sequencer-{best} has the best log, and {CLUSTER_FILE} lacks it. Use this ledger's latest files."
                )));
            }
            Some(Reply::Redirect(best)) => {
                replica = best;
                "the others to say which has the best log".to_owned()
            }
            reply => {
                // This one may have been retired, and then the others go on without it.
                if begun.is_none() {
                    replica = (replica + 1) % count;
                }
                match reply {
                    Some(Reply::Resumption(Resumption::Waiting(what))) => what,
                    _ => "a start or a connection, as it does not answer".to_owned(),
                }
            }
        };
        not_halted = 0;
        obstacles.insert(asked, obstacle);
        if Instant::now() >= deadline {
            let waits = obstacles
                .iter()
                .map(|(it, what)| format!("sequencer-{it} is waiting for {what}. "));
            let going_on = going_on
                .iter()
                .map(|it| format!("sequencer-{it} has said that the log is not halted. "));
            let message = String::from_iter(going_on.chain(waits))
                + "Every sequencer that is not retired must be running, if only on an empty disk. \
                   Then give the same command again.";
            return Err(ClusterError::new("NOT_READY", message).retryable());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
