//! The few calls of S3 that nodes make, each confined to its caller's folder.

use std::collections::BTreeMap;
use std::error::Error;
use std::io;
use std::iter::successors;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use object_store::path::Path;
use object_store::{GetOptions, GetRange, ObjectStore, ObjectStoreExt};
use s3s::dto::{
    DeleteObjectsInput, DeleteObjectsOutput, DeletedObject, GetObjectInput, GetObjectOutput,
    ListObjectsV2Input, ListObjectsV2Output, PutObjectInput, PutObjectOutput, Range, StreamingBlob,
};
use s3s::{Body, S3, S3Error, S3Request, S3Response, S3Result, s3_error};
use shell::Visit;
use shell::objects::{LABEL, made_as_of};
use tokio::sync::RwLock;
use tokio::time::timeout;

use crate::listing::{PAGE_BYTES, Page};
use crate::metrics::METRICS;
use crate::quota::{FolderQuota, Unsent, no_room};

/// Longer than a node waits. An upload whose sender was cut off must give its folder's memory back.
const UPLOAD_PATIENCE: Duration = Duration::from_secs(120);

pub(crate) struct Bucket {
    store: Arc<dyn ObjectStore>,
    /// The folder of that store.
    root: PathBuf,
    /// By key id. The signature has been checked by the time a call gets here.
    folders: BTreeMap<String, Path>,
    quotas: BTreeMap<Path, Arc<FolderQuota>>,
    /// Whoever labels the bucket holds this for writing.
    puts: Arc<RwLock<()>>,
}

impl Bucket {
    pub(crate) fn new(store: Arc<dyn ObjectStore>, root: PathBuf, puts: Arc<RwLock<()>>) -> Self {
        Self { store, root, folders: BTreeMap::new(), quotas: BTreeMap::new(), puts }
    }

    pub(crate) fn admit(&mut self, key_id: String, folder: &str, quota: FolderQuota) {
        self.quotas.insert(folder.into(), quota.into());
        self.folders.insert(key_id, folder.into());
    }

    fn folder_of<T>(&self, request: &S3Request<T>) -> S3Result<&Path> {
        let credentials = request.credentials.as_ref();
        let folder = credentials.and_then(|it| self.folders.get(&it.access_key));
        let folder = folder.ok_or_else(|| s3_error!(AccessDenied))?;
        let visit = request.extensions.get::<Arc<Visit>>();
        let visit = visit.expect("each request has its connection's");
        visit.showed_credentials();
        self.quotas[folder].begin_call(visit);
        Ok(folder)
    }

    fn path<T>(&self, request: &S3Request<T>, key: &str) -> S3Result<Path> {
        let path = parse(key)?;
        let is_own = path.prefix_matches(self.folder_of(request)?);
        if is_own { Ok(path) } else { Err(s3_error!(AccessDenied)) }
    }
}

fn holding<T>(unsent: Unsent, output: T) -> S3Response<T> {
    let mut response = S3Response::new(output);
    response.extensions.insert(unsent);
    response
}

/// Refuses `.` and `..`, so that a prefix cannot be left again.
fn parse(key: &str) -> S3Result<Path> {
    Path::parse(key).map_err(|_| s3_error!(InvalidArgument, "that is no object's name"))
}

/// Only an object that is really absent may be called so: the caller takes it for damage.
fn failed(error: object_store::Error) -> S3Error {
    if let object_store::Error::NotFound { .. } = error {
        return s3_error!(NoSuchKey);
    }
    tracing::warn!(%error, "a call failed");
    METRICS.failures.inc();
    let mut causes = successors(error.source(), |&it| it.source());
    let kind = causes.find_map(|it| it.downcast_ref::<io::Error>()).map(io::Error::kind);
    if let Some(io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) = kind {
        return no_room("STORE_FULL", "the object server's disk is full; give it more room".into());
    }
    s3_error!(InternalError)
}

#[async_trait::async_trait]
impl S3 for Bucket {
    async fn put_object(
        &self,
        request: S3Request<PutObjectInput>,
    ) -> S3Result<S3Response<PutObjectOutput>> {
        let path = self.path(&request, &request.input.key)?;
        let quota = &self.quotas[self.folder_of(&request)?];
        let length = request.input.content_length.and_then(|length| length.try_into().ok());
        let length = length.ok_or_else(|| s3_error!(MissingContentLength))?;
        let in_memory = quota.begin_upload(length).await?;
        let mut body = Body::from(request.input.body.ok_or_else(|| s3_error!(IncompleteBody))?);
        let content = timeout(UPLOAD_PATIENCE, body.store_all_limited(length)).await;
        let content = content.map_err(|_| s3_error!(RequestTimeout))?;
        let content = content.map_err(|_| s3_error!(IncompleteBody))?;
        let (store, puts, room) = (self.store.clone(), self.puts.clone(), quota.clone());
        let as_of = made_as_of(&request.headers);
        let storing = async move {
            let _in_memory = in_memory;
            // Only now, since a client that is still sending would not hear the refusal.
            room.admit(content.len(), path.parts().count()).await?;
            let _alone = room.lock_of(path.as_ref()).lock().await;
            check_not_newer(&*store, &path, as_of).await?;
            let _not_being_labelled = puts.read().await;
            let (began, bytes) = (Instant::now(), content.len() as u64);
            let put = store.put(&path, content.into()).await.map_err(failed)?;
            METRICS.put.observe(began.elapsed().as_secs_f64());
            METRICS.put_bytes.inc_by(bytes);
            Ok(put)
        };
        let put = quota.at_the_disk(storing).await?;
        let e_tag = put.e_tag.map(|tag| s3s::dto::ETag::Strong(tag.replace('"', "")));
        Ok(S3Response::new(PutObjectOutput { e_tag, ..PutObjectOutput::default() }))
    }

