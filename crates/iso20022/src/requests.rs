//! Carries out the accepted tasks.
//!
//! **Invariant: the requests about one reference take effect in their order, and each is answered once.** One
//! begins only when the last has been answered, and an answer is queued in the transaction that ends its task.
//! So a restart repeats at most the latest call for each reference, and every such call is safe to repeat.

mod changes;
mod instruct;

use std::collections::VecDeque;
use std::collections::hash_map::{Entry, HashMap};
use std::convert::Infallible;

use futures::stream::{FuturesUnordered, StreamExt};
use ledger::{Code, Offset, Party, Problem, Reference};

pub(crate) use self::changes::cancellation_verdict;
use crate::GatewayError;
use crate::directory::Holder;
use crate::read::{Action, Reason, Request, Unreadable, read, read_text};
use crate::session::Session;
use crate::state::{Tables, Task, broken};
use crate::write::answers::{Verdict, cancellation_status, modification_status, rejection};
use crate::write::{Document, MessageId, Outgoing};

/// The most tasks that are under way, or wait in memory behind one that is.
const WINDOW: usize = 2048;
const TASKS_PER_READ: usize = 256;

pub fn tasks_of(bytes: &[u8], party: Option<&Party>) -> Result<Vec<Task>, Unreadable> {
    let (count, xml) = (read(bytes)?.requests.len(), input::decode_lossy(bytes));
    let task = |index| Task {
        party: party.cloned(),
        xml: xml.to_string(),
        index,
        offer: None,
        revision: None,
        change_id: client::new_change_id(),
    };
    Ok((0..count).map(task).collect())
}

/// One request of a message, with its task.
struct Case {
    number: u64,
    task: Task,
    message_id: Option<String>,
    request: Request,
}

/// Why a request gets no further.
enum Stop {
    Rejected(Reason),
    Failed(GatewayError),
}

impl From<GatewayError> for Stop {
    fn from(error: GatewayError) -> Self {
        Self::Failed(error)
    }
}

impl From<Reason> for Stop {
    fn from(reason: Reason) -> Self {
        Self::Rejected(reason)
    }
}

impl From<Problem> for Stop {
    fn from(problem: Problem) -> Self {
        let code = match problem.code {
            Code::IdConflict => "REFE",
            Code::UnknownOffer => "NRGN",
            Code::PermissionDenied | Code::WrongNode => "SAFE",
            Code::UnknownParty => "ICAG",
            Code::UnknownInstrument => "DSEC",
            Code::InvalidTime | Code::Expired => "DDAT",
            _ if crate::is_own_trouble(&problem) => return Self::Failed(problem.into()),
            _ => "OTHR",
        };
        Self::Rejected(Reason::new(code, format!("{}: {}", problem.code, problem.message)))
    }
}

impl Case {
    fn of((number, task): (u64, Task)) -> Result<Self, GatewayError> {
        let message = read_text(&task.xml).map_err(|it| broken(it.why))?;
        let request = message.requests.into_iter().nth(task.index);
        let request = request.ok_or_else(|| broken("a task names no request"))?;
        Ok(Self { number, task, message_id: message.id, request })
    }

    /// Tasks in one line go one at a time.
    fn line(&self) -> Reference {
        self.request.reference.clone()
    }

    fn answer(&self, at: Offset, to: Option<&Holder>, document: Document) -> Outgoing {
        let id = MessageId::new(at, format_args!("answer {}", self.number), 0);
        Outgoing::new(id, to, self.name(), document)
    }

    /// What an answer calls the request.
    fn name(&self) -> &str {
        self.message_id.as_deref().unwrap_or(self.request.reference.as_str())
    }
}

impl Session {
    pub async fn keep_working(&self) -> Result<Infallible, GatewayError> {
        let batches = futures::stream::unfold(0, async |mut next| {
            let tasks = self.state.tasks(&mut next, TASKS_PER_READ).await;
            self.directory.renew();
            self.begun.send_replace(next);
            Some((tasks, next))
        });
        let mut batches = std::pin::pin!(batches);
        let work = async |case: Case| self.carry_out(&case).await.map(|()| case.line());
        let (mut running, mut count) = (FuturesUnordered::new(), 0);
        let mut lines = HashMap::<_, VecDeque<_>>::new();
        loop {
            tokio::select! {
                Some(batch) = batches.next(), if count + TASKS_PER_READ <= WINDOW => {
                    for case in batch?.into_iter().map(Case::of) {
                        let case = case?;
                        count += 1;
                        match lines.entry(case.line()) {
                            Entry::Occupied(line) => line.into_mut().push_back(case),
                            Entry::Vacant(line) => {
                                line.insert(VecDeque::new());
                                running.push(work(case));
                            }
                        }
                    }
                }
                Some(line) = running.next() => {
                    let line = line?;
                    count -= 1;
                    match lines.get_mut(&line).and_then(VecDeque::pop_front) {
                        Some(case) => running.push(work(case)),
                        None => drop(lines.remove(&line)),
                    }
                }
            }
        }
    }

    async fn carry_out(&self, case: &Case) -> Result<(), GatewayError> {
        let request = &case.request;
        let mut owner = self.addressee(case.task.party.as_ref()).await?;
        let attempt = async {
            if let Some(offer) = &case.task.offer {
                return Box::pin(self.resume(case, offer)).await;
            }
            let found = self.owner(owner.clone(), request).await?;
            let owner = &*owner.insert(found);
            match &request.action {
                Action::Instruct(Ok(it)) => self.instruct(case, request, owner, it).await,
                Action::Cancel(Ok(it)) => Box::pin(self.cancel(case, request, owner, it)).await,
                Action::Modify(Ok(it)) => Box::pin(self.modify(case, request, owner, *it)).await,
                Action::Instruct(Err(it)) | Action::Cancel(Err(it)) | Action::Modify(Err(it)) => {
                    Err(it.clone().into())
                }
            }
        };
        let reason = match attempt.await {
            Ok(()) => return Ok(()),
            Err(Stop::Failed(error)) => return Err(error),
            Err(Stop::Rejected(reason)) => reason,
        };
        let (name, reference) = (case.name(), request.reference.as_str());
        let document = match request.action {
            Action::Instruct(_) => rejection(reference, reason),
            Action::Cancel(_) => cancellation_status(name, reference, &Verdict::Rejected(reason)),
            Action::Modify(_) => {
                modification_status(name, reference, Default::default(), &Verdict::Rejected(reason))
            }
        };
        let answer = case.answer(self.now().await?, owner.as_ref(), document);
        self.finish(case.number, move |tables| tables.send(&answer)).await
    }

    async fn owner(&self, known: Option<Holder>, request: &Request) -> Result<Holder, Stop> {
        let found = match known {
            Some(holder) => holder.checked_against(&request.owner),
            None => self.persist(|| self.directory.holder_named(&request.owner)).await?,
        };
        Ok(found.map_err(|why| Reason::new("SAFE", format!("The account's owner {why}")))?)
    }

    /// Ends a task, together with its last change.
    async fn finish(
        &self,
        number: u64,
        change: impl FnOnce(&mut Tables) -> Result<(), GatewayError> + Send + 'static,
    ) -> Result<(), GatewayError> {
        self.state
            .change(move |tables| change(tables).and_then(|()| tables.tasks.remove(number)))
            .await
    }
}
