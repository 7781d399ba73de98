//! Turns queued messages into files.
//!
//! A file is synced and then renamed, so it is whole even after a power cut. Its message stays queued until the file system has been synced, so what
//! is queued at a start may have been published before, and is marked as a possible duplicate.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fs::File;
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use ledger::Party;
use tokio::sync::watch;

use crate::folder::Folder;
use crate::state::{Place, State};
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

    /// Files of many sort in the order in which they are written. A later state has a later `doubted_through`.
    fn files_of(
        &self,
        Place { doubted_through, starts, .. }: Place,
        messages: Vec<(u64, Outgoing)>,
    ) -> Vec<Parcel> {
        let Some(most) = self.messages_per_file else {
            let alone =
                |(_, it): (_, Outgoing)| Parcel { name: it.file_name(), messages: vec![it] };
            return messages.into_iter().map(alone).collect();
        };
        let mut by_party = BTreeMap::<_, Vec<_>>::new();
        for it in messages {
            by_party.entry(it.1.to.clone().filter(|_| self.party.is_none())).or_default().push(it);
        }
        let parcels = by_party.values().flat_map(|it| it.chunks(most.get().into())).map(|part| {
            // The letter sorts after the names of earlier releases, which did not count their starts.
            let (first, last) = (part[0].0, part[part.len() - 1].0);
            let name = format!(
                "{:016}-s{starts:010}-{first:012}-{last:012}.messages.xml",
                doubted_through.0
            );
            Parcel { name, messages: part.iter().map(|it| it.1.clone()).collect() }
        });
        parcels.collect()
    }

    /// Making a file is slow, so several threads write drafts. The files still appear in the order of their messages.
    fn publish(&self, files: &[Parcel]) -> io::Result<()> {
        let shares = files.chunks(files.len().div_ceil(WRITERS).max(LEAST_SHARE));
        std::thread::scope(|scope| {
            let start = |(writer, share)| (share, scope.spawn(move || self.draft(writer, share)));
            for (share, drafts) in Vec::from_iter(shares.enumerate().map(start)) {
                let drafts = drafts.join().expect("work on files does not panic")?;
                for (place, Parcel { name, messages }) in share.iter().enumerate() {
                    let folder = self.outbox(messages[0].to.as_ref())?;
                    drafts.rename(&place.to_string(), &folder, name)?;
                }
            }
            Ok(())
        })
    }

    /// Each writer has its own folder, since a folder is locked while a file is made in it.
    fn draft(&self, writer: usize, files: &[Parcel]) -> io::Result<Folder> {
        let drafts = self.outbox(None)?.folder_or_new(".drafts")?;
        let folder = drafts.folder_or_new(&writer.to_string())?;
        for (place, Parcel { messages, .. }) in files.iter().enumerate() {
            let xml = match self.messages_per_file {
                Some(_) => Outgoing::all_to_xml(messages, self.bic.as_ref()),
                None => messages[0].to_xml(self.bic.as_ref()),
            };
            let mut file = folder.new_file(&place.to_string())?;
            file.write_all(xml.as_bytes())?;
            file.sync_data()?;
        }
        Ok(folder)
    }
}

/// What one file has, which is never nothing.
struct Parcel {
    name: String,
    messages: Vec<Outgoing>,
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
            let (gateway, mut batch) = (gateway.clone(), state.outgoing(&mut next, BATCH).await?);
            let first = *first.get_or_insert(batch.first().map_or(next, |it| it.0));
            let place = state.place();
            let write = move || {
                for (number, message) in &mut batch {
                    message.is_possible_duplicate |= *number < first_new;
                }
                gateway.publish(&gateway.files_of(place, batch))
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
