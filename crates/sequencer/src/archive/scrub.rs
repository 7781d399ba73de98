//! Reads back what the archive alone has of a member's envelopes, a little in each round, and over and over.
//!
//! That is what no backup covers and this replica has let go of, so while all members are up there is nothing to read.
//! Like the [patrol](super::patrol), it writes no marker: an object may be put back, and the next leader finds the same damage.

use std::collections::BTreeMap;

use object_store::path::Path;
use stream::{MemberId, Timestamp};

use super::kept::Kept;
use super::records::if_sound;
use super::{Archive, Backups, Error, Opened, SEGMENTS, is_covered, path};

/// So that it holds up no pruning. The last object may go beyond the bytes.
const OBJECTS_AT_ONCE: usize = 8;
const BYTES_AT_ONCE: u64 = 4 << 20;

#[derive(Default)]
pub(super) struct Scrub {
    last_read: Option<Path>,
    /// By object, each member whose envelopes were damaged when it was last read, and how far those reach.
    damaged: BTreeMap<Path, Vec<(MemberId, Timestamp)>>,
}

impl Scrub {
    pub(super) fn exposed<'a>(
        &'a self,
        backups: &'a Backups,
    ) -> impl Iterator<Item = MemberId> + 'a {
        let all = self.damaged.values().flatten();
        all.filter(|(member, last)| !is_covered(backups, *member, *last)).map(|it| it.0)
    }
}

enum Object {
    Segment(Timestamp),
    Kept(Kept),
}

fn uncovered(opened: &Opened, backups: &Backups) -> Vec<(MemberId, Timestamp)> {
    opened.directory.recipients().filter(|it| !is_covered(backups, it.0, it.1)).collect()
}

impl Archive<'_> {
    /// Of `segments`, each named by where it begins, and of what is `kept` apart.
    pub(super) async fn scrub(
        &self,
        scrub: &mut Scrub,
        segments: Vec<Timestamp>,
        kept: &[Kept],
        backups: &Backups,
    ) -> Result<(), Error> {
        let may_be_needed = |after: &Timestamp| {
            let directories = self.directories.lock();
            *after < self.local.at
                && directories.get(after).is_none_or(|it| !uncovered(it, backups).is_empty())
        };
        let segments = segments.into_iter().filter(may_be_needed);
        let mut objects =
            BTreeMap::from_iter(segments.map(|it| (path(SEGMENTS, it), Object::Segment(it))));
        let kept = kept.iter().filter(|it| !is_covered(backups, it.member, it.through));
        objects.extend(kept.map(|it| (it.path(), Object::Kept(*it))));
        scrub.damaged.retain(|path, _| objects.contains_key(path));

        let mut due = Vec::from_iter(objects);
        let done = due.partition_point(|(path, _)| Some(path) <= scrub.last_read.as_ref());
        due.rotate_left(done);
        let mut bytes = 0;
        for (path, object) in due.into_iter().take(OBJECTS_AT_ONCE) {
            // One that cannot be read must not keep it from the others.
            scrub.last_read = Some(path.clone());
            let (read, damaged) = self.read_back(object, backups).await?;
            scrub.damaged.insert(path, damaged);
            bytes += read;
            if bytes >= BYTES_AT_ONCE {
                break;
            }
        }
        Ok(())
    }

    /// Returns how many bytes it has read, and what is damaged.
    async fn read_back(
        &self,
        object: Object,
        backups: &Backups,
    ) -> Result<(u64, Vec<(MemberId, Timestamp)>), Error> {
        let (mut bytes, mut damaged) = (0, Vec::new());
        match object {
            Object::Kept(kept) => {
                bytes = kept.bytes;
                if !self.is_sound(kept).await? {
                    damaged.push((kept.member, kept.through));
                }
            }
            // One that does not open is a hole, which the patrol reports.
            Object::Segment(after) => {
                if let Some(opened) = self.open_on_log(after).await? {
                    for (member, last) in uncovered(&opened, backups) {
                        bytes += opened.weight_for(member);
                        if if_sound(self.share(&opened, member, after).await)?.is_none() {
                            damaged.push((member, last));
                        }
                    }
                }
            }
        }
        Ok((bytes, damaged))
    }
}
