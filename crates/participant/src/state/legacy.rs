//! Types as earlier formats encoded them.

pub mod v4;
