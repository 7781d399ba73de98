//! A range check on the times that clients give, which catches the wrong unit.
//!
//! An offset is in microseconds. Today's date in seconds or milliseconds is then a moment in 1970,
//! and in nanoseconds one that is 55,000 years away. Taken at its word, the first would get an empty
//! statement or a refused trade, and the second a call that waits for ever.

use std::time::Duration;

use crate::{Code, Offset, Problem};

const CENTURY: Duration = Duration::from_secs(36_525 * 24 * 3600);
/// The largest number of a language without unsigned integers. From here on, a deadline means "never".
pub(crate) const FOR_EVER: Offset = Offset(i64::MAX as u64);

/// The span of times that can be meant. Zero always can: each field says what it stands for.
#[derive(Clone, Copy, Debug)]
pub struct Timeline {
    pub founded_at: Offset,
    pub now: Offset,
}

impl Timeline {
    /// For "this or later", which any time in the past satisfies. `what` names it in an error.
    pub fn lower_bound(self, what: &str, time: Offset) -> Result<Offset, Problem> {
        if time > self.horizon() {
            return Err(self.refuse(what, time, "is more than 100 years ahead"));
        }
        Ok(time)
    }

    /// For the very moment that a read reflects.
    pub fn moment(self, what: &str, time: Offset) -> Result<Offset, Problem> {
        if Offset::ZERO < time && time < self.founded_at {
            let why = format!("is before the ledger was founded, at {}", self.founded_at);
            return Err(self.refuse(what, time, &why));
        }
        self.lower_bound(what, time)
    }

    /// For a settlement date or a business day. It may have begun up to ten years before the ledger did.
    pub fn date(self, what: &str, time: Offset) -> Result<Offset, Problem> {
        if time < self.founded_at.minus(CENTURY / 10) {
            return Err(self.refuse(
                what,
                time,
                "is more than ten years before the ledger was founded",
            ));
        }
        self.lower_bound(what, time)
    }

    /// For the end of a trade, an instruction or a mandate.
    pub fn deadline(self, what: &str, time: Offset) -> Result<Offset, Problem> {
        if time >= FOR_EVER { Ok(time) } else { self.moment(what, time) }
    }

    fn horizon(self) -> Offset {
        self.now.plus(CENTURY)
    }

    fn refuse(self, what: &str, time: Offset, why: &str) -> Problem {
        let in_micros = [
            ("seconds", time.0.saturating_mul(1_000_000)),
            ("milliseconds", time.0.saturating_mul(1_000)),
            ("nanoseconds", time.0 / 1_000),
        ];
        // A statement in the wrong unit may well be asked for a day before the founding.
        let plausible = self.founded_at.minus(CENTURY / 10)..=self.horizon();
        let unit = in_micros.iter().find(|(_, micros)| plausible.contains(&Offset(*micros)));
        let hint = unit.map(|(unit, _)| format!(". It looks like {unit}")).unwrap_or_default();
        Problem::new(Code::InvalidTime, format!("{what}, {time}, {why}{hint}"))
    }
}
