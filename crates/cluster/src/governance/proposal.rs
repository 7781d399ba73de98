//! A proposal: the file that goes from governor to governor, and gathers their signatures.
//!
//! It holds the change itself and no bytes to sign. Each governor works those out from the change and
//! its own reading of the log, and the words that it is shown come from that same change. Paperwork that
//! never reaches the log has signatures of its own, since whoever submits it issues certificates by it.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, SystemTime};

use base::Fingerprint;
use envelope::Signature;
use seal::{Additions, Change, Governor, NewInstrument, NewParty, Publication, Subject};
use serde::{Deserialize, Serialize};
use stream::{Approval, Charter, Council, Order, Timestamp};

use super::{Credentials, Governance, Made, Motion, Paperwork, additions, orders};
use crate::files::{self, Readers};
use crate::{Cluster, ClusterError};

const CONFLICT: &str =
    "the registry has changed since this was proposed, in a way that conflicts with it";
const PREAMBLE: &str = "\
# A proposal to Harbourline's governors. Anybody could have changed this comment, so read it with
# `harbourline govern show THIS_FILE` before you sign it. It said:
#";

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    ledger: String,
    valid_until: Timestamp,
    business: Business,
    /// The digests of its pieces, in the order of each governor's signatures. Nobody signs one on this word.
    #[serde(default)]
    drafts: Vec<Fingerprint>,
    signatures: Signatures,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    paperwork_signatures: Signatures,
}

/// In hexadecimal, by the key that made each. A change in pieces has one for each, with spaces between.
type Signatures = BTreeMap<Fingerprint, String>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "kebab-case")]
enum Business {
    Change {
        /// The subject of the last change to the registry when this one was proposed.
        after: Fingerprint,
        motion: Box<Motion>,
        /// The proposer's [`Governor::offer`], in hexadecimal.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        offer: Option<String>,
    },
    Order(Order),
}

/// A proposal, as one governor finds it.
#[derive(Debug, Serialize)]
pub struct Review {
    pub words: String,
    pub valid_until: String,
    /// The governors whose signatures hold. For an order these are keys, as the log may be halted.
    pub signed_by: Vec<String>,
    /// Not known for an order.
    pub threshold: Option<usize>,
    #[serde(skip)]
    subjects: Vec<Fingerprint>,
}

/// What a proposal came to.
pub enum Enacted {
    Change(Box<Cluster>, Made),
    Order(orders::Obeyed),
}

impl Proposal {
    /// Takes copies of one proposal, which different governors may have signed.
    pub fn load(paths: &[impl AsRef<Path>]) -> Result<Self, ClusterError> {
        let mut merged: Self = files::read_toml(paths[0].as_ref())?;
        for path in paths[1..].iter().map(AsRef::as_ref) {
            let Self { ledger, valid_until, business, signatures, paperwork_signatures, .. } =
                files::read_toml(path)?;
            if (&ledger, valid_until, &business)
                != (&merged.ledger, merged.valid_until, &merged.business)
            {
                let message =
                    format!("{} is another proposal. Name copies of one.", path.display());
                return Err(ClusterError::config(message));
            }
            merged.signatures.extend(signatures);
            merged.paperwork_signatures.extend(paperwork_signatures);
        }
        Ok(merged)
    }

    pub fn save(&self, path: &Path, review: &Review) -> Result<(), ClusterError> {
        let words = String::from_iter(review.words.lines().map(|line| format!("# {line}\n")));
        let text = format!("{PREAMBLE}\n{words}\n{}", files::to_toml(self)?);
        files::replace(path, &text, Readers::Anyone)
    }

    /// Unsigned so far.
    pub fn of_order(cluster: &Cluster, order: Order, valid_for: Duration) -> Self {
        Self::new(cluster, wall_clock().plus(valid_for), Business::Order(order))
    }

    fn new(cluster: &Cluster, valid_until: Timestamp, business: Business) -> Self {
        let (drafts, signatures, paperwork_signatures) = Default::default();
        Self {
            ledger: cluster.id.clone(),
            valid_until,
            business,
            drafts,
            signatures,
            paperwork_signatures,
        }
    }

