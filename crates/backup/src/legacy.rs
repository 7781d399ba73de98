//! What earlier formats wrote otherwise.

mod retractions;
pub mod v4;
