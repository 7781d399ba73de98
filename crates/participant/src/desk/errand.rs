//! The three ways in, and the rule that they share: one trade id has one outcome, for ever.
//!
//! An errand is safe to repeat, on any replica and after any crash. It sends only while the node has
//! not met the id, and under a tag that lets the sequencer drop a rival which is still on its way.

use commit::Message;
use commit::codec::encode;
use envelope::Seed;
use ledger::{
    Code, Coordination, Instruction, Offset, Outcome, Party, Problem, Term, Trade, TradeKey,
    TradeState, TradeStatus, Update,
};
use rand::CryptoRng;
use seal::{Authority, Contribution, Draft, Opened, Sealed, TermsHash};
use stream::{Class, MemberId, Shut, Submission, Work};

use super::{Answer, Desk, check_size, missing_key, outline};
use crate::Notice;
use crate::schema::{CONTRIBUTIONS, CONTRIBUTORS, INSTRUCTIONS, Instructed, SIDES, Side, TRADES};

/// A client's call that is not over until something has come back from the log.
pub struct Errand {
    key: TradeKey,
    expires_at: Offset,
    task: Task,
    /// Until the node has read past this, what the errand last sent may yet be sequenced.
    sent_until: Option<Offset>,
}

enum Task {
    Submit {
        request: Submission,
        terms: TermsHash,
        edition: u64,
    },
    Instruct(Instruction),
    Coordinate(Coordination),
    /// These two only file it. The rest is the node's own business, in `follow_up.rs`.
    InstructToSettleBy(Instruction),
    CoordinateToSettleBy(Coordination),
}

pub struct Progress {
    pub status: TradeStatus,
    /// For [`Errand::admit`], and then the sequencer. If that fails, tell [`Errand::was_not_sent`].
    pub send: Option<Submission>,
    /// The hosts of the sides that have yet to instruct. If one is silent, waiting is in vain.
    pub awaited: Vec<MemberId>,
    /// Whether the errand's own message is in the log, so that it needs nobody to see it through.
    pub is_sequenced: bool,
}

/// Where an errand stands before anything is sent.
pub(super) enum Standing {
    Sequenced(TradeState),
    Absent,
}

impl Errand {
    pub fn key(&self) -> &TradeKey {
        &self.key
    }

    /// Whether what it last sent has gone out, for all that the node knows.
    pub fn was_sent(&self) -> bool {
        self.sent_until.is_some()
    }

    pub fn was_not_sent(&mut self) {
        self.sent_until = None;
    }

    /// Asks at the `door`, which turns away what could only wait or time out.
    pub fn admit(
        &mut self,
        door: impl FnOnce(Work) -> Result<(), Shut>,
        rng: &mut impl CryptoRng,
    ) -> Result<(), Problem> {
        let work = match self.task {
            Task::Submit { .. } => Work::New,
            Task::Instruct(_) | Task::InstructToSettleBy(_) | Task::CoordinateToSettleBy(_) => {
                Work::Preparing
            }
            Task::Coordinate(_) => Work::Prepared,
        };
        let Err(shut) = door(work) else { return Ok(()) };
        self.was_not_sent();
        Err(outline::refusal(shut, rng))
    }

    fn new(key: &TradeKey, expires_at: Offset, task: Task) -> Self {
        Self { key: key.clone(), expires_at, task, sent_until: None }
    }
}

