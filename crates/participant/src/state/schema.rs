//! Everything that a participant stores. All of it changes in one write, together with [`POSITION`].
//!
//! Each constant is the typed accessor of one [table](Table), and no other code knows how its rows are kept.
//! A new table takes a constant with a free tag here, and the type of its rows goes in a module below.

mod account_states;
mod accounts;
mod bars;
mod controls;
mod directory;
mod drift;
mod events;
mod instructions;
mod mandates;
mod names;
mod offer_changes;
mod offers;
mod overloads;
mod recovery;
mod requests;
mod resources;
mod retelling;
mod roster;
mod trades;
mod updates;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use base::version::Protocol;
use bytes::Bytes;
use commit::Roster;
use ledger::{
    Account, AccountChange, AccountName, Bic, Deadline, EventId, EventKey, EventSums, Instruction,
    InstructionChange, Instrument, InstrumentDetails, Isin, Leg, LotLabel, LotName, MandateTerms,
    Maturity, OfferStatus, Offset, Party, Reference, Term, TradeKey,
};
use seal::legacy::v4::Directory;
use seal::{Contribution, DirectoryKey, Era, Listing, Summary};
use store::progress::{OWN_ROWS, Periods};
use store::{Read, StoreError, Transaction};
use stream::{DedupKey, EpochHistory, MemberId, Position};

pub use self::account_states::{AccountReview, Reopening, SettingRecord, StateRecord};
pub use self::accounts::{Holding, Lot, Pooled, Span, Total, Undo};
pub use self::bars::{Bar, BarList, Claim, Numbers, Stop, StoppedGroup, Unlisted};
pub use self::controls::{
    Chance, Contention, ControlRecord, HighNeeds, Lane, Rank, Retiming, RetimingPlace, Seniority,
    SumsByHours, Timing, WaitKey,
};
pub use self::directory::{
    INSTRUMENT_TABLES, PARTY_TABLES, SectionTables, all_parties, hosted_parties, read_details,
    write_details,
};
pub use self::drift::{Census, Missed, OfferDispute, OfferFate, OfferName};
pub use self::events::{EventPayment, EventRecord, OwnEvent, RegisterPlace};
pub use self::instructions::{
    Alleged, Expiry, InstructionKey, InstructionRecord, Kept, NettingConsent, Recorded, Role,
    Shortfall, ShownLegs, Side, TimeLimit, Timer,
};
pub use self::mandates::{Budget, Direction, MandateCopy, MandateKey};
pub use self::names::{Dictionary, Names, Number};
pub use self::offer_changes::{OfferProgress, StoredOfferChange};
pub use self::offers::{
    Advice, AllegedOffer, Bond, Disclosure, OfferAllowance, OfferChange, OfferCounts, OfferId,
    OfferKey, OfferLink, OfferRecord, Pairing, Serial, Stance,
};
pub use self::overloads::{Bottleneck, Episode};
pub use self::recovery::{Accounts, Deferral, KeyFate, LostChanges, MadeChange};
pub use self::requests::{
    Draw, LocalBatch, LocalTrade, LocalVerdict, PendingRequest, oldest_possible,
};
pub use self::resources::{Needs, Resource};
pub use self::retelling::{Retelling, Told};
pub use self::roster::{read_roster, write_roster};
pub use self::trades::{LegsDigest, Proof, TradeRecord};
pub use self::updates::{Move, StoredUpdate, UpdateKey, UpdatePlace};
use crate::state::announcements::Announcement;
use crate::state::book::BookPage;
use crate::state::collectors::CollectorPage;
use crate::state::directory::Renumbering;
use crate::state::table::Table;

/// The mark of the store's format version. Neither its key nor its form ever changes.
pub const VERSION: Table<(), [u8; 5]> = Table::new(b'P');
/// The protocol that is in force at [`POSITION`]. Without a row, it is the oldest.
const PROTOCOL: Table<(), Protocol> = Table::new(b'^');
/// Whose store this is, and how far into that member's stream the rest of it reflects.
pub const POSITION: Table<(), (MemberId, Position)> = Table::new(b'@');
/// The epochs of the history that [`POSITION`] is in. A store from an earlier release has none.
/// Twins are told of an epoch at different positions, so this is among the rows that are a replica's own.
const EPOCHS: Table<u8, EpochHistory> = Table::new(OWN_ROWS);
const EPOCHS_KEY: u8 = b'e';
/// Even an envelope that changed nothing else stays in the log until a backup has passed it.
pub const LAST_DELIVERY: Table<(), Offset> = Table::new(b'T');
/// See [`read_roster`].
const ROSTER: Table<(), Roster> = Table::new(b'R');
const LAST_RESUMPTION: Table<(), (stream::LastResumption, Option<stream::Renewal>)> =
    Table::new(0xf0);
