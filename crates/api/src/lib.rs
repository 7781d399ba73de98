//! The public gRPC API that every participant serves: generated code, conversions and tokens.

pub mod v1;

/// The largest request that a node accepts.
pub const MAX_REQUEST_BYTES: usize = 4 << 20;

/// The largest response that a client accepts. One debit can consume very many contracts, and its
/// update names them all.
pub const MAX_RESPONSE_BYTES: usize = 256 << 20;
