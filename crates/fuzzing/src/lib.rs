//! A fuzz target for every decoder that faces a socket or a disk.
//!
//! No input may panic, and none that a member can send may halt a node. Checksums, encryption and
//! signatures would stop nearly every input at the door, so a target applies them itself, and hands
//! what was decoded to the core that would get it.
//!
//! `cargo test` gives each target a fixed set of mutations of its samples. `scripts/fuzz` gives the
//! same targets to libFuzzer.

mod clients;
mod files;
mod members;
mod replicas;
mod trio;

#[derive(Clone, Copy)]
pub struct Target {
    pub name: &'static str,
    /// Returns whether the input got past the decoder.
    pub run: fn(&[u8]) -> bool,
    /// Inputs that do.
    pub samples: fn() -> Vec<Vec<u8>>,
}

/// Each target is a module with a `run` and a `samples`. Hands their paths to another macro.
#[macro_export]
macro_rules! with_targets {
    ($apply:ident) => {
        $apply! {
            replicas::requests, replicas::replies, replicas::peer_messages, replicas::log_files,
            replicas::archive_objects, members::messages, members::views, members::parcels,
            members::trees, members::batches, members::votes, members::notices,
            clients::api_messages,
            clients::json_messages, clients::queries, clients::tokens, clients::provider_tokens,
            clients::page_tokens, files::store_rows, files::backups, files::traces,
            files::configuration, files::iso_messages,
        }
    };
}

macro_rules! list {
    ($($group:ident::$name:ident,)*) => {
        &[$(Target {
            name: stringify!($name),
            run: $group::$name::run,
            samples: $group::$name::samples,
        },)*]
    };
}

impl Target {
    pub const ALL: &[Self] = with_targets!(list);

    pub fn named(name: &str) -> &'static Self {
        let found = Self::ALL.iter().find(|target| target.name == name);
        found.unwrap_or_else(|| panic!("there is no target `{name}`"))
    }
}
