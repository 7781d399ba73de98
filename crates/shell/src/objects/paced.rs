//! Paced writes for an object store in a directory.
//!
//! A large file that is synced at once fills the disk's queue, and a log on the same disk waits behind
//! all of it. Here each piece is synced before the next is written, so the log waits for one at most.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::{fmt, path};

use async_trait::async_trait;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};

use super::barrier::Barrier;
use super::label::{MARKS, PROBE};
use super::listing::{self, unblock};

const PIECE_BYTES: usize = 512 << 10;

/// It leaves everything to the store that it wraps, but the plain put of a large object, listings, and the
/// [`Barrier`] before marks and probes. The path is that store's directory.
#[derive(Clone, Debug)]
pub struct Paced(LocalFileSystem, Arc<Barrier>, PathBuf);

/// As the wrapped store does, it writes under a name that listings pass over, and then renames.
fn put(path: &path::Path, payload: &PutPayload) -> io::Result<()> {
    let (mut file, draft) = create_draft(path)?;
    let mut pieces = payload.iter().flat_map(|bytes| bytes.chunks(PIECE_BYTES));
    let written =
        pieces.try_for_each(|piece| file.write_all(piece).and_then(|()| file.sync_data()));
    written.and_then(|()| fs::rename(&draft, path)).inspect_err(|_| _ = fs::remove_file(&draft))?;
    File::open(path.parent().expect("an object is in a folder"))?.sync_all()
}

fn create_draft(path: &path::Path) -> io::Result<(File, PathBuf)> {
    let mut number = 0;
    loop {
        number += 1;
        let mut draft = path.as_os_str().to_owned();
        draft.push(format!("#{number}"));
        match File::create_new(&draft) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            created => return Ok((created?, draft.into())),
        }
    }
}

impl Paced {
    pub fn new(directory: &path::Path) -> Result<Self> {
        let store = LocalFileSystem::new_with_prefix(directory)?.with_fsync(true);
        // The store has resolved any link in the path, once and for all.
        let root = store.path_to_filesystem(&MARKS.into())?.with_file_name("");
        Ok(Self(store, Arc::default(), root))
    }

    /// The folder of a listing, and where that is on the disk.
    fn locate(&self, prefix: Option<&Path>) -> (Path, PathBuf) {
        let folder = prefix.cloned().unwrap_or_default();
        let on_disk = self.2.join(folder.as_ref());
        (folder, on_disk)
    }

    async fn make_durable(&self, object: &ObjectMeta) -> Result<()> {
        self.1.make_durable(object, self.0.path_to_filesystem(&object.location)?).await
    }

    async fn put_in_pieces(
        &self,
        at: &Path,
        data: PutPayload,
        how: PutOptions,
    ) -> Result<PutResult> {
        if data.content_length() <= PIECE_BYTES || how != PutOptions::default() {
            return self.0.put_opts(at, data, how).await;
        }
        let (path, payload) = (self.0.path_to_filesystem(at)?, data.clone());
        match unblock(move || Ok(put(&path, &payload))).await? {
            Ok(()) => {
                // An object server passes the tag on, and its clients require one.
                let ObjectMeta { e_tag, version, .. } = self.0.head(at).await?;
                Ok(PutResult { e_tag, version, extensions: Default::default() })
            }
            // It is the first in its folder, which the wrapped store makes.
            Err(error) if error.kind() == ErrorKind::NotFound => {
                self.0.put_opts(at, data, how).await
            }
            Err(error) => Err(Error::Generic { store: "directory", source: error.into() }),
        }
    }
}

#[async_trait]
impl ObjectStore for Paced {
    async fn put_opts(&self, at: &Path, data: PutPayload, how: PutOptions) -> Result<PutResult> {
        let put = self.put_in_pieces(at, data, how).await?;
        self.1.note_durable(at, &put.e_tag);
        Ok(put)
    }

    async fn put_multipart_opts(
        &self,
        at: &Path,
        how: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.0.put_multipart_opts(at, how).await
    }

    async fn get_opts(&self, at: &Path, how: GetOptions) -> Result<GetResult> {
        let is_probe = how.range == Some(PROBE.into());
        let found = self.0.get_opts(at, how).await?;
        if is_probe {
            self.make_durable(&found.meta).await?;
        }
        Ok(found)
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.0.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (folder, on_disk) = self.locate(prefix);
        let listed = listing::of_all_levels(folder, on_disk);
        if !prefix.is_some_and(|it| it.parts().any(|part| part.as_ref() == MARKS)) {
            return listed;
        }
        let store = self.clone();
        let durable = move |mark| {
            let store = store.clone();
            async move { store.make_durable(&mark).await.map(|()| mark) }
        };
        listed.and_then(durable).boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let (folder, on_disk) = self.locate(prefix);
        listing::of_one_level(folder, on_disk).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, how: CopyOptions) -> Result<()> {
        self.0.copy_opts(from, to, how).await
    }
}

impl fmt::Display for Paced {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::objects::{Guard, Label};

    #[tokio::test]
    async fn a_guard_relies_on_no_mark_or_object_that_a_loss_of_power_could_take_back() {
        let folder = tempfile::tempdir().unwrap();
        let files = LocalFileSystem::new_with_prefix(folder.path()).unwrap();
        let never = Barrier::syncing_with(|_| Err(io::Error::other("the power has failed")));
        let (store, guard) =
            (Paced(files, never.into(), folder.path().into()), Guard::new("ours", "", 0));
        Label::first("ours").write(&store, "").await.unwrap();
        guard.confirm(&store, 0, 5, &[]).await.unwrap();

        // Another replica has renamed these into place, and is still syncing their folders.
        let (mark, segment) = (folder.path().join("marks/0/1-9"), folder.path().join("segment"));
        fs::write(&mark, "").unwrap();
        let _ = guard.check(&store).await;
        fs::remove_file(mark).unwrap();
        guard.check(&store).await.unwrap();

        fs::write(segment, "envelopes").unwrap();
        assert!(guard.confirm(&store, 0, 6, &["segment".into()]).await.is_err());
    }

    #[tokio::test]
    async fn a_large_object_replaces_the_last_whole_and_a_crashed_draft_is_never_seen() {
        let folder = tempfile::tempdir().unwrap();
        let store = Paced::new(folder.path()).unwrap();
        let name = Path::from("new/folder/object");
        for length in [3 * PIECE_BYTES, 2 * PIECE_BYTES + 1] {
            let bytes = Vec::from_iter((0..length).map(|at| (at % 251) as u8));
            store.put(&name, bytes.clone().into()).await.unwrap();
            assert!(store.get(&name).await.unwrap().bytes().await.unwrap() == bytes);
            fs::write(folder.path().join("new/folder/object#1"), "torn").unwrap();
        }
        let listed: Vec<_> = store.list(None).map_ok(|it| it.location).try_collect().await.unwrap();
        assert_eq!(listed, [name]);
    }
}
