//! A node that lacks something which the log has further on stops applying batches, and only searches them.
//!
//! **Invariant:** while it searches, its position and its rows stay as they are. It then reads the same batches
//! again, and the ordinary step sees nothing of the search but its [`Findings`].

use std::collections::BTreeMap;

use ledger::Offset;
use seal::Excerpt;
use store::{Read, StoreError};
use stream::{Batch, Submission};

use super::key_claims::{FateSearch, filed_fates};
use super::missing_legs::LegRecovery;
use super::retransmit::Question;
use super::waivers::GivenUp;
use crate::CommitOffsets;
use crate::core::{Effects, Fault, Participant};
use crate::state::schema::{KeyFate, read_roster};

pub enum Mode {
    Applying,
    /// For those of a commit that the node did not approve. This is also called a *hold*.
    SeekingLegs(Box<LegRecovery>),
    /// Whether keys that governance has given the member count.
    SeekingKeyFate(Box<FateSearch>),
}

#[derive(Default)]
pub struct Findings {
    /// What holds have found, by the offset of the commit, until that has been applied.
    pub recovered: BTreeMap<Offset, Vec<Excerpt>>,
    pub given_up: Vec<GivenUp>,
    /// What searches have found since the store was opened, and the provisional fates that it had then.
    pub key_fates: Vec<KeyFate>,
    /// One of those on file may have been decided in abandoned history.
    pub doubts_key_fates: bool,
}

impl Mode {
    fn hold(&self) -> Option<&LegRecovery> {
        if let Self::SeekingLegs(hold) = self { Some(hold) } else { None }
    }

    pub fn hold_mut(&mut self) -> Option<&mut LegRecovery> {
        if let Self::SeekingLegs(hold) = self { Some(hold) } else { None }
    }
}

impl Findings {
    pub fn load(db: &dyn Read, position: Offset) -> Result<Self, StoreError> {
        let mut key_fates = filed_fates(db)?;
        key_fates.retain(|it| position < it.decided_at);
        Ok(Self { key_fates, ..Self::default() })
    }

    pub fn forget_through(&mut self, applied: Offset) {
        self.recovered.retain(|committed_at, _| *committed_at > applied);
        self.given_up.retain(|it| it.through > applied);
    }
}

impl Participant {
    /// The commit whose legs the node is waiting for. It stays just short of that, and is not caught up.
    pub fn missing_legs(&self) -> Option<CommitOffsets> {
        self.mode.hold().map(|hold| hold.gap.offsets())
    }

    /// Whether it only searches the batches that it is given, and keeps its position.
    pub fn is_reading_ahead(&self) -> bool {
        !matches!(self.mode, Mode::Applying)
    }

    /// While it waits for legs: the latest of its requests that the log has decided. A waiver of that
    /// one covers every commit that the node has yet to apply.
    pub fn last_request_ahead(&self) -> Option<Offset> {
        self.mode.hold().map(|hold| hold.survey.last_request)
    }

    /// While it waits for legs that governance has waived: the names of the members that have yet to give
    /// theirs, or to say that they have none.
    pub fn awaited_under_waiver(&self) -> Vec<String> {
        let Some(hold) = self.mode.hold() else { return Vec::new() };
        let members = &hold.context.keyring.roster().members;
        hold.awaited().iter().map(|it| members[it].name.clone()).collect()
    }

    /// `None` unless the batch has been spent on that search.
    pub(in crate::core) fn seek_key_fate(
        &mut self,
        batch: &Batch,
    ) -> Result<Option<Effects>, Fault> {
        if !self.is_reading_ahead()
            && let Some(search) = self.key_fate_to_seek(batch)?
        {
            self.mode = Mode::SeekingKeyFate(search.into());
        }
        let Mode::SeekingKeyFate(search) = &mut self.mode else { return Ok(None) };
        let (keyring, mut effects) = (&self.context.keyring, Effects::default());
        match search.read_ahead(batch, keyring.me(), &self.governance)? {
            Some(fate) => {
                self.findings.key_fates.retain(|it| it.keys != fate.keys);
                self.findings.key_fates.push(fate);
                (self.mode, self.head, effects.rewinds) = (Mode::Applying, None, true);
            }
            None => effects.notices.extend(self.head.and_then(|head| search.claim(head, keyring))),
        }
        Ok(Some(effects))
    }

