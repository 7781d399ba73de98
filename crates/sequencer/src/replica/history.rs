//! The committed log, as far as this replica holds it: the registry from the beginning, the tags of
//! the last window, and whole segments since the base.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::Arc;

use base::NodeError;
use base::version::{Feature, Protocol};
use stream::{
    Abandoned, Attestation, Class, MemberId, ONCE_WINDOW, OverloadMark, Policy, Position, Premise,
    Timestamp,
};

use crate::archive::{Job, Local, Task};
use crate::entry::{Base, Boundary, Checkpoint, Entry, Reached, RegistryChange, Stamp, Tagged};
use crate::hinted_handoff::HintedHandoff;
use crate::lineage::{self, Epoch, Lineage, Placement};
use crate::quotas::{Charge, Quotas};
use crate::replica::flow_control::overloads::INHERITED_FOR;
use crate::replica::flow_control::shares::Written;
use crate::replica::ordering::dedup::DedupKeys;
use crate::replica::ordering::resends::Resends;
use crate::segment::Segment;
use crate::upgrades;

pub struct History {
    pub applied_index: u64,
    pub head: Stamp,
    pub tags: DedupKeys,
    pub resends: Resends,
    /// The sum of the changes to the registry.
    pub policy: Policy,
    pub quotas: Quotas,
    /// With its time. It tells a new leader of the overload that the last one saw.
    pub last_mark: Option<(Timestamp, OverloadMark)>,
    /// When that overload was last marked by a leader that had not just taken it over, or else first marked.
    pub overload_seen_at: Timestamp,
    epoch_began_at: Timestamp,
    pub closed: VecDeque<Arc<Segment>>,
    pub open: Segment,
    /// An index in each cold segment that has been [asked for](Self::has_whole) since the last poll.
    pub wanted: RefCell<Vec<u64>>,
    /// Of the segments before those.
    pub spare: HintedHandoff,
    closed_weight: usize,
    pub written: Written,
    /// As that was where each segment in memory begins, the open one included.
    written_before: VecDeque<Written>,
    registry: Vec<RegistryChange>,
    /// Of those changes, in the same order.
    macs: Vec<[u8; 16]>,
    epochs: Vec<Epoch>,
}

impl History {
    pub fn new(base: Base) -> Self {
        let mut tags = DedupKeys::default();
        tags.extend(base.tags.iter().copied());
        let mut resends = Resends::default();
        base.outboxes.into_iter().for_each(|reached| resends.insert(reached));
        let mut policy = Policy::default();
        base.registry.iter().for_each(|change| policy.amend(&change.submission));
        let attest =
            |it: &RegistryChange| base.checkpoint.stamp.attest(it.position.offset, &it.submission);
        let mut spare = HintedHandoff::default();
        // A crash may have left its file ahead of the base, or on a history that has been given up.
        let place = |position| lineage::place(&base.epochs, &base.checkpoint.stamp, position);
        let on_log = base.spare.into_iter().filter(|it| place(it.position) == Placement::OnLog);
        on_log.for_each(|excerpt| spare.insert(excerpt));
        let Position { offset: at, epoch, .. } = base.checkpoint.stamp.position;
        let boundary = Boundary { at, epoch, last_envelopes: base.last_envelopes };
        Self {
            applied_index: base.checkpoint.id.index,
            head: base.checkpoint.stamp,
            tags,
            resends,
            policy,
            quotas: base.quotas,
            last_mark: None,
            overload_seen_at: Timestamp::ZERO,
            epoch_began_at: Timestamp::ZERO,
            closed: VecDeque::new(),
            open: Segment::new(base.checkpoint, boundary),
            wanted: RefCell::default(),
            spare,
            closed_weight: 0,
            written: Written::default(),
            written_before: [Written::default()].into(),
            macs: Vec::from_iter(base.registry.iter().map(attest)),
            registry: base.registry,
            epochs: base.epochs,
        }
    }

