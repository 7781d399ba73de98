//! A salted Merkle tree over opaque leaves, and its blinding.
