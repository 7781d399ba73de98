//! The production cores under a seeded clock, network and disk.
