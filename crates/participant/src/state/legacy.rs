//! Types as earlier formats encoded them.

pub mod collectors;
pub mod dates;
pub mod v4;