    /// For a change, it reads the registry from the log.
    pub async fn review(&self, cluster: &Cluster, folder: &Path) -> Result<Review, ClusterError> {
        self.check_ledger(cluster)?;
        let (words, subjects, signed_by, threshold) = match &self.business {
            Business::Order(order) => {
                check_has_not_lapsed(wall_clock(), self.valid_until)?;
                let subject = order.digest(Charter::ledger_named(&self.ledger));
                let approval = self.approval(subject);
                let keys =
                    approval.signatures.keys().filter(|it| approval.is_signed_by(**it, subject));
                (
                    order_in_words(order),
                    vec![subject],
                    keys.map(|it| format!("key {it:.16}")).collect(),
                    None,
                )
            }
            Business::Change { after, motion, offer } => {
                let Governance { mut governor, .. } =
                    open_for(motion, cluster.clone(), folder).await?;
                governor.draft_as_proposed_after(*after);
                check_is_current(&governor, *after, self.valid_until)?;
                if !accept(&mut governor, offer.as_deref()) {
                    let message = "no present governor has made that proposal's `offer`. Have it proposed again.";
                    return Err(ClusterError::config(message));
                }
                // Rows of different pieces may clash too.
                motion.change.applied_to(&governor.registry_for(&motion.change))?;
                let drafts = governor.drafts(&motion.change)?;
                check_has_no_conflict(
                    &governor,
                    drafts.first().ok_or_else(in_force)?,
                    &self.drafts,
                )?;
                let subjects = Vec::from_iter(drafts.iter().map(Publication::digest));
                let overwritten = drafts.iter().flat_map(|it| &it.overwrites);
                self.check_are_its_own(&governor, overwritten.filter(|it| !subjects.contains(it)))?;
                let council = governor.council();
                let signers = subjects.iter().map(|subject| {
                    Vec::from_iter(
                        council.signers(*subject, &self.approval(*subject)).map(str::to_owned),
                    )
                });
                let of_both =
                    |a: Vec<_>, b: Vec<_>| a.into_iter().filter(|it| b.contains(it)).collect();
                let signed_by = signers.reduce(of_both).unwrap_or_default();
                (
                    motion_in_words(motion, &governor, cluster),
                    subjects,
                    signed_by,
                    Some(council.threshold),
                )
            }
        };
        Ok(Review { words, valid_until: in_utc(self.valid_until), signed_by, threshold, subjects })
    }

    /// Adds the signature of the governor whose `folder` it is.
    pub async fn sign(&mut self, cluster: &Cluster, folder: &Path) -> Result<Review, ClusterError> {
        let (credentials, valid_until) = (Credentials::load(cluster, folder)?, self.valid_until);
        let signed = |subject| {
            let mut own = Approval::until(valid_until);
            credentials.sign(&mut own, subject)?;
            let texts = own.signatures.into_values().map(|it| hex::encode(it.to_bytes()));
            Ok::<_, ClusterError>(String::from_iter(texts))
        };
        let subjects = self.review(cluster, folder).await?.subjects;
        if !subjects.iter().all(|it| self.drafts.contains(it)) {
            self.drafts = subjects.clone();
        }
        // It signs only what it has drafted itself. A piece that is in force already needs no signature.
        let own = self
            .drafts
            .iter()
            .map(|it| if subjects.contains(it) { signed(*it) } else { Ok("-".into()) });
        let key = credentials.signing_key();
        self.signatures.insert(key, own.collect::<Result<Vec<_>, _>>()?.join(" "));
        if let Some(subject) = self.paperwork_subject() {
            self.paperwork_signatures.insert(key, signed(subject)?);
        }
        self.review(cluster, folder).await
    }