/// When each instruction, offer and mandate was last given after a resumption. See [`freeze`](crate::freeze).
pub const GIVEN_AGAIN: Table<DedupKey, Offset> = Table::new(0xf1);
/// The first key of [`EXPIRIES`] whose subject has not been looked at since the last resumption.
pub const FREEZE_SHOWN_TO: Table<(), Vec<u8>> = Table::new(0xf2);
const NETTING_AGENT: Table<(), MemberId> = Table::new(0x1e);
/// What each roster changed, so that old receipts can be verified. None is ever pruned.
pub const ERAS: Table<Offset, Era> = Table::new(b'E');
/// Whether the keys of each of this member's rotations were claimed, or are void.
pub const KEY_FATES: Table<(), Vec<KeyFate>> = Table::new(b'F');
/// What was sequenced for a member through this offset may have gone to keys that it has given up. From format 8 on.
pub const VOID_THROUGH: Table<MemberId, Offset> = Table::new(0xa1);
/// How far such members have been told all again.
pub const RETELLING: Table<(), Retelling> = Table::new(0xa2);
/// The whole directory, until format 5.
pub const DIRECTORY: Table<(), Directory> = Table::new(b'D');
/// Its names in the order of this node's numbers for them, until format 5.
pub const NAMES: Table<(), (Vec<Party>, Vec<Instrument>)> = Table::new(b'#');
/// All of the directory but its names, from format 5 on.
pub const SUMMARY: Table<(), Summary> = Table::new(b'*');
/// Each party's number and host. No row of this or the next six tables ever changes.
pub const PARTIES: Table<Party, (Number, MemberId)> = Table::new(b'(');
pub const PARTY_NAMES: Table<u32, Party> = Table::new(b')');
pub const INSTRUMENTS: Table<Instrument, (Number, Listing)> = Table::new(b'[');
pub const INSTRUMENT_NAMES: Table<u32, Instrument> = Table::new(b']');
/// The parties that this node hosts.
pub const HOSTED: Table<Party, ()> = Table::new(b'<');
/// How the shared numbers differ from those that this node gave before format 5, by the tag of the names' table.
pub const RENUMBERED: Table<(u8, u32), Renumbering> = Table::new(b'+');
/// How many of those rows there are under each tag.
pub const RENUMBERED_COUNTS: Table<u8, u32> = Table::new(b'|');
/// The parties that issue something.
pub const ISSUERS: Table<Party, ()> = Table::new(b'>');
pub const BICS: Table<Party, Bic> = Table::new(b'{');
pub const PARTIES_BY_BIC: Table<(Bic, Party), ()> = Table::new(b'}');
pub const INSTRUMENT_DETAILS: Table<Instrument, InstrumentDetails> = Table::new(0x11);
pub const INSTRUMENTS_BY_ISIN: Table<Isin, Instrument> = Table::new(0x12);
/// The charter's [recent changes](stream::Charter::recent), from format 5 on.
const RECENT_CHANGES: Table<(), VecDeque<(base::Fingerprint, [u8; 8])>> = Table::new(0x13);
/// The latest that this node has been given.
pub const DIRECTORY_KEY: Table<(), DirectoryKey> = Table::new(b'Y');
/// The changes to the directory that it cannot open, by their offset, until it is given a key.
pub const SEALED_DIRECTORY: Table<Offset, Bytes> = Table::new(b'y');

