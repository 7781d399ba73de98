//! Counts votes on a blinded tree and issues the verdict.