    fn key_fate_to_seek(&mut self, batch: &Batch) -> Result<Option<FateSearch>, Fault> {
        let (keyring, governance) = (&self.context.keyring, &self.governance);
        let (known, read) = (&mut self.findings.key_fates, self.position.offset);
        // Until the member is admitted, only the store follows the roster.
        let stored = match keyring.roster().members.contains_key(&keyring.me()) {
            true => None,
            false => read_roster(&*self.state.snapshot())?,
        };
        let roster = stored.as_ref().unwrap_or(keyring.roster());
        let mut search = None;
        if self.findings.doubts_key_fates {
            search = FateSearch::needed_again(&*self.state.snapshot(), &self.context, known, read)?;
            self.findings.doubts_key_fates = search.is_some();
        }
        if search.is_none() {
            let me = (keyring.me(), roster);
            search = FateSearch::confirm(known, batch, (read, self.head), me, governance)?;
        }
        if search.is_none() {
            search = FateSearch::needed_for(batch, (keyring, roster), governance, known)?;
        }
        Ok(search)
    }

    /// Forgets what the unfinished step has done in memory.
    pub(in crate::core) fn hold(&mut self, hold: LegRecovery) -> Result<(), Fault> {
        let (me, keys) = (self.context.me(), self.context.keyring.keychain().clone());
        let fresh = Self::load(me, keys, self.governance, self.state.clone())?;
        let old = std::mem::replace(self, fresh);
        (self.head, self.pruning) = (old.head, old.pruning);
        self.mode = Mode::SeekingLegs(hold.into());
        self.findings = Findings { doubts_key_fates: false, ..old.findings };
        self.retransmitter = old.retransmitter;
        (self.context.abandoned, self.context.replica) =
            (old.context.abandoned, old.context.replica);
        Ok(())
    }

    /// Searches the batch for the legs that the node lacks, if any, and answers those who lack some themselves.
    pub(in crate::core) fn seek_and_share_legs(
        &mut self,
        batch: &Batch,
        mut questions: Vec<Question>,
        effects: &mut Effects,
    ) -> Result<(), Fault> {
        if let Some(hold) = self.mode.hold_mut() {
            hold.read_ahead(batch, &self.governance, &mut questions)?;
        }
        for question in questions {
            effects.notices.extend(self.answer(question, batch.through.offset)?);
        }
        self.mode.hold().map_or(&self.context, |hold| &hold.context).check_directory()?;
        if self.mode.hold().is_some_and(LegRecovery::is_over)
            && let Mode::SeekingLegs(hold) = std::mem::replace(&mut self.mode, Mode::Applying)
        {
            let LegRecovery { gap, survey, context, .. } = *hold;
            self.findings.given_up.extend(survey.into_given_up(context.directory.size()));
            self.findings.recovered.insert(gap.committed_at, gap.found);
            (self.head, effects.rewinds) = (None, true);
        }
        if let Some((hold, head)) = self.mode.hold_mut().zip(self.head) {
            effects.notices.extend(hold.ask(head));
        }
        Ok(())
    }

    fn answer(
        &mut self,
        question: Question,
        now: Offset,
    ) -> Result<Option<Submission>, StoreError> {
        let now = now.max(self.head.unwrap_or_default());
        match self.mode.hold() {
            Some(LegRecovery { gap, db, context, .. }) => {
                self.retransmitter.answer(question, db, Some(gap), context, now)
            }
            None => {
                let db = self.state.snapshot();
                self.retransmitter.answer(question, &*db, None, &self.context, now)
            }
        }
    }
}