    pub fn offset(&self) -> Timestamp {
        self.head.position.offset
    }

    /// The protocol at the head. A replica that has applied nothing yet keeps to the oldest.
    pub fn protocol(&self) -> Protocol {
        if self.applied_index == 0 { Protocol::OLDEST } else { self.policy.charter.protocol }
    }

    /// Adds the entry's recipients to `addressed`.
    pub fn apply(&mut self, entry: &Entry, addressed: &mut Vec<MemberId>) -> Result<(), NodeError> {
        assert_eq!(entry.id.index, self.applied_index + 1, "entries are applied in order");
        self.applied_index = entry.id.index;
        if entry.data.is_empty() {
            return Ok(());
        }
        let contents = entry.stamp().zip(entry.records());
        let Some((stamp, records)) = contents.filter(|_| entry.follows(&self.head)) else {
            let message = format!(
                "entry {} does not continue this replica's log, so the two were founded apart; \
                 check the data directory, and empty it to have it filled from the others",
                entry.id.index
            );
            return Err(NodeError::permanent("LOG_FORKED", message));
        };
        if stamp.epoch_count != self.head.epoch_count {
            self.epoch_began_at = stamp.position.offset;
        }
        for record in &records {
            let (timestamp, origin) = (record.timestamp, record.origin);
            self.resends.insert(Reached { timestamp, origin, class: record.class });
            let (sender, class, common) = (origin.sender, record.class, record.common);
            let charge = Charge { timestamp, sender, class, common, parts: &record.parts };
            self.quotas.count(&charge, &self.policy);
            let parts: usize = record.parts.iter().map(|(_, part)| part.len()).sum();
            self.written.add(sender, stream::weight(common.len() + parts, record.parts.len()));
            if let Some(mark) = OverloadMark::decode(sender, common) {
                let is_inherited = timestamp < self.epoch_began_at.plus(INHERITED_FOR)
                    && self.last_mark.as_ref().is_some_and(|(_, last)| mark.repeats(last));
                if !is_inherited {
                    self.overload_seen_at = timestamp;
                }
                self.last_mark = Some((timestamp, mark));
            }
            if class == Class::Registry {
                let submission = record.submission();
                self.policy.amend(&submission);
                upgrades::check(self.policy.charter.protocol)?;
                self.macs.push(stamp.attest(stamp.position.offset, &submission));
                self.registry.push(RegistryChange { position: stamp.position, submission });
            }
        }
        self.tags.extend(records.iter().filter_map(|it| {
            Some(Tagged { timestamp: it.timestamp, sender: it.origin.sender, tag: it.once? })
        }));
        lineage::extend(&mut self.epochs, &self.head, &stamp);
        self.head = stamp;
        self.tags.forget_through(self.offset().minus(ONCE_WINDOW));
        self.open.push(stamp.position, &entry.data, &records, addressed);
        if stamp.footer.closes_segment() {
            self.resends.forget_idle(stamp.position.offset);
            let boundary = self.open.boundary().next(stamp.position, self.open.recipients());
            let next = Segment::new(Checkpoint { id: entry.id, stamp }, boundary);
            self.closed_weight += self.open.weight();
            self.written_before.push_back(self.written.clone());
            self.closed.push_back(Arc::new(std::mem::replace(&mut self.open, next)));
        }
        Ok(())
    }

    /// Whether the log has anything but the registry.
    pub fn has_envelopes(&self) -> bool {
        !self.open.boundary().last_envelopes.is_empty() || self.open.recipients().next().is_some()
    }

    pub fn closed_weight(&self) -> usize {
        self.closed_weight
    }

    pub fn forget_oldest_segment(&mut self) {
        if let Some(segment) = self.closed.pop_front() {
            self.closed_weight -= segment.weight();
            self.written_before.pop_front();
        }
    }

    /// What had been written by the last end of a segment that is no later than `time`.
    pub fn written_through(&self, time: Timestamp) -> &Written {
        &self.written_before[self.closed.partition_point(|it| it.through().offset <= time)]
    }

