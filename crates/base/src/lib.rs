//! What every layer shares: format versions, fingerprints, bounds, small sets and a node's errors. Nothing here does I/O.

mod bound;
mod error;
mod fingerprint;
mod flat_set;
pub mod version;

pub use bound::{Bound, Scale};
pub use error::NodeError;
pub use fingerprint::Fingerprint;
pub use flat_set::FlatSet;
