//! Files the instructions that come through the log. A member speaks only for the parties that
//! it hosts.

use std::hash::BuildHasher;

use base::Bound;
use base::version::Feature;
use ledger::{Controls, Term, TradeKey};
use store::StoreError;
use stream::Delivery;

use super::{Step, Topic};
use crate::core::recovery::retransmit::Question;
use crate::core::trade::look_ahead::Opened;
use crate::legacy::second_roles;
use crate::scheduler::News;
use crate::state::announcements;
use crate::state::schema::{BARRIERS, InstructionKey};
use crate::{Context, CoordinatorSignal, Notice, SideState, overload};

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

    /// A hash of the trade that they are about, if they are of a kind that every trade may bring.
    pub fn hash_of_trade(&self, hasher: &impl BuildHasher) -> Option<u64> {
        let key: &TradeKey = match self.0.first()? {
            Notice::Offer(notice) => return notice.hash_of_trade(hasher),
            Notice::Instruction { instruction, .. }
            | Notice::ControlledInstruction { instruction, .. }
            | Notice::CoordinatedInstruction { instruction, .. } => &instruction.key,
            Notice::Coordination { coordination, .. }
            | Notice::CoordinationUntil { coordination, .. }
            | Notice::BriefCoordination { coordination, .. } => &coordination.key,
            Notice::Contribution(side) => &side.key,
            Notice::Turn { key, .. } => key,
            Notice::Events(it) => match &**it {
                crate::EventNotice::Payment { key, .. } => key,
                _ => return None,
            },
            Notice::Side(record) if matches!(record.state, SideState::Open(_)) => &record.key,
            _ => return None,
        };
        Some(hasher.hash_one(key))
    }
}

/// The case in which a notice files a role that waits.
fn filed_case(notice: &Notice) -> Option<InstructionKey> {
    let (party, key) = match notice {
        Notice::Instruction { instruction: it, term: Term::SettleBy(_), .. }
        | Notice::ControlledInstruction { instruction: it, .. }
        | Notice::CoordinatedInstruction { instruction: it, .. } => (&it.party, &it.key),
        Notice::Coordination { coordination: it, .. }
        | Notice::NettingCoordination { coordination: it, .. }
        | Notice::CoordinationUntil { coordination: it, .. } => (&it.key.submitter, &it.key),
        _ => return None,
    };
    Some((party.clone(), key.clone()))
}

/// A build without that feature cannot read any of a part that has the notice.
fn feature_of(notice: &Notice) -> Option<Feature> {
    Some(match notice {
        Notice::ToSides { word: CoordinatorSignal::TimeLimit(_), .. } => Feature::SharedTimeLimits,
        Notice::Allegement { to, .. }
        | Notice::RevisedAllegement { to, .. }
        | Notice::CutAllegement { to, .. }
            if to.values().flat_map(|it| &it.legs).any(|leg| !leg.sub_accounts.is_empty()) =>
        {
            Feature::LiveRules
        }
        Notice::Offer(notice) if notice.has_particulars() => Feature::LiveRules,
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
        Notice::BriefCoordination { .. }
        | Notice::CoordinationUntil { .. }
        | Notice::Side(_)
        | Notice::Accounts(_)
        | Notice::Events(_)
        | Notice::Recheck { .. } => Feature::LiveRules,
        Notice::Rechecks(_) | Notice::AllListed | Notice::MandatesAgain { .. } => {
            Feature::RevisedRules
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
        // A coordinator's own contribution goes ahead of its instruction, which is then assessed only once.
        let has_both_roles =
            matches!(notices, [Notice::CoordinatedInstruction { .. }, Notice::Contribution(_)]);
        let (first, second) =
            notices.split_at(usize::from(has_both_roles && self.context.is_live()));
        for notice in second.iter().chain(first) {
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
                Notice::Recheck { party, key } if is_own(party) => {
                    self.reconsider(&(party.clone(), key.clone()), now)?;
                }
                Notice::Rechecks(cases) if cases.iter().all(|(party, _)| is_own(party)) => {
                    for case in cases.iter().take(crate::notice::MAX_RECHECKS) {
                        self.reconsider(case, now)?;
                        self.review_offers(now)?;
                    }
                }
                Notice::AllListed if delivery.sender == self.context.me() => self.on_all_listed(),
                Notice::Turn { party, key, release } if is_own(party) => {
                    self.on_turn(&(party.clone(), key.clone()), *release, delivery.timestamp)?;
                }
                Notice::Coordination { coordination, settle_by }
                    if is_own(&coordination.key.submitter) =>
                {
                    self.file_coordination(
                        coordination,
                        Term::SettleBy(*settle_by),
                        Controls::default(),
                        now,
                    )?;
                }
                Notice::NettingCoordination { coordination, settle_by }
                    if is_own(&coordination.key.submitter)
                        && self.context.protocol().allows(Feature::Netting) =>
                {
                    let controls = Controls { netting: true, ..Controls::default() };
                    self.file_coordination(
                        coordination,
                        Term::SettleBy(*settle_by),
                        controls,
                        now,
                    )?;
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
                Notice::BriefCoordination { coordination, expires_at }
                    if is_own(&coordination.key.submitter) =>
                {
                    self.file_coordination(
                        coordination,
                        Term::Once(*expires_at),
                        Controls::default(),
                        now,
                    )?;
                }
                Notice::CoordinationUntil { coordination, term, controls }
                    if is_own(&coordination.key.submitter) =>
                {
                    self.file_coordination(coordination, *term, *controls, now)?;
                }
                Notice::Refusal { party, key, role, is_overloaded, named } if is_own(party) => {
                    let row = ((party.clone(), key.clone()), *role);
                    self.file_refusal(row, *is_overloaded, named, delivery.timestamp)?;
                }
                Notice::Side(record) if speaks_for(&record.from) && record.pays_for_its_rows() => {
                    self.on_side_record(record, delivery)?;
                }
                Notice::CancelledAlone { from, key, term, to } if is_own(from) => {
                    self.cancel_alone(&(from.clone(), key.clone()), *term, to, delivery)?;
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
                Notice::Thaw { party, thawed, holds } if is_own(party) => {
                    self.on_thaw(party, thawed, *holds, now)?;
                }
                Notice::ShowFreeze if delivery.sender == self.context.me() => {
                    self.show_freeze(now)?;
                }
                Notice::Netting(notice) => {
                    self.tell_scheduler(News::Netting(notice.clone(), now, delivery.sender))
                }
                Notice::Accounts(notice) if notices.len() == 1 => {
                    self.on_account_notice(notice, delivery)?
                }
                Notice::Events(notice) => self.on_event_notice(notice, delivery)?,
                Notice::Offer(notice) => self.on_offer_notice(notice, delivery)?,
                other => self.questions.extend(Question::of(other, delivery, self.context)),
            }
        }
        let own = notices.first().filter(|_| delivery.sender == self.context.me());
        let own = own.filter(|it| self.context.is_revised() || second_roles::has_date(it));
        own.and_then(filed_case).map_or(Ok(()), |case| self.retime_filing(&case, now))
    }

    pub(crate) fn pass_barrier(&mut self, nonce: u64) -> Result<(), StoreError> {
        let mut nonces = BARRIERS.get(&self.db, &())?.unwrap_or_default();
        nonces.push_back(nonce);
        nonces.drain(..nonces.len().saturating_sub(REMEMBERED_BARRIERS.get()));
        BARRIERS.put(&mut self.db, &(), &nonces);
        Ok(())
    }
}