/// Undecided requests, by their timestamp.
pub const PENDING_REQUESTS: Table<Offset, PendingRequest> = Table::new(b'f');
/// The latest request that somebody else approved with this member's keys, and that committed.
pub const LAST_THEFT: Table<(), Offset> = Table::new(b'X');
/// Every trade id that this node has met. None is ever pruned.
pub const TRADES: Table<TradeKey, TradeRecord> = Table::new(b't');
/// The latest netting batch in which this node was shown each trade. Older releases for batches are used up.
pub const LAST_BATCH: Table<TradeKey, Offset> = Table::new(0x18);
/// Each party's history, by the offset of the outcome.
pub const UPDATES: Table<UpdateKey, StoredUpdate> = Table::new(b'u');
/// The newest of those. Each names the one before, so a client that keeps up costs no scan.
pub const LATEST_UPDATES: Table<Party, UpdatePlace> = Table::new(b'U');
/// The last day on which legs of a member's unsolicited trades were kept, and how many bytes of them.
pub const UNSOLICITED: Table<MemberId, (u64, u64)> = Table::new(b'~');
/// The offset of the last of a party's updates that has been pruned. Some of their rows may be left,
/// and readers pass over those.
pub const PRUNED_THROUGH: Table<Party, Offset> = Table::new(b'G');
/// Holdings can be read as of this offset and later ones. What only earlier reads need may be gone.
pub const HORIZON: Table<(), Offset> = Table::new(b'Z');
/// How much history each of the member's replicas keeps. Only a sweep reads it.
pub const PERIODS: Table<(), Periods> = Table::new(b'%');

pub const HOLDINGS: Table<Account, Holding> = Table::new(b'h');
/// The keys of [`HOLDINGS`] the other way round, for issuers.
pub const HOLDERS: Table<(Instrument, AccountName), ()> = Table::new(b'H');
/// Contracts that pay for legs by amount, by their place in the account's queue, oldest first.
/// A row is under the place of its first. Those from [`Holding::front`] on are live.
pub const CONTRACTS: Table<(Account, u64), Span> = Table::new(b'c');
/// Live contracts that move only when a leg names them.
pub const LOTS: Table<(Account, LotName), Lot> = Table::new(b'L');
/// A holding as a commit found it, where [`CONTRACTS`] does not tell: the commit moved a lot, or
/// added nothing to the queue.
pub const UNDO: Table<(Account, Offset), Undo> = Table::new(b'b');
/// The first commit of each account, if that added nothing to its queue. Its undo row does not last.
pub const FIRST_USES: Table<Account, Offset> = Table::new(0xde);
/// Every label ever issued, at the issuer's node.
pub const LOT_LABELS: Table<(Instrument, LotLabel), ()> = Table::new(b'l');

/// What the parties here have set their accounts to. Without a row, a main account is open, and any other unopened.
pub const ACCOUNT_STATES: Table<AccountName, StateRecord> = Table::new(0x88);
/// What issuers have set holdings to, at the issuer's node and the owner's.
pub const HOLDING_STATES: Table<Account, StateRecord> = Table::new(0x89);
/// When its issuer last opened all holdings of an instrument. Before format 8, only the issuer's node had it.
pub const INSTRUMENTS_REOPENED: Table<Instrument, Offset> = Table::new(0x8a);
/// The holdings whose states their owners' nodes have yet to be told.
pub const UNTOLD_STATES: Table<(MemberId, Account), ()> = Table::new(0x8b);
/// The settings that have been taken, by a hash of party and id. None is ever pruned, since a copy may come at any time.
pub const SETTINGS: Table<DedupKey, SettingRecord> = Table::new(0x8c);
/// Each party's history of those states. None is ever pruned.
pub const ACCOUNT_CHANGES: Table<(Party, Offset), AccountChange> = Table::new(0x8d);
/// Only format 7 has it.
pub const ACCOUNT_REVIEW: Table<(), AccountReview> = Table::new(0x8e);
/// When each party here, and from format 8 each issuer, last opened all of its accounts and instruments.
pub const PARTIES_REOPENED: Table<Party, Offset> = Table::new(0x8f);

