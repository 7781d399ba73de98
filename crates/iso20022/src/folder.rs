//! An open folder to which others can write.
//!
//! **Invariant: nothing here follows a link.** The gateway may reach files that the users of its inbox and outbox
//! may not. So each call takes one name within a folder that is open already, whatever has become of its path.

use std::ffi::{OsStr, OsString};
use std::fs::{DirBuilder, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::fs::{self, AtFlags, Dir, FileType, Mode, OFlags};
use rustix::io::Errno;

/// A file's time of change, in seconds and nanoseconds, and its length.
pub type Stamp = ((i128, i128), i128);

/// Makes the folder, or shuts other users out of one that is open to all. Its group then stays only if it may write.
/// It fails if the folder stays open, as another user's does.
pub fn make_private(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    let mode = Mode::from_raw_mode(fs::stat(path)?.st_mode);
    let shut = if mode.contains(Mode::WGRP) { Mode::RWXO } else { Mode::RWXO | Mode::RWXG };
    if mode.intersects(Mode::RWXO)
        && let Err(why) = fs::chmod(path, mode - shut)
    {
        let path = path.display();
        return Err(io::Error::other(format!(
            "{path} is open to all users, and cannot be shut ({why}). Have its owner run `chmod o-rwx` on it"
        )));
    }
    Ok(())
}

pub struct Folder {
    file: File,
    /// What is made in it is open to its group as far as the outermost folder is, and never to other users.
    mode: Mode,
}

impl Folder {
    /// The path is the operator's, and so may have links.
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        let mode = Mode::from_raw_mode(fs::fstat(&file)?.st_mode) & Mode::RWXG | Mode::RWXU;
        Ok(Self { file, mode })
    }

    fn entry(&self, name: &OsStr, flags: OFlags) -> io::Result<File> {
        let flags = flags | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        Ok(fs::openat(&self.file, name, flags, self.mode - Mode::XUSR - Mode::XGRP)?.into())
    }

    pub fn folder(&self, name: impl AsRef<OsStr>) -> io::Result<Self> {
        Ok(Self { file: self.entry(name.as_ref(), OFlags::RDONLY | OFlags::DIRECTORY)?, ..*self })
    }

    /// Returns whether the name was free.
    pub fn make_folder(&self, name: &str) -> io::Result<bool> {
        match fs::mkdirat(&self.file, name, self.mode) {
            Err(Errno::EXIST) => Ok(false),
            made => Ok(made.map(|()| true)?),
        }
    }

    pub fn folder_or_new(&self, name: &str) -> io::Result<Self> {
        self.folder(name).or_else(|_| self.make_folder(name).and_then(|_| self.folder(name)))
    }

    pub fn file(&self, name: impl AsRef<OsStr>) -> io::Result<File> {
        self.entry(name.as_ref(), OFlags::RDONLY)
    }

    /// It takes the place of whatever has the name.
    pub fn new_file(&self, name: &str) -> io::Result<File> {
        let make = || self.entry(name.as_ref(), OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL);
        make().or_else(|_| self.remove(name).and_then(|()| make()))
    }

    pub fn names(&self) -> io::Result<impl Iterator<Item = io::Result<OsString>>> {
        let names = Dir::read_from(&self.file)?
            .map(|it| io::Result::Ok(OsStr::from_bytes(it?.file_name().to_bytes()).to_owned()));
        Ok(names.filter(|it| !it.as_ref().is_ok_and(|name| name == "." || name == "..")))
    }

    /// A folder has none, and nor has a file that is gone.
    pub fn stamp(&self, name: &OsStr) -> io::Result<Option<Stamp>> {
        match fs::statat(&self.file, name, AtFlags::SYMLINK_NOFOLLOW) {
            Ok(it) if FileType::from_raw_mode(it.st_mode).is_dir() => Ok(None),
            Ok(it) => Ok(Some(((it.st_mtime.into(), it.st_mtime_nsec.into()), it.st_size.into()))),
            Err(Errno::NOENT) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// When the file was last written or renamed, whatever time its writer has given it.
    pub fn touched_at(&self, name: &OsStr) -> io::Result<SystemTime> {
        let it = fs::statat(&self.file, name, AtFlags::SYMLINK_NOFOLLOW)?;
        let seconds = Duration::from_secs(it.st_ctime.try_into().unwrap_or_default());
        Ok(UNIX_EPOCH + seconds + Duration::from_nanos(it.st_ctime_nsec as _))
    }

    pub fn rename<N: AsRef<OsStr>>(&self, name: N, into: &Self, new_name: N) -> io::Result<()> {
        Ok(fs::renameat(&self.file, name.as_ref(), &into.file, new_name.as_ref())?)
    }

    pub fn remove(&self, name: impl AsRef<OsStr>) -> io::Result<()> {
        Ok(fs::unlinkat(&self.file, name.as_ref(), AtFlags::empty())?)
    }

    /// It leaves whatever else has the name.
    pub fn remove_empty_folder(&self, name: &str) -> io::Result<()> {
        match fs::unlinkat(&self.file, name, AtFlags::REMOVEDIR) {
            Err(Errno::NOENT | Errno::NOTDIR | Errno::NOTEMPTY) => Ok(()),
            removed => Ok(removed?),
        }
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_all()
    }
}