    async fn get_object(
        &self,
        request: S3Request<GetObjectInput>,
    ) -> S3Result<S3Response<GetObjectOutput>> {
        // Every tenant may read the label of the part that its folder is in.
        let label = Path::from_iter(self.folder_of(&request)?.parts().take(1)).join(LABEL);
        let path = match request.input.key == label.as_ref() {
            true => label,
            false => self.path(&request, &request.input.key)?,
        };
        let range = request.input.range.map(|range| match range {
            Range::Int { first, last: None } => GetRange::Offset(first),
            Range::Int { first, last: Some(last) } => (first..last.saturating_add(1)).into(),
            Range::Suffix { length } => GetRange::Suffix(length),
        });
        let options = GetOptions::new().with_range(range.clone());
        let (quota, store) = (&self.quotas[self.folder_of(&request)?], self.store.clone());
        let opening = async move { store.get_opts(&path, options).await.map_err(failed) };
        let found = quota.at_the_disk(opening).await?;
        let (part, size) = (found.range.clone(), found.meta.size);
        let unsent = quota.begin_answer(part.end.saturating_sub(part.start)).await;
        let reading = async move { Ok((found.bytes().await.map_err(failed)?, unsent)) };
        let (content, unsent) = quota.at_the_disk(reading).await?;
        METRICS.got_bytes.inc_by(content.len() as u64);
        let last = part.end.saturating_sub(1);
        Ok(holding(
            unsent,
            GetObjectOutput {
                content_length: Some(content.len() as i64),
                content_range: range.map(|_| format!("bytes {}-{last}/{size}", part.start)),
                body: Some(StreamingBlob::from(Body::from(content))),
                ..GetObjectOutput::default()
            },
        ))
    }

    /// A prefix is a whole folder, and any delimiter is taken for a slash.
    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> S3Result<S3Response<ListObjectsV2Output>> {
        let asked = request.input.prefix.as_deref().unwrap_or_default();
        let own = self.folder_of(&request)?;
        let folder = match own.prefix_matches(&parse(asked)?) {
            true => own.clone(),
            false => self.path(&request, asked)?,
        };
        let (quota, store) = (&self.quotas[own], self.store.clone());
        let after =
            request.input.continuation_token.as_ref().or(request.input.start_after.as_ref());
        let page = Page::after(after.cloned().unwrap_or_default());
        let on_disk = request.input.delimiter.is_some().then(|| self.root.join(folder.as_ref()));
        let unsent = quota.begin_answer(PAGE_BYTES as u64).await;
        let listing = async move {
            let page = match on_disk {
                Some(on_disk) => page.of_one_level(folder, on_disk).await,
                None => page.of_all_levels(&*store, &folder).await,
            };
            Ok(holding(unsent, page.map_err(failed)?))
        };
        quota.at_the_disk(listing).await
    }

    async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> S3Result<S3Response<DeleteObjectsOutput>> {
        let keys = request.input.delete.objects.iter().map(|it| &it.key);
        let paths = keys.clone().map(|key| self.path(&request, key));
        let paths = paths.collect::<S3Result<Vec<_>>>()?;
        let (store, as_of) = (self.store.clone(), made_as_of(&request.headers));
        let quota = &self.quotas[self.folder_of(&request)?];
        let names = quota.clone();
        let deleting = async move {
            for path in paths {
                let _alone = names.lock_of(path.as_ref()).lock().await;
                check_not_newer(&*store, &path, as_of).await?;
                match store.delete(&path).await {
                    Ok(()) | Err(object_store::Error::NotFound { .. }) => {}
                    Err(error) => return Err(failed(error)),
                }
            }
            Ok(())
        };
        quota.at_the_disk(deleting).await?;
        let deleted =
            keys.map(|key| DeletedObject { key: Some(key.clone()), ..Default::default() });
        let deleted = Some(deleted.collect());
        Ok(S3Response::new(DeleteObjectsOutput { deleted, ..Default::default() }))
    }
}

/// The refusal gives a node the present time, with which it asks again. Whoever only repeats its request cannot.
async fn check_not_newer(
    store: &dyn ObjectStore,
    path: &Path,
    as_of: Option<SystemTime>,
) -> S3Result<()> {
    let Some(as_of) = as_of else { return Ok(()) };
    let stored_at = match store.head(path).await {
        Err(object_store::Error::NotFound { .. }) => return Ok(()),
        found => SystemTime::from(found.map_err(failed)?.last_modified),
    };
    // A time that is yet to come says only that the clock has been set back.
    if as_of < stored_at && stored_at <= SystemTime::now() {
        return Err(s3_error!(ServiceUnavailable, "the object is newer than this request"));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_disk_is_called_so() {
        let code = |kind: io::ErrorKind| {
            let source = io::Error::from(kind).into();
            failed(object_store::Error::Generic { store: "test", source })
                .code()
                .as_str()
                .to_owned()
        };
        assert_eq!(code(io::ErrorKind::StorageFull), "STORE_FULL");
        assert_eq!(code(io::ErrorKind::Other), "InternalError");
    }
}