/// As governance has listed them, but put off if that gave too little notice. No row ever changes.
pub const MATURITIES: Table<Instrument, Maturity> = Table::new(0x90);
/// The earliest of those.
pub const FIRST_MATURITY: Table<(), Offset> = Table::new(0x91);
/// Where format 8 began on the log, even if this node was admitted later.
pub const REVISED_AT: Table<(), Offset> = Table::new(0xb5);
/// It has a row if the ledger was founded for tests, so that its maturities need no notice.
pub const FOR_TESTS: Table<(), ()> = Table::new(0xb6);
/// What the issuers here have reopened after a resumption. Each member is told along with their events.
pub const OWN_REOPENINGS: Table<Offset, Vec<Reopening>> = Table::new(0xb7);
/// Every issuer's events. None is ever pruned.
pub const EVENTS: Table<EventKey, EventRecord> = Table::new(0x92);
/// Those, by when this node learnt of each, and of its cancellation.
pub const EVENT_CHANGES: Table<(Offset, EventKey), ()> = Table::new(0x93);
/// What each party here has been paid by an event, or has paid as its issuer.
pub const EVENT_SUMS: Table<(Party, EventKey), EventSums> = Table::new(0x94);
/// The open instructions that events have filed.
pub const EVENT_PAYMENTS: Table<InstructionKey, EventPayment> = Table::new(0x95);
/// The events of the issuers here. This and the next six tables are only at an issuer's node.
pub const OWN_EVENTS: Table<EventKey, OwnEvent> = Table::new(0x96);
/// Those whose registers have yet to be filed whole, by `pay_from`.
pub const UNFILED_EVENTS: Table<(Offset, EventKey), ()> = Table::new(0x97);
/// Their announcements and cancellations.
pub const OWN_EVENT_CHANGES: Table<Offset, EventKey> = Table::new(0x98);
/// The last of those, or of [`OWN_REOPENINGS`].
pub const LAST_EVENT_CHANGE: Table<(), Offset> = Table::new(0x99);
/// Up to which of those each participant has been told.
pub const TOLD_EVENTS: Table<MemberId, Offset> = Table::new(0x9c);
/// The ids that were cancelled before any event was announced under them.
pub const CLOSED_EVENT_IDS: Table<EventKey, ()> = Table::new(0x9d);
/// The one event that redeems an instrument.
pub const REDEMPTIONS: Table<Instrument, EventId> = Table::new(0x9e);

/// By grantor, grantee and instrument, at the grantor's node and the issuer's.
pub const MANDATES: Table<MandateKey, MandateTerms> = Table::new(b'm');
/// What has been used of those that have a total limit. A row outlasts its mandate, until the next
/// grant starts the count afresh.
pub const BUDGETS: Table<MandateKey, Budget> = Table::new(b'B');
/// When each change of mandates took effect, by its tag, at the grantor's node. None is ever
/// pruned, since a change may be sent again with any expiry.
pub const MANDATE_CHANGES: Table<DedupKey, Offset> = Table::new(b'r');
/// The offset of each grantor's latest, at its own node.
pub const LAST_MANDATE_CHANGE: Table<Party, Offset> = Table::new(b'M');
/// The offset and the nonce of the last change of each mandate, instruction and offer of a party here, from
/// format 6 on. See [`change_log`](super::change_log).
pub const LAST_CHANGES: Table<DedupKey, (Offset, Option<u64>)> = Table::new(0x1a);
/// The nonces of the amendments and requests to cancel that have taken effect. None is ever pruned, since a
/// copy may come at any time.
pub const AMENDMENTS: Table<(DedupKey, u64), ()> = Table::new(0x1b);
/// For those of offers, from format 8 on: when the offer had last been changed or made before, and when it took effect.
pub const CHANGE_SPANS: Table<(DedupKey, u64), (Offset, Offset)> = Table::new(0xfa);
/// The last revision at which an offer was on hold for no other reason than a request to cancel.
pub const HELD_TO_CANCEL: Table<DedupKey, u32> = Table::new(0x1c);
/// How far the member has accounted for each abandoned history, by the offset at which the log went on.
pub const LOST_HISTORIES: Table<Offset, Accounts> = Table::new(b'J');
/// The changes that those histories had, from format 6 on. A row may precede its instruction or offer. None is ever pruned.
pub const LOST_CHANGES: Table<DedupKey, LostChanges> = Table::new(0xd8);
/// What was lost together with the upgrade from format 4. No vote depends on these rows, and earlier builds write none.
pub const DEFERRALS: Table<InstructionKey, Deferral> = Table::new(0x09);
/// The nonces of the latest read barriers that this node has sent itself, oldest first.
pub const BARRIERS: Table<(), VecDeque<u64>> = Table::new(b'W');
/// The revocations that have taken effect here, and that the issuer's node has yet to be told.
pub const UNTOLD_REVOCATIONS: Table<(MemberId, MandateKey), ()> = Table::new(b'v');
/// The mandates of parties here that have been revoked under format 8 or later. Some may have been granted again.
pub const ONCE_REVOKED: Table<MandateKey, ()> = Table::new(0xcc);
/// The mandates whose present state is owed to an issuer's node that has given up keys.
pub const UNTOLD_MANDATES: Table<(MemberId, MandateKey), ()> = Table::new(0xcf);
/// The same for cancellations, each with its term and the parties of that node that it concerns.
pub const UNTOLD_CANCELLATIONS: Table<(MemberId, InstructionKey), (Term, BTreeSet<Party>)> =
    Table::new(b'V');
