//! Deadlines that were reckoned from a span, such as "within an hour".
//!
//! A repeat of such a call reckons a later deadline, and must take over the one that stands. A call with
//! another span must not. The time that was left cannot tell the two apart, since a slow call looks like one
//! with a shorter span. So the last digits of the deadline say which span it had. The Python client does the same.

use std::time::Duration;

use ledger::{Deadline, Offset};

use crate::DEFAULT_LIFETIME;

/// The most by which a client's reckoning of the ledger's time is taken to run ahead.
const CLOCK_TOLERANCE: Duration = Duration::from_secs(1);
/// Spans get the same digits only if they differ by a multiple of 32 s, which [`has_span`] tells by the time left.
const MODULUS: u64 = 64_000;

/// Moves the deadline back by less than 64 ms, to an offset whose remainder names the span in milliseconds.
/// That remainder is odd, so a deadline that was given as a date never has one.
pub(crate) fn mark(deadline: Offset, span: Duration) -> Offset {
    let digits = (2 * span.as_millis() % u128::from(MODULUS)) as u64 + 1;
    Offset(deadline.0.saturating_sub((deadline.0 % MODULUS + MODULUS - digits) % MODULUS))
}

/// Whether the deadline was reckoned as `span` ahead, by a call that took up to [`DEFAULT_LIFETIME`] to reach the log.
pub(crate) fn has_span(Deadline { at, given_at }: Deadline, span: Duration) -> bool {
    let left = at.since(given_at);
    mark(at, span) == at
        && (left.saturating_sub(CLOCK_TOLERANCE)..=left + DEFAULT_LIFETIME).contains(&span)
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Offset = Offset(1_800_000_000_000_000);

    /// Whether `second` passes for a repeat of a call with the span `first`, which `took` so long to reach the log. All are in ms.
    fn is_repeat(first: u64, took: u64, second: u64) -> bool {
        let [first, took, second] = [first, took, second].map(Duration::from_millis);
        has_span(Deadline { at: mark(NOW.plus(first), first), given_at: NOW.plus(took) }, second)
    }

    #[test]
    fn only_the_same_span_passes_for_a_repeat_however_slow_the_first_call_was() {
        for (first, took) in [(2_000, 10), (2_000, 1_900), (30_000, 25_000), (120_000, 29_000)] {
            let repeats = Vec::from_iter((0..200_000).filter(|it| is_repeat(first, took, *it)));
            assert_eq!(repeats, [first]);
        }
        assert!(is_repeat(3_600_000, 29_000, 3_600_000));
    }

    #[test]
    fn no_span_passes_for_a_repeat_of_a_date() {
        let standing = Deadline { at: NOW.plus(Duration::from_secs(60)), given_at: NOW };
        assert!(!(0..200_000).any(|it| has_span(standing, Duration::from_millis(it))));
    }

    #[test]
    fn the_mark_is_the_one_that_the_python_client_makes() {
        assert_eq!(mark(NOW, Duration::from_secs(5)), Offset(NOW.0 - 53_999));
    }
}
