//! The rules that keep a replica with an old or empty disk from undoing a commit.

pub(crate) mod cold_start;
pub(crate) mod contact;
pub(crate) mod doubt;
pub(crate) mod marks;
pub(crate) mod prefix;
pub(crate) mod quorum;
pub(crate) mod recovery;
pub(crate) mod restart;
pub(crate) mod retirement;
pub(crate) mod survey;
pub(crate) mod tails;
