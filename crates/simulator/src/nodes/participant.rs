//! One process of a participant, and its store.

use std::sync::{Arc, Mutex, MutexGuard};

use ledger::{Code, Problem};
use participant::{Desk, DeskError, Participant, Topic};
use store::{Changes, MemoryStore, Read, Row, Store, StoreError};
use stream::{Batch, Event, Start, Submission, Timestamp};
use workload::check::Node;

use super::link::Link;
use super::{Loss, Process};
use crate::consortium::member_of;
use crate::environment::{Breach, Checked, Environment, require};
use crate::schedule::{ProcessId, Step};
use crate::tally::Group;

/// A store that remembers its writes, so that a crash can leave any prefix of them.
#[derive(Default)]
struct ForgetfulStore {
    rows: MemoryStore,
    writes: Mutex<Vec<Changes>>,
}

impl ForgetfulStore {
    fn writes(&self) -> MutexGuard<'_, Vec<Changes>> {
        self.writes.lock().expect("a panic ends the run")
    }

    fn prefix(&self, length: usize) -> Self {
        let store = Self::default();
        for changes in &self.writes()[..length] {
            store.write(changes).expect("memory does not fail");
        }
        store
    }
}

impl Store for ForgetfulStore {
    fn snapshot(&self) -> Box<dyn Read + '_> {
        self.rows.snapshot()
    }

    fn write(&self, changes: &Changes) -> Result<(), StoreError> {
        self.writes().push(changes.clone());
        self.rows.write(changes)
    }
}

pub struct ParticipantNode {
    pub process: ProcessId,
    pub node: Node,
    store: Arc<ForgetfulStore>,
    running: Option<(Participant, Link)>,
    /// For the clients to take.
    pub touched: Vec<Topic>,
}

impl ParticipantNode {
    pub fn new(process: ProcessId, node: Node) -> Self {
        Self { process, node, store: Arc::default(), running: None, touched: Vec::new() }
    }

    /// The outer error is the node's failure, and the inner one is its answer.
    pub fn ask<T>(
        &self,
        question: impl FnOnce(&Desk) -> Result<T, DeskError>,
    ) -> Checked<Result<T, Problem>> {
        let Some((core, _)) = self.running.as_ref().filter(|(core, _)| core.has_caught_up()) else {
            return Ok(Err(Code::NotReady.into()));
        };
        let snapshot = self.store.snapshot();
        match Desk::new(&*snapshot, core.context()).and_then(|desk| question(&desk)) {
            Ok(answer) => Ok(Ok(answer)),
            Err(DeskError::Problem(problem)) => Ok(Err(problem)),
            Err(DeskError::Store(error)) => Err(self.halted(error)),
        }
    }

    pub fn send(&mut self, env: &mut Environment, submission: Submission) -> Result<(), Problem> {
        let (_, link) = self.running.as_mut().ok_or(Code::NotReady)?;
        link.send(env, submission).map_err(|_| Code::Overloaded.into())
    }

    pub fn rows(&self) -> Vec<Row> {
        let rows = self.store.snapshot().scan(vec![]..vec![u8::MAX]).collect::<Result<_, _>>();
        rows.expect("memory does not fail")
    }

    /// Every value that this disk has held, those deleted since included.
    pub fn all_written(&self) -> Vec<u8> {
        let writes = self.store.writes();
        let values = writes.iter().flat_map(|changes| changes.values().flatten());
        values.map(Vec::as_slice).collect::<Vec<_>>().concat()
    }

    fn halted(&self, error: impl std::fmt::Display) -> Breach {
        Breach(format!("{} halted: {error}", self.name()))
    }

    fn work(&mut self, env: &mut Environment) -> Checked {
        let Some((core, link)) = &mut self.running else { return Ok(()) };
        match link.next_event(env) {
            Some(Event::Head(head)) => core.on_head(head),
            Some(Event::Batch(batch)) => self.apply(env, &batch)?,
            Some(Event::Broken(error)) => return Err(self.halted(error)),
            Some(Event::Disconnected) | None => {}
        }
        Ok(())
    }

    fn apply(&mut self, env: &mut Environment, batch: &Batch) -> Checked {
        let Some((core, link)) = &mut self.running else { return Ok(()) };
        let effects = match core.on_batch(batch) {
            Ok(effects) => effects,
            Err(fault) => return Err(self.halted(fault)),
        };
        let (offset, head) = (batch.through.offset, link.head_at_start);
        require!(
            offset >= head || (effects.votes.is_empty() && !core.has_caught_up()),
            "{} votes or answers at {offset}, but the log reached {head} before it started",
            self.name()
        );
        for vote in effects.votes {
            env.witness.ballots.vote(member_of(self.node.participant), &vote, &mut env.tally)?;
            let _ = link.send(env, vote);
        }
        self.touched.extend(effects.touched);
        Ok(())
    }
}

impl Process for ParticipantNode {
    fn name(&self) -> String {
        format!("p{}-{}", self.node.participant.0, self.node.replica)
    }

    fn start(&mut self, env: &mut Environment) -> Checked<bool> {
        let member = member_of(self.node.participant);
        let (keys, governance) = (env.consortium.keys(member), env.consortium.governance);
        let core = Participant::open(member, keys, governance, self.store.clone());
        let core = core.map_err(|fault| self.halted(fault))?;
        let link = Link::open(env, self.process, member, Start::After(core.position()));
        self.running = Some((core, link));
        Ok(true)
    }

    fn step(&mut self, env: &mut Environment, step: Step) -> Checked {
        let Some((_, link)) = &mut self.running else { return Ok(()) };
        match step {
            Step::Tick => link.tick(env),
            Step::Packet(connection, packet) => link.receive(env, connection, packet),
            _ => self.work(env)?,
        }
        Ok(())
    }

    fn crash(&mut self, env: &mut Environment, loss: Loss) {
        self.running = None;
        let written = self.store.writes().len();
        let kept = match loss {
            Loss::Nothing => return,
            Loss::Unsynced => env.dice.between(written.saturating_sub(12), written),
            Loss::Recent => env.dice.between(0, written),
            // A store that fails a checksum is emptied.
            Loss::Everything | Loss::OneBit => 0,
        };
        env.tally.add(Group::Recovery, "writes lost by participants", (written - kept) as u64);
        self.store = self.store.prefix(kept).into();
    }

    fn health(&self, _: &Environment) -> Result<Timestamp, String> {
        match &self.running {
            None => Err("a start".into()),
            Some((_, link)) if !link.is_connected => Err("a sequencer".into()),
            Some((core, _)) if !core.has_caught_up() => Err("the head of the log".into()),
            Some((core, _)) => Ok(core.position().offset),
        }
    }
}
