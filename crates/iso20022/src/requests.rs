//! Carries out the accepted tasks.
//!
//! **Invariant: the requests about one reference take effect in their order, and each is answered once.** One
//! begins only when the last has been answered, and an answer is queued in the transaction that ends its task.
//! So a restart repeats only calls that were under way, and every such call is safe to repeat. A hold or a
//! cancellation may pass a request that has the same effect before it and after it, or a priority that it replaces.

mod changes;
mod instruct;
pub(crate) mod own_accounts;
mod queue;
mod seen;

use std::collections::HashSet;
use std::convert::Infallible;
use std::time::Duration;

use futures::FutureExt;
use futures::stream::{self, FuturesUnordered, Stream, StreamExt};
use ledger::{Amendment, Code, OfferStatus, Offset, Party, Problem, Reference};

pub(crate) use self::changes::cancellation_verdict;
use self::queue::Kind;
pub(crate) use self::queue::Queue;
pub(crate) use self::seen::{Arrival, OwnChanges};
use crate::GatewayError;
use crate::directory::{Directory, Holder};
use crate::read::many::Piece;
use crate::read::{
    Action, Message, PartyId, Reason, Request, Unreadable, decode, read_text, read_whole,
};
use crate::session::Session;
use crate::state::{Incoming, Tables, Task, broken};
use crate::write::answers::{Verdict, cancellation_status, modification_status};
use crate::write::{Document, MessageId, Outgoing};

const TASKS_PER_READ: usize = 256;
/// A hold that has waited this long passes an instruction or a priority with its own reference.
const PASS_AFTER: Duration = Duration::from_secs(1);

impl Incoming {
    /// For all that a file or a call has.
    pub fn of_whole(party: Option<&Party>, bytes: &[u8]) -> Result<Self, Unreadable> {
        let xml = decode(bytes)?;
        Ok(Self::new(party, &xml, read_whole(&xml)?))
    }

    /// For one of a file's many messages.
    pub fn of_piece(party: Option<&Party>, piece: &Piece) -> Result<Self, Unreadable> {
        let xml = decode(piece.text()?.as_bytes())?;
        Ok(Self::new(party, &xml, read_text(&xml)?))
    }

    fn new(party: Option<&Party>, xml: &str, Message { requests, .. }: Message) -> Self {
        let withholds = requests.iter().any(|it| kind_of(it) == Kind::Withholds);
        let may_undo = requests
            .iter()
            .any(|it| matches!(it.action, Action::Modify(Ok(it)) if !it.is_plain_hold()));
        let (party, xml, requests) = (party.cloned(), xml.into(), requests.len());
        let (came_at, is_posted, seen_through) = (None, false, None);
        Self { party, xml, requests, withholds, may_undo, came_at, is_posted, seen_through }
    }
}

fn kind_of(request: &Request) -> Kind {
    match &request.action {
        Action::Cancel(_) | Action::Modify(Ok(Amendment { hold: Some(true), .. })) => {
            Kind::Withholds
        }
        Action::Modify(Ok(Amendment { hold: Some(false), .. })) => Kind::Releases,
        Action::Instruct(Ok(it)) if it.particulars.transaction_type == "OWNI" => Kind::Moves,
        Action::Instruct(_) | Action::Modify(_) => Kind::Other,
    }
}

/// One request of a message, with its task.
struct Case {
    number: u64,
    task: Task,
    message_id: Option<String>,
    ticket: Option<ledger::Ticket>,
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
            Code::PermissionDenied | Code::WrongNode | Code::UnknownAccount => "SAFE",
            Code::UnknownParty => "ICAG",
            Code::UnknownInstrument => "DSEC",
            Code::InvalidTime | Code::Expired | Code::OverloadedUntilDeadline => "DDAT",
            _ if crate::is_own_trouble(&problem) => return Self::Failed(problem.into()),
            _ => "OTHR",
        };
        Self::Rejected(Reason::new(code, format!("{}: {}", problem.code, problem.message)))
    }
}

impl Case {
    fn of((number, mut task): (u64, Task)) -> Result<Self, GatewayError> {
        let shared = task.shared_xml.take();
        let message =
            read_text(shared.as_ref().unwrap_or(&task.xml)).map_err(|it| broken(it.why))?;
        let request = message.requests.into_iter().nth(task.index);
        let request = request.ok_or_else(|| broken("a task names no request"))?;
        Ok(Self { number, task, message_id: message.id, ticket: message.ticket, request })
    }