    /// It may be submitted again if it was cut short.
    pub async fn submit(self, cluster: Cluster, folder: &Path) -> Result<Enacted, ClusterError> {
        self.check_ledger(&cluster)?;
        let on_paperwork = self.decode(&self.paperwork_signatures, 0);
        match self.business.clone() {
            Business::Order(order) => {
                let approval = self.approval(order.digest(Charter::ledger_named(&self.ledger)));
                let given = orders::give(&cluster, folder, order, &approval).await;
                // A replica answers a lapse as it does a missing signature.
                if given.as_ref().is_err_and(|it| it.code == "NOT_APPROVED") {
                    check_has_not_lapsed(wall_clock(), self.valid_until)?;
                }
                given.map(Enacted::Order)
            }
            Business::Change { after, motion, offer } => {
                let mut governance = open_for(&motion, cluster, folder).await?;
                governance.governor.draft_as_proposed_after(after);
                // If that fails, the change is in force, or is stale, or its signatures do not hold.
                accept(&mut governance.governor, offer.as_deref());
                // Also if the registry has the change, since any governor may have sent that alone.
                if let Some(subject) = self.paperwork_subject() {
                    check_quorum(governance.council(), subject, &on_paperwork)?;
                }
                let approve = |governor: &Governor, draft: &Publication| {
                    check_is_current(governor, after, self.valid_until)?;
                    check_has_no_conflict(governor, draft, &self.drafts)?;
                    self.check_are_its_own(governor, &draft.overwrites)?;
                    let (council, subject) = (governor.council(), draft.digest());
                    let mut approval = self.approval(subject);
                    approval.signatures.retain(|key, _| council.name_of(*key).is_some());
                    check_quorum(council, subject, &approval).map(|()| approval)
                };
                let made = governance.enact_with(*motion, &approve).await?;
                Ok(Enacted::Change(governance.cluster.into(), made))
            }
        }
    }

    /// Of the changes since it was proposed, it may overwrite only its own earlier pieces. Those are known by their
    /// signatures, since anybody can add to `drafts`.
    fn check_are_its_own<'a>(
        &self,
        governor: &Governor,
        overwritten: impl IntoIterator<Item = &'a Fingerprint>,
    ) -> Result<(), ClusterError> {
        let check = |it: &Fingerprint| check_quorum(governor.council(), *it, &self.approval(*it));
        overwritten.into_iter().try_for_each(check).map_err(|_| stale(CONFLICT))
    }

    /// The signatures of those who have also signed any paperwork.
    fn approval(&self, draft: Fingerprint) -> Approval {
        let place = self.drafts.iter().position(|it| *it == draft);
        let mut approval = self.decode(&self.signatures, place.unwrap_or_default());
        if let Some(subject) = self.paperwork_subject() {
            let on_paperwork = self.decode(&self.paperwork_signatures, 0);
            approval.signatures.retain(|key, _| on_paperwork.is_signed_by(*key, subject));
        }
        approval
    }

    /// `None` if the change itself says all that its paperwork does.
    fn paperwork_subject(&self) -> Option<Fingerprint> {
        let Business::Change { motion, .. } = &self.business else { return None };
        matches!(motion.paperwork, Some(Paperwork::Application(_) | Paperwork::Sequencer(_)))
            .then(|| Fingerprint::of("harbourline paperwork", &(&self.ledger, &self.business)))
    }

    /// What is no signature at all counts as little as a false one.
    fn decode(&self, signatures: &Signatures, place: usize) -> Approval {
        let signatures = signatures.iter().filter_map(|(key, text)| {
            Some((*key, Signature::from_bytes(&hex::decode(text.split(' ').nth(place)?).ok()?)?))
        });
        Approval { valid_until: self.valid_until, signatures: signatures.collect() }
    }

    fn check_ledger(&self, cluster: &Cluster) -> Result<(), ClusterError> {
        if self.ledger == cluster.id {
            return Ok(());
        }
        Err(ClusterError::config("that proposal is for another ledger. Check --dir."))
    }
}

impl Governance {
    pub fn void_proposals(&self) -> Motion {
        Change::Withdraw { after: self.governor.roster().charter.last_subject() }.into()
    }

