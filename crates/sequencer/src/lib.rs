//! The replicated ordering service, which sees only ciphertext.
//!
//! - [`Replica`] is the core: no sockets, files, threads or clock. It takes [`Input`]s and gives
//!   [`Output`]s. Inside it, `consensus` is Raft and the restart rule.
//! - [`Log`] keeps a replica's entries on a [`Disk`], and recovers them.
//! - [`archive`] keeps old segments in an object store.
//! - [`run`] is the shell that joins these to TLS, a directory and real time.

pub mod archive;
mod branches;
mod checked;
mod config;
mod consensus;
mod entry;
mod hinted_handoff;
mod legacy;
mod lineage;
mod node;
mod outline;
mod quotas;
mod replica;
mod segment;
mod storage;
#[cfg(test)]
mod tests;
mod upgrades;

pub use config::{Config, REPLICA_COUNTS, Retention, Seat};
pub use consensus::PeerMessage;
pub use entry::{Entry, Stamp};
pub use node::run;
pub use replica::fronts::{Bundle, Trunk, TrunkAction, TrunkEvent};
pub use replica::{ConnectionId, Input, Now, Output, Replica, TICK};
pub use storage::{Directory, Disk, Log, Recovered, Sequenced, Write, found, inspect, read_page};
