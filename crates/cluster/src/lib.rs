//! A consortium's keys and configuration, and the processes of its nodes.
//!
//! A [`Consortium`] says who runs what, and where. [`init`] turns it into a [`Cluster`]: a folder
//! for each node, which can be copied to that node's machine, and a profile for each client. If it
//! lists machines, each gets a [`Bundle`] of its own nodes' folders, which [`serve`] runs. On one
//! machine, a [`Supervisor`] runs the nodes as its children, and [`up`] leaves them running.
//! [`Governance`] changes a cluster while it runs.

mod bundle;
mod consortium;
mod detached;
mod endpoint;
mod error;
mod files;
mod founding;
mod governance;
mod init;
mod layout;
mod loopback;
mod machine;
mod node;
mod node_file;
mod pid_file;
mod process;
mod secrets;
mod service;
mod spread;
mod supervisor;
mod token;

pub use api::token::{Claims, Parties};
pub use bundle::Bundle;
pub use consortium::{
    Consortium, InstrumentPlan, LocalParticipant, MediatorPlan, ParticipantPlan, ReplicaPlan,
    ServerPlan,
};
pub use detached::{NodeStatus, down, restart, status, up};
pub use endpoint::{Address, Endpoint};
pub use error::ClusterError;
pub use governance::{Application, Governance, Made, NewKeys, new_keys};
pub use init::{init, init_disposable};
pub use layout::{Cluster, Node, Participant, Role};
pub use ledger::InstrumentKind;
pub use machine::Machine;
pub use node::run_node;
pub use node_file::{NodeFile, RoleConfig};
pub use sequencer::Retention;
pub use service::serve;
pub use shell::ObjectStoreConfig;
pub use spread::Fleet;
pub use supervisor::{START_PATIENCE, Supervisor};
pub use token::issue_token;
