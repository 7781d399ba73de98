//! A consortium's keys and configuration, and the processes of its nodes.
//!
//! A [`Consortium`] says who runs what, and where. [`init()`] turns it into a [`Cluster`]: a folder
//! for each node, which can be copied to that node's machine, and a profile for each client. If it
//! lists machines, each gets a [`Bundle`] of its own nodes' folders, which [`run_machine`] runs. On
//! one machine, a [`Supervisor`] runs the nodes as its children, and [`up`] leaves them running.
//! Each process is [`run_node`]. [`Governance`] changes a cluster while it runs.

mod bundle;
mod consortium;
mod error;
mod files;
mod governance;
mod governed;
mod init;
mod layout;
mod node;
mod node_file;
mod processes;
mod token;
mod wrapping;

pub use api::token::{Claims, Parties};
pub use bundle::Bundle;
pub use consortium::{
    Address, Consortium, Endpoint, Fleet, InstrumentPlan, LocalParticipant, Machine, MediatorPlan,
    ParticipantPlan, ReplicaPlan, ServerPlan,
};
pub use error::{ClusterError, FinalEnding};
pub use governance::{
    Application, Candidate, Destination, Enacted, Governance, Grown, Made, Motion, NamesFile,
    NewKeys, NewSequencers, Obeyed, Proposal, Relocated, Resumed, Review, SequencerKey, Stragglers,
    Unvouched, Vouched, add_sequencers, check_log_is_vouched_for, new_keys, order_alone,
    preview_resumption, preview_vouching, rekey_archive, rekey_sequencer,
    relocate_missing_sequencer, retirement,
};
pub use init::{Founders, FoundersKeys, holders, init, init_disposable, init_with};
pub use layout::{Cluster, Node, Participant, Role};
pub use ledger::InstrumentKind;
pub use node::{raise_open_files_limit, run_node, stop_signal};
pub use node_file::{NodeFile, RoleConfig};
pub use participant_node::TokenQuota;
pub use processes::{
    NodeStatus, START_PATIENCE, Supervisor, down, earlier_build, has_running_thread, pid, restart,
    run_machine, run_machine_after, status, up,
};
pub use sequencer::Retention;
pub use shell::ObjectStoreConfig;
pub use stream::{Order, Quota};
pub use token::{issue_token, revoke_token};
pub use wrapping::{unwrap_keys, wrap_keys};
