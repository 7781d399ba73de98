//! Turns queued messages into files.
//!
//! A file is synced and then renamed, so it is whole even after a power cut. Its message stays queued until the file system has been synced, so what
//! is queued at a start may have been published before, and is marked as a possible duplicate.

use std::convert::Infallible;
use std::fs::File;
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use ledger::Party;
use tokio::sync::watch;

use crate::folder::Folder;
use crate::state::State;
use crate::write::Outgoing;
use crate::{Gateway, GatewayError, blocking};

const BATCH: usize = 2048;
const WRITERS: usize = 4;
const LEAST_SHARE: usize = 16;
const SYNC_EVERY: Duration = Duration::from_secs(1);

impl Gateway {
    /// A gateway of several parties has a folder for each.
    pub(crate) fn outbox(&self, party: Option<&Party>) -> io::Result<Folder> {
        let outbox = Folder::open(&self.folder.join("outbox"))?;
        match party.filter(|_| self.party.is_none()) {
            Some(party) => outbox.folder_or_new(party.as_str()),
            None => Ok(outbox),
        }
    }

    /// Making a file is slow, so several threads write drafts. The files still appear in the order of their messages.
    fn publish(&self, messages: &[Outgoing]) -> io::Result<()> {
        let shares = messages.chunks(messages.len().div_ceil(WRITERS).max(LEAST_SHARE));
        std::thread::scope(|scope| {
            let start = |(writer, share)| (share, scope.spawn(move || self.draft(writer, share)));
            for (share, drafts) in Vec::from_iter(shares.enumerate().map(start)) {
                let drafts = drafts.join().expect("work on files does not panic")?;
                for (place, message) in share.iter().enumerate() {
                    let folder = self.outbox(message.to.as_ref())?;
                    drafts.rename(place.to_string(), &folder, message.file_name())?;
                }
            }
            Ok(())
        })
    }

    /// Each writer has its own folder, since a folder is locked while a file is made in it.
    fn draft(&self, writer: usize, messages: &[Outgoing]) -> io::Result<Folder> {
        let drafts = self.outbox(None)?.folder_or_new(".drafts")?;
        let folder = drafts.folder_or_new(&writer.to_string())?;
        for (place, message) in messages.iter().enumerate() {
            let xml = message.to_xml(self.bic.as_ref());
            let mut file = folder.new_file(&place.to_string())?;
            file.write_all(xml.as_bytes())?;
            file.sync_data()?;
        }
        Ok(folder)
    }
}

pub async fn keep_publishing(
    gateway: &Arc<Gateway>,
    state: &State,
) -> Result<Infallible, GatewayError> {
    let (published, unsynced) = watch::channel(0..0);
    let first_new = state.place().next_outgoing;
    let publish = async {
        let (mut first, mut next) = (None, 0);
        loop {
            let (gateway, batch) = (gateway.clone(), state.outgoing(&mut next, BATCH).await?);
            let first = *first.get_or_insert(batch.first().map_or(next, |it| it.0));
            let write = move || {
                let messages = batch.into_iter().map(|(number, mut message)| {
                    message.is_possible_duplicate |= number < first_new;
                    message
                });
                gateway.publish(&Vec::from_iter(messages))
            };
            blocking(write).await?;
            published.send_replace(first..next);
        }
    };
    tokio::select! {
        error = publish => error,
        error = keep_syncing(gateway.folder.join("outbox"), state, unsynced) => error,
    }
}

async fn keep_syncing(
    folder: PathBuf,
    state: &State,
    mut published: watch::Receiver<std::ops::Range<u64>>,
) -> Result<Infallible, GatewayError> {
    let mut synced = 0;
    loop {
        _ = published.changed().await;
        let (folder, mut numbers) = (File::open(&folder)?, published.borrow_and_update().clone());
        (numbers.start, synced) = (numbers.start.max(synced), numbers.end);
        blocking(|| rustix::fs::syncfs(folder)).await.map_err(io::Error::from)?;
        state.change(move |tables| numbers.try_for_each(|it| tables.outgoing.remove(it))).await?;
        tokio::time::sleep(SYNC_EVERY).await;
    }
}
