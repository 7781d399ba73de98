//! Simulated time, and the processes that live in it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use sequencer::{ConnectionId, PeerMessage};

use crate::network::{End, Packet};
use crate::{clients, faults};

/// The sequencers come first, in replica order, then the mediators, the participants, governance,
/// the hostile member, the thieves and the machine that a replica has been moved from.
pub type ProcessId = usize;

/// One life of a process, from a start to a crash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Life {
    pub process: ProcessId,
    number: u32,
}

pub enum Event {
    /// It waits while its process is paused, and dies with that life.
    Step(Life, Step),
    Carry(ConnectionId, End),
    /// It reaches whichever life is current, however long ago it was sent.
    Datagram {
        from: ProcessId,
        /// The replica that the sender is a process of.
        replica: u8,
        to: ProcessId,
        message: PeerMessage,
    },
    Client(clients::Event),
    Fault(faults::Event),
}

/// Something for one process to do.
pub enum Step {
    Tick,
    /// It gets round to what has arrived.
    Work,
    Packet(ConnectionId, Packet),
    Peer {
        from: u8,
        message: PeerMessage,
    },
    /// A connection from this replica has closed.
    PeerGone(u8),
    /// A sequencer has been asked to stop.
    Stop,
    DiskDone,
    /// It is time to take a backup, or to try to restore one.
    Backups,
    /// It is time for a participant to try its store again.
    Reopen,
    /// A participant's bookkeeper gets round to the batches that it was left.
    Book,
    /// It is time to renew or release a hold.
    Hold,
    /// The object store is ready for the next request of this trade command.
    Objects(u64),
    Call(clients::CallId),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum State {
    #[default]
    Down,
    /// Down, with no kernel left to turn a packet away.
    Dark,
    Running,
    Paused,
}

#[derive(Default)]
struct Process {
    state: State,
    lives: u32,
    started_at: Duration,
    /// Since when its monotonic clock has stood still, if its whole machine is suspended.
    suspended_at: Option<Duration>,
    held: Vec<Step>,
}

pub struct Schedule {
    pub now: Duration,
    /// By time, then in the order of scheduling, each with its place in `events`.
    due: BinaryHeap<Reverse<(Duration, u64, usize)>>,
    events: Vec<Option<Event>>,
    vacant: Vec<usize>,
    pub scheduled: u64,
    processes: Vec<Process>,
}

impl Schedule {
    pub fn new(process_count: usize) -> Self {
        Self {
            now: Duration::ZERO,
            due: BinaryHeap::new(),
            events: Vec::new(),
            vacant: Vec::new(),
            scheduled: 0,
            processes: (0..process_count).map(|_| Process::default()).collect(),
        }
    }

    pub fn at(&mut self, time: Duration, event: Event) {
        let place = self.vacant.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() - 1
        });
        self.events[place] = Some(event);
        self.scheduled += 1;
        self.due.push(Reverse((time.max(self.now), self.scheduled, place)));
    }

    pub fn after(&mut self, delay: Duration, event: Event) {
        self.at(self.now + delay, event);
    }

    /// For the present life of `process`.
    pub fn step_after(&mut self, delay: Duration, process: ProcessId, step: Step) {
        self.after(delay, Event::Step(self.life(process), step));
    }

    pub fn next(&mut self) -> Option<Event> {
        let Reverse((time, _, place)) = self.due.pop()?;
        self.now = time;
        self.vacant.push(place);
        self.events[place].take()
    }

    /// The step, if it can be taken now.
    pub fn admit(&mut self, life: Life, step: Step) -> Option<Step> {
        match self.state(life.process) {
            _ if !self.is_alive(life) => None,
            State::Paused => {
                self.processes[life.process].held.push(step);
                None
            }
            _ => Some(step),
        }
    }

    pub fn process_count(&self) -> usize {
        self.processes.len()
    }

    pub fn state(&self, process: ProcessId) -> State {
        self.processes[process].state
    }

    pub fn life(&self, process: ProcessId) -> Life {
        Life { process, number: self.processes[process].lives }
    }

    pub fn is_up(&self, process: ProcessId) -> bool {
        matches!(self.state(process), State::Running | State::Paused)
    }

    pub fn is_alive(&self, life: Life) -> bool {
        self.life(life.process) == life && self.is_up(life.process)
    }

    /// What the monotonic clock of `process` reads.
    pub fn uptime(&self, process: ProcessId) -> Duration {
        let it = &self.processes[process];
        it.suspended_at.unwrap_or(self.now) - it.started_at
    }

    pub fn start(&mut self, process: ProcessId) {
        let it = &mut self.processes[process];
        (it.state, it.lives, it.started_at) = (State::Running, it.lives + 1, self.now);
        it.suspended_at = None;
    }

    /// Drops all that was meant for the process so far. It keeps running, and so does its clock.
    pub fn renew(&mut self, process: ProcessId) {
        self.processes[process].lives += 1;
    }

    /// The present life of `from` goes on as one of `to`, with all that is meant for it, and leaves
    /// `from` dark. Returns that life, as it was and as it is.
    pub fn transplant(&mut self, from: ProcessId, to: ProcessId) -> (Life, Life) {
        let (before, lives) = (self.life(from), self.processes[to].lives + 1);
        let dark = Process { state: State::Dark, lives: before.number, ..Process::default() };
        self.processes[to] =
            Process { lives, ..std::mem::replace(&mut self.processes[from], dark) };
        let after = self.life(to);
        for event in self.events.iter_mut().flatten() {
            if let Event::Step(life, _)
            | Event::Fault(faults::Event::Resume(life) | faults::Event::Exit(life, _)) = event
                && *life == before
            {
                *life = after;
            }
        }
        (before, after)
    }

    pub fn stop(&mut self, process: ProcessId, state: State) {
        self.processes[process].state = state;
        self.processes[process].held.clear();
    }

    pub fn pause(&mut self, process: ProcessId) {
        self.processes[process].state = State::Paused;
    }

    /// Also stops the monotonic clock of a process that is paused.
    pub fn suspend(&mut self, process: ProcessId) {
        let it = &mut self.processes[process];
        if it.state == State::Paused {
            it.suspended_at.get_or_insert(self.now);
        }
    }

    /// Returns the steps that were held meanwhile, oldest first.
    pub fn resume(&mut self, process: ProcessId) -> Vec<Step> {
        let it = &mut self.processes[process];
        it.state = State::Running;
        it.started_at += it.suspended_at.take().map_or(Duration::ZERO, |at| self.now - at);
        std::mem::take(&mut it.held)
    }
}