    /// Unsigned so far.
    pub fn propose(self, motion: Motion, valid_for: Duration) -> Result<Proposal, ClusterError> {
        let after = self.governor.roster().charter.last_subject();
        let offer = self.governor.offer().map(hex::encode);
        let business = Business::Change { after, motion: motion.into(), offer };
        Ok(Proposal::new(&self.cluster, self.governor.offset().plus(valid_for), business))
    }
}

async fn open_for(
    motion: &Motion,
    mut cluster: Cluster,
    folder: &Path,
) -> Result<Governance, ClusterError> {
    if let Change::MoveSequencer { replica, address } = &motion.change
        && let name = format!("sequencer-{replica}")
        && cluster.node(&name).is_ok()
    {
        cluster = cluster.find_moved_sequencer(folder, &name, address).await?;
    }
    Governance::open(cluster, folder).await
}

fn accept(governor: &mut Governor, offer: Option<&str>) -> bool {
    offer.is_none_or(|text| hex::decode(text).is_ok_and(|offer| governor.accept(&offer)))
}

fn check_is_current(
    governor: &Governor,
    after: Fingerprint,
    valid_until: Timestamp,
) -> Result<(), ClusterError> {
    if governor.roster().charter.changes_since(after).is_none() {
        return Err(stale(CONFLICT));
    }
    check_has_not_lapsed(governor.offset(), valid_until)
}

fn check_has_not_lapsed(now: Timestamp, valid_until: Timestamp) -> Result<(), ClusterError> {
    if now > valid_until {
        return Err(stale(&format!("this proposal lapsed at {}", in_utc(valid_until))));
    }
    Ok(())
}

/// A conflict shows in the draft's topic, or in its no longer being among those that were `signed`.
fn check_has_no_conflict(
    governor: &Governor,
    draft: &Publication,
    signed: &[Fingerprint],
) -> Result<(), ClusterError> {
    let charter = &governor.roster().charter;
    let is_as_signed = signed.is_empty() || signed.contains(&draft.digest());
    match draft.is_current(charter) && (is_as_signed || !governor.has_changed_since_proposal()) {
        true => Ok(()),
        false => Err(stale(CONFLICT)),
    }
}

fn stale(why: &str) -> ClusterError {
    ClusterError::new("STALE_PROPOSAL", format!("{why}. Propose it again, if it is still wanted."))
}

pub(super) fn check_quorum(
    council: &Council,
    subject: Fingerprint,
    approval: &Approval,
) -> Result<(), ClusterError> {
    match council.signers(subject, approval).count() {
        count if count < council.threshold => Err(not_approved(council.threshold, Some(count))),
        _ => Ok(()),
    }
}

pub(super) fn wall_clock() -> Timestamp {
    Timestamp::ZERO.plus(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default())
}

pub(super) fn not_approved(threshold: usize, count: Option<usize>) -> ClusterError {
    let count = count.map_or("fewer".to_owned(), |it| it.to_string());
    let message = format!(
        "this takes the signatures of {threshold} of the governors, and has {count}. Write a \
         proposal with --propose FILE, have them `govern sign` it, and `govern submit` that."
    );
    ClusterError::new("NOT_APPROVED", message)
}

fn in_force() -> ClusterError {
    ClusterError::new(
        "STALE_PROPOSAL",
        "the registry has that already, so there is nothing to sign.",
    )
}

fn in_utc(time: Timestamp) -> String {
    const END_OF_9999: Duration = Duration::from_secs(253_402_300_799);
    let since_epoch = time.since(Timestamp::ZERO).min(END_OF_9999);
    humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + since_epoch).to_string()
}

