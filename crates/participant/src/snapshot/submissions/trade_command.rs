//! The three ways in. Each makes an [`TradeCommand`], which [`LedgerSnapshot::advance`] takes to its outcome.
//!
//! A trade command is safe to repeat, on any replica and after any crash. It sends only while the node has
//! not met the id (`dedup.rs`), and under a tag that lets the sequencer drop a rival which is
//! still on its way. What it sends is made in `request.rs` or `notices.rs`.

use std::collections::BTreeSet;
use std::time::Duration;

use envelope::Seed;
use ledger::{
    Code, Controls, Coordination, Instruction, InstructionState, Offset, Party, Problem, Term,
    Trade, TradeKey, TradeState, TradeStatus, Until,
};
use rand::CryptoRng;
use seal::{Authority, CommandHash, Draft, Opened, Sealed};
use stream::{AdmissionError, MemberId, Submission, Work};

use crate::matching::MatchState;
use crate::snapshot::submissions::admission;
use crate::snapshot::submissions::dedup::DedupStatus;
use crate::snapshot::submissions::request::{stale, unsound};
use crate::snapshot::{Answer, LedgerSnapshot};
use crate::state::schema::{
    CONTRIBUTORS, INSTRUCTION_RECORDS, InstructionKey, OfferLink, REFUSALS, Role, TRADES,
};
use crate::{Notice, Rider, overload};

/// The longest time to retry for a coordination that a backlog turns away.
const AFTER_A_BACKLOG: Duration = Duration::from_millis(1500);

/// A client's call that is not over until something has come back from the log.
pub struct TradeCommand {
    key: TradeKey,
    expires_at: Offset,
    /// The caller named no time, so the node chose the expiry.
    pub(crate) has_default_expiry: bool,
    task: Task,
    /// Until the node has read past this, what the trade command last sent may yet be sequenced.
    sent_until: Option<Offset>,
    /// The coordination that an instruction takes along if it can.
    rider: Option<Box<Rider>>,
    /// What it last made for the log had the rider.
    has_carried: bool,
    /// The last snapshot had it open in the log, and a coordination with it.
    is_coordinated: bool,
    /// What it last made for the log was a coordination's only attempt.
    has_attempted: bool,
    /// The caller wants a refusal to hold for any later time too.
    pub(crate) closes_if_refused: bool,
    /// The caller wants the outcome without its legs and contracts.
    pub(crate) is_brief: bool,
}

enum Task {
    Submit {
        request: Submission,
        terms: CommandHash,
        edition: u64,
        key_ids: seal::KeyIds,
        /// The log has been resumed since its client read the directory.
        may_be_renumbered: bool,
        /// If the node has sealed it, and so can again: the trade, and whether it is funded net.
        plain: Option<(Trade, bool)>,
    },
    Instruct(Instruction, Term, Controls),
    /// It is filed, and either replica makes its attempts, in `follow_up.rs`. One that is to fail at once saves
    /// that message if its sides are all there, and sends its one attempt itself. Its controls are only `netting` and `until`.
    Coordinate(Coordination, Term, Controls),
}

pub struct Progress {
    pub status: TradeStatus,
    /// For admission control, and then the sequencer.
    pub send: Option<(Submission, Work)>,
    /// The hosts of the sides for which that would wait, if it is to fail at once. If one is silent, it is in vain.
    pub awaited: Vec<MemberId>,
    /// Whether the log has what the call handed in.
    pub is_sequenced: bool,
}

impl TradeCommand {
    /// Or the settle-by time.
    pub fn expires_at(&self) -> Offset {
        self.expires_at
    }

    /// Returns a coordination in the form that its coordinator's instruction can [carry](Self::carry).
    pub fn as_rider(&self) -> Option<Rider> {
        let Task::Coordinate(it, Term::SettleBy(_), controls) = &self.task else { return None };
        (controls.until == Until::Offset)
            .then(|| Rider { sides: it.sides.clone(), netting: controls.netting })
    }

