//! The order that vouches for a log, where the sequencers wait for witnesses that are absent.
//!
//! A node that cannot reach the sequencers may still answer on its health port. So no order is proposed or given
//! while any node shows there that it has read further than the log goes.

use std::path::Path;
use std::time::{Duration, Instant};

use futures::future::join_all;
use ledger::Offset;
use stream::wire::{Reply, Request, Vouching};
use stream::{Approval, MemberId, Order};

use super::PATIENCE;
use super::orders::Replicas;
use super::proposal::not_approved;
use crate::processes::POLL_INTERVAL;
use crate::{Cluster, ClusterError, NodeStatus, Role};

/// For sequencers that have just been started to hear their witnesses, before an upgrade takes its usual course.
const HEARING_PATIENCE: Duration = Duration::from_secs(15);

#[derive(Debug)]
pub enum Vouched {
    /// Nothing has been changed.
    NotYet(Unvouched),
    /// The log is moving, whether or not by this command's order.
    Running { is_by_order: bool },
}

/// A log that waits for the governors' word.
#[derive(Debug)]
pub struct Unvouched {
    pub through: Offset,
    pub hearing: u64,
    /// The participants of which some node has shown the sequencers no position, by their ids.
    pub unheard: Vec<MemberId>,
    /// The nodes that show no offset on their health ports either.
    pub absent: Vec<String>,
}

/// Each replica that answers, with its answer.
async fn ask_all(
    replicas: &Replicas,
    order: Option<Order>,
    approval: &Approval,
) -> Result<Vec<(u8, Vouching)>, ClusterError> {
    let request = Request::Vouch(order);
    let replies =
        join_all((0..replicas.count).map(|it| replicas.ask(it, &request, approval))).await;
    let mut answers = Vec::new();
    for (replica, reply) in (0..).zip(replies) {
        match reply {
            Some(Reply::Vouching(answer)) => answers.push((replica, answer)),
            Some(Reply::NotApproved { threshold: Some(it), .. }) => {
                return Err(not_approved(it, None));
            }
            _ => {}
        }
    }
    Ok(answers)
}

fn has(answers: &[(u8, Vouching)], wanted: &Vouching) -> bool {
    answers.iter().any(|(_, answer)| answer == wanted)
}

/// Several may want one, and the log goes on from the furthest.
fn wanted(answers: &[(u8, Vouching)]) -> Option<(Offset, u64, &[MemberId])> {
    let all = answers.iter().filter_map(|(_, answer)| match answer {
        Vouching::Wanted { through, hearing, unheard } => Some((*through, *hearing, &unheard[..])),
        _ => None,
    });
    all.max_by_key(|(through, ..)| *through)
}

fn offset_of(status: &NodeStatus) -> Offset {
    Offset(status.health.as_ref().map_or(0, |health| health.offset))
}

fn check_none_is_further(statuses: &[NodeStatus], through: Offset) -> Result<(), ClusterError> {
    let Some(further) = statuses.iter().find(|it| offset_of(it) > through) else { return Ok(()) };
    Err(ClusterError::new(
        "LOG_LOST",
        format!(
            "nothing has been changed, as {} has reached offset {}, and the log that waits ends at {through}. \
             Put the sequencers' real disks back, or let that node reach them.",
            further.node.name,
            offset_of(further)
        ),
    ))
}

fn check_is_not_lost(answers: &[(u8, Vouching)]) -> Result<(), ClusterError> {
    let message = "the log lacks commits, so nobody can vouch for it. Put the sequencers' real disks back, or see \
                   `govern resume-log`.";
    if has(answers, &Vouching::Lost) { Err(ClusterError::new("LOG_LOST", message)) } else { Ok(()) }
}

async fn pause(deadline: Instant, answers: &[(u8, Vouching)]) -> Result<(), ClusterError> {
    if Instant::now() < deadline {
        tokio::time::sleep(POLL_INTERVAL).await;
        return Ok(());
    }
    let states = answers.iter().filter_map(|(replica, answer)| match answer {
        Vouching::Waiting(what) => Some(format!("sequencer-{replica} is waiting for {what}. ")),
        Vouching::Taken => Some(format!("sequencer-{replica} has the order. ")),
        _ => None,
    });
    let advice = match answers {
        [] => "No sequencer answers. Start them",
        _ => "See to that",
    };
    let message =
        format!("{}{advice}, and give the same command again.", String::from_iter(states));
    Err(ClusterError::new("NOT_READY", message).retryable())
}

