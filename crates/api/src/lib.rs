//! The public gRPC API: generated code, conversions and tokens.
