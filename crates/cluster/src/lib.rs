//! A consortium's keys and configuration, and a whole cluster on one machine.
//!
//! A [`Consortium`] says who runs what, and where. [`init`] turns it into a [`Cluster`]: a folder
//! for each node, which can be copied to that node's machine, and a profile for each client. On one
//! machine, a [`Supervisor`] runs the nodes as its children, and [`up`] leaves them running.

mod consortium;
mod detached;
mod endpoint;
mod error;
mod files;
mod founding;
mod init;
mod layout;
mod loopback;
mod node;
mod node_file;
mod pid_file;
mod process;
mod supervisor;
mod token;

pub use api::token::{Claims, Parties};
pub use consortium::{
    Consortium, InstrumentPlan, LocalParticipant, MediatorPlan, ParticipantPlan, ReplicaPlan,
    SequencerPlan,
};
pub use detached::{NodeStatus, down, status, up};
pub use endpoint::{Address, Endpoint};
pub use error::ClusterError;
pub use init::{init, init_disposable};
pub use layout::{Cluster, Node, Participant, Role};
pub use ledger::InstrumentKind;
pub use node::run_node;
pub use node_file::{NodeFile, RoleConfig};
pub use sequencer::Retention;
pub use shell::ObjectStoreConfig;
pub use supervisor::{START_PATIENCE, Supervisor};
pub use token::issue_token;
