//! Drives a participant's pending commands as its shell does, and holds their errors to their word.

use std::time::Duration;

use ledger::{Code, Offset, Problem};
use participant::{CallError, Command, LedgerSnapshot, Node, PendingCommand, Poll};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use stream::{AdmissionError, Class, DedupKey, MemberId, Submission, Work};

use super::ParticipantNode;
use super::barriers::Turn;
use crate::environment::{Breach, Checked, Environment, require};
use crate::schedule::ProcessId;
use crate::tally::Group;

/// A command in progress at one process. It outlives a restore, but not a crash.
pub struct Call<C> {
    pub process: ProcessId,
    started_at: Duration,
    /// The operator tells every client at once, so this is the log's when the client decided on the call.
    ticket: Option<stream::Ticket>,
    command: PendingCommand<C>,
    /// The expiry of its last send, until its node has been seen to read past that.
    on_its_way_until: Option<Offset>,
    /// The shared barrier that it has asked for.
    barrier: Option<Turn>,
    /// Whether its last poll found a member silent, even if the node then held the call.
    pub met_silence: bool,
}

impl<C: Command> Call<C> {
    pub fn new(env: &Environment, process: ProcessId, command: C) -> Self {
        let uptime = env.schedule.uptime(process);
        let command = PendingCommand::new(command, uptime);
        Self {
            process,
            started_at: env.now() - uptime,
            ticket: env.witness.log.roster.ticket(),
            command,
            on_its_way_until: None,
            barrier: None,
            met_silence: false,
        }
    }

    /// For a copy of a call that was decided under this ticket.
    pub fn under(self, ticket: Option<stream::Ticket>) -> Self {
        Self { ticket, ..self }
    }

    pub fn is_alive(&self, env: &Environment) -> bool {
        env.schedule.is_up(self.process)
            && env.now() - env.schedule.uptime(self.process) == self.started_at
    }

    /// The outer error is the node's failure. The answer is `None` while the call waits.
    pub fn poll(
        &mut self,
        env: &mut Environment,
        node: &mut ParticipantNode,
    ) -> Checked<Result<Option<C::Answer>, Problem>> {
        let (now, mut rng) =
            (env.schedule.uptime(self.process), ChaCha8Rng::from_rng(&mut env.dice.0));
        let has_passed_barrier = match self.barrier.map(|it| node.barriers.has_passed(it)) {
            Some(Err(problem)) => return Ok(Err(problem)),
            passed => matches!(passed, Some(Ok(true))),
        };
        let mut host = Host {
            env,
            node,
            now,
            on_its_way_until: &mut self.on_its_way_until,
            ticket: self.ticket,
            has_passed_barrier,
            wanted_barrier: None,
            shut: None,
            failure: None,
        };
        let polled = self.command.poll(&mut host, now, &mut rng);
        self.met_silence = matches!(host.shut, Some(AdmissionError::Silent(_)));
        host.failure.map_or(Ok(()), Err)?;
        if let (Some(class), None) = (host.wanted_barrier, self.barrier) {
            self.barrier = Some(node.barriers.join(class, self.command.topic()));
            node.pass_barriers(env)?;
        }
        if let (Err(problem), Some(until)) = (&polled, self.on_its_way_until) {
            require!(
                !matches!(
                    problem.code,
                    Code::NotReady | Code::Overloaded | Code::QuotaExceeded | Code::NodeSilent
                ),
                "a {} whose send may take effect until {until} was told: {problem}",
                std::any::type_name::<C>()
            );
            let is_unavailable = problem.code == Code::Unavailable;
            env.tally.add(Group::Calls, "left in doubt after a send", is_unavailable.into());
        }
        Ok(polled.map(|it| if let Poll::Ready(answer) = it { Some(answer) } else { None }))
    }
}

impl Call<participant::SubmitCommand> {
    pub fn has_sent_rider(&self) -> bool {
        self.command.has_sent_rider()
    }
}

struct Host<'a, 'e> {
    env: &'a mut Environment<'e>,
    node: &'a mut ParticipantNode,
    now: Duration,
    on_its_way_until: &'a mut Option<Offset>,
    ticket: Option<stream::Ticket>,
    has_passed_barrier: bool,
    wanted_barrier: Option<Class>,
    shut: Option<AdmissionError>,
    failure: Option<Breach>,
}

impl Node for Host<'_, '_> {
    fn ask<T>(
        &mut self,
        question: impl FnOnce(&LedgerSnapshot) -> Result<T, CallError>,
    ) -> Result<T, Problem> {
        let asked = self.node.ask(|snapshot| {
            self.on_its_way_until.take_if(|until| *until <= snapshot.offset());
            // The client decides afresh, and mostly the same, as it does after any call that is left in doubt.
            let in_doubt = |it: Problem| Problem::new(Code::Unavailable, it.message);
            snapshot.context().check_ticket(self.ticket).map_err(in_doubt)?;
            question(snapshot)
        });
        asked.unwrap_or_else(|breach| {
            self.failure = Some(breach);
            Err(Code::Internal.into())
        })
    }

    fn admit(&mut self, submission: &Submission, work: Work) -> Result<(), AdmissionError> {
        let admitted = self.node.link().map_or(Ok(()), |it| it.admit(self.now, submission, work));
        admitted.inspect_err(|shut| self.shut = Some(*shut))
    }

    fn hears(&mut self, members: &[MemberId]) -> Result<(), AdmissionError> {
        let heard = self.node.link().map_or(Ok(()), |link| link.hears(self.now, members));
        heard.inspect_err(|shut| self.shut = Some(*shut))
    }

    fn is_sending(&mut self, tag: DedupKey) -> bool {
        self.node.link().is_some_and(|link| link.is_sending(tag))
    }

    fn shared_barrier(&mut self, class: Class) -> Option<bool> {
        self.wanted_barrier = Some(class);
        Some(self.has_passed_barrier)
    }

    fn send(&mut self, submission: Submission) -> Result<(), Problem> {
        let send_by = submission.expires_at;
        self.node.send(self.env, submission)?;
        *self.on_its_way_until = Some(send_by);
        Ok(())
    }
}
