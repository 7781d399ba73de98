//! The members, many to a thread. Each answers what it reads at once.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Instant;

use link::{Driver, Sender};
use rustc_hash::{FxHashMap, FxHashSet};
use shell::{Authority, Identity};
use stream::{Batch, Delivery, MemberId, Position, Premise, Start, Submission, Timestamp};

use crate::mediating::Mediating;
use crate::sites::{self, Sites};
use crate::traffic::{self, CASH_ISSUER, COUNTERPARTY, Kind, MOST_VOTES, Traffic};
use crate::{Options, runtime};

const THREADS_FOR_BANKS: u16 = 4;
const MAX_MERGED_DELIVERIES: usize = 4096;

/// Each site has a mediator. The counterparty is in the second, and the cash issuer in the third.
pub fn start(
    traffic: &Arc<Traffic>,
    sites: &Sites,
    authority: &Authority,
    options: &Options,
) -> Vec<Sender> {
    let mediators = (0..sites::COUNT).map(|home| (MemberId::MEDIATOR, home));
    let participants = traffic::participants(options.members);
    let homes = participants.map(|it| (it, ((it.0 - 1) % u16::from(options.sequencers)) as u8));
    let seats = Vec::from_iter(mediators.chain(homes));
    let mut threads = BTreeMap::<String, Vec<_>>::new();
    for (place, &(id, home)) in seats.iter().enumerate() {
        let folder = options.folder.join(format!("member-{place}"));
        let tls = authority.issue_files(Identity::Member(id.0), &folder).unwrap();
        let thread = match id {
            MemberId::MEDIATOR => format!("mediator-{home}"),
            COUNTERPARTY => "counterparty".to_owned(),
            CASH_ISSUER => "cash-issuer".to_owned(),
            bank => format!("banks-{}", bank.0 % THREADS_FOR_BANKS),
        };
        let has_backups = place + usize::from(options.without_backups) < seats.len();
        let seat = (id, home, sites.addresses_near(home), tls, has_backups);
        threads.entry(thread).or_default().push(seat);
    }
    let (opened, all_senders) = std::sync::mpsc::channel();
    for (name, seats) in threads {
        let (traffic, opened) = (traffic.clone(), opened.clone());
        let work = async move {
            let mut senders = FxHashMap::default();
            for (id, home, addresses, tls, has_backups) in seats {
                let start = Start::After(Position::default());
                let (sender, driver) =
                    link::open(addresses, Some(home), &tls, Vec::new, start).unwrap();
                opened.send(sender.clone()).unwrap();
                senders.insert(id, sender.clone());
                let (traffic, (halves, mediating, promised_at_s)) =
                    (traffic.clone(), Default::default());
                let mut member = Member {
                    id,
                    traffic,
                    sender,
                    driver,
                    has_backups,
                    halves,
                    mediating,
                    promised_at_s,
                };
                tokio::spawn(poll_fn(move |context| member.turn(context)));
            }
            instruct(&traffic, &senders).await;
            std::future::pending::<()>().await;
        };
        std::thread::Builder::new().name(name).spawn(|| runtime().block_on(work)).unwrap();
    }
    all_senders.iter().take(seats.len()).collect()
}

/// Sends the notices of these members as they fall due.
async fn instruct(traffic: &Traffic, senders: &FxHashMap<MemberId, Sender>) {
    while !traffic.has_beginning() {
        tokio::time::sleep(stream::TICK).await;
    }
    for trade in 0..traffic.count() {
        for side in [COUNTERPARTY, traffic.bank(trade)] {
            let Some(sender) = senders.get(&side) else { continue };
            let due = traffic.began() + traffic.due(trade);
            if due > Instant::now() {
                tokio::time::sleep_until(due.into()).await;
            }
            send(traffic, sender, None, traffic.notice(trade, side));
        }
    }
}

pub fn send(traffic: &Traffic, sender: &Sender, premise: Option<Premise>, submission: Submission) {
    if sender.send_if(premise, submission).is_err() {
        traffic.turned_away.fetch_add(1, Relaxed);
    }
}

struct Member {
    id: MemberId,
    traffic: Arc<Traffic>,
    sender: Sender,
    driver: Driver,
    has_backups: bool,
    /// The trades of which the counterparty has read one notice.
    halves: FxHashSet<u32>,
    mediating: Mediating,
    promised_at_s: u64,
}

impl Member {
    fn turn(&mut self, context: &mut Context) -> Poll<()> {
        let mut batch = None;
        self.driver.poll_into(context, &mut batch, MAX_MERGED_DELIVERIES);
        if let Some(batch) = batch {
            match self.id {
                MemberId::MEDIATOR => self.mediating.read(&batch, &self.traffic, &self.sender),
                _ => self.take_part(&batch.deliveries),
            }
            self.report(&batch);
        }
        self.driver.flush(context);
        for preview in self.sender.take_previews() {
            self.mediating.preview(&preview, &self.traffic, &self.sender);
        }
        Poll::Pending
    }

    fn take_part(&mut self, deliveries: &[Delivery]) {
        let (traffic, mut votes) = (&self.traffic, Vec::new());
        let now = Instant::now();
        for (kind, trades) in deliveries.iter().filter_map(traffic::open) {
            for trade in trades {
                traffic.note_read(kind, trade, now);
                if kind == Kind::Request {
                    votes.push(trade);
                } else if (kind, self.id) == (Kind::Notice, COUNTERPARTY)
                    && !self.halves.insert(trade)
                {
                    self.halves.remove(&trade);
                    send(traffic, &self.sender, None, traffic.request(trade));
                }
            }
        }
        votes
            .chunks(MOST_VOTES)
            .for_each(|it| send(traffic, &self.sender, None, traffic.votes(it)));
    }

    fn report(&mut self, batch: &Batch) {
        let through = batch.through.offset;
        self.sender.has_read(batch);
        let second = through.since(Timestamp::ZERO).as_secs();
        if std::mem::replace(&mut self.promised_at_s, second) != second {
            self.sender.synced(through);
            if self.has_backups {
                self.sender.backed_up(through);
            }
        }
    }
}
