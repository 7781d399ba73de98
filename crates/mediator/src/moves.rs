//! The addresses to which governance has moved sequencers. A mediator keeps them on its disk, since after a
//! start it can read the registry only from a replica that it finds.
//!
//! The file is only a hint. A replica proves who it is, and the configured address is tried as well.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

/// Each line has a replica's number, a space, and its address.
const FILE: &str = "moved-sequencers";

pub struct Moves {
    file: PathBuf,
    /// By replica.
    pub addresses: BTreeMap<u8, String>,
}

impl Moves {
    pub fn load(data_dir: &Path) -> Self {
        let file = data_dir.join(FILE);
        let text = fs::read_to_string(&file).unwrap_or_default();
        let moves = text.lines().filter_map(|line| {
            let (replica, address) = line.split_once(' ')?;
            Some((replica.parse().ok()?, address.to_owned()))
        });
        Self { addresses: moves.collect(), file }
    }

    /// The registry is read from its beginning at each start, so a replica that it has yet to name keeps its address.
    pub fn learn(&mut self, announced: &BTreeMap<u8, String>) {
        if announced.iter().all(|(replica, to)| self.addresses.get(replica) == Some(to)) {
            return;
        }
        self.addresses.extend(announced.clone());
        if let Err(error) = self.save() {
            let file = self.file.display();
            tracing::warn!(%file, %error, "cannot keep the sequencers' addresses; update node.toml");
        }
    }

    fn save(&self) -> io::Result<()> {
        let (folder, draft) = (self.file.with_file_name(""), self.file.with_extension("new"));
        fs::create_dir_all(&folder)?;
        let mut file = File::create(&draft)?;
        self.addresses.iter().try_for_each(|(replica, to)| writeln!(file, "{replica} {to}"))?;
        file.sync_all()?;
        fs::rename(draft, &self.file)?;
        File::open(folder)?.sync_all()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_start_knows_the_latest_address_of_each_replica_whatever_else_the_file_holds() {
        let folder = tempfile::tempdir().unwrap();
        let data_dir = folder.path().join("data");
        let at = |replica, address: &str| (replica, address.to_owned());
        Moves::load(&data_dir).learn(&[at(0, "a:1"), at(2, "b:1")].into());
        Moves::load(&data_dir).learn(&[at(0, "c:1")].into());
        let mut file = File::options().append(true).open(data_dir.join(FILE)).unwrap();
        file.write_all(b"damage\n300 d:1\n").unwrap();
        assert_eq!(Moves::load(&data_dir).addresses, [at(0, "c:1"), at(2, "b:1")].into());
    }
}
