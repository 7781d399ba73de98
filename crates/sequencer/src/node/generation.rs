//! The virtual machine's generation, which a hypervisor changes before it lets a snapshot run on.
//!
//! Linux shows it in the VMClock device. See `vmclock-abi.h` in the kernel's headers for the layout.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

pub const DEVICE: &str = "/dev/vmclock0";

const MAGIC: &[u8] = b"VCLK";
const FLAGS_AT: usize = 24;
const HAS_GENERATION: u64 = 1 << 8;
const GENERATION_AT: usize = 104;

pub struct Generation {
    device: File,
    /// `None` if the last reading failed.
    known: Option<u64>,
}

impl Generation {
    /// `None` on a machine that shows none.
    pub fn watch(path: &Path) -> Option<Self> {
        let device = File::open(path).inspect_err(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!(?path, %error, "cannot read the machine's generation");
            }
        });
        let device = device.ok()?;
        let known = Some(read(&device)?);
        tracing::info!(?path, "watching the machine's generation");
        Some(Self { device, known })
    }

    /// Whether the machine may have been restored from a snapshot since the last call.
    pub fn has_changed(&mut self) -> bool {
        let generation = read(&self.device);
        std::mem::replace(&mut self.known, generation) != generation
    }
}

/// The driver gives each read a consistent copy.
fn read(device: &File) -> Option<u64> {
    let mut page = [0; GENERATION_AT + 8];
    device.read_exact_at(&mut page, 0).ok()?;
    let field = |at: usize| page[at..].first_chunk().copied().map(u64::from_le_bytes);
    let is_shown = page.starts_with(MAGIC) && field(FLAGS_AT)? & HAS_GENERATION != 0;
    field(GENERATION_AT).filter(|_| is_shown)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restore_is_noticed_once_and_a_live_migration_is_not() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("vmclock0");
        let show = |flags: u64, migrations: u8, generation: u8| {
            let mut page = [0; 4096];
            page[..4].copy_from_slice(&0x4b4c_4356_u32.to_le_bytes());
            page[24..32].copy_from_slice(&flags.to_le_bytes());
            (page[16], page[104]) = (migrations, generation);
            std::fs::write(&path, page).unwrap();
        };
        assert!(Generation::watch(&path).is_none());
        show(0, 0, 0);
        assert!(Generation::watch(&path).is_none());

        show(0x300, 0, 0);
        let mut generation = Generation::watch(&path).unwrap();
        show(0x300, 1, 0);
        assert!(!generation.has_changed());
        show(0x300, 2, 1);
        assert!(generation.has_changed() && !generation.has_changed());
    }
}
