//! What earlier formats wrote otherwise.

pub mod v4;
