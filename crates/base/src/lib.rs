//! What every layer shares: format versions, fingerprints and a node's errors. Nothing here does I/O.

mod error;
mod fingerprint;
pub mod version;

pub use error::NodeError;
pub use fingerprint::Fingerprint;