/// The parties that have yet to be told that a case has expired: since when, and until when that is of use.
pub const UNTOLD_EXPIRIES: Table<(MemberId, (InstructionKey, Party)), (Offset, Offset)> =
    Table::new(b'&');
/// The parties that a case named, if it was refused or ended without a trade, until each has asked after it. None is ever pruned.
pub const UNANSWERED: Table<InstructionKey, BTreeSet<Party>> = Table::new(b'?');
/// The parties that a coordinator which had named no sides told of its expiry, in format 6.
pub const ANSWERED_SIDES: Table<(TradeKey, Party), ()> = Table::new(0x07);

/// Where each instruction or coordination of a party here stands. A row is also the party's claim on
/// the id, so none is ever pruned.
pub const INSTRUCTION_RECORDS: Table<InstructionKey, InstructionRecord> = Table::new(b's');
/// What the party has instructed, or `None` if it only coordinates. A row goes when it settles, or
/// else with the change that ended it.
pub const INSTRUCTIONS: Table<InstructionKey, Option<Instruction>> = Table::new(b'i');
/// The time that a party gave in each role, while it has both and is open. Its life has only the earlier.
/// No vote depends on these rows. What an earlier build filed has none, and [nor has](super::dates::given_in_role) one plain notice of both.
pub const DEADLINES: Table<(InstructionKey, Role), Deadline> = Table::new(b'$');
/// The latest deadline that an open instruction had before its party gave an earlier one, from format 6 on.
pub const FORMER_DEADLINES: Table<InstructionKey, Offset> = Table::new(0xd9);
/// Who is known to allow the netting of a trade, from format 6 on.
pub const NETTING_CONSENTS: Table<InstructionKey, NettingConsent> = Table::new(0x5c);
/// What its coordinator has last told an open instruction of the trade's time, from format 6 on.
pub const TIME_LIMITS: Table<InstructionKey, TimeLimit> = Table::new(0x0c);
/// Until format 7: how long a replica may hold a coordination that has no settle-by time in its memory.
pub const HELD_COORDINATIONS: Table<TradeKey, Deadline> = Table::new(b';');
/// The ids under which a call without an expiry was refused, and whether for overload. None is ever pruned.
pub const REFUSALS: Table<(InstructionKey, Role), bool> = Table::new(b'!');
/// Each party's changes of state, numbered from 0.
pub const CHANGES: Table<(Party, u64), InstructionChange> = Table::new(b'n');
/// How many of those there have been.
pub const CHANGE_COUNTS: Table<Party, u64> = Table::new(b'C');
/// How many of those have been pruned, and the offset of the last one that was.
pub const CHANGES_PRUNED: Table<Party, (u64, Offset)> = Table::new(b'g');
/// The open instructions that lack funds, by what they lack and how much of it they need.
pub const WAITLISTS: Table<(Resource, (u128, TradeKey)), ()> = Table::new(b'q');
/// The same for those that have a date or a priority. They also wait here for their dates.
pub const RANKED_WAITLISTS: Table<(Resource, WaitKey), ()> = Table::new(b'-');
/// What the instructions of high priority keep from the others. See [`high_needs`](super::high_needs).
pub const HIGH_NEEDS: Table<Resource, HighNeeds> = Table::new(b'.');
/// What they will keep from each later date on.
pub const LATER_HIGH_NEEDS: Table<(Resource, Offset), SumsByHours> = Table::new(b'_');
/// The same needs in the order of their instructions, as formats 6 and 7 have left them.
pub const COLLECTORS: Table<(Resource, ledger::Hours, Seniority), u128> = Table::new(0x19);
/// The same from format 8 on, by the number of the page. See [`collectors`](super::collectors).
pub const COLLECTOR_PAGES: Table<(Resource, u64), CollectorPage> = Table::new(0xa9);
/// The open instructions of high priority that format 7 has left collecting nothing because of a bar.
pub const DORMANT: Table<InstructionKey, ()> = Table::new(0xc8);
/// Where each waiting instruction that a [bar](crate::core::bars) stops is listed, from format 8 on.
pub const STOPS: Table<InstructionKey, Stop> = Table::new(0xaa);
/// Those lists.
pub const BARRED: Table<(BarList, u64), InstructionKey> = Table::new(0xab);
/// The numbers that each list has given out since its bar was last lifted. None is ever pruned.
pub const BAR_LISTS: Table<BarList, Numbers> = Table::new(0xac);
/// What lifted bars have yet to wake, by when each has its next page.
pub const WAKING: Table<Offset, (BarList, Numbers)> = Table::new(0xad);
/// The sums of what the listed ones [would keep](Stop::claim), as for high priorities.
pub const STOPPED_NEEDS: Table<(Resource, StoppedGroup), HighNeeds> = Table::new(0xae);
pub const LATER_STOPPED_NEEDS: Table<((Resource, StoppedGroup), Offset), SumsByHours> =
    Table::new(0xaf);
