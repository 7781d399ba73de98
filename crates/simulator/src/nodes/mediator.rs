//! One replica of the mediator.

use base::NodeError;
use mediator::Mediator;
use stream::{EpochHistory, Event, MemberId, Position, StreamError, Timestamp};

use super::link::Link;
use super::{Loss, Process};
use crate::environment::{Breach, Checked, Environment, require};
use crate::schedule::{ProcessId, Step};
use crate::tally::Group;

pub struct MediatorNode {
    process: ProcessId,
    running: Option<(Mediator, Link)>,
    /// How far it has read, which outlasts a crash. Only a registry that lists its certificate asks for that.
    position: Position,
    epochs: EpochHistory,
}

impl MediatorNode {
    pub fn new(process: ProcessId) -> Self {
        Self {
            process,
            running: None,
            position: Position::default(),
            epochs: EpochHistory::default(),
        }
    }

    fn work(&mut self, env: &mut Environment) -> Checked {
        let Some((core, link)) = &mut self.running else { return Ok(()) };
        match link.next_event(env) {
            Some(Event::Head(head)) => core.on_head(head),
            Some(Event::Batch(batch)) => {
                let halt = |error: NodeError| Breach(format!("a mediator halted: {error}"));
                core.on_log_time(link.log_time());
                core.set_role(link.congestion().role);
                if batch.is_governed() {
                    core.on_keys(env.seed_files[&MemberId::MEDIATOR].clone())
                        .map_err(|it| halt(it.into()))?;
                }
                for verdict in core.on_batch(&batch).map_err(halt)? {
                    require!(
                        batch.through.offset >= link.head_at_start,
                        "a mediator decided before it had caught up"
                    );
                    let (ballots, log, _) = env.ballots();
                    ballots.verdict(&verdict, batch.through, log)?;
                    link.send(env, verdict).unwrap_or_else(|_| core.on_lost_verdict());
                }
                core.note().into_iter().for_each(|note| _ = link.send(env, note));
                if core.is_caught_up() {
                    self.position = batch.through;
                }
            }
            Some(Event::Broken(StreamError::Pruned { .. })) => {
                env.tally.count(Group::Recovery, "mediators left behind by pruning");
                env.begin_again(self.process);
                self.start(env)?;
            }
            Some(Event::Broken(StreamError::Fork { .. } | StreamError::Abandoned(_)))
                if env.witness.log.is_in_a_disaster() =>
            {
                self.position = Position::default();
                env.begin_again(self.process);
                self.start(env)?;
            }
            Some(Event::Broken(error)) => {
                return Err(Breach(format!("a mediator halted: {error}")));
            }
            Some(Event::Epochs(epochs)) => self.epochs = epochs,
            Some(Event::Abandoned(_) | Event::Disconnected) | None => {}
        }
        Ok(())
    }

    fn look_ahead(&mut self, env: &mut Environment) -> Checked {
        let Some((core, link)) = &mut self.running else { return Ok(()) };
        link.take_previews().iter().for_each(|preview| core.on_preview(preview));
        for (premise, verdict) in core.early_verdicts() {
            require!(
                core.offset() >= link.head_at_start,
                "a mediator decided early before it had caught up"
            );
            env.witness.ballots.premises.push(premise);
            link.send_if(env, Some(premise), verdict).unwrap_or_else(|_| core.on_lost_verdict());
        }
        Ok(())
    }
}

impl Process for MediatorNode {
    fn name(&self) -> String {
        format!("mediator (process {})", self.process)
    }

    fn start(&mut self, env: &mut Environment) -> Checked<bool> {
        let keys = env.seed_files[&MemberId::MEDIATOR].clone();
        let mut link = Link::open(env, self.process, MemberId::MEDIATOR, Mediator::START);
        if env.scenario.lists_twins {
            link = link.showing(self.position, &self.epochs);
        }
        self.running = Some((Mediator::new(keys, env.consortium.governance.public()), link));
        Ok(true)
    }

    fn step(&mut self, env: &mut Environment, step: Step) -> Checked {
        let Some((_, link)) = &mut self.running else { return Ok(()) };
        match step {
            Step::Tick => link.tick(env),
            Step::Packet(connection, packet) => link.receive(env, connection, packet),
            _ => self.work(env)?,
        }
        self.look_ahead(env)
    }

    fn crash(&mut self, _: &mut Environment, _: Loss) {
        self.running = None;
    }

    fn health(&self, _: &Environment) -> Result<Timestamp, String> {
        match &self.running {
            None => Err("a start".into()),
            Some((_, link)) if !link.is_connected => Err("a sequencer".into()),
            Some((core, _)) if !core.is_caught_up() => Err("the head of the log".into()),
            Some((core, _)) => Ok(core.offset()),
        }
    }
}
