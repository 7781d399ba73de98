//! What every layer shares: format versions, fingerprints, small sets and a node's errors. Nothing here does I/O.

mod error;
mod fingerprint;
mod flat_set;
pub mod version;

pub use error::NodeError;
pub use fingerprint::Fingerprint;
pub use flat_set::FlatSet;
