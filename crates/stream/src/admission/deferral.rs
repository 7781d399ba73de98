//! A scavenger class: work that can wait takes only the room that other work leaves.
//!
//! **Invariant.** Such work stops at a delay well below that at which anything is refused, and waits
//! for no reader but those that it needs. It goes out only while the member's own [send window](InFlight)
//! has room, and while the leader has [paused](crate::wire::Status::paused) none of those readers, as in
//! priority flow control. Calls wait in the order of their coming, so that the sides of a trade, which
//! wait at different nodes, get in at about the same time.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::MemberId;
use crate::admission::in_flight::InFlight;

/// The least and the most that a call is told to wait before it asks again.
const ASK_AGAIN: (Duration, Duration) = (Duration::from_millis(5), Duration::from_secs(1));
/// Room that is left unused is offered twice as far back in the line after each such span, since those
/// who were due it may have gone or overslept.
const NO_SHOW_AFTER: Duration = Duration::from_millis(5);
/// A line in which nobody has asked for this long is empty.
const DESERTED_AFTER: Duration = Duration::from_secs(3);
/// A reader is paused and resumed several times a second while a burst lasts.
const CALM_AFTER: Duration = Duration::from_secs(1);

/// A call's number in the line in which it waits.
#[derive(Clone, Copy)]
pub(crate) struct Ticket {
    line: LineId,
    number: u64,
}

/// The reader for which a line waits, or `None` for the window.
type LineId = Option<MemberId>;

/// A ticket queue. It keeps nothing for each call, so one that goes away need not say so.
struct Line {
    issued: u64,
    served: u64,
    formed_at: Duration,
    asked_at: Duration,
    /// Since when every call that asked has found room.
    open_since: Option<Duration>,
}

impl Line {
    fn new(now: Duration) -> Self {
        Self { issued: 0, served: 0, formed_at: now, asked_at: now, open_since: None }
    }

    fn serves(&mut self, now: Duration, number: u64, room: usize) -> bool {
        self.asked_at = now;
        self.open_since = self.open_since.or(Some(now)).filter(|_| room > 0);
        let Some(open_since) = self.open_since else { return false };
        let doublings = now.saturating_sub(open_since).div_duration_f64(NO_SHOW_AFTER);
        let is_served =
            (number.saturating_sub(self.served) as f64) < room as f64 * doublings.exp2();
        if is_served {
            // Those who have left their room unused for this long have gone.
            let has_gone = now >= open_since + ASK_AGAIN.1;
            self.served = 1 + self.served.max(if has_gone { number } else { 0 });
        }
        is_served
    }

    /// Half of the time that the call is likely to wait. The rate of a young line is still growing fast,
    /// so nobody is sent away for longer than half of the time that the line has stood.
    fn wait(&self, now: Duration, number: u64, per_s: f64) -> Duration {
        let likely = Duration::from_secs_f64(number.saturating_sub(self.served) as f64 / per_s);
        (likely.min(now.saturating_sub(self.formed_at)) / 2).clamp(ASK_AGAIN.0, ASK_AGAIN.1)
    }
}

#[derive(Default)]
pub(crate) struct Deferral {
    pub in_flight: InFlight,
    pub paused: Vec<MemberId>,
    lines: BTreeMap<LineId, Line>,
    calm_at: Duration,
}

impl Deferral {
    pub fn set_paused(&mut self, now: Duration, paused: &[MemberId]) {
        paused.clone_into(&mut self.paused);
        if !paused.is_empty() {
            self.calm_at = now + CALM_AFTER;
        }
    }

    pub fn is_deferring(&self, now: Duration) -> bool {
        now < self.calm_at
    }

    /// Whether the least urgent work could go now, if it needs these members.
    pub fn has_room(&self, needed: &[MemberId]) -> bool {
        let is_needed =
            |reader: &MemberId| *reader == MemberId::MEDIATOR || needed.contains(reader);
        self.in_flight.room() > 0 && !self.paused.iter().any(is_needed)
    }

    /// Fails with how long the call should wait before it asks again, with the same `ticket`.
    pub fn ask(
        &mut self,
        now: Duration,
        needed: &[MemberId],
        ticket: &mut Option<Ticket>,
    ) -> Result<(), Duration> {
        let Self { in_flight, paused, lines, calm_at } = self;
        lines.retain(|_, line| line.served < line.issued && now < line.asked_at + DESERTED_AFTER);
        let room = |line: LineId| match line {
            Some(reader) if paused.contains(&reader) => 0,
            _ => in_flight.room(),
        };
        if let Some(Ticket { line: id, number }) = *ticket
            && let Some(line) = lines.get_mut(&id)
            && !line.serves(now, number, room(id))
        {
            *calm_at = now + CALM_AFTER;
            return Err(line.wait(now, number, in_flight.per_s()));
        }
        // A call that has had its turn in one line joins another only if it cannot go.
        let is_new = ticket.take().is_none();
        let readers = needed.iter().chain([&MemberId::MEDIATOR]).copied().map(Some);
        let Some(id) = readers.chain([None]).find(|id| {
            id.map_or(room(None) == 0, |reader| paused.contains(&reader))
                || is_new && lines.contains_key(id)
        }) else {
            return Ok(());
        };
        let line = lines.entry(id).or_insert_with(|| Line::new(now));
        *ticket = Some(Ticket { line: id, number: line.issued });
        line.issued += 1;
        self.ask(now, needed, ticket)
    }
}
