//! Logs of simulated runs and stages under formats 4 to 7, which that code wrote and which nothing can write again.
//!
//! Between them they have offers, parts, dates, holds, priorities, netting, mandates, twins, thieves, rotated
//! keys, upgrades, resumed logs, freezes, suspensions and events. Beside each are the digests of the votes and
//! rows that those rules made of it. Neither file ever changes.

use std::sync::Arc;

use base::Scale;
use commit::codec::{decode, encode};
use envelope::{Keychain, SecretKeys, Seed};
use harbourline_simulator::stage::own_votes;
use participant::Participant;
use rayon::prelude::*;
use sequencer::Sequenced;
use store::MemoryStore;
use stream::{Batch, MemberId, Position, Submission, Timestamp};

use super::recorded::Digests;
use super::*;

/// The rows are compared after so many deliveries, and at the end.
const ROWS_EVERY: usize = 8;

pub struct Recording {
    /// The founder, and then a quorum of governors.
    pub governors: Vec<SecretKeys>,
    pub participants: Vec<(MemberId, Keychain)>,
    pub scale: Scale,
    pub log: Vec<Sequenced>,
}

type Stored =
    (Vec<Seed>, Vec<(MemberId, Vec<Seed>)>, Option<usize>, Vec<(Timestamp, MemberId, Submission)>);

pub fn recordings() -> Vec<PathBuf> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/formats/corpus");
    let folders = [folder.join("format-7"), folder];
    let files =
        folders.iter().flat_map(|it| fs::read_dir(it).unwrap()).map(|it| it.unwrap().path());
    let logs = BTreeSet::from_iter(files.filter(|it| it.extension().is_some_and(|it| it == "bin")));
    assert!(!logs.is_empty());
    Vec::from_iter(logs)
}

impl Recording {
    pub fn read(path: &Path) -> Self {
        let (governors, participants, allowances, log): Stored =
            decode(&fs::read(path).unwrap()).unwrap();
        let keychain = |seeds: Vec<Seed>| {
            let mut keys = seeds.iter().map(SecretKeys::derive);
            let first = Keychain::from(keys.next().unwrap());
            keys.fold(first, Keychain::with)
        };
        let entry = |(timestamp, sender, submission)| Sequenced { timestamp, sender, submission };
        Self {
            governors: governors.iter().map(SecretKeys::derive).collect(),
            participants: participants.into_iter().map(|(id, it)| (id, keychain(it))).collect(),
            scale: Scale { allowances, ..Scale::USUAL },
            log: log.into_iter().map(entry).collect(),
        }
    }

    /// Has a new node read the log, with one batch for each delivery. `see` gets it after each, with its votes.
    pub fn replay(
        &self,
        (me, keys): &(MemberId, Keychain),
        mut see: impl FnMut(&Participant, Vec<Submission>),
    ) -> Participant {
        let (store, founder) = (Arc::new(MemoryStore::default()), self.governors[0].public());
        let mut core = Participant::open(*me, keys.clone(), founder, store).unwrap();
        let batch = |it: &Sequenced| Batch {
            deliveries: Vec::from_iter(it.submission.delivery_to(*me, it.sender, it.timestamp)),
            through: Position { offset: it.timestamp, ..Position::default() },
        };
        let mut batches = Vec::from_iter(self.log.iter().map(batch));
        batches.retain(|it| !it.deliveries.is_empty());
        let (own_votes, mut next, mut searched_through) = (own_votes(&self.log, *me), 0, None);
        core.on_head(Timestamp::ZERO);
        while let Some(batch) = batches.get(next) {
            let effects = core.on_batch(batch, &own_votes).unwrap();
            next += 1;
            if effects.rewinds {
                next = batches.partition_point(|it| it.through.offset <= core.position().offset);
                searched_through = Some(batch.through.offset);
            } else if !core.is_reading_ahead() {
                // With an earlier head, it would doubt what it has found, and search again.
                if searched_through.take_if(|it| *it <= batch.through.offset).is_some() {
                    core.on_head(Timestamp::ZERO);
                }
                see(&core, effects.votes);
            }
        }
        core
    }

    fn digests(&self) -> BTreeSet<String> {
        let mut digests = Digests::default();
        for participant in &self.participants {
            let mut count = 0;
            let core = self.replay(participant, |core, votes| {
                digests.add("votes", &encode(&votes));
                count += 1;
                if count % ROWS_EVERY == 0 {
                    digests.add_rows(&*core.state().snapshot());
                }
            });
            digests.add_rows(&*core.state().snapshot());
        }
        digests.lines()
    }
}

#[test]
fn the_log_of_an_earlier_version_with_every_feature_gives_the_votes_and_rows_that_it_gave() {
    let differences = |path: &PathBuf| {
        let recording = Recording::read(path);
        let made = recording.scale.during(|| recording.digests());
        let kept = fs::read_to_string(path.with_extension("txt")).unwrap();
        let kept = BTreeSet::from_iter(kept.lines().map(str::to_owned));
        let kinds = made.symmetric_difference(&kept).filter_map(|it| it.rsplit_once(':'));
        let kinds = BTreeSet::from_iter(kinds.map(|it| it.0));
        (!kinds.is_empty()).then(|| format!("{}: {kinds:?}\n", path.file_name().unwrap().display()))
    };
    let changed: String = recordings().par_iter().filter_map(differences).collect();
    assert!(changed.is_empty(), "keep the earlier rule in `legacy`, as these differ:\n{changed}");
}
