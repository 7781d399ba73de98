//! Nodes come back without an operator from lost, old, damaged and full disks, under load.
#![allow(clippy::unwrap_used)]

mod backups;
mod business;
mod catching_up;
mod disks;
mod freeze;
mod history;
mod instructions;
mod lost_changes;
mod lost_majority;
mod mediators;
mod object_store;
mod participants;
mod s3;
mod space;
#[path = "../support/mod.rs"]
mod support;
mod vouching;
