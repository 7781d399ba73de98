//! A governor's copies of the signed changes that it has submitted, so that a resumed log gets them back.
//!
//! They serve where no [attested](stream::AttestedChange) copy does, which the link keeps beside them: for a change of an
//! older format, or one that the command did not live to read.
//!
//! Each change names the one before it, so a copy counts only on a log that has lost just that change.
//! A copy is written before the change is sent, and is played again only once the log was seen to have it, or one that follows it.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use base::Fingerprint;
use commit::codec::{decode, encode};
use ledger::Offset;
use stream::{Amendment, Approval, Submission};

use super::Credentials;
use crate::ClusterError;
use crate::files::{self, Readers};
use crate::layout::GOVERNANCE_FOLDER;

/// In a governor's folder. It has `DIGEST.sent`, and then `OFFSET-DIGEST.made`. For each order that came with
/// changes it has `OFFSET-LOST_AFTER.resumed`, whose first offset is beyond where the log got them back.
const FOLDER: &str = "changes";

fn sent_file(folder: &Path, digest: Fingerprint) -> PathBuf {
    folder.join(FOLDER).join(format!("{digest}.sent"))
}

/// Returns its digest. If its signature lapses by `brief_until`, it was made for this one send. The copy then gets
/// one that lasts, since another governor may have to hand it in, and cannot renew it.
pub(super) fn note_sent(
    credentials: &Credentials,
    sent: &Submission,
    brief_until: Offset,
) -> Result<Fingerprint, ClusterError> {
    let mut change = Amendment::decode(&sent.common).expect("it has just been drafted");
    if change.approval.valid_until <= brief_until {
        sign_for_good(&mut change, credentials)?;
    }
    let (folder, digest) = (&credentials.folder, change.digest());
    if !folder.join(FOLDER).exists() {
        files::create_folder(&folder.join(FOLDER)).and_then(|()| files::sync(folder))?;
    }
    let text = hex::encode(encode(&change.submission(sent.parts.clone(), sent.expires_at))) + "\n";
    files::replace(&sent_file(folder, digest), &text, Readers::Anyone).map(|()| digest)
}

/// It does nothing unless this governor alone has signed the change.
fn sign_for_good(change: &mut Amendment, credentials: &Credentials) -> Result<(), ClusterError> {
    let (subject, signed) = (change.subject(), &change.approval);
    if signed.signatures.len() == 1 && signed.is_signed_by(credentials.signing_key(), subject) {
        change.approval = Approval::until(Offset::MAX);
        credentials.sign(&mut change.approval, subject)?;
    }
    Ok(())
}

/// The log has that change, at this offset or before. It does nothing for one that somebody else sent.
pub(super) fn note_made(
    folder: &Path,
    digest: Fingerprint,
    at: Offset,
) -> Result<(), ClusterError> {
    let sent = sent_file(folder, digest);
    if !sent.exists() {
        return Ok(());
    }
    let made = sent.with_file_name(format!("{}-{digest}.made", at.0));
    fs::rename(&sent, made).map_err(ClusterError::io("rename", &sent))?;
    files::sync(&folder.join(FOLDER))
}

/// The changes after `lost_after` have been handed in again, and will have been ordered by `through`.
pub(super) fn note_resumed(
    folder: &Path,
    lost_after: Offset,
    through: Offset,
) -> Result<(), ClusterError> {
    files::create_folder(&folder.join(FOLDER)).and_then(|()| files::sync(folder))?;
    let note = folder.join(FOLDER).join(format!("{}-{}.resumed", through.0, lost_after.0));
    files::replace(&note, "", Readers::Anyone)
}

/// This governor's, and the one with the records if that has copies too.
pub(super) fn folders(cluster_dir: &Path, credentials: &Credentials) -> Vec<PathBuf> {
    let (own, records) = (&credentials.folder, cluster_dir.join(GOVERNANCE_FOLDER));
    let is_another =
        records.join(FOLDER).exists() && own.canonicalize().ok() != records.canonicalize().ok();
    [own.clone()].into_iter().chain(is_another.then_some(records)).collect()
}

/// Those that this governor or the records have, oldest first. One that this governor had signed alone is signed afresh.
pub(super) fn made_after(
    lost_after: Offset,
    cluster_dir: &Path,
    credentials: &Credentials,
) -> Result<Vec<Submission>, ClusterError> {
    let (mut paths, mut resumptions) = (BTreeSet::new(), BTreeSet::new());
    let folders = folders(cluster_dir, credentials);
    for folder in &folders {
        for file in fs::read_dir(folder.join(FOLDER)).into_iter().flatten().flatten() {
            let name = file.file_name().to_string_lossy().into_owned();
            let Some((at, rest)) = name.split_once('-') else { continue };
            let at = at.parse().ok().map(Offset);
            paths.extend(at.filter(|_| rest.ends_with(".made")).map(|at| (at, file.path())));
            let from = rest.strip_suffix(".resumed").and_then(|it| it.parse().ok()).map(Offset);
            resumptions.extend(at.zip(from));
        }
    }
    // A copy has the offset at which it was first made. One too many does no harm, since no log takes it twice.
    let reach = |after: Offset, (through, from): &(Offset, Offset)| match after < *through {
        true => after.min(*from),
        false => after,
    };
    let lost_after = resumptions.iter().rev().fold(lost_after, reach);
    let lost = paths.into_iter().filter(|(at, _)| *at > lost_after);
    let mut paths = Vec::from_iter(lost.map(|(_, path)| path));
    let (mut changes, mut followed) = (Vec::new(), BTreeSet::new());
    while let Some(path) = paths.pop() {
        let text = input::read_text(&path).map_err(ClusterError::io("read", &path))?;
        let kept = hex::decode(text.trim()).ok().and_then(|it| decode::<Submission>(&it).ok());
        let Some((mut change, kept)) =
            kept.and_then(|it| Some((Amendment::decode(&it.common)?, it)))
        else {
            return Err(ClusterError::config(format!(
                "{} is damaged. Restore it, or remove it.",
                path.display()
            )));
        };
        // Of two that follow the same change, the older was given up before, and the newer took its place.
        if !followed.insert(change.previous) {
            continue;
        }
        // The log had the one before it, even if that one's command did not live to see it.
        let earlier = folders.iter().map(|folder| sent_file(folder, change.previous));
        paths.extend(earlier.filter(|it| it.exists()));
        sign_for_good(&mut change, credentials)?;
        changes.push(change.submission(kept.parts, Offset::MAX));
    }
    changes.reverse();
    Ok(changes)
}