fn order_in_words(order: &Order) -> String {
    match order {
        Order::ResumeLog { lost_after } => {
            format!("Resume the log, and give up every commit after offset {lost_after}.")
        }
        Order::VouchForLog { through, hearing } => format!(
            "Vouch that the log ends at offset {through}, and that no sequencer runs on an old copy of its disk.\n\
             It counts only in hearing {hearing}. `harbourline govern vouch-for-log` names who has not been heard."
        ),
        Order::RetireSequencer { replica, is_retired, serial } => {
            let what = match is_retired {
                true => {
                    format!("Retire sequencer-{replica}, so that the others restart without it.")
                }
                false => format!("Reinstate sequencer-{replica}."),
            };
            let (earlier, voidings) = Order::split_serial(*serial);
            let more = match voidings {
                0 => String::new(),
                _ => format!(", and {voidings} changes that voided all proposals"),
            };
            format!(
                "{what}\nIt counts only after exactly {earlier} earlier retirements and reinstatements{more}."
            )
        }
    }
}

/// Everything that the signatures cover. Whatever is not printable is escaped, so that no name can
/// pass for a line of its own, or move the terminal's cursor.
fn motion_in_words(
    Motion { change, paperwork }: &Motion,
    governor: &Governor,
    cluster: &Cluster,
) -> String {
    let span = |span| humantime::format_duration(span);
    let quota_in_words = |quota: &stream::Quota| {
        format!("{} bytes a second, and {} more in a burst", quota.bytes_per_s, quota.burst_bytes)
    };
    let mut lines = match change {
        Change::Admit { name, keys, certificates, parties, quota } => vec![
            format!("Admit {name} as a member."),
            format!("It hosts these parties for good: {}.", list(parties)),
            format!("It may send {}.", quota_in_words(quota)),
            format!(
                "Check with {name} that its fingerprint is {}.",
                match paperwork {
                    Some(Paperwork::Application(it)) => it.fingerprint_with(keys, certificates),
                    _ => fingerprint(keys, certificates),
                }
            ),
        ],
        Change::AddParty { party, host } => {
            let parties = vec![NewParty { name: party.clone(), host: host.clone(), bic: None }];
            additions::in_words(&Additions { parties, ..Additions::default() })
        }
        Change::AddInstrument { instrument, listing } => {
            let instruments = vec![NewInstrument::plain(instrument.clone(), listing.clone())];
            additions::in_words(&Additions { instruments, ..Additions::default() })
        }
        Change::Add(rows) => additions::in_words(rows),
        Change::Withdraw { .. } => {
            vec!["Void every other proposal that is going round.".to_owned()]
        }
        Change::RotateKeys { name, to, .. } => vec![
            format!("Give {name} new keys. Whoever has them can act for all of its parties."),
            format!(
                "What was made with its old keys counts for another {}.",
                span(change.overlap())
            ),
            format!(
                "Check with {name} that their fingerprint is {}.",
                fingerprint(&to.keys, &[Fingerprint(to.pass.0)])
            ),
        ],
        Change::MoveSequencer { replica, address } => {
            vec![format!("Have nodes look for sequencer-{replica} at {address}.")]
        }
        Change::DecisionTimeout(timeout) => {
            vec![format!("Set the decision timeout to {}.", span(*timeout))]
        }
        Change::SetQuota { name, quota } => {
            vec![format!("Let {name} send {}.", quota_in_words(quota))]
        }
        Change::ReleaseArchive { name, is_released: true } => vec![format!(
            "Prune the archive without waiting for the backups of {name}, whose node may then never serve again."
        )],
        Change::ReleaseArchive { name, .. } => {
            vec![format!("Have pruning wait for the backups of {name} again.")]
        }
        Change::WaiveLegs { name, requested_at } => vec![format!(
            "Have {name} go on without its missing legs of the requests up to {requested_at}, so that its books may differ for good."
        )],
        Change::Suspend { subject, is_suspended: true } => {
            vec![format!(
                "Suspend {}, so that no new trade that involves it commits.",
                subject_in_words(subject)
            )]
        }
        Change::Suspend { subject, .. } => vec![format!("Restore {}.", subject_in_words(subject))],
        Change::SetGovernors { add, remove, threshold } => {
            let removed = remove.iter().map(|name| format!("Remove the governor {name}."));
            let added = add.iter().map(|it| {
                let (name, print) = (&it.name, fingerprint(&it.keys, &[it.certificate]));
                format!("Appoint {name} as a governor. Check with {name} that its fingerprint is {print}.")
            });
            let council = change
                .applied_to(&governor.registry_for(change))
                .ok()
                .and_then(|it| it.roster.charter.council);
            let names = list(council.iter().flat_map(|it| it.governors.keys()));
            let quorum =
                format!("From then on a change takes {threshold} of these governors: {names}.");
            removed.chain(added).chain([quorum]).collect()
        }
        Change::SetNettingAgent { name } => vec![format!(
            "Make {name} the netting agent. Of the trades that may be netted, it learns the ids, the sides and who is short."
        )],
        Change::SetMaturity { instrument, maturity: ledger::Maturity { at, currency, price } } => {
            vec![
                format!(
                    "Have {instrument} mature at {}. From then on it can only be redeemed, and that cannot be undone.",
                    in_utc(*at)
                ),
                format!(
                    "Its issuer can then take every holding, for {} of the smallest units of {currency} for every {} of its own.",
                    price.numerator, price.denominator
                ),
            ]
        }
        Change::SetCalendar(calendar) => {
            let days = calendar.days().iter().map(|day| {
                let [opens, cut_off, closes] =
                    [day.opens_at, day.cash_cut_off, day.closes_at].map(in_utc);
                if day.is_holiday() {
                    return format!("{} is a holiday, and ends at {closes}.", day.date);
                }
                format!(
                    "{} opens at {opens}, takes cash until {cut_off}, and closes at {closes}.",
                    day.date
                )
            });
            let whole = format!("Replace the calendar with one of {} business days.", days.len());
            std::iter::once(whole).chain(days).collect()
        }
        Change::Upgrade(protocol) => {
            let quotas = seal::upgraded_quotas(governor.roster(), *protocol).into_iter();
            let lines = [
                format!("Put format version {} in force for good.", protocol.version()),
                "A node whose build lacks it stops there, and no such build can be put back."
                    .to_owned(),
            ];
            let quotas =
                quotas.map(|(name, it)| format!("Let {name} send {}.", quota_in_words(&it)));
            lines.into_iter().chain(quotas).collect()
        }
    };
    if let Change::RotateKeys { name, lost, .. } = change {
        lines.extend(lost.iter().map(|keys| {
            let key = Fingerprint(keys.signing);
            format!("Give up its keys {key:.16} as lost, with all that was sent to it under them. Check with {name} that no replica has them.")
        }));
    }
    if let Some(Paperwork::Application(application)) = paperwork {
        lines.extend(application.machines_in_words(cluster));
    }
    lines.extend(match paperwork {
        Some(Paperwork::Application(application)) => Some(format!(
            "The authority certifies its API for these hosts, which must be its own: {}.",
            list(application.api_hosts())
        )),
        Some(Paperwork::Sequencer(plan)) => Some(format!(
            "It listens at {}, and for health checks at {}{}.",
            plan.address.listen,
            plan.health.listen,
            plan.machine.as_ref().map(|it| format!(", on the machine {it}")).unwrap_or_default()
        )),
        _ => None,
    });
    Vec::from_iter(lines.iter().map(|line| line.escape_default().to_string())).join("\n")
}

pub(super) fn subject_in_words(subject: &Subject) -> String {
    match subject {
        Subject::Member(name) => format!("the member {name}"),
        Subject::Party(party) => format!("the party {party}"),
        Subject::Instrument(instrument) => format!("the instrument {instrument}"),
    }
}

fn list(items: impl IntoIterator<Item = impl ToString>) -> String {
    let items = Vec::from_iter(items.into_iter().map(|it| it.to_string()));
    if items.is_empty() { "none".to_owned() } else { items.join(", ") }
}

/// For two people to compare by telephone. The command that made the keys has printed it too.
pub(crate) fn fingerprint(keys: &envelope::PublicKeys, rest: &[Fingerprint]) -> String {
    let digest = Fingerprint::of("harbourline fingerprint", &(keys, rest));
    Vec::from_iter(digest.0[..16].chunks(2).map(hex::encode)).join("-")
}
