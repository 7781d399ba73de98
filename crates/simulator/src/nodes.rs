//! The simulator's shells. Each does for a production core what that role's `run` does, with
//! events in place of sockets and threads, and shows the witness what the core says.

mod barriers;
mod bookkeeper;
pub mod calls;
mod governance;
mod hostile;
mod link;
mod mediator;
mod merged_streams;
mod participant;
mod sequencer;
mod store;
mod thief;

use stream::Timestamp;
use workload::check::Node;
use workload::trace::ParticipantId;

use self::governance::GovernanceNode;
pub use self::hostile::HostileNode;
pub use self::mediator::MediatorNode;
pub use self::participant::ParticipantNode;
pub use self::sequencer::{EPOCH, SequencerNode};
pub use self::thief::ThiefNode;
use crate::environment::{Checked, Environment, narrate};
use crate::faults::Retirements;
use crate::objects::Bucket;
use crate::schedule::{ProcessId, State, Step};

/// What a crash does to a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// The kernel still has what was written.
    Nothing,
    Unsynced,
    /// The disk is replaced by an earlier copy.
    Recent,
    Everything,
    OneBit,
}

pub trait Process {
    fn name(&self) -> String;
    /// Returns whether it could.
    fn start(&mut self, env: &mut Environment) -> Checked<bool>;
    fn step(&mut self, env: &mut Environment, step: Step) -> Checked;
    /// It may be down already, and then only its disk suffers.
    fn crash(&mut self, env: &mut Environment, loss: Loss);
    /// How far it has read if its health check passes, or else what it is waiting for.
    fn health(&self, env: &Environment) -> Result<Timestamp, String>;
}

pub struct Nodes {
    pub sequencers: Vec<SequencerNode>,
    pub mediators: Vec<MediatorNode>,
    pub participants: Vec<ParticipantNode>,
    pub governance: GovernanceNode,
    pub hostile: Option<HostileNode>,
    thieves: Vec<ThiefNode>,
    pub old_machine: Option<SequencerNode>,
    pub retirements: Retirements,
    pub archive: Bucket,
    pub backups: Bucket,
}

impl Nodes {
    pub fn found(env: &mut Environment) -> Checked<Self> {
        let (scenario, world) = (env.scenario, &env.consortium.world);
        let (archive, backups) = (env.objects.bucket(), env.objects.bucket());
        env.witness.log.archive = Some(archive.clone());
        let mut processes = 0..;
        let sequencers = processes.by_ref().take(scenario.sequencers);
        let sequencers = sequencers.map(|it| SequencerNode::found(env, it, archive.clone()));
        let sequencers: Vec<_> = sequencers.collect::<Checked<_>>()?;
        let old_machine =
            scenario.moves_replicas().then(|| sequencers[0].scrapped(scenario.old_machine()));
        let mediators =
            processes.by_ref().take(scenario.mediators).map(MediatorNode::new).collect();
        let twins = world.participant_ids().flat_map(|participant| {
            (0..world[participant].replicas).map(move |replica| Node { participant, replica })
        });
        let participants = processes
            .zip(twins)
            .map(|(it, node)| ParticipantNode::new(env, it, node, backups.clone()));
        let participants: Vec<_> = participants.collect();
        let next = scenario.sequencers + scenario.mediators + participants.len();
        let governance = GovernanceNode::new(env, next);
        let hostile = scenario.has_hostile_member().then(|| HostileNode::new(env, next + 1));
        let victims = ThiefNode::VICTIMS.into_iter().filter(|_| scenario.has_thieves);
        let thieves = (next + 1 + usize::from(hostile.is_some())..).zip(victims);
        let thieves = thieves.map(|(it, victim)| ThiefNode::new(env, it, victim)).collect();
        Ok(Self {
            thieves,
            old_machine,
            retirements: Retirements::default(),
            sequencers,
            mediators,
            participants,
            governance,
            hostile,
            archive,
            backups,
        })
    }

    pub fn get(&mut self, process: ProcessId) -> &mut dyn Process {
        let first_mediator = self.sequencers.len();
        let first_participant = first_mediator + self.mediators.len();
        let governance = first_participant + self.participants.len();
        let first_thief = governance + 1 + usize::from(self.hostile.is_some());
        match process {
            _ if process < first_mediator => &mut self.sequencers[process],
            _ if process < first_participant => &mut self.mediators[process - first_mediator],
            _ if process < governance => &mut self.participants[process - first_participant],
            _ if process == governance => &mut self.governance,
            _ if process == first_thief + self.thieves.len() => {
                self.old_machine.as_mut().expect("it is the last process")
            }
            _ if process >= first_thief => &mut self.thieves[process - first_thief],
            _ => self.hostile.as_mut().expect("it is the only process left"),
        }
    }

    pub fn step(&mut self, env: &mut Environment, process: ProcessId, step: Step) -> Checked {
        self.get(process).step(env, step)?;
        if process == self.governance.process {
            self.participants.iter_mut().for_each(|node| node.vouch_with_new_keys(env));
        }
        Ok(())
    }

    pub fn participant(&mut self, process: ProcessId) -> Option<&mut ParticipantNode> {
        let first = self.sequencers.len() + self.mediators.len();
        self.participants.get_mut(process.checked_sub(first)?)
    }

    /// The processes of one participant.
    pub fn twins(&self, participant: ParticipantId) -> Vec<ProcessId> {
        let twins = self.participants.iter().filter(|it| it.node.participant == participant);
        twins.map(|twin| twin.process).collect()
    }

    /// Returns whether the process is up.
    pub fn start(&mut self, env: &mut Environment, process: ProcessId) -> Checked<bool> {
        if !env.schedule.is_up(process) {
            narrate!(env, "{} starts", self.get(process).name());
            env.schedule.start(process);
            if !self.get(process).start(env)? {
                env.schedule.stop(process, State::Down);
            }
        }
        Ok(env.schedule.is_up(process))
    }

    pub fn crash(&mut self, env: &mut Environment, process: ProcessId, loss: Loss) {
        narrate!(env, "{} crashes, and loses: {loss:?}", self.get(process).name());
        if process < self.sequencers.len() && !matches!(loss, Loss::Nothing | Loss::Unsynced) {
            env.witness.log.before_damage(process);
        }
        self.get(process).crash(env, loss);
        if loss == Loss::Nothing {
            env.hang_up_for(env.schedule.life(process));
            env.tell_peers_of_hang_up(process);
        }
        env.schedule.stop(process, if loss == Loss::Nothing { State::Down } else { State::Dark });
    }
}
