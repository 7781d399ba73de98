//! What every node's I/O shell shares: mutual TLS, framing, health, metrics and the data directory.

mod addresses;
mod alarm;
mod api_tls;
mod authority;
mod coalesced;
mod data_dir;
pub mod frame;
pub mod hardware;
pub mod health;
mod knock;
pub mod metrics;
mod net;
pub mod objects;
mod pacing;
mod pins;
mod reception;
mod seats;
pub mod secret;
pub mod tls;
mod usage;
mod validity;
pub mod version_alarm;

pub use addresses::Addresses;
pub use alarm::Alarm;
pub use api_tls::ApiTls;
pub use authority::{Authority, Credentials, Identity, TlsKey, TlsPublicKey};
pub use data_dir::{DataDir, sync_folders_above};
pub use health::Health;
pub use net::listen;
pub use objects::{ObjectStoreConfig, S3Credentials};
pub use pacing::network_of;
pub use reception::{Connection, Reception, Visit};
pub use seats::Seats;
pub use tls::TlsFiles;
pub use usage::{Disk, Usage};
pub use validity::{RENEWAL_NOTICE, Validity};