    /// Has a coordinator's own instruction take a coordination to the log, under its own id and settle-by time.
    /// The coordination's call must still be made, since the instruction may lose to a rival or leave it behind.
    pub fn carry(&mut self, rider: Rider) {
        let waits = matches!(self.task, Task::Instruct(_, Term::SettleBy(_), it) if it.until.date().is_none());
        self.rider = (waits && self.is_of_the_coordinator()).then(|| rider.into());
    }

    pub(crate) fn has_sent_rider(&self) -> bool {
        self.has_carried && self.was_sent()
    }

    /// Whether it has sent its rider, and has since found a coordination open in the log. That may be a rival's.
    pub(crate) fn has_filed_rider(&self) -> bool {
        self.has_sent_rider() && self.is_coordinated
    }

    pub(crate) fn key(&self) -> &TradeKey {
        &self.key
    }

    /// Whether it is an instruction or a coordination, whose time the core keeps once it is in the log.
    pub(crate) fn is_of_instructions(&self) -> bool {
        !matches!(self.task, Task::Submit { .. })
    }

    fn controls(&self) -> Controls {
        match self.task {
            Task::Submit { .. } => Controls::default(),
            Task::Instruct(.., controls) | Task::Coordinate(.., controls) => controls,
        }
    }

    /// Who hands it in, under which id, and as what.
    fn role(&self) -> (InstructionKey, Role) {
        let (party, role) = match &self.task {
            Task::Instruct(side, ..) => (&side.party, Role::Side),
            Task::Submit { .. } | Task::Coordinate(..) => (&self.key.submitter, Role::Submitter),
        };
        ((party.clone(), self.key.clone()), role)
    }

    /// The parties whose instructions may be waiting for it.
    fn named(&self) -> Vec<&Party> {
        match &self.task {
            Task::Instruct(side, ..) => {
                let further = side.sides.iter().filter(|_| side.party == self.key.submitter);
                let named = side.counterparties().into_iter().chain([&self.key.submitter]);
                named.chain(further.flat_map(|it| &it.parties)).collect()
            }
            Task::Coordinate(it, ..) => it.sides.iter().collect(),
            Task::Submit { .. } => Vec::new(),
        }
    }

    /// Whether it is a coordination, or its coordinator's own instruction.
    fn is_of_the_coordinator(&self) -> bool {
        match &self.task {
            Task::Submit { .. } => false,
            Task::Instruct(side, ..) => side.party == self.key.submitter,
            Task::Coordinate(..) => true,
        }
    }

    /// Whether what it last sent has gone out, for all that the node knows.
    pub(crate) fn was_sent(&self) -> bool {
        self.sent_until.is_some()
    }

    fn is_on_its_way(&self, now: Offset) -> bool {
        self.sent_until.is_some_and(|until| now < until)
    }

    pub(crate) fn was_not_sent(&mut self) {
        self.sent_until = None;
    }

    fn new(key: &TradeKey, expires_at: Offset, task: Task) -> Self {
        Self {
            key: key.clone(),
            expires_at,
            has_default_expiry: false,
            task,
            sent_until: None,
            rider: None,
            has_carried: false,
            is_coordinated: false,
            has_attempted: false,
            closes_if_refused: false,
            is_brief: false,
        }
    }
}