    fn withholds(&self) -> bool {
        kind_of(&self.request) == Kind::Withholds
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
    /// A change names the ticket of its own message, and never the profile's.
    fn client_for(&self, case: &Case) -> client::Client {
        self.client.with_ticket(case.ticket)
    }

    pub async fn keep_working(&self) -> Result<Infallible, GatewayError> {
        let batches = futures::stream::unfold(0, async |mut next| {
            let tasks = self.state.tasks(&mut next, TASKS_PER_READ).await;
            self.renew_names();
            Some(((tasks, next), next))
        });
        let mut batches = std::pin::pin!(batches);
        let work = async |number| {
            let case = Case::of((number, self.state.task(number)?))?;
            self.carry_out(&case).await.map(|()| (number, case.request.reference))
        };
        let (queue, mut running, mut read) = (&self.queue, FuturesUnordered::new(), None);
        let mut passing = Box::pin(self.whose_offers_stand(Vec::new()));
        let mut apart = Box::pin(self.of_other_parties(Vec::new()));
        loop {
            running.extend(std::iter::from_fn(|| queue.lock().begin()).map(&work));
            read.map(|it: u64| self.begun.send_replace(it - queue.lock().not_begun()));
            tokio::select! {
                Some((batch, next)) = batches.next() => {
                    for case in batch?.into_iter().map(Case::of) {
                        let Case { number, request, .. } = case?;
                        queue.lock().add(number, request.reference.clone(), kind_of(&request));
                    }
                    read = Some(next);
                }
                Some(ended) = running.next() => {
                    let (number, reference) = ended?;
                    queue.lock().end(number, &reference);
                }
                task = passing.next() => match task {
                    Some((number, reference)) => queue.lock().let_pass(number, &reference),
                    None => passing.set(self.whose_offers_stand(queue.lock().held_up())),
                },
                task = apart.next(), if self.gateway.party.is_none() => match task {
                    Some((number, reference)) => queue.lock().let_pass(number, &reference),
                    None => apart.set(self.of_other_parties(queue.lock().behind_moves())),
                },
            }
        }
    }

    /// Of these tasks of one line, those that are held up and are the first of their party.
    async fn first_of_each_party(&self, line: Vec<(u64, bool)>) -> Vec<(Case, Party)> {
        let (mut parties, mut firsts) = (HashSet::new(), Vec::new());
        for (number, is_held_up) in line {
            let Ok(case) = self.state.task(number).and_then(|it| Case::of((number, it))) else {
                continue;
            };
            let party = match &case.task.party {
                Some(party) => Some(party.clone()),
                None => match self.directory_for_holds.holder_named(&case.request.owner).await {
                    Ok(Ok(holder)) => Some(holder.party),
                    Ok(Err(_)) if is_held_up => {
                        self.owner(None, &case).await.ok().map(|it| it.party)
                    }
                    _ => None,
                },
            };
            // A request whose party is not known may be anybody's.
            let Some(party) = party else { break };
            if parties.insert(party.clone()) && is_held_up {
                firsts.push((case, party));
            }
            if self.gateway.party.is_some() {
                break;
            }
        }
        firsts
    }

    /// The same for several lines, after a pause.
    fn firsts_of(&self, lines: Vec<Vec<(u64, bool)>>) -> impl Stream<Item = (Case, Party)> {
        let lines = stream::once(tokio::time::sleep(PASS_AFTER).map(|()| stream::iter(lines)));
        lines.flatten().then(|it| self.first_of_each_party(it)).flat_map(stream::iter)
    }

    /// Those tasks of these whole lines that wait only for other parties' tasks.
    fn of_other_parties(
        &self,
        lines: Vec<Vec<(u64, bool)>>,
    ) -> impl Stream<Item = (u64, Reference)> {
        self.firsts_of(lines).map(|(case, _)| (case.number, case.request.reference))
    }

    /// Those tasks of these lines that may pass and whose offers have been made, after a pause, each noted as passing.
    /// Any problem is left for the task itself to meet.
    fn whose_offers_stand(
        &self,
        lines: Vec<Vec<(u64, bool)>>,
    ) -> impl Stream<Item = (u64, Reference)> {
        self.firsts_of(lines).filter_map(move |(case, owner)| async move {
            let (number, line) = (case.number, case.request.reference.clone());
            let reference = case.request.reference;
            // It had passed before a restart, and a priority may be waiting for it.
            if self
                .state
                .note(&owner, &reference)
                .ok()?
                .is_some_and(|it| it.passing.contains(&number))
            {
                return Some((number, line));
            }
            self.client.before_change().offer(&owner, &reference).await.ok()?;
            let noted = self.state.change(move |tables| {
                tables.change_note(&owner, &reference, |note| note.passing.insert(number))
            });
            noted.await.is_ok().then_some((number, line))
        })
    }

    async fn carry_out(&self, case: &Case) -> Result<(), GatewayError> {
        let request = &case.request;
        let mut owner = match &case.task.party {
            Some(party) if case.withholds() => {
                Some(self.persist(|| self.directory_for_holds.holder(party)).await?)
            }
            party => self.addressee(party.as_ref()).await?,
        };
        let attempt = async {
            if let Some(offer) = &case.task.offer {
                return Box::pin(self.resume(case, offer)).await;
            }
            let found = self.owner(owner.clone(), case).await?;
            let owner = &*owner.insert(found);
            if !case.withholds() {
                self.check_served(owner).await?;
            }
            if owner.sub_account.is_some() && !matches!(request.action, Action::Instruct(_)) {
                Box::pin(self.check_account(request, owner)).await?;
            }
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
        let verdict = match &owner {
            Some(owner) if reason.code == "NRGN" => {
                Box::pin(self.verdict_on_move(request, owner)).await?
            }
            _ => None,
        };
        let (name, reference) = (case.name(), request.reference.as_str());
        let document = match request.action {
            Action::Instruct(_) => {
                return Box::pin(self.finish_unmade(case, owner.as_ref(), reason)).await;
            }
            Action::Cancel(_) => {
                cancellation_status(name, reference, &verdict.unwrap_or(Verdict::Rejected(reason)))
            }
            Action::Modify(_) => {
                let verdict = verdict.unwrap_or(Verdict::Rejected(reason));
                modification_status(name, reference, Default::default(), &verdict)
            }
        };
        let answer = case.answer(self.now().await?, owner.as_ref(), document);
        self.finish(case.number, move |tables| tables.send(&answer)).await
    }

    /// The token may act for more parties than it reads, whose trades would settle untold.
    async fn check_served(&self, owner: &Holder) -> Result<(), Stop> {
        let why =
            "The gateway does not serve this account, as its token may not read it at this node";
        if self.serves(&owner.party).await? { Ok(()) } else { Err(Reason::new("SAFE", why).into()) }
    }

    /// A request that names a sub-account must mean an instruction in that one.
    async fn check_account(&self, request: &Request, owner: &Holder) -> Result<(), Stop> {
        match self.latest_through(&self.client.before_change(), request, owner).await {
            Ok(offer) if !self.is_in_account(request, owner, &offer)? => {
                let why =
                    format!("No instruction with this TxId is in the account {}", owner.name());
                Err(Reason::new("SAFE", why).into())
            }
            // The request itself finds out what else the reference is.
            Ok(_) | Err(Problem { code: Code::UnknownOffer, .. }) => Ok(()),
            Err(problem) => Err(problem.into()),
        }
    }

    /// Whether the offer is in the account that the request names.
    fn is_in_account(
        &self,
        request: &Request,
        owner: &Holder,
        offer: &OfferStatus,
    ) -> Result<bool, GatewayError> {
        if offer.terms.particulars.account == owner.sub_account {
            return Ok(true);
        }
        // The id may have stood for another account when it was instructed, since `--account` can change.
        let ids =
            Vec::from_iter(request.owner.iter().filter(|it| matches!(it, PartyId::Account(_))));
        let names_it = |(party, earlier): &(Party, Vec<PartyId>)| {
            *party == owner.party && ids.iter().all(|it| earlier.contains(it))
        };
        Ok(!ids.is_empty() && self.state.owners(&request.reference)?.iter().any(names_it))
    }

    async fn owner(&self, known: Option<Holder>, case: &Case) -> Result<Holder, Stop> {
        let request = &case.request;
        let find = async |directory: &Directory| match &known {
            Some(it) => Ok(directory.holder(&it.party).await?.checked_against(&request.owner)),
            None => directory.holder_named(&request.owner).await,
        };
        if case.withholds()
            && let Ok(holder) = self.persist(|| find(&self.directory_for_holds)).await?
        {
            return Ok(holder);
        }
        let found = self.persist(|| find(&self.directory)).await?;
        let why = match found {
            Ok(holder) => return Ok(holder),
            Err(why) => Reason::new("SAFE", format!("The account's owner {why}")),
        };
        Ok(self.owner_by_earlier_ids(known, request).await?.ok_or(why)?)
    }

    /// The ids by which an instruction named its party hold for that reference, whatever governance has made of them.
    async fn owner_by_earlier_ids(
        &self,
        known: Option<Holder>,
        request: &Request,
    ) -> Result<Option<Holder>, GatewayError> {
        // Several parties may share a BIC.
        let is_sure = request.owner.iter().any(|it| !matches!(it, PartyId::Bic(_)));
        let mut found = Vec::new();
        for (party, earlier) in self.state.owners(&request.reference)? {
            if known.as_ref().map_or(is_sure || earlier == request.owner, |it| it.party == party) {
                let holder = self.holder(&party).await?;
                let names_account = |it: &PartyId| {
                    matches!(it, PartyId::Account(_))
                        && holder.clone().checked_against(std::slice::from_ref(it)).is_ok()
                };
                let rest =
                    request.owner.iter().filter(|it| !earlier.contains(it) || names_account(it));
                let rest = Vec::from_iter(rest.cloned());
                found.extend(holder.checked_against(&rest));
            }
        }
        Ok(found.pop().filter(|_| found.is_empty()))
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