fn absent(statuses: &[NodeStatus]) -> Vec<String> {
    let is_absent = |it: &&NodeStatus| match it.node.role {
        Role::Participant => offset_of(it) == Offset::ZERO,
        _ => it.health.is_none(),
    };
    statuses.iter().filter(is_absent).map(|it| it.node.name.clone()).collect()
}

/// Asks which order is wanted. It changes nothing, and so takes no approval.
pub async fn preview_vouching(cluster: &Cluster, folder: &Path) -> Result<Vouched, ClusterError> {
    let (replicas, deadline) = (Replicas::of(cluster, folder)?, Instant::now() + PATIENCE);
    loop {
        let answers = ask_all(&replicas, None, &Approval::default()).await?;
        check_is_not_lost(&answers)?;
        if has(&answers, &Vouching::Running) {
            return Ok(Vouched::Running { is_by_order: false });
        } else if let Some((through, hearing, unheard)) = wanted(&answers) {
            let statuses = crate::status(cluster).await?;
            check_none_is_further(&statuses, through)?;
            let (unheard, absent) = (unheard.to_vec(), absent(&statuses));
            return Ok(Vouched::NotYet(Unvouched { through, hearing, unheard, absent }));
        }
        pause(deadline, &answers).await?;
    }
}

/// Returns once the log is moving.
pub(super) async fn give(
    cluster: &Cluster,
    replicas: &Replicas,
    (through, hearing): (Offset, u64),
    approval: &Approval,
) -> Result<Vouched, ClusterError> {
    let statuses = crate::status(cluster).await?;
    let objection = check_none_is_further(&statuses, through);
    let order = objection.is_ok().then_some(Order::VouchForLog { through, hearing });
    let (deadline, mut is_taken) = (Instant::now() + PATIENCE, false);
    loop {
        let answers = ask_all(replicas, order, approval).await?;
        check_is_not_lost(&answers)?;
        let is_held = has(&answers, &Vouching::Taken);
        is_taken |= is_held;
        if has(&answers, &Vouching::Running) {
            return Ok(Vouched::Running { is_by_order: is_taken });
        }
        let is_waiting = answers.iter().any(|it| matches!(&it.1, Vouching::Wanted { through: end, hearing: number, .. } if (*end, *number) == (through, hearing)));
        if wanted(&answers).is_some() && !is_waiting && !is_taken {
            let message = "the sequencers wait for another order, since each serves one wait. \
                           Run `govern vouch-for-log` again, without options.";
            return Err(ClusterError::new("STALE_PROPOSAL", message));
        }
        check_none_is_further(&statuses, through)?;
        pause(deadline, &answers).await?;
    }
}

/// A node of the previous build has no link with sequencers of this one until the upgrade, so it cannot show them its position.
/// This fails if they wait for that, and says what ends the wait. The offset on such a node's health port cannot stand in for
/// its position, since a crash sets that back behind what it has told its clients.
pub async fn check_log_is_vouched_for(
    cluster: &Cluster,
    folder: &Path,
) -> Result<(), ClusterError> {
    let (replicas, deadline) = (Replicas::of(cluster, folder)?, Instant::now() + HEARING_PATIENCE);
    let through = loop {
        let answers = ask_all(&replicas, None, &Approval::default()).await?;
        let is_waiting = |(_, answer): &(u8, Vouching)| matches!(answer, Vouching::Waiting(_));
        match wanted(&answers) {
            _ if has(&answers, &Vouching::Running) => return Ok(()),
            Some((through, ..)) => break through,
            None if !answers.iter().any(is_waiting) || Instant::now() >= deadline => return Ok(()),
            None => tokio::time::sleep(POLL_INTERVAL).await,
        }
    };
    check_none_is_further(&crate::status(cluster).await?, through)?;
    let message = format!(
        "nothing has been changed, as the sequencers wait for a witness to their log. If none of them runs on an old \
         copy of its disk, run {} first. Otherwise put the previous build back.",
        Order::VOUCHING_COMMAND
    );
    Err(ClusterError::new("NOT_READY", message))
}
