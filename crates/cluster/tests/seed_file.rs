//! Commands that rewrite a seed file lose no seed (bug 116), and leave it readable by its node (bug 327).
#![allow(clippy::unwrap_used)]

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::PathBuf;
use std::sync::Barrier;

use harbourline_cluster::{Consortium, LocalParticipant, init, new_keys, unwrap_keys};
use tempfile::TempDir;

/// The files of a member's two replicas.
fn replicas() -> (TempDir, [PathBuf; 2]) {
    let dir = tempfile::tempdir().unwrap();
    let bank = LocalParticipant { replicas: 2, ..LocalParticipant::new("bank", &["bank"]) };
    let cluster = init(&Consortium::local(3, vec![bank], Vec::new()).unwrap(), dir.path()).unwrap();
    (dir, ["bank", "bank-1"].map(|node| cluster.node_file(node)))
}

#[test]
fn commands_that_run_at_once_keep_each_others_seeds() {
    const ROUNDS: usize = 10;
    let (_dir, [one, other]) = replicas();
    let (start, keys) = (Barrier::new(3), one.with_file_name("keys"));
    let repeat = |command: &dyn Fn()| {
        start.wait();
        (0..ROUNDS).for_each(|_| command());
    };
    std::thread::scope(|threads| {
        threads.spawn(|| repeat(&|| _ = new_keys(&[one.clone(), other.clone()]).unwrap()));
        threads.spawn(|| repeat(&|| _ = new_keys(&[other.clone(), one.clone()]).unwrap()));
        threads.spawn(|| repeat(&|| drop(unwrap_keys(&keys, None).unwrap())));
    });
    let seeds = [one, other].map(|it| fs::read_to_string(it.with_file_name("keys/seed")).unwrap());
    assert_eq!(seeds[0].lines().count(), 1 + 2 * ROUNDS);
    assert!(seeds[0] == seeds[1]);
}

#[test]
fn a_seed_file_keeps_its_owner_its_group_and_its_mode() {
    let (_dir, [node, _]) = replicas();
    let seed = node.with_file_name("keys/seed");
    // Only root can give a file away. Anybody else still tests the mode.
    let _ = chown(&seed, Some(65_534), Some(65_533));
    fs::set_permissions(&seed, Permissions::from_mode(0o640)).unwrap();
    let access = || seed.metadata().map(|it| (it.uid(), it.gid(), it.mode())).unwrap();
    let before = access();
    new_keys(std::slice::from_ref(&node)).unwrap();
    assert_eq!(access(), before);
    unwrap_keys(&node.with_file_name("keys"), None).unwrap();
    assert_eq!(access(), before);
}

/// Bug 287. Without the list, the mode would let the file's group read it in that user's place.
#[cfg(target_os = "linux")]
#[test]
fn a_seed_file_keeps_its_access_control_list() {
    use rustix::fs::{XattrFlags, getxattr, setxattr};

    const NAME: &str = "system.posix_acl_access";
    let (_dir, [node, _]) = replicas();
    let (seed, own_id) = (node.with_file_name("keys/seed"), rustix::process::geteuid().as_raw());
    // The owner, one named user, the group, the mask and the others, each with its rights.
    let entries = [(1, 6, !0), (2, 4, own_id), (4, 0, !0), (16, 4, !0), (32, 0, !0)];
    let words = entries.into_iter().flat_map(|(tag, rights, id)| [tag | rights << 16, id]);
    let list = Vec::from_iter([2].into_iter().chain(words).flat_map(u32::to_le_bytes));
    if setxattr(&seed, NAME, &list, XattrFlags::empty()).is_err() {
        return eprintln!("this file system has no access control lists");
    }
    new_keys(std::slice::from_ref(&node)).unwrap();
    let mut kept = [0; 256];
    let length = getxattr(&seed, NAME, &mut kept[..]).unwrap();
    assert_eq!(kept[..length], list);
}

/// Bug 703. With the folder's list, the mode would let that user read it as well as the group.
#[cfg(target_os = "linux")]
#[test]
fn a_seed_file_without_an_access_control_list_does_not_get_its_folders() {
    use rustix::fs::{XattrFlags, getxattr, setxattr};

    let (_dir, [node, _]) = replicas();
    let (keys, own_id) = (node.with_file_name("keys"), rustix::process::geteuid().as_raw());
    fs::set_permissions(keys.join("seed"), Permissions::from_mode(0o640)).unwrap();
    let entries = [(1, 6, !0), (2, 4, own_id), (4, 4, !0), (16, 4, !0), (32, 0, !0)];
    let words = entries.into_iter().flat_map(|(tag, rights, id)| [tag | rights << 16, id]);
    let list = Vec::from_iter([2].into_iter().chain(words).flat_map(u32::to_le_bytes));
    if setxattr(&keys, "system.posix_acl_default", &list, XattrFlags::empty()).is_err() {
        return eprintln!("this file system has no access control lists");
    }
    new_keys(std::slice::from_ref(&node)).unwrap();
    let found = getxattr(keys.join("seed"), "system.posix_acl_access", &mut [0; 256][..]);
    assert_eq!(found, Err(rustix::io::Errno::NODATA));
}
