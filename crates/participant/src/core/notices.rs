//! Files the instructions that come through the log. A member speaks only for the parties that
//! it hosts.

use base::Bound;
use base::version::Feature;
use ledger::{Controls, Term, TradeKey};
use store::StoreError;
use stream::Delivery;

use super::{Step, Topic};
use crate::core::instruction::allegements::AllegedTimes;
use crate::core::recovery::retransmit::Question;
use crate::core::trade::look_ahead::Opened;
use crate::state::announcements;
use crate::state::schema::{BARRIERS, Timing};
use crate::{Context, CoordinatorSignal, Notice, overload};

/// An instruction and its contribution, when one node hosts both the side and the coordinator.
pub(super) const MAX_NOTICES: usize = 2;
/// A call whose barrier is forgotten before it looks sends another.
const REMEMBERED_BARRIERS: Bound = Bound::allowance(256, 4);

/// The notices of one envelope that count. Each contribution among them has passed its [check](seal::Contribution::check).
pub struct OpenedNotices(pub Vec<Notice>);

impl OpenedNotices {
    pub fn new(delivery: &Delivery, Context { keyring, directory, .. }: &Context) -> Self {
        let mut notices = Notice::open(delivery, keyring, directory).unwrap_or_default();
        if notices.iter().filter_map(feature_of).any(|it| !keyring.protocol().allows(it)) {
            notices.clear();
        }
        notices.truncate(MAX_NOTICES);
        notices.retain(
            |it| !matches!(it, Notice::Contribution(it) if it.check(keyring, directory).is_err()),
        );
        Self(notices)
    }

    /// The trade that they are about, if they are of a kind that every trade may bring.
    pub fn trade(&self) -> Option<&TradeKey> {
        Some(match self.0.first()? {
            Notice::Instruction { instruction, .. }
            | Notice::ControlledInstruction { instruction, .. }
            | Notice::CoordinatedInstruction { instruction, .. } => &instruction.key,
            Notice::Coordination { coordination, .. } => &coordination.key,
            Notice::Contribution(side) => &side.key,
            Notice::Turn { key, .. }
            | Notice::Allegement { key, .. }
            | Notice::RevisedAllegement { key, .. } => key,
            _ => return None,
        })
    }
}

/// A build without that feature cannot read any of a part that has the notice.
fn feature_of(notice: &Notice) -> Option<Feature> {
    Some(match notice {
        Notice::ToSides { word: CoordinatorSignal::TimeLimit(_), .. } => Feature::SharedTimeLimits,
        Notice::CutAllegement { .. }
        | Notice::DatedExpiry { .. }
        | Notice::CancelledEarlier { .. } => Feature::BusinessDates,
        Notice::Announcement(..) => Feature::Announcements,
        Notice::LostChange { .. } | Notice::MetChange { .. } => Feature::OrderedChanges,
        Notice::CancelledInTime { .. } | Notice::OfferCancelledInTime { .. } => {
            Feature::AgreeingEnds
        }
        Notice::SideCancelled { .. } => Feature::Standing,
        Notice::CoordinationDropped { .. } => Feature::StandingCoordinations,
        Notice::OptIn { .. } | Notice::ToSides { word: CoordinatorSignal::AllOptedIn, .. } => {
            Feature::NettingConsent
        }
        _ => return None,
    })
}

