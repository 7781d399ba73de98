//! A worker: does its share of a replay that another process leads, and then lends it its disk.

use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cluster::Cluster;

use super::context::{Context, Host};
use super::crew::JOIN_PATIENCE;
use super::link::{Closed, Link, Order, fingerprint};
use super::play::Start;
use super::share::{Opening, Part, Share};
use super::{ReplayError, earlier, now, own_usage, progress};
use crate::spill::Scratch;
use crate::trace::Trace;

const JOIN_INTERVAL: Duration = Duration::from_millis(200);

/// `cluster_file` is read only once the leader has set the cluster up. The verdict is the leader's.
pub async fn assist(
    trace: Trace,
    leader: &str,
    cluster_file: &Path,
    scratch: Scratch,
) -> Result<(), ReplayError> {
    cluster::raise_open_files_limit();
    let (link, mut epoch) = (join(leader).await?, Instant::now());
    let next = async |epoch| link.apart(move |link| next_order(link, epoch)).await;
    let out_of_turn = || {
        let message = format!(
            "the driver at {leader} is of another version. Run the same binary everywhere."
        );
        Err(ReplayError::new("DRIVER_LOST", message))
    };

    let Order::Identify = next(epoch).await? else { return out_of_turn() };
    link.answer(Ok(fingerprint(&trace)))?;
    let Order::Open { part, opening, ahead_us } = next(epoch).await? else { return out_of_turn() };
    let shift = Duration::from_micros(ahead_us.unsigned_abs());
    epoch = if ahead_us < 0 { epoch - shift } else { epoch + shift };
    let share = open(trace, cluster_file, (part, opening), &scratch, epoch).await;
    link.answer(share.as_ref().map(drop).map_err(Clone::clone))?;
    let share = share?;

    let Order::Play { start_us, offset } = next(epoch).await? else { return out_of_turn() };
    let start = Start { moment: epoch + Duration::from_micros(start_us), offset };
    link.answer(tokio::select! {
        played = share.play(start) => played,
        lost = link.apart(Link::until_heard) => Err(lost),
    })?;

    let Order::Close(offset) = next(epoch).await? else { return out_of_turn() };
    let ((recorder, remarks), failures) = share.close(offset).await;
    let (record, remarks) = (recorder.lend(), remarks.lend());
    let closed = Closed { record, remarks, failures, rss_kib_max: own_usage().rss_kib_max };
    link.answer(scratch.check().map(|()| closed).map_err(ReplayError::scratch))?;
    let _spinner = progress::spinner("being checked");
    link.apart(move |link| lend_disk(link, &scratch, epoch)).await
}

async fn join(leader: &str) -> Result<Link, ReplayError> {
    let (_spinner, began) = (progress::spinner("joining"), Instant::now());
    loop {
        let socket = tokio::net::TcpStream::connect(leader).await;
        match socket.and_then(|socket| Link::new(socket.into_std()?)) {
            Ok(link) => return Ok(link),
            Err(error)
                if began.elapsed() > JOIN_PATIENCE || error.kind() == ErrorKind::InvalidInput =>
            {
                let message =
                    format!("cannot join a driver at {leader}: {error}. Check its --listen.");
                return Err(ReplayError::new("DRIVER_LOST", message));
            }
            Err(_) => tokio::time::sleep(JOIN_INTERVAL).await,
        }
    }
}

/// Tells the time as often as it is asked, and returns the first order that is something else.
fn next_order(link: &Link, epoch: Instant) -> Result<Order, ReplayError> {
    loop {
        match link.receive()? {
            Order::Time => link.answer(Ok(epoch.elapsed().as_micros() as i64))?,
            order => return Ok(order),
        }
    }
}

async fn open(
    mut trace: Trace,
    cluster_file: &Path,
    (part, opening): (Part, Opening),
    scratch: &Scratch,
    epoch: Instant,
) -> Result<Share, ReplayError> {
    let cluster = Cluster::load(cluster_file)?;
    earlier::widen(&mut trace.world, &cluster, &*earlier::registry_of(&cluster).await?);
    if part.has_host.len() != trace.world.participants().len() {
        let message = "its cluster.toml is not the leader's. Copy the same one to every driver.";
        return Err(ReplayError::new("CLUSTER_DOES_NOT_FIT", message));
    }
    let hosts = Host::connect_all(&cluster, &trace).await?;
    let context = Arc::new(Context::new(trace, hosts, part, scratch.clone(), epoch));
    now(&context).await?;
    for (place, (submitter, id)) in opening.others.iter().enumerate() {
        context.add_other(place, *submitter, id.clone());
    }
    let share = Share::new(context, opening.earlier);
    share.open(&opening).await.map(|()| share)
}

fn lend_disk(link: &Link, scratch: &Scratch, epoch: Instant) -> Result<(), ReplayError> {
    let volume = scratch.own_volume();
    let failed = |error| ReplayError::scratch(format!("cannot use its scratch file: {error}"));
    loop {
        match next_order(link, epoch)? {
            Order::Write(bytes) => link.answer(volume.write(&bytes).map_err(failed))?,
            Order::Read(extent) => {
                link.answer(volume.read(extent).map(Bytes::from).map_err(failed))?
            }
            Order::Free(extent) => {
                volume.free(extent);
                link.answer(Ok(()))?;
            }
            _ => return link.answer(Ok(())),
        }
    }
}
