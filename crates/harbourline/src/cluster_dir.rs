//! The option `--dir`, by which a command finds a cluster.

use std::path::PathBuf;

use cluster::{Cluster, ClusterError};

pub const DEFAULT_DIR: &str = "harbourline-data";

#[derive(clap::Args)]
pub struct ClusterDir {
    /// The cluster's folder
    #[arg(long, env = "HARBOURLINE_DIR", default_value = DEFAULT_DIR)]
    pub dir: PathBuf,
}

impl ClusterDir {
    pub fn load(&self) -> Result<Cluster, ClusterError> {
        Cluster::load(&self.dir)
    }
}