/// Which of those sums a resource has, and how many claims are in each.
pub const STOPPED_GROUPS: Table<Resource, std::collections::BTreeMap<StoppedGroup, u128>> =
    Table::new(0xb8);
/// It is there from the upgrade to format 8 until the node has listed all that was stopped.
pub const UNLISTED: Table<(), Unlisted> = Table::new(0xba);
/// What each instruction of normal priority, or of none, keeps from the low ones, and in which window.
pub const NORMAL_CLAIMS: Table<InstructionKey, (ledger::Window, Vec<Shortfall>)> = Table::new(0xc3);
/// The sums of those, as for high priorities.
pub const NORMAL_NEEDS: Table<Resource, HighNeeds> = Table::new(0xc4);
pub const LATER_NORMAL_NEEDS: Table<(Resource, Offset), SumsByHours> = Table::new(0xc5);
/// The resources whose contenders from before format 7 are in those sums.
pub const RECOUNTED: Table<Resource, ()> = Table::new(0xc6);
/// Where each matched instruction of less than high priority stands once it has had to wait, from format 6 on.
pub const CONTENTIONS: Table<InstructionKey, Contention> = Table::new(0x1d);
/// Those places in order, each with whether its instruction allows netting.
pub const CONTENDERS: Table<(Resource, WaitKey), bool> = Table::new(0x1f);
/// The same, by when each could next settle.
pub const CHANCES: Table<Chance, bool> = Table::new(0xe3);
/// What all of those need of one resource.
pub const DEMANDS: Table<Resource, u128> = Table::new(0x7f);
/// The latest spans of time in which the node met overload, by where it was.
pub const OVERLOADS: Table<Bottleneck, VecDeque<Episode>> = Table::new(b'Q');
/// The earlier ones, by their end, where they decide the code of a refusal. None is ever pruned.
pub const PAST_OVERLOADS: Table<(Bottleneck, Offset), Episode> = Table::new(b'O');
/// The open instructions, the allegements and the contributions, by their last offset.
pub const EXPIRIES: Table<Expiry, ()> = Table::new(b'e');
/// The leaky bucket that spreads out expiries which fall due together.
pub const EXPIRY_CLOCK: Table<(), Offset> = Table::new(b'o');
/// At the coordinator's node, until their trade is sequenced or they lapse.
pub const CONTRIBUTIONS: Table<(TradeKey, Party), Contribution> = Table::new(b'k');
/// The parcels of each of those, whose own row has them empty. They are read only to make an attempt, so
/// that no small message can have the core read a large row.
pub const PARCELS: Table<(TradeKey, Party), BTreeMap<MemberId, Bytes>> = Table::new(b'=');
/// The parties that have a row of [`CONTRIBUTIONS`] for a trade.
pub const CONTRIBUTORS: Table<TradeKey, BTreeMap<Party, Kept>> = Table::new(b'K');
/// How many bytes of those rows are charged to each member.
pub const CONTRIBUTION_CHARGES: Table<MemberId, u64> = Table::new(b'z');
/// The last expiry of a member's contributions for which there was no room.
pub const DROPPED_UNTIL: Table<MemberId, Offset> = Table::new(b'd');
/// What a party here has heard of another's instruction, by the one and then the other.
pub const ALLEGEMENTS: Table<(InstructionKey, Party), Alleged> = Table::new(b'a');
/// The legs of those rows, in order, as far as there was room. They are only shown.
pub const ALLEGED_LEGS: Table<(InstructionKey, Party), Vec<Leg>> = Table::new(0xa8);
/// The others that have a row of [`ALLEGEMENTS`] for a case.
pub const ALLEGERS: Table<InstructionKey, BTreeSet<Party>> = Table::new(b'j');
/// How many of those rows say that a party has cancelled an id.
pub const WITHDRAWALS: Table<InstructionKey, u64> = Table::new(b'w');
/// How many bytes of them are charged to each member.
pub const CHARGES: Table<MemberId, u64> = Table::new(b'x');
/// How many of those bytes are for withdrawals of format 6.
pub const WITHDRAWAL_CHARGES: Table<MemberId, u64> = Table::new(0x08);
/// The keys of those that a party is shown, by the offset at which each last changed.
pub const ALLEGED_AT: Table<((Party, Offset), TradeKey, Party), ()> = Table::new(b'A');
/// The last such offset, so that a client that keeps up costs no scan.
pub const LAST_ALLEGED_AT: Table<Party, Offset> = Table::new(b'N');