impl Step<'_> {
    pub(super) fn on_notices(&mut self, delivery: &Delivery) -> Result<(), StoreError> {
        if self.adopt()?.is_some() {
            return Ok(());
        }
        let opened = match self.opened.take() {
            Some(Opened::Notices(opened)) => opened,
            _ => OpenedNotices::new(delivery, self.context),
        };
        self.file_notices(&opened.0, delivery)?;
        self.opened = Some(Opened::Notices(opened));
        Ok(())
    }

    pub(super) fn file_notices(
        &mut self,
        notices: &[Notice],
        delivery: &Delivery,
    ) -> Result<(), StoreError> {
        let (now, has_controls) =
            (delivery.timestamp, self.context.protocol().allows(Feature::Controls));
        for notice in notices {
            if !self.context.is_live() && self.replay_notice(notice, delivery)? {
                continue;
            }
            let speaks_for = |party| self.context.directory.is_hosted_by(party, delivery.sender);
            let is_own = |party| speaks_for(party) && self.context.hosts(party);
            match notice {
                Notice::Instruction { instruction, term, release }
                    if is_own(&instruction.party) =>
                {
                    self.file_instruction(instruction, *term, Controls::default(), *release, now)?;
                }
                Notice::ControlledInstruction { instruction, term, controls, release }
                    if is_own(&instruction.party) && has_controls =>
                {
                    self.file_instruction(instruction, *term, *controls, *release, now)?;
                }
                Notice::Amendment { party, key, amendment, barrier } if is_own(party) => {
                    self.on_amendment_notice(
                        &(party.clone(), key.clone()),
                        amendment,
                        *barrier,
                        now,
                    )?;
                }
                Notice::RevisedAllegement { from, key, settle_by, timing, to }
                | Notice::CutAllegement { from, key, settle_by, timing, to, .. }
                    if speaks_for(from) && has_controls =>
                {
                    let timing = Some(Timing { as_of: timing.as_of.min(now), ..*timing });
                    let given = match notice {
                        Notice::CutAllegement { given, .. } => Some(*given),
                        _ => None,
                    };
                    let times = AllegedTimes { term: Term::SettleBy(*settle_by), timing, given };
                    self.on_allegement(from, key, times, to, delivery)?;
                }
                Notice::Turn { party, key, release } if is_own(party) => {
                    self.on_turn(&(party.clone(), key.clone()), *release, delivery.timestamp)?;
                }
                Notice::Coordination { coordination, settle_by }
                    if is_own(&coordination.key.submitter) =>
                {
                    self.file_coordination(coordination, *settle_by, false, now)?;
                }
                Notice::NettingCoordination { coordination, settle_by }
                    if is_own(&coordination.key.submitter)
                        && self.context.protocol().allows(Feature::Netting) =>
                {
                    self.file_coordination(coordination, *settle_by, true, now)?;
                }
                Notice::CoordinatedInstruction {
                    instruction,
                    settle_by,
                    controls,
                    release,
                    rider,
                } if is_own(&instruction.party)
                    && instruction.party == instruction.key.submitter
                    && self.context.protocol().allows(Feature::CoordinatedInstructions) =>
                {
                    self.file_both_roles(
                        instruction,
                        rider,
                        *settle_by,
                        (*controls, *release),
                        now,
                    )?;
                }
                Notice::CoordinationHeld { key, until } if is_own(&key.submitter) => {
                    self.on_coordination_held(key, *until, delivery.timestamp)?;
                }
                Notice::CoordinationDropped { key, held } if is_own(&key.submitter) => {
                    self.on_coordination_dropped(key, *held)?;
                }
                Notice::Refusal { party, key, role, is_overloaded, named } if is_own(party) => {
                    let row = ((party.clone(), key.clone()), *role);
                    self.file_refusal(row, *is_overloaded, named, delivery.timestamp)?;
                }
                Notice::Allegement { from, key, term, to } if speaks_for(from) => {
                    let times = AllegedTimes { term: *term, timing: None, given: None };
                    self.on_allegement(from, key, times, to, delivery)?;
                }
                Notice::OptIn { from, key } if speaks_for(from) => {
                    self.on_opt_in(from, key, now)?
                }
                Notice::Cancellation { from, key, term, to } if speaks_for(from) => {
                    self.on_cancellation(from, key, *term, to, delivery)?;
                }
                Notice::Expiry { from, key, to } if speaks_for(from) && self.shares_expiry() => {
                    self.on_expiry_notice(from, key, to, delivery.timestamp)?;
                }
                Notice::DatedExpiry { from, key, to, deadline } if speaks_for(from) => {
                    self.note_told_deadline(&(to.clone(), key.clone()), from, *deadline, now)?;
                    self.on_expiry_notice(from, key, to, now)?;
                }
                Notice::CancelledAlone { from, key, term, to } if is_own(from) => {
                    self.on_cancellation(from, key, *term, to, delivery)?;
                    self.owe_cancellation(&(from.clone(), key.clone()), *term, to);
                }
                Notice::RevokedAlone { grantor, revoke, tag } if is_own(grantor) => {
                    self.revoke_alone(grantor, revoke, tag, delivery.timestamp)?;
                }
                Notice::Told { member, from, key } if is_own(from) => {
                    self.on_told(*member, (from.clone(), key.clone()));
                }
                Notice::Contribution(side)
                    if speaks_for(&side.party) && self.context.hosts(&side.key.submitter) =>
                {
                    self.file_contribution(side, delivery.sender, delivery.timestamp)?;
                }
                Notice::ToSides { key, to, word } if speaks_for(&key.submitter) => {
                    self.on_word(key, to, *word, delivery.timestamp)?;
                }
                Notice::Overload { reports, seen_at } if delivery.sender == self.context.me() => {
                    overload::note(
                        &mut self.db,
                        delivery.sender,
                        reports,
                        *seen_at,
                        delivery.timestamp,
                    )?;
                }
                // One about the future would wait in the reconciler's queue, and hold up the rest.
                Notice::Statement(statement) if statement.at < delivery.timestamp => {
                    self.effects.statements.push((delivery.sender, statement.clone()));
                }
                Notice::Barrier { nonce, key } if delivery.sender == self.context.me() => {
                    self.pass_barrier(*nonce)?;
                    self.effects.touched.push(key.clone().map_or(Topic::Barrier, Topic::Trade));
                }
                Notice::Announcement(party, announcement) if is_own(party) => {
                    announcements::add(&mut self.db, party, *announcement.clone(), now)?;
                    self.effects.touched.push(Topic::Barrier);
                }
                Notice::Closure { party, key } if is_own(party) => {
                    self.file_closure(&(party.clone(), key.clone()), now)?;
                }
                Notice::MetChange { subject, nonce } if delivery.sender == self.context.me() => {
                    subject.note_nonce(&mut self.db, *nonce);
                }
                Notice::SideCancelled { key, term, to } if speaks_for(&key.submitter) => {
                    self.on_side_cancelled(key, *term, to, (delivery.sender, now))?;
                }
                Notice::Netting(notice) => {
                    self.instructions.scheduler.netting.on_notice(notice, delivery, self.context)
                }
                Notice::Offer(notice) => self.on_offer_notice(notice, delivery)?,
                other => self.questions.extend(Question::of(other, delivery, self.context)),
            }
        }
        Ok(())
    }

    pub(crate) fn pass_barrier(&mut self, nonce: u64) -> Result<(), StoreError> {
        let mut nonces = BARRIERS.get(&self.db, &())?.unwrap_or_default();
        nonces.push_back(nonce);
        nonces.drain(..nonces.len().saturating_sub(REMEMBERED_BARRIERS.get()));
        BARRIERS.put(&mut self.db, &(), &nonces);
        Ok(())
    }
}