    /// Where the segments in memory begin. All before it is archived.
    pub fn start(&self) -> Checkpoint {
        self.closed.front().map_or(self.open.after(), |segment| segment.after())
    }

    /// At [`Self::start`].
    pub fn boundary(&self) -> &Arc<Boundary> {
        self.closed.front().map_or(self.open.boundary(), |segment| segment.boundary())
    }

    pub fn archive_job(&self, task: Task) -> Job {
        let lineage = Lineage::new(&self.epochs, self.head);
        let (boundary, protocol) = (self.boundary().clone(), self.protocol());
        Job { local: Arc::new(Local { boundary, lineage, protocol }), task }
    }

    pub fn base_at(&self, checkpoint: Checkpoint, boundary: &Boundary) -> Base {
        let time = checkpoint.offset();
        let (tags, outboxes) = (self.tags.through(time), self.resends.through(time));
        Base {
            tags,
            outboxes,
            quotas: self.quotas.clone(),
            spare: self.spare.through(time),
            ..self.lasting_base_at(checkpoint, boundary)
        }
    }

    /// Without the quotas, the excerpts, or what matters only for [`ONCE_WINDOW`] after the checkpoint.
    fn lasting_base_at(&self, checkpoint: Checkpoint, boundary: &Boundary) -> Base {
        Base {
            checkpoint,
            registry: self.registry[..checkpoint.stamp.registry_count as usize].to_vec(),
            epochs: self.epochs[..checkpoint.stamp.epoch_count as usize].to_vec(),
            last_envelopes: boundary.last_envelopes.clone(),
            ..Base::default()
        }
    }

    /// Where the closed segment at `index` begins, or else the open one.
    pub fn lasting_base_before(&self, index: usize) -> Base {
        let segment = self.closed.get(index).map_or(&self.open, |segment| segment);
        self.lasting_base_at(segment.after(), segment.boundary())
    }

    /// The segment that holds what comes after `from`, which must not be before [`Self::start`].
    pub fn segment_after(&self, from: Timestamp) -> &Segment {
        let index = self.closed.partition_point(|segment| segment.through().offset <= from);
        self.closed.get(index).map_or(&self.open, |segment| segment)
    }

    /// Whether the segment's envelopes can be read now. If not, it is [paged in](super::paging).
    pub fn has_whole(&self, segment: &Segment) -> bool {
        if segment.is_cold() {
            self.wanted.borrow_mut().push(segment.after().id.index + 1);
        }
        !segment.is_cold()
    }

    pub fn place(&self, position: Position) -> Placement {
        lineage::place(&self.epochs, &self.head, position)
    }

    pub fn contains(&self, position: Position) -> bool {
        self.place(position) == Placement::OnLog
    }

    pub fn has_premise(&self, premise: Premise) -> bool {
        lineage::has_premise(&self.epochs, &self.head, premise)
    }

    pub fn epochs(&self) -> &[Epoch] {
        &self.epochs
    }

    pub fn abandoned(&self) -> Vec<Abandoned> {
        lineage::abandoned(&self.epochs)
    }

    /// For the change at `offset`, if there is one and all readers know what to do with it. The founding has none,
    /// since its parts would give the key away.
    pub fn attestation_at(&self, offset: Timestamp) -> Option<Attestation> {
        let place = self.registry.binary_search_by_key(&offset, |it| it.position.offset).ok()?;
        let RegistryChange { position, submission } = &self.registry[place];
        (position.epoch != self.epochs.first()?.id && self.protocol().allows(Feature::LiveRules))
            .then(|| Attestation { parts: submission.parts.clone(), mac: self.macs[place] })
    }

    /// The first change to the registry that is later than `after`.
    pub fn registry_change_after(&self, after: Timestamp) -> Option<&RegistryChange> {
        self.registry.get(self.registry.partition_point(|change| change.position.offset <= after))
    }
}
