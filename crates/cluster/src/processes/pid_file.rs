//! Which process, if any, is a given node.
//!
//! A number in a file outlives its process, and after a reboot it names a stranger. So a node holds
//! a POSIX lock on its pid file for as long as it lives, and we ask the kernel who holds the lock.
//! Once it has got its health port, it lets go of the first byte. So nothing depends on a write, which a
//! full disk may refuse. The number in the file is for people, and for the programs of earlier releases.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use nix::errno::Errno;
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;

use crate::ClusterError;

/// The kernel releases the lock when the process ends, however it ends.
pub(crate) struct PidFile {
    file: File,
    path: PathBuf,
}

impl PidFile {
    pub(crate) fn lock(path: &Path) -> Result<Self, ClusterError> {
        let failed = ClusterError::io("lock", path);
        let mut options = OpenOptions::new();
        let file = options.write(true).create(true).truncate(false).open(path).map_err(failed)?;
        match fcntl(&file, FcntlArg::F_SETLK(&whole_file())) {
            // It is blanked in place. Cut to nothing, it would lose its block to a neighbour's log.
            Ok(_) => {
                let blank = vec![b' '; file.metadata().map_err(failed)?.len().min(64) as usize];
                _ = file.write_all_at(&blank, 0);
            }
            Err(Errno::EAGAIN | Errno::EACCES) => {
                let owner = holder(path)?.map_or(String::new(), |pid| format!(" (pid {pid})"));
                let message = format!(
                    "another process{owner} is this node already: it has locked {}. Stop it first.",
                    path.display()
                );
                return Err(ClusterError::new("DATA_DIR_IN_USE", message));
            }
            Err(errno) => return Err(failed(errno.into())),
        }
        Ok(Self { file, path: path.to_owned() })
    }

    /// From now on, whatever answers at the node's health address is this process.
    pub(crate) fn announce(&mut self) -> Result<(), ClusterError> {
        let line = format!("{}\n", std::process::id());
        let written = self.file.write_all_at(line.as_bytes(), 0);
        if let Err(error) = written.and_then(|()| self.file.set_len(line.len() as u64)) {
            tracing::warn!(%error, path = %self.path.display(), "going on without its number in the pid file");
        }
        let first_byte =
            libc::flock { l_type: libc::F_UNLCK as libc::c_short, l_len: 1, ..whole_file() };
        let unlocked = fcntl(&self.file, FcntlArg::F_SETLK(&first_byte));
        unlocked.map(drop).map_err(|errno| ClusterError::io("unlock", &self.path)(errno.into()))
    }
}

/// Who has the lock.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Holder {
    Nobody,
    Process(u32),
    /// One in another PID namespace, which cannot be signalled from here.
    Hidden,
}

impl Holder {
    pub(crate) fn of(path: &Path) -> Result<Self, ClusterError> {
        let failed = ClusterError::io("inspect", path);
        let file = match File::open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Self::Nobody),
            opened => opened.map_err(failed)?,
        };
        let mut lock = whole_file();
        fcntl(&file, FcntlArg::F_GETLK(&mut lock)).map_err(|errno| failed(errno.into()))?;
        Ok(match u32::try_from(lock.l_pid) {
            _ if lock.l_type == libc::F_UNLCK as libc::c_short => Self::Nobody,
            // A signal to 0 would go to our own process group.
            Ok(0) | Err(_) => Self::Hidden,
            Ok(pid) => Self::Process(pid),
        })
    }

    pub(crate) fn pid(self) -> Option<u32> {
        if let Self::Process(pid) = self { Some(pid) } else { None }
    }
}

/// The holder's pid. `None` does not prove that the node is not running.
pub(crate) fn holder(path: &Path) -> Result<Option<u32>, ClusterError> {
    Holder::of(path).map(Holder::pid)
}

pub(crate) fn is_held(path: &Path) -> Result<bool, ClusterError> {
    Ok(Holder::of(path)? != Holder::Nobody)
}

pub(crate) fn has_announced(path: &Path, pid: u32) -> bool {
    let mut lock = whole_file();
    let is_asked =
        File::open(path).is_ok_and(|it| fcntl(&it, FcntlArg::F_GETLK(&mut lock)).is_ok());
    // `run --previous` starts nodes of an earlier release, which only write their number.
    (is_asked && lock.l_start == 1 && u32::try_from(lock.l_pid) == Ok(pid))
        || fs::read_to_string(path).is_ok_and(|content| content == format!("{pid}\n"))
}

fn whole_file() -> libc::flock {
    libc::flock {
        l_type: libc::F_WRLCK as libc::c_short,
        l_whence: libc::SEEK_SET as libc::c_short,
        l_start: 0,
        l_len: 0,
        l_pid: 0,
    }
}
