//! Adaptive batching of calls, like the `linger` of a Kafka producer.
//!
//! Waking a node costs it more than the call that it is woken for. So while answers are slow anyway, as
//! they are on a busy ledger, a stream rests after each write for a small share of an answer's time, and
//! the calls that gather leave together. A call that comes after a longer pause leaves at once. A stream that has
//! many calls rests only for as long as it takes to gather enough.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::Stream;
use tokio::sync::mpsc;
use tokio::time::{Instant, Sleep, sleep_until};

/// A stream rests for one part in this many of the time that a quick answer takes.
const REST_ONE_PART_IN: u64 = 5;
/// A shorter rest would gather too little to pay for its timer.
const SHORTEST_REST_US: u64 = 3_000;
const LONGEST_REST_US: u64 = 12_000;
/// So many calls cost a node far more than the wake-up that they share.
const ENOUGH_CALLS: u32 = 32;

/// A running estimate of the lower quartile of the answers' times, in microseconds. Calls that wait long
/// for their counterparties do not show in it, and nor do the few that are answered at once.
#[derive(Default)]
pub struct AnswerTime(AtomicU64);

impl AnswerTime {
    pub fn note(&self, taken: Duration) {
        let estimate = self.0.load(Relaxed);
        let step = 1 + estimate / 64;
        let next = match taken > Duration::from_micros(estimate) {
            true => estimate + step,
            false => estimate.saturating_sub(3 * step),
        };
        let [least, most] = [SHORTEST_REST_US / 2, LONGEST_REST_US].map(|it| it * REST_ONE_PART_IN);
        self.0.store(next.clamp(least, most), Relaxed);
    }

    /// After a burst of so many `calls`, which had `gathered` for so long.
    fn rest(&self, calls: u32, gathered: Duration) -> Option<Duration> {
        let enough_us = (gathered * ENOUGH_CALLS / calls.max(1)).as_micros() as u64;
        let rest_us = enough_us.min(self.0.load(Relaxed) / REST_ONE_PART_IN);
        (rest_us >= SHORTEST_REST_US).then(|| Duration::from_micros(rest_us))
    }
}

/// Gives what is queued in bursts. The connection writes each burst as one frame.
pub struct Lingering<T> {
    queue: mpsc::UnboundedReceiver<T>,
    answer_time: Arc<AnswerTime>,
    count: fn(&T) -> usize,
    /// The calls of the burst that is being given.
    calls: u32,
    last_burst_at: Instant,
    rests_until: Option<Instant>,
    /// The first call of the next burst waits here until the rest is over.
    first: Option<(T, Pin<Box<Sleep>>)>,
}

impl<T> Lingering<T> {
    /// `count` says how many calls an item is.
    pub fn new(
        queue: mpsc::UnboundedReceiver<T>,
        answer_time: Arc<AnswerTime>,
        count: fn(&T) -> usize,
    ) -> Self {
        let (last_burst_at, rests_until, first) = (Instant::now(), None, None);
        Self { queue, answer_time, count, calls: 0, last_burst_at, rests_until, first }
    }

    fn end_burst(&mut self) {
        let now = Instant::now();
        let gathered = now - std::mem::replace(&mut self.last_burst_at, now);
        let rest = self.answer_time.rest(std::mem::take(&mut self.calls), gathered);
        self.rests_until = rest.map(|it| now + it);
    }
}

impl<T: Unpin> Stream for Lingering<T> {
    type Item = T;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<T>> {
        loop {
            if let Some((_, rest)) = &mut self.first {
                ready!(rest.as_mut().poll(context));
                return Poll::Ready(self.first.take().map(|(call, _)| call));
            }
            let Poll::Ready(next) = self.queue.poll_recv(context) else {
                // The runtime also interrupts a long burst, so that other tasks get their turn.
                if self.queue.is_empty() && self.calls > 0 {
                    self.end_burst();
                }
                return Poll::Pending;
            };
            self.calls = self.calls.saturating_add(next.as_ref().map_or(0, self.count) as u32);
            match (next, self.rests_until.take().filter(|end| Instant::now() < *end)) {
                (Some(call), Some(end)) => self.first = Some((call, Box::pin(sleep_until(end)))),
                (next, _) => return Poll::Ready(next),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, StreamExt};

    use super::*;

    fn after_answers(pattern_ms: &[u64]) -> AnswerTime {
        let time = AnswerTime::default();
        pattern_ms.iter().cycle().take(1000).for_each(|ms| time.note(Duration::from_millis(*ms)));
        time
    }

    const PAUSE: Duration = Duration::from_secs(1);

    #[test]
    fn a_stream_rests_only_while_most_answers_are_slow_and_never_for_long() {
        assert_eq!(after_answers(&[8, 9, 10]).rest(1, PAUSE), None);
        assert_eq!(after_answers(&[8, 60_000]).rest(1, PAUSE), None);
        let slow = after_answers(&[1, 900, 900, 900, 900]);
        assert_eq!(slow.rest(1, PAUSE), Some(Duration::from_micros(LONGEST_REST_US)));
    }

    #[test]
    fn a_stream_with_many_calls_rests_only_until_it_has_enough() {
        let (slow, ms) = (after_answers(&[900]), Duration::from_millis);
        assert_eq!(slow.rest(3 * ENOUGH_CALLS, ms(12)), Some(ms(4)));
        assert_eq!(slow.rest(ENOUGH_CALLS, ms(2)), None);
    }

    #[tokio::test]
    async fn a_first_call_leaves_at_once_and_those_that_follow_leave_together_after_the_rest() {
        let ((calls, queue), began) = (mpsc::unbounded_channel(), Instant::now());
        let mut bursts = Lingering::new(queue, after_answers(&[900]).into(), |_| 1);
        bursts.last_burst_at -= PAUSE;
        let mut bursts = bursts.ready_chunks(8);
        calls.send(1).unwrap();
        assert_eq!(bursts.next().now_or_never(), Some(Some(vec![1])));
        [2, 3].into_iter().for_each(|call| calls.send(call).unwrap());
        drop(calls);
        assert_eq!(bursts.collect::<Vec<_>>().await, [[2, 3]]);
        assert!(began.elapsed() >= Duration::from_micros(LONGEST_REST_US));
    }
}
