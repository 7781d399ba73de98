//! The messages, client and server generated from `proto/harbourline/v1/ledger.proto`.

use std::fmt;

pub use crate::convert::Update;

include!(concat!(env!("OUT_DIR"), "/harbourline.v1.rs"));

/// The encoded definition, for gRPC reflection.
pub const FILE_DESCRIPTOR_SET: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));

/// Shows nothing of the leg, so that no log can hold one by accident.
impl fmt::Debug for Leg {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Leg").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn debug_output_never_shows_a_memo() {
        let legs = vec![Leg { memo: "canary".into(), ..Leg::default() }];
        let shown = format!("{:?}", SubmitRequest { legs, ..SubmitRequest::default() });
        assert!(shown.contains("Leg") && !shown.contains("canary"), "{shown}");
    }
}