impl LedgerSnapshot<'_> {
    /// The node seals, and so takes only a trade of which it may see every leg.
    pub fn submit(
        &self,
        trade: &Trade,
        expires_at: Offset,
        rng: &mut impl CryptoRng,
    ) -> Answer<TradeCommand> {
        self.submit_with(trade, expires_at, false, rng)
    }

    pub fn submit_with(
        &self,
        trade: &Trade,
        expires_at: Offset,
        net_funding: bool,
        rng: &mut impl CryptoRng,
    ) -> Answer<TradeCommand> {
        self.check_hosts(&trade.key.submitter)?;
        trade.check()?;
        let directory = &self.context.directory;
        for (number, leg) in (1..).zip(&trade.legs) {
            if !directory.confirmers(leg)?.contains(&self.context.me()) {
                let what = format!("Leg {number} concerns no party that this node hosts");
                return Err(Problem::new(Code::ForeignLeg, what).into());
            }
        }
        // No leg is hidden from this node, so the sealing key goes unused.
        let mut draft = Draft::of_trade(trade, expires_at, directory, &Seed::random(rng), rng)?;
        if net_funding {
            draft.fund_net(self.context.protocol())?;
        }
        let mut command = self.submit_sealed(&trade.key.submitter, self.encrypt(&draft, rng)?)?;
        if let Task::Submit { plain, .. } = &mut command.task {
            *plain = Some((trade.clone(), net_funding));
        }
        Ok(command)
    }

    /// The node opens only its own view, and vouches for the root if the header names `submitter`.
    pub fn submit_sealed(&self, submitter: &Party, sealed: Sealed) -> Answer<TradeCommand> {
        self.check_hosts(submitter)?;
        let (edition, key_ids) = (sealed.edition, sealed.key_ids.clone());
        let is_current = sealed.is_current(self.context.keyring.roster(), &self.context.directory);
        let may_be_renumbered = sealed.resumptions.is_some_and(|it| it != self.context.numbering());
        let vouched = self.vouch(sealed).map_err(|it| if is_current { it } else { stale() });
        let (request, Opened { header, terms, legs, .. }) = vouched?;
        if header.key.submitter != *submitter {
            let what = "The sealed trade names another submitter";
            return Err(Problem::new(Code::PermissionDenied, what).into());
        }
        self.check_accounts(submitter, legs.iter().map(|(_, leg)| leg))?;
        let terms =
            terms.filter(|_| header.authority == Authority::Mandates).ok_or_else(unsound)?;
        Ok(TradeCommand::new(
            &header.key,
            header.expires_at,
            Task::Submit { request, terms, edition, key_ids, may_be_renumbered, plain: None },
        ))
    }

    pub fn instruct(
        &self,
        instruction: Instruction,
        term: impl Into<Term>,
    ) -> Answer<TradeCommand> {
        self.instruct_with(instruction, term.into(), Controls::default())
    }

    pub fn instruct_with(
        &self,
        instruction: Instruction,
        term: Term,
        controls: Controls,
    ) -> Answer<TradeCommand> {
        self.check_hosts(&instruction.party)?;
        instruction.check()?;
        self.check_issues(&instruction)?;
        if !controls.is_default() {
            controls.check(term)?;
        }
        self.context.directory.host(&instruction.key.submitter)?;
        for leg in &instruction.legs {
            self.context.directory.confirmers(leg)?;
        }
        self.check_accounts(&instruction.party, &instruction.legs)?;
        for side in instruction.sides.iter().flat_map(|sides| &sides.parties) {
            self.context.directory.host(side)?;
        }
        Ok(TradeCommand::new(
            &instruction.key.clone(),
            term.end(),
            Task::Instruct(instruction, term, controls),
        ))
    }

    pub fn coordinate(
        &self,
        coordination: Coordination,
        term: impl Into<Term>,
    ) -> Answer<TradeCommand> {
        self.coordinate_with(coordination, term.into(), false)
    }

    pub fn coordinate_with(
        &self,
        coordination: Coordination,
        term: Term,
        netting: bool,
    ) -> Answer<TradeCommand> {
        self.coordinate_under(coordination, term, Controls { netting, ..Controls::default() })
    }

    /// With the `netting` and the `until` of these controls.
    pub fn coordinate_under(
        &self,
        coordination: Coordination,
        term: Term,
        Controls { netting, until, .. }: Controls,
    ) -> Answer<TradeCommand> {
        self.check_hosts(&coordination.key.submitter)?;
        coordination.check()?;
        let controls = Controls { netting, until, ..Controls::default() };
        if !controls.is_default() {
            controls.check(term)?;
        }
        for side in &coordination.sides {
            self.context.directory.host(side)?;
        }
        Ok(TradeCommand::new(
            &coordination.key.clone(),
            term.end(),
            Task::Coordinate(coordination, term, controls),
        ))
    }

    /// Call this at first, whenever the trade command's trade has been touched, and now and then as time
    /// passes, until the status is final.
    pub fn advance(
        &self,
        trade_command: &mut TradeCommand,
        rng: &mut impl CryptoRng,
    ) -> Answer<Progress> {
        if let Task::Instruct(_, term, controls) | Task::Coordinate(_, term, controls) =
            &mut trade_command.task
        {
            (*term, *controls) = self.resolved(*term, *controls);
            trade_command.expires_at = term.end();
        }
        trade_command.is_coordinated = false;
        let this = Self { is_brief: trade_command.is_brief, ..*self };
        let is_on_its_way = trade_command.is_on_its_way(self.offset);
        // A request decides its id even if a rival coordination is sequenced first, so only its outcome can answer the call.
        let awaits_attempt = trade_command.has_attempted
            && trade_command.was_sent()
            && (is_on_its_way || TRADES.get(self.db, &trade_command.key)?.is_some());
        let row @ (case, _) = &trade_command.role();
        let life = match trade_command.is_of_instructions() {
            true => INSTRUCTION_RECORDS.get(self.db, case)?,
            false => None,
        };
        let on_file = (case, life.as_ref());
        let standing = match &trade_command.task {
            Task::Submit { terms, .. } => {
                this.standing_of_request(&trade_command.key, *terms, Authority::Mandates)?
            }
            Task::Coordinate(it, Term::Once(_), _) => {
                this.standing_of_brief_coordination(on_file, it, awaits_attempt)?
            }
            Task::Coordinate(it, Term::SettleBy(_), controls) => {
                this.standing_of_coordination(on_file, it, controls.netting)?
            }
            Task::Instruct(it, term, controls) => {
                this.standing_of_instruction(on_file, it, *term, *controls)?
            }
        };
        let waits = matches!(trade_command.task, Task::Coordinate(_, Term::SettleBy(_), _))
            && !trade_command.closes_if_refused;
        let standing = match standing {
            DedupStatus::Absent => self.standing_by_refusals(row, waits)?,
            found => found,
        };
        let progress = |state, send, is_sequenced| {
            let status = TradeStatus { offset: self.offset, state, in_flight: None };
            Ok(Progress { status, send, awaited: Vec::new(), is_sequenced })
        };
        match standing {
            DedupStatus::Sequenced(state) => {
                if !state.is_final()
                    && trade_command.is_of_instructions()
                    && !trade_command.has_default_expiry
                    && !awaits_attempt
                {
                    let given = (trade_command.controls().until, trade_command.expires_at);
                    self.check_deadline(row, life.as_ref(), given)?;
                }
                if !state.is_final()
                    && let Some(thaw) = self.thaw_for(trade_command)?
                {
                    let send = Some(thaw).filter(|_| !is_on_its_way);
                    send.iter().for_each(|it| trade_command.sent_until = Some(it.expires_at));
                    let work = admission::work_of_notice(
                        &trade_command.key,
                        Term::SettleBy(trade_command.expires_at),
                    );
                    return progress(state, send.map(|it| (it, work)), false);
                }
                trade_command.is_coordinated =
                    !state.is_final() && life.is_some_and(|it| it.coordinates.is_some());
                return progress(state, None, true);
            }
            // An error would say that the send did not go out.
            DedupStatus::Barred(problem) if !is_on_its_way => return Err(problem.into()),
            DedupStatus::Barred(_) | DedupStatus::Absent => {}
        }
        if ledger::PaymentId::is(&trade_command.key.id) {
            let what = "An id with `event-` and 24 hexadecimal digits is kept for events, so choose another";
            return Err(Problem::new(Code::InvalidRequest, what).into());
        }
        if OfferLink::is_reserved(&trade_command.key.id) {
            let what = "An id with `offer-` and 24 hexadecimal digits is kept for offers, so choose another";
            return Err(Problem::new(Code::InvalidRequest, what).into());
        }
        if !is_on_its_way {
            self.check_new_times(&trade_command.controls(), trade_command.expires_at)?;
        }
        if self.offset >= trade_command.expires_at && !is_on_its_way {
            if trade_command.is_of_the_coordinator()
                && self.awaits_other_role(&trade_command.key)?
            {
                return progress(TradeState::Pending, None, false);
            }
            return progress(
                overload::missed(self.db, self.context.me(), trade_command.expires_at)?,
                None,
                false,
            );
        }
        if is_on_its_way {
            return progress(TradeState::Pending, None, false);
        }
        if let Task::Submit { request, edition, key_ids, plain: Some((trade, is_net)), .. } =
            &trade_command.task
            && self.check_keys_are_current(request, *edition, key_ids).is_err()
        {
            trade_command.task =
                self.submit_with(trade, trade_command.expires_at, *is_net, rng)?.task;
        }
        let mut awaited = Vec::new();
        let (mut submission, work) = match &trade_command.task {
            Task::Submit { may_be_renumbered: true, .. } => return Err(stale().into()),
            Task::Submit { request, edition, key_ids, .. } => {
                self.check_keys_are_current(request, *edition, key_ids)?;
                (request.clone(), Work::New)
            }
            Task::Instruct(it, term, controls) => {
                let rider = trade_command.rider.as_deref().cloned();
                // One of two sides has all legs. So it has met every pace that its attempt will, and others' are no matter.
                let rider = rider.filter(|it| {
                    it.sides.len() == 2 || self.check_backlog(term.end(), rng).is_ok()
                });
                trade_command.has_carried = rider.is_some();
                let notice = self.instruction_notice(it, *term, *controls, rider, rng)?;
                (notice, admission::work_of_notice(&it.key, *term))
            }
            &Task::Coordinate(ref it, term, controls) => match self.only_attempt(it, term, rng)? {
                Some(request) => (request, Work::Prepared),
                None => {
                    self.check_backlog(term.end(), rng)?;
                    if !term.retries() {
                        awaited = self.awaited_hosts(it)?;
                    }
                    let notice = self.coordination_notice(it, term, controls)?;
                    (notice, admission::work_of_notice(&it.key, term))
                }
            },
        };
        submission.expires_at = self.send_by(submission.expires_at);
        trade_command.sent_until = Some(submission.expires_at);
        trade_command.has_attempted = matches!(work, Work::Prepared);
        progress(TradeState::Pending, Some((submission, work)), false)
            .map(|progress| Progress { awaited, ..progress })
    }

    /// The request of a coordination that is to fail at once, unless it must wait for a side or correct another.
    fn only_attempt(
        &self,
        it: &Coordination,
        term: Term,
        rng: &mut impl CryptoRng,
    ) -> Answer<Option<Submission>> {
        let own = || INSTRUCTION_RECORDS.get(self.db, &(it.key.submitter.clone(), it.key.clone()));
        if term.retries() || own()?.is_some_and(|life| life.coordinates.is_some()) {
            return Ok(None);
        }
        self.assemble(it, term, None, rng)
    }

    /// Rivals have other tags, since the core takes the first unless a later one corrects it.
    fn coordination_notice(
        &self,
        it: &Coordination,
        term: Term,
        controls: Controls,
    ) -> Answer<Submission> {
        let coordination = it.clone();
        let notice = match term {
            _ if controls.until != Until::Offset => {
                Notice::CoordinationUntil { coordination, term, controls }
            }
            Term::Once(expires_at) => Notice::BriefCoordination { coordination, expires_at },
            Term::SettleBy(settle_by) if controls.netting => {
                Notice::NettingCoordination { coordination, settle_by }
            }
            Term::SettleBy(settle_by) => Notice::Coordination { coordination, settle_by },
        };
        Ok(self.note_to_self(notice, &("coordination", it), term.end())?)
    }

    /// For a repeat of what stands.
    fn thaw_for(&self, trade_command: &TradeCommand) -> Answer<Option<Submission>> {
        if !trade_command.is_of_instructions()
            || !crate::freeze::is_in_force(self.db, self.context)?
        {
            return Ok(None);
        }
        let holds = matches!(trade_command.task, Task::Instruct(_, _, it) if it.is_held);
        self.thaw_of_instruction(&trade_command.role(), holds)
    }

    /// A new coordination would join the queue of attempts, and must have time to spare at the end of that.
    pub(crate) fn check_backlog(
        &self,
        settle_by: Offset,
        rng: &mut impl CryptoRng,
    ) -> Result<(), Problem> {
        if self.context.backlog > settle_by.since(self.offset) / 8 {
            return Err(admission::refusal(AdmissionError::Overloaded(AFTER_A_BACKLOG), rng));
        }
        Ok(())
    }

    /// For a trade command whose id the log has closed.
    pub(crate) fn ruled_out(&self) -> Progress {
        let status =
            TradeStatus { offset: self.offset, state: TradeState::Refused, in_flight: None };
        Progress { status, send: None, awaited: Vec::new(), is_sequenced: true }
    }

    /// Whether it is a coordination that its coordinator's own expiry or cancellation has ruled out, and names a
    /// side of which the core does not know. Only its [refusal](Self::refusal) can tell that side that the id is closed.
    pub(crate) fn has_untold_sides(&self, trade_command: &TradeCommand) -> Answer<bool> {
        let Task::Coordinate(coordination, ..) = &trade_command.task else { return Ok(false) };
        let row @ (case, _) = &trade_command.role();
        let life = INSTRUCTION_RECORDS.get(self.db, case)?;
        let Some(life) = life.filter(|it| it.coordinates.is_none()) else { return Ok(false) };
        let own = MatchState::own_part(self.db, case, life)?;
        let needed = own.needed(self.context);
        Ok(coordination.sides.iter().any(|it| !needed.contains(it))
            && REFUSALS.get(self.db, row)?.is_none()
            && !TRADES.get(self.db, &case.1)?.is_some_and(|it| it.is_conclusive()))
    }

    /// The notice that closes the trade command's id. Ask for it only at a ledger snapshot that has just found the trade command
    /// absent and out of time: a rival is then either sequenced first, or never. A cancellation that still
    /// stands goes with it, to the sides that a coordination names.
    pub(crate) fn refusal(
        &self,
        trade_command: &TradeCommand,
        is_overloaded: bool,
    ) -> Answer<Submission> {
        let ((party, key), role) = trade_command.role();
        let once = Some(match role {
            Role::Side => self.instruction_tag(&party, &key),
            Role::Submitter => self.request_tag(&key),
        });
        let named = trade_command.named().into_iter().filter(|it| **it != party).cloned();
        let (mut named, mut cancellation) = (BTreeSet::from_iter(named), None);
        if let Task::Coordinate(_, given, _) = trade_command.task
            && let Some(life) = INSTRUCTION_RECORDS.get(self.db, &(party.clone(), key.clone()))?
            && life.state == InstructionState::Cancelled
            && let term = if life.is_closure() { given } else { life.term }
            && self.offset < term.end()
        {
            // A closure's own time is over at once, and must not count as an expiry before the coordination's.
            let to = if life.is_closure() { std::mem::take(&mut named) } else { named.clone() };
            let (from, key) = (party.clone(), key.clone());
            cancellation = Some(Notice::CancelledAlone { from, key, term, to });
        }
        let refusal = Notice::Refusal { party, key, role, is_overloaded, named };
        let notices = [refusal].into_iter().chain(cancellation).map(|it| (self.context.me(), it));
        Ok(Submission { once, ..self.notices(notices, &(), Offset::MAX)? })
    }

    fn awaited_hosts(&self, coordination: &Coordination) -> Answer<Vec<MemberId>> {
        let contributors = CONTRIBUTORS.get(self.db, &coordination.key)?.unwrap_or_default();
        let missing = coordination.sides.iter().filter(|side| !contributors.contains_key(side));
        Ok(missing.map(|side| self.context.directory.host(side)).collect::<Result<_, _>>()?)
    }
}