/// The offers that the parties here have made. A row is also the claim on its reference, so none is ever pruned.
pub const OFFERS: Table<OfferKey, OfferRecord> = Table::new(b'0');
pub const REFERENCES: Table<(Party, Reference), Serial> = Table::new(b'1');
/// The references that were cancelled before any offer was made under them. None is ever pruned.
pub const CLOSED_REFERENCES: Table<OfferName, ()> = Table::new(0xc1);
/// When a change of an offer last used up its tag without taking effect.
pub const PUT_OFF_CHANGES: Table<OfferKey, Offset> = Table::new(0xc2);
/// The notes of the offers that have one.
pub const OFFER_NOTES: Table<OfferName, ledger::OfferNote> = Table::new(0x9a);
/// The instructions that those have filed.
pub const OFFER_LINKS: Table<InstructionKey, OfferLink> = Table::new(b'2');
/// The quantity that a deliverer last released of each of those, once it may deliver a part.
pub const RELEASED_PARTS: Table<InstructionKey, u64> = Table::new(0x06);
/// The unmatched offers of others, by the party against which each is alleged.
pub const ALLEGED_OFFERS: Table<OfferKey, AllegedOffer> = Table::new(b'3');
/// The same, by that party and then the other.
pub const ALLEGED_OFFER_SERIALS: Table<(Party, Party, OfferId), Serial> = Table::new(b'4');
pub const OFFER_ALLOWANCES: Table<MemberId, OfferAllowance> = Table::new(b'5');
/// This replica's census, until the log has it.
pub const UNLOGGED_CENSUS: Table<(), Census> = Table::new(0x01);
/// The different ones that the log has, each with the last number that reading it left in use.
pub const LOGGED_CENSUSES: Table<(), Vec<Census>> = Table::new(0x02);
/// The replicas that have [answered](crate::legacy::roll_call), until all have.
pub const ROLL_CALL: Table<(), BTreeSet<u8>> = Table::new(0xa0);
/// The revisions of the offers that were open and had been amended when that roll call began.
pub const REVISIONS_AT_UPGRADE: Table<OfferName, u32> = Table::new(0xcd);
/// What replicas have logged as [missed](crate::legacy::missed).
pub const MADE_UP: Table<OfferName, Missed> = Table::new(0xce);
/// How offers stood here when the replicas were last found to differ.
pub const OFFER_FATES: Table<OfferName, OfferFate> = Table::new(0x03);
/// Those that this replica has yet to restate.
pub const UNSTATED_OFFERS: Table<OfferName, ()> = Table::new(0x04);
/// Those that a twin has amended, matched, settled or ended otherwise.
pub const DISPUTED_OFFERS: Table<OfferName, OfferDispute> = Table::new(0x05);
/// The offers that are open or alleged.
pub const OPEN_OFFERS: Table<OfferKey, ()> = Table::new(b'6');
/// Those that owe their counterparties an advice.
pub const UNTOLD_OFFERS: Table<OfferKey, ()> = Table::new(b'7');
/// The pages of each book of unmatched offers, by their numbers.
pub const BOOK_PAGES: Table<(u128, u64), BookPage> = Table::new(b'8');
/// The changes of each party's offers, numbered from 0.
pub const OFFER_CHANGES: Table<(Party, u64), StoredOfferChange> = Table::new(0xc7);
/// Those from before format 8, which have the lower numbers.
pub const EARLIER_OFFER_CHANGES: Table<(Party, u64), OfferStatus> = Table::new(b'9');
pub const OFFER_COUNTS: Table<Party, OfferCounts> = Table::new(b':');
/// How many of those changes have been pruned, and the offset of the last one that was.
pub const OFFER_CHANGES_PRUNED: Table<Party, (u64, Offset)> = Table::new(b'`');
/// The offset from which rows keep their dates, and whether the calendar was empty then.
pub const LIVE_DATES_SINCE: Table<(), (Offset, bool)> = Table::new(0xb1);
/// How far what is open has caught up with a new calendar.
pub const RETIMING: Table<(), Retiming> = Table::new(0xb2);
/// The offsets at which a date was to close, until a calendar put that off. From format 8 on.
pub const PUT_OFF_CLOSES: Table<Offset, ()> = Table::new(0xa3);
/// How an open coordination's deadline was given, unless that was as an offset.
pub const COORDINATED_UNTIL: Table<TradeKey, ledger::Until> = Table::new(0xb3);
/// The date that was to close at each offset when format 7 began.
pub const CLOSES_AT_UPGRADE: Table<Offset, Offset> = Table::new(0xb4);
/// Until format 7: the offsets at which each date has opened under any calendar. A date is named by its midnight in UTC.
pub const OPENINGS: Table<Offset, Vec<Offset>> = Table::new(b',');
/// The date of each of those offsets.
pub const OPENING_DATES: Table<Offset, Offset> = Table::new(b'/');
/// The offsets at which a date has closed under any calendar, with that date, if its close has moved.
pub const CLOSING_DATES: Table<(Offset, Offset), ()> = Table::new(0x0e);
/// The deadline that a party gave for an instruction, while an earlier close has taken its place.
pub const CUT_DEADLINES: Table<InstructionKey, Offset> = Table::new(0x14);
/// The same for an offer and its instructions.
pub const CUT_OFFER_DEADLINES: Table<OfferName, Offset> = Table::new(0x15);
/// The same for an allegement, as its sender gave it.
pub const CUT_ALLEGED_DEADLINES: Table<(InstructionKey, Party), Offset> = Table::new(0xd0);
/// [The deadline](ledger::Obligation::earliest_deadline) that has ended an instruction before its own.
pub const EARLY_DEADLINES: Table<InstructionKey, Offset> = Table::new(0xd1);
/// The same, if it was [told too late](ledger::Obligation::late_deadline).
pub const LATE_DEADLINES: Table<InstructionKey, Offset> = Table::new(0xb0);
/// The offsets at which a resumed log has ordered lost changes of the directory again.
pub const REPLAYS: Table<Offset, ()> = Table::new(0xd2);
/// [The dates](ledger::Obligation::dates) of an instruction that has not always been due from its party's own.
pub const DUE_DATES: Table<InstructionKey, Vec<(Offset, Offset)>> = Table::new(0x16);
/// How the sides of an instruction have stood, from format 8 on. Most have no row.
pub const SIDE_HISTORIES: Table<InstructionKey, super::side_history::SideHistory> =
    Table::new(0xb9);
