//! A write-behind queue for the record, so that no task which is being timed compresses or writes it.

use std::sync::mpsc::{self, Receiver, SyncSender, TryRecvError};
use std::thread;
use std::time::{Duration, Instant};

use ledger::Code;
use tokio::sync::oneshot;

use crate::check::{Answer, PackedBatch, Read, Recorder, StreamRecorder};
use crate::report::Remarks;
use crate::spill::Scratch;
use crate::trace::TradeIndex;

/// Beyond this a task waits, which shows as the driver being late, and loses nothing.
const WAITING_NOTES: usize = 256 << 10;
/// The scribe polls, since waking it for each note would cost more than the note.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const TRICKLE_INTERVAL: Duration = Duration::from_millis(100);

/// All that one process has sent and seen.
pub type Recording = (Recorder, Remarks);

pub enum Note {
    Answer(Answer),
    Batch(PackedBatch),
    EndOfStream(Box<StreamRecorder>),
    Read(Box<Read>),
    ClosingRead(Box<Read>),
    Stranger(String),
    Reason(TradeIndex, Code),
    Late(Duration),
    End(oneshot::Sender<Recording>),
}

pub struct Scribe(SyncSender<Note>);

impl Scribe {
    pub fn start(scratch: Scratch) -> Self {
        let (notes, queue) = mpsc::sync_channel(WAITING_NOTES);
        thread::spawn(move || write(&queue, &scratch));
        Self(notes)
    }

    /// What comes after the end is dropped.
    pub fn note(&self, note: Note) {
        let _ = self.0.send(note);
    }

    pub async fn finish(&self) -> Recording {
        let (end, ended) = oneshot::channel();
        self.note(Note::End(end));
        ended.await.expect("the scribe is finished only once")
    }
}

fn write(queue: &Receiver<Note>, scratch: &Scratch) {
    let (mut recorder, mut remarks) = (Recorder::new(scratch), Remarks::new(scratch));
    let mut trickled_at = Instant::now();
    loop {
        match queue.try_recv() {
            Ok(Note::Answer(answer)) => recorder.answer(answer),
            Ok(Note::Batch(batch)) => recorder.batch(batch),
            Ok(Note::EndOfStream(stream)) => recorder.end_stream(*stream),
            Ok(Note::Read(read)) => {
                remarks.read(&read);
                recorder.read(*read);
            }
            Ok(Note::ClosingRead(read)) => {
                remarks.closing_read(&read);
                recorder.closing_read(*read);
            }
            Ok(Note::Stranger(stranger)) => recorder.stranger(&stranger),
            Ok(Note::Reason(trade, code)) => remarks.reason(trade, code),
            Ok(Note::Late(late)) => remarks.late(late.as_micros().try_into().unwrap_or(u32::MAX)),
            Ok(Note::End(end)) => return drop(end.send((recorder, remarks))),
            Err(TryRecvError::Disconnected) => return,
            Err(TryRecvError::Empty) => {
                if trickled_at.elapsed() > TRICKLE_INTERVAL {
                    scratch.trickle();
                    trickled_at = Instant::now();
                }
                thread::sleep(POLL_INTERVAL);
            }
        }
    }
}
