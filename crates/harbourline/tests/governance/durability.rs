//! Each folder that a command or a node makes has its name synced, as POSIX demands (bug 118).
//!
//! No test loses the kernel's cache, so a small library that is loaded into the binary notes the calls.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::admissions::Ledger;
use crate::support::{eventually, harbourline, success};

const WITNESS: &str = r#"
#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static void note(char what, const char *path) {
    char real[PATH_MAX], line[PATH_MAX + 4];
    if (!realpath(path, real)) return;
    int file = open(getenv("WITNESS_FILE"), O_WRONLY | O_APPEND | O_CREAT, 0600);
    if (write(file, line, sprintf(line, "%c%s\n", what, real)) < 0) abort();
    close(file);
}

int mkdir(const char *path, mode_t mode) {
    int result = syscall(SYS_mkdirat, AT_FDCWD, path, mode);
    if (result == 0) note('+', path);
    return result;
}

int fsync(int file) {
    char path[32];
    sprintf(path, "/proc/self/fd/%d", file);
    note('=', path);
    return syscall(SYS_fsync, file);
}
"#;

/// The folders that were made and are still there, and whether each one's parent was synced afterwards.
fn folders_in(notes: &Path) -> Vec<(PathBuf, bool)> {
    let (mut synced, mut made) = (BTreeSet::new(), Vec::new());
    for line in fs::read_to_string(notes).unwrap_or_default().lines().rev() {
        let path = PathBuf::from(&line[1..]);
        if line.starts_with('=') {
            synced.insert(path);
        } else if path.exists() {
            let is_synced = synced.contains(path.parent().unwrap());
            made.push((path, is_synced));
        }
    }
    made
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_new_folder_is_synced_into_the_folder_above_it() {
    let ledger = Ledger::start().await;
    fs::write(ledger.path("witness.c"), WITNESS).unwrap();
    let mut compiler = Command::new("cc");
    compiler.current_dir(ledger.0.dir()).args([
        "-shared",
        "-fPIC",
        "-o",
        "witness.so",
        "witness.c",
    ]);
    assert!(compiler.status().unwrap().success());
    let notes = ledger.path("notes");
    let watched = |words: &str| {
        let _ = fs::remove_file(&notes);
        let mut command = harbourline();
        command
            .args(words.split(' '))
            .current_dir(ledger.0.dir())
            .env("HARBOURLINE_DIR", ledger.0.dir());
        command.env("LD_PRELOAD", ledger.path("witness.so")).env("WITNESS_FILE", &notes);
        command
    };
    let assert_synced = |words: &str, counts: &dyn Fn(&Path) -> bool| {
        let mut made = folders_in(&notes);
        made.retain(|(path, _)| counts(path));
        assert!(!made.is_empty() && made.iter().all(|it| it.1), "{words}: {made:?}");
    };

    ledger.0.nodes.kill("sequencer-2").unwrap();
    fs::remove_dir_all(ledger.path("nodes/sequencer-2/data")).unwrap();
    let mut node = tokio::process::Command::from(watched("node nodes/sequencer-2/node.toml"));
    let mut node = node.kill_on_drop(true).spawn().unwrap();
    let health = &ledger.0.cluster().node("sequencer-2").unwrap().health;
    eventually("it is ready", async || {
        shell::health::probe(health).await.ok().filter(|it| it.ready)
    })
    .await;
    node.kill().await.unwrap();
    assert_synced("node", &|path| path.ends_with("data"));

    for words in [
        "init governance/consortium.toml --dir new/estate",
        "apply governance/consortium.toml --for central-bank --dir applicant",
        "unwrap-keys nodes/central-bank/keys --to plain/keys",
        "new-governor alice --dir alice",
        "govern set-governors --add printed",
        "govern admit bank-d --parties bank-d --propose proposal",
        "govern submit proposal",
    ] {
        let printed = success(&mut watched(words));
        fs::write(ledger.path("printed"), printed["file"].as_str().unwrap_or_default()).unwrap();
        // The node that an admission starts may still be making its store and its backups.
        let is_its_own = |path: &Path| {
            ["objects", "nodes/bank-d/data"].iter().any(|it| {
                let folder = ledger.path(it).canonicalize().unwrap_or_default();
                folder.is_dir() && path.parent().unwrap().starts_with(folder)
            })
        };
        assert_synced(words, &|path| !is_its_own(path));
    }
}
