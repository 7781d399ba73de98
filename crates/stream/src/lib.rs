//! The sequencer's wire protocol, and a member's connection to it.
//!
//! A member hands in [`Submission`]s and reads its own slice of the log back as [`Batch`]es.
//! Nothing here can name a party or a contract: payloads are bytes.
//!
//! A member keeps two connections: one to the leader, driven by an [`Outbox`], and one to any replica,
//! driven by a [`Subscription`]. Both are cores without I/O, which the crate `link` puts on sockets.

mod attendance;
mod charter;
mod copies;
mod credits;
mod door;
mod epoch_history;
pub mod fail_slow;
mod late_calls;
mod log;
mod mark;
mod outbox;
mod own_pace;
mod pass;
mod policy;
mod preview;
mod quota;
pub mod route;
mod subscription;
pub mod wire;

pub use attendance::Attendance;
pub use charter::{Amendment, Approval, Charter, Council, GovernorKeys, Order};
pub use door::{Outline, Shut, Work};
pub use epoch_history::EpochHistory;
pub use fail_slow::{Limp, Sample};
pub use log::*;
pub use mark::{LASTING_OVERLOAD, MarkedOverload, OverloadMark};
pub use outbox::{Busy, Congestion, Outbox};
pub use pass::{MAX_PASSES, Pass, PassHash, PassHashes};
pub use policy::{Pins, Policy, Terms};
pub use preview::{Premise, Preview};
pub use quota::{LEAST_ENVELOPE_BYTES, LeakyBucket, Quota, QuotaUsage, quota_bytes};
pub use route::{Route, TICK};
pub use subscription::{Event, Subscription};
pub use wire::{Promise, StreamError};
