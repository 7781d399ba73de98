//! Putting a folder's secrets under a PKCS#11 token's key, and taking them out again.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use shell::hardware::Pkcs11Token;
use shell::secret::{DataKey, HARDWARE_FILE, Secret, token_of};

use crate::ClusterError;
use crate::files::{self, Readers};

/// Wraps each secret in `folder` that is plain, or under another folder's data key, and returns their paths.
/// Without a `token` it takes the one that the folder names. Each file is replaced whole, so it can be run again if it was cut short.
pub fn wrap_keys(folder: &Path, token: Option<&Pkcs11Token>) -> Result<Vec<PathBuf>, ClusterError> {
    let (Locked { secrets, _locks }, settings) = (secrets_in(folder)?, folder.join(HARDWARE_FILE));
    // The seed file is the one that twins copy, so the others have the key that a running node has opened.
    let wrapped = secrets.iter().filter(|(_, secret)| secret.key.is_some());
    let in_use =
        wrapped.min_by_key(|(path, _)| path.ends_with("seed")).and_then(|it| it.1.key.clone());
    let key = match (in_use, token) {
        (Some(_), Some(token)) if token_of(folder)? != *token => {
            return Err(ClusterError::config(format!(
                "{} names other settings. Edit it if the token is the same, or else `unwrap-keys` first.",
                settings.display()
            )));
        }
        (Some(key), _) => key,
        (None, Some(token)) => {
            let key = DataKey::generate(token)?;
            files::replace(&settings, &files::to_toml(token)?, Readers::Anyone)?;
            key
        }
        (None, None) if settings.exists() => DataKey::generate(&token_of(folder)?)?,
        (None, None) => {
            return Err(ClusterError::config(format!(
                "{} names no token yet. Give --module and --token.",
                folder.display()
            )));
        }
    };
    let others = secrets.into_iter().filter(|(_, secret)| secret.key.as_ref() != Some(&key));
    let wrapped = others.map(|(path, secret)| {
        files::replace(
            &path,
            &Secret { key: Some(key.clone()), ..secret }.to_file(),
            Readers::Owner,
        )
        .map(|()| path)
    });
    wrapped.collect()
}

/// Writes each secret in `folder` as a plain file, in its place or in a new folder, and returns their paths.
pub fn unwrap_keys(folder: &Path, to: Option<&Path>) -> Result<Vec<PathBuf>, ClusterError> {
    let Locked { secrets, _locks } = secrets_in(folder)?;
    if let Some(to) = to.filter(|it| it.exists()) {
        return Err(ClusterError::config(format!("{} exists. Name a new folder.", to.display())));
    }
    to.map(files::create_private_folder).transpose()?;
    let plain = secrets.into_iter().map(|(path, secret)| {
        let path = to.unwrap_or(folder).join(path.file_name().expect("a listed file has a name"));
        // A wrapped file may have been readable by anybody, and a plain one must not be.
        if let Ok(mode) = path.metadata().map(|it| it.mode())
            && mode & 0o007 != 0
            && secret.key.is_some()
        {
            fs::set_permissions(&path, Permissions::from_mode(mode & 0o770))
                .map_err(ClusterError::io("protect", &path))?;
        }
        files::replace(&path, &secret.text, Readers::Owner).map(|()| path)
    });
    let paths = plain.collect::<Result<_, _>>()?;
    files::sync_trees(&Vec::from_iter(to.map(Path::to_owned))).map(|()| paths)
}

/// Secrets that no other command changes for as long as the locks live.
struct Locked {
    secrets: Vec<(PathBuf, Secret)>,
    _locks: Vec<File>,
}

/// The seed file, and each `*.key`.
fn secrets_in(folder: &Path) -> Result<Locked, ClusterError> {
    let entries = fs::read_dir(folder).and_then(|it| it.map(|entry| Ok(entry?.path())).collect());
    let mut paths: Vec<PathBuf> = entries.map_err(ClusterError::io("list", folder))?;
    paths.retain(|path| path.ends_with("seed") || path.extension().is_some_and(|it| it == "key"));
    paths.sort();
    if paths.is_empty() {
        return Err(ClusterError::config(format!(
            "{} has no secrets. Name a node's keys/, or a governor's governance/.",
            folder.display()
        )));
    }
    let _locks = files::lock_folders_of(&paths)?;
    let secrets = paths.into_iter().map(|path| Secret::read(&path).map(|secret| (path, secret)));
    Ok(Locked { secrets: secrets.collect::<Result<_, _>>()?, _locks })
}
