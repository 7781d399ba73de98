//! The sequencer's wire protocol, and a member's connection to it.
//!
//! A member hands in [`Submission`]s and reads its own slice of the log back as [`Batch`]es.
//! Nothing here can name a party or a contract: payloads are bytes.
//!
//! A member keeps two connections: one to the leader, driven by an [`Outbox`], and one to any replica,
//! driven by a [`Subscription`]. Where the first goes through a front, it keeps a third, to its [`SecondFront`].
//! All are cores without I/O, which the crate `link` puts on sockets.

mod admission;
mod charter;
mod copies;
mod epoch_history;
pub mod fail_slow;
mod kept_changes;
mod log;
mod mark;
mod outbox;
mod policy;
mod preview;
mod quota;
mod resumption;
mod rotation_secret;
pub mod route;
mod second_front;
mod subscription;
mod touch;
pub mod wire;

pub use admission::liveness::Liveness;
pub use admission::{AdmissionError, AdmissionRequest, TIME_TO_SPARE, Work};
pub use charter::{Amendment, Approval, Basis, Charter, Council, GovernorKeys, Order, Renewal};
pub use epoch_history::EpochHistory;
pub use fail_slow::{Limp, Sample};
pub use kept_changes::{Attestation, AttestedChange, KeptChanges, WantedChange};
pub use log::*;
pub use mark::{LASTING_OVERLOAD, LONGEST_AFTER_A_SIGN, MarkedOverload, OverloadMark};
pub use outbox::{Busy, Congestion, Outbox};
pub use policy::{MemberPolicy, Pins, Policy};
pub use preview::{Premise, Preview};
pub use quota::{LEAST_ENVELOPE_BYTES, LeakyBucket, Quota, QuotaUsage, quota_bytes};
pub use resumption::{LastResumption, NoTicket, SignedResumption, Ticket};
pub use rotation_secret::{MAX_PASSES, RotationHash, RotationHashes, RotationSecret};
pub use route::{Route, TICK};
pub use second_front::SecondFront;
pub use subscription::{Event, Subscription};
pub use touch::Touch;
pub use wire::{Promise, StreamError};