impl Desk<'_> {
    /// The node seals, and so takes only a trade of which it may see every leg.
    pub fn submit(
        &self,
        trade: &Trade,
        expires_at: Offset,
        rng: &mut impl CryptoRng,
    ) -> Answer<Errand> {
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
        let draft = Draft::of_trade(trade, expires_at, directory, &Seed::random(rng), rng)?;
        self.submit_sealed(&trade.key.submitter, self.encrypt(&draft, rng)?)
    }

    /// The node opens only its own view, and vouches for the root if the header names `submitter`.
    pub fn submit_sealed(&self, submitter: &Party, sealed: Sealed) -> Answer<Errand> {
        self.check_hosts(submitter)?;
        let edition = sealed.edition;
        let is_current = edition == self.context.keyring.roster().edition
            && sealed.directory_size <= self.context.directory.size();
        let vouched = self.vouch(sealed).map_err(|it| if is_current { it } else { stale() });
        let (request, Opened { header, terms, .. }) = vouched?;
        if header.key.submitter != *submitter {
            let what = "The sealed trade names another submitter";
            return Err(Problem::new(Code::PermissionDenied, what).into());
        }
        header.key.check_is_no_attempt()?;
        let terms =
            terms.filter(|_| header.authority == Authority::Mandates).ok_or_else(unsound)?;
        Ok(Errand::new(&header.key, header.expires_at, Task::Submit { request, terms, edition }))
    }

    pub fn instruct(&self, instruction: Instruction, term: impl Into<Term>) -> Answer<Errand> {
        instruction.key.check_is_no_attempt()?;
        self.check_hosts(&instruction.party)?;
        instruction.check()?;
        self.context.directory.host(&instruction.key.submitter)?;
        for leg in &instruction.legs {
            self.context.directory.confirmers(leg)?;
        }
        let term = term.into();
        let task = if term.retries() { Task::InstructToSettleBy } else { Task::Instruct };
        Ok(Errand::new(&instruction.key.clone(), term.end(), task(instruction)))
    }

    pub fn coordinate(&self, coordination: Coordination, term: impl Into<Term>) -> Answer<Errand> {
        coordination.key.check_is_no_attempt()?;
        self.check_hosts(&coordination.key.submitter)?;
        coordination.check()?;
        for side in &coordination.sides {
            self.context.directory.host(side)?;
        }
        let term = term.into();
        let task = if term.retries() { Task::CoordinateToSettleBy } else { Task::Coordinate };
        Ok(Errand::new(&coordination.key.clone(), term.end(), task(coordination)))
    }

    /// Call this at first, whenever the errand's trade has been touched, and now and then as time
    /// passes, until the status is final.
    pub fn advance(&self, errand: &mut Errand, rng: &mut impl CryptoRng) -> Answer<Progress> {
        let standing = match &errand.task {
            Task::Submit { terms, .. } => self.request_standing(&errand.key, *terms)?,
            Task::Coordinate(it) => self.request_standing(&it.key, seal::coordination_terms(it))?,
            Task::Instruct(instruction) => self.instruction_standing(instruction, errand)?,
            Task::InstructToSettleBy(it) => self.standing_of_side(it)?,
            Task::CoordinateToSettleBy(it) => self.standing_of_coordination(it)?,
        };
        let progress = |state, send, is_sequenced| {
            let status = TradeStatus { offset: self.offset, state, in_flight: None };
            Ok(Progress { status, send, awaited: Vec::new(), is_sequenced })
        };
        if let Standing::Sequenced(state) = standing {
            return progress(state, None, true);
        }
        if self.offset >= errand.expires_at {
            return progress(TradeState::Refused, None, false);
        }
        if errand.sent_until.is_some_and(|until| self.offset < until) {
            return progress(TradeState::Pending, None, false);
        }
        let mut send = match &errand.task {
            Task::Submit { request, edition, .. } => {
                self.check_keys_are_current(request, *edition)?;
                Some(request.clone())
            }
            Task::Instruct(it) => Some(self.instruction_notice(it, errand.expires_at, rng)?),
            Task::InstructToSettleBy(it) => {
                let (instruction, settle_by) = (it.clone(), errand.expires_at);
                let notice = Notice::InstructionToSettleBy { instruction, settle_by };
                Some(self.note_to_self(notice, &(&it.key, Some(&it.party)), settle_by)?)
            }
            Task::CoordinateToSettleBy(it) => {
                let (coordination, settle_by) = (it.clone(), errand.expires_at);
                let notice = Notice::CoordinationToSettleBy { coordination, settle_by };
                Some(self.note_to_self(notice, &("coordination", &it.key), settle_by)?)
            }
            Task::Coordinate(it) => {
                let awaited = self.awaited_hosts(it)?;
                if !awaited.is_empty() {
                    return progress(TradeState::Pending, None, false)
                        .map(|progress| Progress { awaited, ..progress });
                }
                self.assemble(it, errand.expires_at, rng)?
            }
        };
        if let Some(submission) = &mut send {
            submission.expires_at = self.send_by(submission.expires_at);
            errand.sent_until = Some(submission.expires_at);
        }
        progress(TradeState::Pending, send, false)
    }

    /// Retired keys are for what was on its way. Nothing new goes out under them.
    fn check_keys_are_current(&self, request: &Submission, edition: u64) -> Result<(), Problem> {
        let roster = self.context.keyring.roster();
        let is_recipient = |member| request.parts.iter().any(|(it, _)| *it == member);
        if edition > roster.edition
            || roster.retired_since(edition).any(|it| is_recipient(it.member))
        {
            return Err(stale());
        }
        Ok(())
    }

    fn request_standing(&self, key: &TradeKey, terms: TermsHash) -> Answer<Standing> {
        match TRADES.get(self.db, key)? {
            None => Ok(Standing::Absent),
            Some(record) if record.terms != Some(terms) => Err(conflict(key).into()),
            Some(record) => Ok(Standing::Sequenced(self.state(&key.submitter, key, &record)?)),
        }
    }

    fn instruction_standing(&self, instruction: &Instruction, errand: &Errand) -> Answer<Standing> {
        let Instruction { party, key, .. } = instruction;
        let record = TRADES.get(self.db, key)?.filter(|record| record.parties.contains(party));
        let filed = INSTRUCTIONS.get(self.db, &(party.clone(), key.clone()))?;
        // One that lapsed unused makes way for one with a later expiry.
        let filed = filed.filter(|filed| {
            record.is_some()
                || filed.term.end() > self.offset
                || filed.term.end() >= errand.expires_at
                || filed.term.retries()
                || filed.cancelled_at.is_some()
        });
        let differs =
            |it: &Instructed| it.term.retries() || !instruction.matches(it.instruction.legs.iter());
        if filed.as_ref().is_some_and(differs) {
            return Err(conflict(key).into());
        }
        Ok(Standing::Sequenced(match (record, filed) {
            (Some(record), _) => match self.state(party, key, &record)? {
                TradeState::Decided(update) if !self.could_be(instruction, &update)? => {
                    let problem = if update.is_pruned { old_conflict(key) } else { conflict(key) };
                    return Err(problem.into());
                }
                state => state,
            },
            (None, Some(filed)) if filed.cancelled_at.is_some() => return Err(cancelled().into()),
            (None, Some(filed)) if filed.term.end() > self.offset => TradeState::Pending,
            (None, Some(_)) => TradeState::Refused,
            (None, None) => return Ok(Standing::Absent),
        }))
    }

    /// Whether nothing that the node still knows of a trade says that the party's side was another.
    pub(super) fn could_be(&self, instruction: &Instruction, update: &Update) -> Answer<bool> {
        let Instruction { party, key, legs } = instruction;
        Ok(match (SIDES.get(self.db, &(party.clone(), key.clone()))?, update.outcome) {
            (Some(side), _) => side == Side::of(legs),
            (None, Outcome::Aborted(_)) => true,
            // It committed under mandates. Once its legs are pruned, no instruction matches them.
            (None, Outcome::Committed) => {
                instruction.matches(update.legs.iter().filter(|leg| leg.has_side(party)))
            }
        })
    }

    pub(super) fn instruction_notice(
        &self,
        instruction: &Instruction,
        expires_at: Offset,
        rng: &mut impl CryptoRng,
    ) -> Result<Submission, Problem> {
        let (keyring, directory) = (&self.context.keyring, &self.context.directory);
        let contribution = Contribution::new(instruction, expires_at, keyring, directory, rng)?;
        let notices = [
            (keyring.me(), Notice::Instruction { instruction: instruction.clone(), expires_at }),
            (directory.host(&instruction.key.submitter)?, Notice::Contribution(contribution)),
        ];
        self.notices(notices, &(&instruction.key, Some(&instruction.party)), expires_at)
    }

    fn note_to_self(
        &self,
        notice: Notice,
        subject: &impl serde::Serialize,
        expires_at: Offset,
    ) -> Result<Submission, Problem> {
        self.notices([(self.context.me(), notice)], subject, expires_at)
    }

    /// Of all that have the same `subject`, the sequencer takes one in any of its windows.
    pub(super) fn notices(
        &self,
        notices: impl IntoIterator<Item = (MemberId, Notice)>,
        subject: &impl serde::Serialize,
        expires_at: Offset,
    ) -> Result<Submission, Problem> {
        let (once, keyring) = (self.once_tag(subject), &self.context.keyring);
        let submission = Notice::submission(notices, once, self.send_by(expires_at), keyring);
        check_size(submission.map_err(missing_key)?)
    }

    fn awaited_hosts(&self, coordination: &Coordination) -> Answer<Vec<MemberId>> {
        let contributors = CONTRIBUTORS.get(self.db, &coordination.key)?.unwrap_or_default();
        let missing = coordination.sides.iter().filter(|side| !contributors.contains(side));
        Ok(missing.map(|side| self.context.directory.host(side)).collect::<Result<_, _>>()?)
    }

    /// `None` while a side has no live instruction.
    pub(super) fn assemble(
        &self,
        coordination: &Coordination,
        mut expires_at: Offset,
        rng: &mut impl CryptoRng,
    ) -> Answer<Option<Submission>> {
        let mut sides = Vec::new();
        for party in &coordination.sides {
            let side = CONTRIBUTIONS.get(self.db, &(coordination.key.clone(), party.clone()))?;
            let Some(side) = side.filter(|side| side.expires_at > self.offset) else {
                return Ok(None);
            };
            expires_at = expires_at.min(side.expires_at);
            sides.push(side);
        }
        let draft = seal::assemble(coordination, &sides, expires_at, &self.context.directory, rng)?;
        let (request, _) = self.vouch(self.encrypt(&draft, rng)?)?;
        Ok(Some(request))
    }

    fn encrypt(&self, draft: &Draft, rng: &mut impl CryptoRng) -> Result<Sealed, Problem> {
        draft.encrypt(self.context.keyring.roster(), self.context.keyring.channels(), rng)
    }

    /// A node sends only what it will itself recognise when it comes back.
    fn vouch(&self, sealed: Sealed) -> Result<(Submission, Opened), Problem> {
        let keyring = &self.context.keyring;
        let has_mediator = sealed.parts.contains_key(&MemberId::MEDIATOR);
        let own_part = sealed.parts.get(&keyring.me()).filter(|_| has_mediator);
        let view =
            own_part.and_then(|part| seal::open(part, keyring, &self.context.directory).ok());
        let view = view.ok_or_else(unsound)?;
        let parts = sealed.parts.iter().map(|(recipient, part)| {
            Ok((*recipient, view.root.vouch(part, *recipient, keyring).map_err(|_| unsound())?))
        });
        let request = check_size(Submission {
            class: Class::Starts,
            expires_at: view.expires_at,
            once: Some(self.once_tag(&(&view.header.key, None::<&Party>))),
            common: encode(&Message::Request).into(),
            parts: parts.collect::<Result<_, Problem>>()?,
        })?;
        Ok((request, view))
    }
}

pub(super) fn cancelled() -> Problem {
    Problem::new(Code::Cancelled, "The instruction has been cancelled")
}

pub(super) fn conflict(key: &TradeKey) -> Problem {
    let what = format!("The id {} of {} is taken by other terms", key.id, key.submitter);
    Problem::new(Code::IdConflict, what)
}

fn stale() -> Problem {
    let what =
        "The trade was sealed with another registry than this node's, so this send did not go out";
    Problem::new(Code::StaleRegistry, what)
}

/// The legs may well be the same, and the usual advice to take a new id would then pay twice.
fn old_conflict(TradeKey { submitter, id }: &TradeKey) -> Problem {
    let message = format!(
        "The trade {id} of {submitter} was decided before this node's history begins, and nothing \
         that is left of it matches this instruction. Ask for its outcome before you take a new id."
    );
    Problem { message, ..Code::IdConflict.into() }
}

fn unsound() -> Problem {
    Problem::new(Code::InvalidRequest, "This node cannot verify its own view of the sealed trade")
}
