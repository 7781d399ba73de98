//! A consortium's keys and configuration, and a whole cluster on one machine.
//!
//! A [`Consortium`] says who runs what, and where. [`init`] turns it into a [`Cluster`]: a folder
//! for each node, which can be copied to that node's machine, and a profile for each client. On one
//! machine, a [`Supervisor`] runs the nodes as its children, and [`up`] leaves them running.

// Until the roles can be run, nothing holds a pid file.
#![allow(dead_code)]

mod consortium;
mod detached;
mod endpoint;
mod error;
mod files;
mod init;
mod layout;
mod loopback;
mod node_file;
mod pid_file;
mod process;
mod supervisor;

pub use consortium::{
    Consortium, InstrumentKind, InstrumentPlan, LocalParticipant, MediatorPlan, ParticipantPlan,
    ReplicaPlan, SequencerPlan,
};
pub use detached::{NodeStatus, down, status, up};
pub use endpoint::{Address, Endpoint};
pub use error::ClusterError;
pub use init::init;
pub use layout::{Cluster, Node, Participant, Role};
pub use supervisor::{START_PATIENCE, Supervisor};
