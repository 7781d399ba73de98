//! The public API, the client library and the command line, against clusters of real processes.

// A helper that cannot go on fails its test, as the test itself would.
#![allow(clippy::unwrap_used)]

#[path = "../support/mod.rs"]
mod support;

mod accounts;
mod bad_input;
mod booking;
mod bulk;
mod command_line;
mod controls;
mod curl;
mod cut_off;
mod doubt;
mod error_codes;
mod events;
mod exchange;
mod exhaustion;
mod expiries;
mod following;
mod grpc;
mod helpers;
mod http;
mod identity_provider;
mod importing;
mod impostors;
mod instructions;
mod instruments;
mod lagging;
mod listings;
mod lost_time;
mod mandates;
mod names;
mod net_funding;
mod netting;
mod offers;
mod other_releases;
mod proxy;
mod python;
mod quotas;
mod reads;
mod receipts;
mod reconciliation;
mod replicas;
mod retractions;
mod saved_files;
mod sides;
mod silence;
mod stand_in;
mod statements;
mod times;
mod tokens;
mod trade_ids;
mod unread;
mod ways_in;
