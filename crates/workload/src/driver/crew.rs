//! Scatter and gather: how the driver that leads a replay has others do their shares of it.
//!
//! An assistant keeps its part of the record in its own scratch file. The leader judges all parts as
//! one record, and uses the assistants' scratch files beside its own meanwhile.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use ledger::Offset;
use serde::de::DeserializeOwned;
use tokio::net::TcpListener;

use super::context::Context;
use super::link::{Closed, Link, Order, fingerprint};
use super::play::Start;
use super::scribe::Recording;
use super::share::{Opening, Part, Played};
use super::{ReplayError, progress};
use crate::report::Assisted;
use crate::trace::{Digest, Trace};

/// Each process makes or reads the whole trace first, and some machines are slower at that.
pub const JOIN_PATIENCE: Duration = Duration::from_secs(30 * 60);
/// For the order to start to reach every assistant before the first trade is due.
const NOTICE: Duration = Duration::from_millis(500);
const CLOCK_PROBES: usize = 32;

/// The other processes that a leader is to wait for.
#[derive(Clone, Copy, Debug)]
pub struct Assistants {
    pub count: usize,
    pub listen: SocketAddr,
}

#[derive(Default)]
pub struct Crew(Vec<Link>);

impl Crew {
    /// Returns once all have joined, each with the same trace.
    pub async fn gather(
        Assistants { count, listen }: Assistants,
        trace: &Trace,
    ) -> Result<Self, ReplayError> {
        let failed = |error| {
            let message = format!(
                "cannot wait for other drivers at {listen}: {error}. Check --listen and their --join."
            );
            ReplayError::new("DRIVER_LOST", message)
        };
        let listener = TcpListener::bind(listen).await.map_err(failed)?;
        eprintln!("waiting for {count} more at {}", listener.local_addr().map_err(failed)?);
        let (_spinner, mut crew) = (progress::spinner("gathering"), Self::default());
        for _ in 0..count {
            let accept = async {
                let (socket, _) = tokio::time::timeout(JOIN_PATIENCE, listener.accept()).await??;
                Link::new(socket.into_std()?)
            };
            crew.0.push(accept.await.map_err(failed)?);
        }
        if crew
            .ask_all::<Digest>(|| Order::Identify)
            .await?
            .iter()
            .any(|it| *it != fingerprint(trace))
        {
            let message = "another driver has another trace. Give all the same file, or the same --seed and options.";
            return Err(ReplayError::new("TRACES_DIFFER", message));
        }
        Ok(crew)
    }

    pub fn processes(&self) -> usize {
        1 + self.0.len()
    }

    /// How long ahead the clock's start must be fixed.
    pub fn notice(&self) -> Duration {
        if self.0.is_empty() { Duration::ZERO } else { NOTICE }
    }

    /// Sets their clocks by the one that starts at `epoch`, and returns once all are ready to play.
    pub async fn open(
        &self,
        parts: Vec<Part>,
        opening: &Opening,
        epoch: Instant,
    ) -> Result<(), ReplayError> {
        let open = |(link, part): (&Link, Part)| {
            let (link, opening) = (link.clone(), opening.clone());
            async move {
                link.apart(move |link| {
                    link.ask::<()>(&Order::Open { part, opening, ahead_us: ahead_us(link, epoch)? })
                })
                .await
            }
        };
        try_join_all(self.0.iter().zip(parts).map(open)).await.map(drop)
    }

    pub async fn play(&self, context: &Context, start: Start) -> Result<Vec<Played>, ReplayError> {
        let (start_us, offset) = (context.time_us(start.moment), start.offset);
        self.ask_all(|| Order::Play { start_us, offset }).await
    }

    pub async fn close(&self, offset: Option<Offset>) -> Result<Vec<Closed>, ReplayError> {
        self.ask_all(|| Order::Close(offset)).await
    }

    /// Adds their parts of the record, and what has failed there, to the leader's own.
    pub async fn merge(
        &self,
        context: &Context,
        closed: Vec<Closed>,
        ((recorder, remarks), failures): &mut (Recording, Vec<String>),
    ) -> Result<Vec<Assisted>, ReplayError> {
        let (mut assisted, epoch) = (Vec::new(), context.epoch);
        for (link, closed) in self.0.iter().zip(closed) {
            let volume = context.scratch.add_volume(Arc::new(link.clone()));
            recorder.adopt(volume, closed.record);
            remarks.adopt(volume, closed.remarks);
            failures.extend(closed.failures);
            let clock_skew_us = link.apart(move |link| ahead_us(link, epoch)).await?;
            assisted.push(Assisted { clock_skew_us, rss_kib_max: closed.rss_kib_max });
        }
        Ok(assisted)
    }

    /// Their scratch files go with them.
    pub fn dismiss(self) {
        self.0.iter().for_each(|link| _ = link.ask::<()>(&Order::End));
    }

    async fn ask_all<T: DeserializeOwned + Send + 'static>(
        &self,
        order: impl Fn() -> Order,
    ) -> Result<Vec<T>, ReplayError> {
        let orders = self.0.iter().map(|link| (link, order()));
        try_join_all(orders.map(|(link, order)| link.apart(move |link| link.ask(&order)))).await
    }
}

/// How far an assistant's clock is ahead, by Cristian's algorithm: the quickest answer counts.
fn ahead_us(link: &Link, epoch: Instant) -> Result<i64, ReplayError> {
    let mut best = (Duration::MAX, 0);
    for _ in 0..CLOCK_PROBES {
        let asked = Instant::now();
        let (theirs_us, round_trip) = (link.ask::<i64>(&Order::Time)?, asked.elapsed());
        best =
            best.min((round_trip, theirs_us - (asked + round_trip / 2 - epoch).as_micros() as i64));
    }
    Ok(best.1)
}