/// [When](ledger::Obligation::first_cancelled_at) a history that was given up cancelled an instruction or an offer.
pub const FIRST_CANCELLATIONS: Table<stream::DedupKey, Offset> = Table::new(0xdd);
/// Each party's latest, oldest first.
pub const ANNOUNCEMENTS: Table<Party, Vec<(Offset, Announcement)>> = Table::new(0xdc);
/// Where format 7 took over, unless the ledger was founded under it.
pub const UPGRADED_AT: Table<(), Offset> = Table::new(0x9b);
/// When an offer matched, by its first instruction.
pub const MATCH_TIMES: Table<InstructionKey, Offset> = Table::new(0x17);
/// The offset from which dates follow their days. A node may open a calendar long after it was listed.
pub const BUSINESS_DATES_SINCE: Table<(), Offset> = Table::new(0x0f);

pub fn read_epochs(db: &dyn Read) -> Result<EpochHistory, StoreError> {
    Ok(EPOCHS.get(db, &EPOCHS_KEY)?.unwrap_or_default())
}

pub fn write_epochs(db: &mut Transaction, epochs: &EpochHistory) {
    EPOCHS.put(db, &EPOCHS_KEY, epochs);
}

#[cfg(test)]
mod tests {

    use std::collections::BTreeSet;

    /// It reads the list above, so that a new table cannot be left out.
    #[test]
    fn no_two_tables_share_a_tag() {
        let source = include_str!("schema.rs");
        let tags = source.split(concat!("Table::", "new(")).skip(1).map(|rest| &rest[..4]);
        let mut taken = BTreeSet::new();
        for tag in tags {
            assert!(taken.insert(tag), "two tables have the tag {tag}");
        }
        assert!(taken.contains("b'P'"), "the tables are no longer written as this test expects");
    }
}
