//! Keys, encryption and signatures.
