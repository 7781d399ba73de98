//! Has the core list under their [bars](crate::core::bars) the instructions that an earlier format had found stopped.
//!
//! The upgrade walks no book. Afterwards the node reads through it here, asks for another look at each such instruction,
//! and tells the core when none is left. If a bar is lifted before that, all instructed payments wait for this word.
//!
//! **Invariant: it passes only rows that its snapshot shows to be listed or free.** Whatever writes a row lists it too. So
//! the word is true when it is sent and ever after, whichever messages are lost, and whichever twin sends it.

use std::time::Duration;

use ledger::Offset;
use store::{Read, StoreError};
use stream::{AdmissionError, Submission, Work};

use crate::bars;
use crate::notice::MAX_RECHECKS;
use crate::scheduler::LOOKS_PER_BATCH;
use crate::state::schema::{EXPIRIES, INSTRUCTION_RECORDS, InstructionKey, STOPS, Timer};
use crate::state::scout::Scout;
use crate::{LedgerSnapshot, Notice};

const REPEAT_AFTER: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Listing {
    /// A key of [`EXPIRIES`]. All before it have been passed.
    from: Vec<u8>,
    /// Nothing is sent before this offset, unless the last instruction that was asked for has been listed.
    repeat_at: Offset,
    awaited: Option<InstructionKey>,
}

impl Listing {
    /// Takes one stretch of the book. It returns `false` if it waits for the scout, which serves one reader at a time.
    pub fn go_on(
        &mut self,
        (db, snapshot): (&dyn Read, &LedgerSnapshot),
        scout: &Scout,
        send: &mut impl FnMut(Submission, Work) -> Result<(), AdmissionError>,
    ) -> Result<bool, StoreError> {
        let now = snapshot.offset();
        if now < self.repeat_at
            && self.awaited.as_ref().map_or(Ok(true), |it| is_unlisted(db, snapshot, it))?
        {
            return Ok(true);
        }
        let Some((keys, rest)) = scout.next_stretch(db, &mut self.from, now)? else {
            return Ok(false);
        };
        let (mut unlisted, mut first) = (Vec::new(), None);
        for row in EXPIRIES.scan(db, keys) {
            let (expiry, ()) = row?;
            if expiry.2 == Timer::InstructionRecord && is_unlisted(db, snapshot, &expiry.1)? {
                first.get_or_insert_with(|| EXPIRIES.encode(&expiry));
                unlisted.push(expiry.1);
                if unlisted.len() == LOOKS_PER_BATCH {
                    break;
                }
            }
        }
        let mut messages =
            Vec::from_iter(unlisted.chunks(MAX_RECHECKS).map(|it| snapshot.rechecks(it.to_vec())));
        match first.or(rest) {
            Some(next) => self.from = next,
            None => messages.push(snapshot.note_to_self(Notice::AllListed, &"listed", Offset::MAX)),
        }
        self.awaited = unlisted.pop();
        self.repeat_at = if messages.is_empty() { now } else { now.plus(REPEAT_AFTER) };
        // What is turned away is found again.
        let _ = messages.into_iter().flatten().try_for_each(|it| send(it, Work::Unpaced));
        Ok(true)
    }
}

fn is_unlisted(
    db: &dyn Read,
    snapshot: &LedgerSnapshot,
    case: &InstructionKey,
) -> Result<bool, StoreError> {
    let life = INSTRUCTION_RECORDS.get(db, case)?.filter(|it| it.is_waiting(snapshot.offset()));
    let Some(life) = life else { return Ok(false) };
    Ok(!bars::behind(db, snapshot.context(), case, &life.waiting_for)?.is_empty()
        && STOPS.get(db, case)?.is_none())
}
