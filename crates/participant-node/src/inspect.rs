//! Opens a node's store for a tool that only looks.

use std::path::Path;

use participant::Inspection;
use store::StoreError;

use crate::{STORE_DIRECTORY, store_version};

pub fn inspect(data_dir: &Path) -> Result<Inspection, StoreError> {
    store_version::open_read_only(&data_dir.join(STORE_DIRECTORY)).map(Inspection::of)
}
