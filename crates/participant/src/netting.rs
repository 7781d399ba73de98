//! The search for waiting trades that can settle together, although none of them can alone.
//!
//! Nobody sees the whole gridlock, so the search chases edges, as a distributed deadlock detector does.
//!
//! | step | where | what happens |
//! | --- | --- | --- |
//! | suggest | `host.rs`, `candidates.rs` | a node names an instruction that is short, and its *links*: the party's other instructions that would fund it (`links.rs`) |
//! | ask | `agent.rs` | the netting agent makes that a *proposal*, and asks the hosts of the other parties about their own trades in it |
//! | answer | `host.rs` | each declines, or accepts with the links that it needs in turn |
//! | release | `host.rs` | once all have accepted, the agent asks for the releases, and each node checks its funds again |
//! | submit | this file | the agent sends the trades as one batch |
//!
//! **Invariant:** like the rest of the scheduler, the search decides only what is sent and when. The votes on a
//! batch check everything again. So none of this is stored, and a lost or repeated message costs only a proposal.

mod agent;
mod book;
mod candidates;
mod credits;
mod defaulters;
mod host;
mod links;
mod saving;
mod unsent;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use commit::Absentees;
use ledger::Offset;
use rand::CryptoRng;
use store::{Read, StoreError};
use stream::{AdmissionError, Congestion, Delivery, MemberId, Submission, Work};

use self::agent::Agent;
pub use self::book::{Book, Placing};
use self::defaulters::Defaulters;
use self::host::Host;
use self::unsent::Unsent;
use crate::netting_notice::NettingNotice;
use crate::state::schema::Resource;
use crate::{CallError, Context, LedgerSnapshot, Notice};

/// A message that is older than this is passed over, and a proposal that has waited so long for one is given up.
const PATIENCE: Duration = Duration::from_secs(2);
/// The agent gathers its questions for this long, so that each node gets few messages however busy the search is.
const QUESTION_INTERVAL: Duration = Duration::from_millis(100);
const SUGGESTION_INTERVAL: Duration = Duration::from_millis(500);
/// The node keeps this many unread messages of each member.
const MAX_UNREAD: usize = 32;
/// A node answers this many questions between two rounds of suggestions, so that the agent cannot keep it from voting.
const MAX_ANSWERS: usize = 2048;
const MAX_SLOWDOWN: u32 = 3;

#[derive(Default)]
pub struct Netting {
    pub book: Book,
    agent: Agent,
    pub defaulters: Defaulters,
    unread: BTreeMap<MemberId, VecDeque<(Offset, MemberId, NettingNotice)>>,
    unsent: Unsent,
    /// The last message was of this offset. It is in the questions' tag, since one may be asked again.
    heard_at: Offset,
    ask_at: Offset,
    suggest_at: Offset,
    answers_left: usize,
    /// The rate of suggestions is halved this many times.
    slowdown: u32,
}

/// All that the search reads.
pub struct Surroundings<'a> {
    pub db: &'a dyn Read,
    pub snapshot: &'a LedgerSnapshot<'a>,
    pub congestion: &'a Congestion,
    /// It tells how much of a resource gross settlement is about to take.
    pub promised: &'a dyn Fn(&Resource) -> u128,
    pub is_ledger_slow: bool,
}

impl Netting {
    /// Keeps a message for the next follow-up, if it is from the agent or for it.
    pub fn on_notice(
        &mut self,
        notice: NettingNotice,
        at: Offset,
        sender: MemberId,
        context: &Context,
    ) {
        let is_from_agent = matches!(notice, NettingNotice::Questions(_));
        let agent = if is_from_agent { sender } else { context.me() };
        if context.keyring.roster().netting_agent != Some(agent) {
            return;
        }
        let unread = self.unread.entry(sender).or_default();
        unread.push_back((at, sender, notice));
        unread.drain(..unread.len().saturating_sub(MAX_UNREAD));
    }

    /// A slow ledger makes honest members late, and the search then slows down instead.
    pub fn on_absentees(&mut self, delivery: &Delivery, context: &Context) {
        let Ok(Absentees(members)) = Absentees::open(delivery, &context.keyring) else { return };
        for member in members.into_iter().filter(|it| self.slowdown == 0 && *it != context.me()) {
            self.defaulters.note(member, delivery.timestamp);
        }
    }

    pub fn is_due(&self, now: Offset) -> bool {
        !self.unread.is_empty()
            || self.unsent.is_due(now)
            || self.agent.has_questions() && self.ask_at <= now
            || self.suggest_at <= now && self.book.candidates.is_due(now)
    }

