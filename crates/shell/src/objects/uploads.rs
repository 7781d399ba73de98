//! Garbage collection of uploads that a crash cut short.
//!
//! An object in a directory is first written as `NAME#NUMBER`, and then renamed. No listing of the
//! store shows such a file, so nothing else would ever remove it.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// An upload that has not been touched for this long is taken for dead. If it is not, it fails and is
/// made again.
const PATIENCE: Duration = Duration::from_secs(120);

/// Returns at once. It has a thread of its own, since a share that is away can block for ever.
pub fn remove_unfinished_uploads(folder: PathBuf) {
    std::thread::spawn(move || remove_untouched(&folder, || std::thread::sleep(PATIENCE)));
}

/// Whatever fails is left for the next start.
fn remove_untouched(folder: &Path, wait: impl FnOnce()) {
    let touched_at = |file: &Path| fs::metadata(file).and_then(|it| it.modified()).ok();
    let (mut folders, mut uploads) = (vec![folder.to_owned()], Vec::new());
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
            let path = entry.path();
            if entry.file_type().is_ok_and(|it| it.is_dir()) {
                folders.push(path);
            } else if is_upload(&entry.file_name().to_string_lossy()) {
                uploads.push((touched_at(&path), path));
            }
        }
    }
    if !uploads.is_empty() {
        wait();
    }
    for (_, file) in uploads.iter().filter(|(before, file)| *before == touched_at(file)) {
        let _ = fs::remove_file(file);
    }
}

fn is_upload(name: &str) -> bool {
    name.rsplit_once('#').is_some_and(|(_, number)| number.parse::<u32>().is_ok())
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    #[test]
    fn a_dead_upload_goes_and_a_live_one_and_every_object_stay() {
        let root = tempfile::tempdir().unwrap();
        let parts = root.path().join("replica-0/parts");
        fs::create_dir_all(&parts).unwrap();
        let [dead, live, object] = ["a.part#1", "b.part#1", "c.part"].map(|it| parts.join(it));
        let files = [&dead, &live, &object].map(|it| fs::File::create(it).unwrap());
        remove_untouched(root.path(), || files[1].set_modified(SystemTime::UNIX_EPOCH).unwrap());
        assert_eq!([dead, live, object].map(|it| it.exists()), [false, true, true]);
    }
}
