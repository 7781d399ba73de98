//! Types as earlier formats encoded them.

pub mod dates;
pub mod v4;