    pub fn follow_up(
        &mut self,
        surroundings: &Surroundings,
        rng: &mut impl CryptoRng,
        mut send: impl FnMut(Submission, Work) -> Result<(), AdmissionError>,
    ) -> Result<(), StoreError> {
        let Surroundings { snapshot, congestion, .. } = surroundings;
        let (now, context) = (snapshot.offset(), snapshot.context());
        let roster = context.keyring.roster();
        let is_absent = |member| congestion.is_silent(member) || roster.is_suspended(member);
        let host_of = |party: &_| context.directory.host(party).ok().filter(|it| !is_absent(*it));
        self.book.pass_to(now);
        let mut host = Host { book: &mut self.book, surroundings };
        // Twins give these the same tags, so the agent hears one of them.
        let to_agent = |agent, notices: Vec<NettingNotice>, subject: (&'static str, u64)| {
            notices.into_iter().enumerate().filter_map(move |(index, notice)| {
                let notices = [(agent, Notice::Netting(notice))];
                snapshot.notices(notices, &(subject, index), now.plus(PATIENCE)).ok()
            })
        };

        if self.suggest_at <= now {
            (self.suggest_at, self.answers_left) = (now.plus(SUGGESTION_INTERVAL), MAX_ANSWERS);
            let is_agent_paced =
                roster.netting_agent.is_some_and(|it| congestion.paced.contains(&it));
            self.slowdown = match surroundings.is_ledger_slow || is_agent_paced {
                true => MAX_SLOWDOWN.min(self.slowdown + 1),
                false => self.slowdown.saturating_sub(1),
            };
            let suggestions = host.suggest(self.slowdown, rng)?;
            if let Some(agent) = roster.netting_agent.filter(|it| !is_absent(*it)) {
                let round = now.since(Offset::ZERO).as_micros() / SUGGESTION_INTERVAL.as_micros();
                let notices = NettingNotice::suggestions(suggestions);
                // The next round makes up for any that are turned away.
                to_agent(agent, notices, ("suggestions", round as u64))
                    .for_each(|it| _ = send(it, Work::Unpaced));
            }
        }
        let mut unread = Vec::from_iter(std::mem::take(&mut self.unread).into_values().flatten());
        unread.retain(|(at, ..)| now <= at.plus(PATIENCE));
        unread.sort_by_key(|(at, ..)| *at);
        self.agent.give_up_overdue(now);
        for (at, sender, notice) in unread {
            self.heard_at = at;
            match notice {
                NettingNotice::Questions(mut questions) => {
                    questions.truncate(self.answers_left);
                    self.answers_left -= questions.len();
                    let answers = questions.iter().map(|it| Ok((it.id, host.answer(it, rng)?)));
                    let answers = answers.collect::<Result<_, StoreError>>()?;
                    to_agent(sender, NettingNotice::answers(answers), ("answers", at.0))
                        .for_each(|it| self.unsent.push(it, Work::Unpaced, now));
                }
                NettingNotice::Suggestions(suggestions) => {
                    for (index, trades) in (0..=u16::MAX).zip(suggestions) {
                        self.agent.on_suggestion((at, index), sender, trades, &host_of);
                    }
                }
                NettingNotice::Answers(answers) => {
                    for (id, answer) in answers {
                        if let Some(trades) = self.agent.on_answer(id, sender, answer, &host_of)
                            && let Some(batch) = request(&trades, snapshot, rng)?
                        {
                            self.unsent.push(batch, Work::Promised(Duration::ZERO), now);
                        }
                    }
                }
            }
        }

        if self.agent.has_questions() && self.ask_at <= now {
            self.ask_at = now.plus(QUESTION_INTERVAL);
            let questions = self.agent.take_questions(now.plus(PATIENCE), &self.defaulters.at(now));
            let mut by_host = Vec::from_iter(
                questions.into_iter().map(|(to, it)| (to, NettingNotice::questions(it))),
            );
            while !by_host.is_empty() {
                let next = by_host.iter_mut().filter_map(|(to, left)| Some((*to, left.pop()?)));
                let notices = Vec::from_iter(next.map(|(to, it)| (to, Notice::Netting(it))));
                let subject = (&notices, self.heard_at);
                if let Ok(it) = snapshot.notices(notices.clone(), &subject, now.plus(PATIENCE)) {
                    self.unsent.push(it, Work::Unpaced, now);
                }
                by_host.retain(|(_, left)| !left.is_empty());
            }
        }
        self.unsent.offer(now, rng, send);
        Ok(())
    }
}

/// A batch that cannot be made is dropped, and its trades are suggested again.
fn request(
    trades: &[seal::BatchTrade],
    snapshot: &LedgerSnapshot,
    rng: &mut impl CryptoRng,
) -> Result<Option<Submission>, StoreError> {
    let Context { keyring, directory, .. } = snapshot.context();
    if trades.iter().flat_map(|it| &it.releases).any(|it| it.check(keyring, directory).is_err()) {
        return Ok(None);
    }
    match snapshot.batch_request(trades, Offset::MAX, rng) {
        Ok(request) => Ok(Some(request)),
        Err(CallError::Problem(_)) => Ok(None),
        Err(CallError::Store(error)) => Err(error),
    }
}
