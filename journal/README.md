# Journal

The journal has one entry for each design [decision](#decisions), [review](#reviews) and [bug](#bugs), and keeps past [measurements](#measurements).
A decision's entry gives the problem, what was tried with its numbers, and what we got wrong. An entry says what was true when it was written,
in the names that the code had then. [docs/](../docs) says what is true now.

## Ten decisions to read first

1. [The job and the target](the-job-and-the-target.md) defines the number by which everything else is judged.
2. [What we took as given](what-we-took-as-given.md) names the three parts of the design that came before any code.
3. [Three ways in](three-ways-in.md) shows how a trade is put together when no node may see all of it.
4. [The order of commits](commit-order.md) explains the main departure from Canton.
5. [One id, one outcome](one-id-one-outcome.md) shows why a client can retry blindly.
6. [Hot contracts](hot-contracts.md) shows how thousands of trades share one holding.
7. [One kind of instruction](one-kind-of-instruction.md) follows an instruction that waits for its match and its funds.
8. [The restart rule](restart-rule.md) adapts Raft to disks that forget.
9. [Files that are the backup](files-that-are-the-backup.md) explains why a participant has a store of its own.
10. [Upgrades](upgrades.md) shows how stored data outlives a release.

## Decisions

Each sentence says what was decided at the time. A *current* decision still holds, though later entries may have added to it or tuned its constants.

### The job, and how it is measured

| entry | what was decided | status |
| --- | --- | --- |
| [The job and the target](the-job-and-the-target.md) | The number is the p99 wait over all fundable trades offered, from when each is due, and a trade that never commits counts as infinite. | current |
| [The first version](first-version.md) | The baseline locked whole contracts, wrapped a key for each recipient of each trade, and waited for a silent node. | replaced by [hot contracts](hot-contracts.md), [delivering keys](delivering-keys.md) and [a paused node](a-paused-node.md) |
| [The driver](the-driver.md) | The driver counts its own lateness against the ledger, and cuts nodes off with TCP relays, so that no node has a switch for tests. | partly replaced by [a driver that streams](a-driver-that-streams.md) |
| [A driver that streams](a-driver-that-streams.md) | The driver records to disk and judges the record afterwards, a part at a time, so its memory does not grow with the trades. | current |
| [Orders in bulk](orders-in-bulk.md) | The library sends a list of calls under one timer and encodes each once, and a busy driver gives each node one list every 2 ms. | current |
| [Figures and plots of a fault](figures-and-plots-of-a-fault.md) | A report gives each fault its gap between commits and the waits of the trades that did not need the node, and plots draw infinite waits too. | current |
| [Workloads for a national market](workloads-for-a-national-market.md) | A central counterparty, bursts, width, waves and members that are down are options of `peak`, so that they combine. | current |
| [A wave with a known optimum](a-wave-with-a-known-optimum.md) | The generator plants the best settlement together with a dual certificate, so judging a wave needs no solver. | current |

### The commit

| entry | what was decided | status |
| --- | --- | --- |
| [What we took as given](what-we-took-as-given.md) | The salted Merkle tree of legs, the mediator without a disk and mandates were adopted with no rival built. | current |
| [Three ways in](three-ways-in.md) | Sealed, plain and instructed trades all end in the same request, and pass the same checks. | current |
| [The order of commits](commit-order.md) | A trade takes effect at its verdict's timestamp and not its request's, so an undecided trade hides no later one. | current |
| [One id, one outcome](one-id-one-outcome.md) | The submitter's node never sends an id that it has met, and the sequencer drops a rival that the node has not met yet. | current |
| [Binding the sides](binding-the-sides.md) | Each named side is a blinded leaf that its host must approve, so a coordinator cannot leave a side out. | current |
| [What a receipt proves](what-a-receipt-proves.md) | A receipt is a party's part of the tree, the mediator's signature on the root, and its own node's signature on the time. | current |
| [Early verdicts](early-verdicts.md) | Mediators preview votes before the log has committed them, while votes stay logged and a verdict stays a function of the log. | current |
| [Delivering keys](delivering-keys.md) | A sealer runs HPKE once for each recipient and 65,536 envelopes, and every envelope carries the encapsulation. | current |
| [Tags in place of signatures](tags-for-signatures.md) | Recipients authenticate requests and verdicts by symmetric tags, verdicts stay signed for third parties, and votes travel in batches. | current |
| [Compact messages](compact-messages.md) | Names travel as their numbers in the directory, a header is sent once, and a parcel is bound to its trade as associated data. | current |
| [Votes before their entry](votes-before-their-entry.md) | The leader previews votes as they come, at every load, to the mediator that answers soonest. | current |
| [Sockets off the loop](sockets-off-the-loop.md) | Other threads read and write for members, and the loop handles bundles. | current |

### Contracts and mandates

| entry | what was decided | status |
| --- | --- | --- |
| [Which contracts a payment takes](choosing-contracts.md) | A payment locked whole contracts by age, from a start among the oldest 64. | replaced by [hot contracts](hot-contracts.md) |
| [Hot contracts](hot-contracts.md) | A trade reserves an amount, waits its turn behind earlier trades, and gets its contracts only when it commits. | current |
| [Dust as ranges](dust-as-ranges.md) | An account's contracts are keyed by their place in a queue, so a payment takes a few point reads and its update names one range. | current |
| [The memory of a bulk issue](memory-of-a-bulk-issue.md) | Two causes of an issuer's peak of memory were found, and none of the remedies that were tried was kept. | replaced by [spans of contracts](spans-of-contracts.md) |
| [Spans of contracts](spans-of-contracts.md) | A row holds 1, 32 or 1,024 like contracts, so an issue of 100,000 is about 300 rows. | current |
| [Rights, totals, and revoking all](rights-and-totals.md) | A mandate names its rights and may limit its total, and one grantor's changes are a compare-and-set through the log. | current |
| [No hidden mandates](no-hidden-mandates.md) | An issuer's node takes a change of mandates only if the sequencer has checked that the grantor's node gets the same ciphertext. | current |
| [A mandate's count does not hang on its expiry](a-mandates-count.md) | What has been used of a total stays used until the mandate is renewed, revoked or lapses. | current |
| [One function names a leg's accounts](one-function-names-a-legs-accounts.md) | `Account` is a type, and only `Leg::account` says which one a leg moves. How a sub-account will be encoded, so that whatever has none keeps its bytes. | current |
| [Accounts and freezes](accounts-and-freezes.md) | Each node enforces its own party's settings. After a resumed log, whatever has ever been set is frozen until it is opened again. | current |
| [Coupons and maturity](coupons-and-maturity.md) | The issuer logs the register in pages, and both cores file one ordinary instruction for each row. | current |
| [Notice of a maturity](notice-of-a-maturity.md) | Every node puts a maturity off to three days after its listing, unless the ledger was founded for tests. | current |

### Instructions

| entry | what was decided | status |
| --- | --- | --- |
| [The life of an instruction](life-of-an-instruction.md) | An instruction with a deadline released one attempt at a time after matching, each under an id of its own. | replaced by [one kind of instruction](one-kind-of-instruction.md) |
| [One kind of instruction](one-kind-of-instruction.md) | All attempts share the instruction's id, the first release travels with the instruction, and the state is a stored row. | current |
| [What an allegement costs](what-an-allegement-costs.md) | An instruction without a deadline is alleged only after 2 s, and one member's unanswered allegements may take 4 MiB of a node. | current |
| [What a client is told about an id](answers-about-an-id.md) | No answer may say "refused", or advise a new id outright, while the old id has settled or can settle. | partly replaced by [one kind of instruction](one-kind-of-instruction.md) |
| [Whom a trade waits for](whom-a-trade-waits-for.md) | A party is told which of its own confirmers are silent and whether it queues for its own holding, but never who has voted. | current |
| [Dates and controls](dates-and-controls.md) | A party's own vote enforces its dates, holds and high priorities, as of the request's timestamp. | current |
| [Batches](batches.md) | A netting batch is one request, and one that aborts leaves gross settlement as it found it. | current |
| [Searching for batches](searching-for-batches.md) | The agent asks each host what it needs, in place of collecting releases. Scarce cash goes first where it may come back. | current |
| [Where a wave strands value](where-a-wave-strands-value.md) | An account saves for as long as its gridlock is clearing. The first waves of a million, and what limits them. | current |
| [The ISO 20022 gateway](the-iso-20022-gateway.md) | An ordinary client with a transactional outbox, whose reader drops no element unseen. | current |
| [Offers](offers.md) | Only the receiver's node matches offers, and ordinary instructions settle them. | current |
| [Trades that fall due together](trades-that-fall-due-together.md) | Waiting instructions take their turns at a pace that follows the ledger's own delay. | current |
| [A burst is bound by processors](a-burst-is-bound-by-processors.md) | A dated turn leaves the window at its release. The drain then fills the machine. [A patch](a-burst-is-bound-by-processors.patch) keeps the trials. | current |
| [What the scheduler costs](what-the-scheduler-costs.md) | Its time at a counterparty is mostly the attempt itself, which only another protocol would save. | current |
| [A batch names its absentees](a-batch-names-its-absentees.md) | When the mediator cuts a netting batch off, it tells the agent whose votes were missing, and the agent keeps those members' trades apart from all others for a while. | current |
| [A date is stored as a date](a-date-is-stored-as-a-date.md) | Calls, notices and rows say whether a time was given as a date, a span or an offset. | current |
| [A date that has begun keeps its statement](a-date-that-has-begun-keeps-its-statement.md) | No calendar may change the date of an offset that has passed, and an expiry is a fail of one day only. | current |
| [A change is judged by what its caller saw](judging-a-change.md) | One function decides every amendment, request to cancel and grant, from the request's `as_of` or `if_revision` and from stored rows. | current |
| [One record for each side](one-record-for-each-side.md) | A node tells the others of its party's side in one record, which is sent whole, replaces any of a lower revision, and is never dropped. | current |
| [`PENDING` means sequenced](pending-means-sequenced.md) | A call is answered `PENDING` only once the log has what it handed in, and a coordination that must wait for its sides is logged, so that either twin sees it through. | current |
| [Priorities go by sums](priorities-by-sums.md) | A low payment spends only what is left after all normal ones that are matched, due and not held, as every payment already did after the high ones. | current |
| [One function changes an open row's terms](one-function-for-terms.md) | An amendment, a calendar and a second role only propose terms. One function moves the timer, takes the revision and owes the record. | current |
| [A lifted bar wakes its own list](a-lifted-bar-wakes-its-own-list.md) | The core never searches for what a freeze, a suspension or a maturity stops. A stopped instruction is listed under its bars. | partly replaced by [an unwoken claim has no place](an-unwoken-claim-has-no-place.md) |
| [An unwoken claim has no place](an-unwoken-claim-has-no-place.md) | Until a lifted claim has been woken, every spender of its rank counts as the last of that rank. | current |
| [What a release has seen](what-a-release-has-seen.md) | A release or a grant names the moment at which its caller decided, and only the node judges that. | current |
| [Telling a member again](telling-a-member-again.md) | When keys are given up, every core walks its open business in pages, and owes that member all of it again. | current |
| [The pace of reminders](the-pace-of-reminders.md) | A node remembers which reminders are on their way. One window serves every kind, and a silent member gets a trickle. | current |

### The sequencer

| entry | what was decided | status |
| --- | --- | --- |
| [The Raft library](raft-library.md) | The sequencer uses `raft`, which has no I/O or clock, and which tied with `openraft` on speed for about a quarter less CPU. | current |
| [The sequencer's log](the-sequencers-log.md) | Every replica cuts the same segments, writes them to disk, and serves recent entries from memory and older ones from the archive. | current |
| [Sequencer time](sequencer-time.md) | A leader counts on from the last timestamp by its monotonic clock, and the median wall clock steers that by at most one per cent. | current |
| [Once-tags and resends](once-tags-and-resends.md) | Once-tags are a function of the log and travel in snapshots, and each outbox numbers what it sends, so that a resend is dropped. | current |
| [A bad replica or member](a-bad-replica-or-member.md) | Timeouts start short and stretch on evidence, a replica with a slow disk stands aside, and members take turns by bytes. | partly replaced by [machines that limp](machines-that-limp.md) and [quotas](quotas.md) |
| [Machines that limp](machines-that-limp.md) | Every replica probes the others and judges itself by what two achieve without it, and a slow one gives up the lead and its readers. | current |
| [One loop for a sequencer](one-loop-for-a-sequencer.md) | A replica runs on one thread, whose tasks move to a pool only under heavy load, and relaying through followers is gone. | current |
| [Sparing the leader](sparing-the-leader.md) | A follower commits what it and the leader have both synced, sockets use CUBIC, and members could send through a relay. | partly replaced by [one loop for a sequencer](one-loop-for-a-sequencer.md) |
| [The bytes of the log](bytes-of-the-log.md) | Smaller records, verdicts that are archived once and recycled files took the sequencers' writes from 17.1 KB a trade to 13.4. | current |
| [Quiet members](quiet-members.md) | A member says when nothing of its own waits for the time, and then gets half as many empty batches. | current |
| [Fronts](fronts.md) | Across sites, a participant sends through the sequencer that it reads from, stays connected through an election, and reports through a second one. | current |
| [Moving the lead seldom, and cheaply](moving-the-lead.md) | A burst of lost time is no limp, a hand-over takes seven crossings and not thirteen, and members stay in their site. | current |
| [One copy for each site](one-copy-for-each-site.md) | Four to six replicas keep the followers' shortcut, and one replica of a site passes the log on to the other. | current |
| [The log at twice the target](the-log-at-twice-the-target.md) | Windows by quota, cheaper tags, two copies, a beat and a budget for the archive. Once two stalls were found, the log held 40,000 trades a second in three runs of five. One trial is in [a patch](sockets-that-follow-their-task.patch). | current |
| [One mediator sends](one-mediator-sends.md) | The primary logs how far it has sent, and a standby sends only the verdicts that no such note covers. | current |

### Sequencers that lose or forget their disks

| entry | what was decided | status |
| --- | --- | --- |
| [The restart rule](restart-rule.md) | After every start a replica asks all the others twice, and helps to elect no log below the greatest that it heard of. | current |
| [Losing most disks](losing-most-disks.md) | A high-water mark shows that a disk has lost something, and a majority of such disks halts the log until they are back or governance resumes it. | current |
| [Old disks, found in time](old-disks.md) | Marks that replicas gossip, the leader's notes in the object store and a bounded wait for members expose old disks before they order anything. | partly replaced by the fix of [bug 103](bugs/103-old-sequencer-disks-spend-cash-twice.md) |
| [Retiring a sequencer](retiring-a-sequencer.md) | An order that every message between replicas carries excuses a dead replica from the restart rule, and majorities stay as they were. | current |
| [The prefix rule](prefix-rule.md) | With four or six replicas, a vote counts only if the voter's log is a prefix of the candidate's or its branch is ruled out, so one unseen snapshot loses no commit. | current |
| [Growing to four or six sequencers](growing-the-sequencers.md) | A ledger grows by changing only its settings and starting the new replicas empty. | current |
| [The quorum rule](quorum-rule.md) | A replica that has started rejoins while others are away, if enough of those that kept running answer it. | current |
| [Marking replicas out](marking-replicas-out.md) | A bare majority of three or five binds itself on its disks, and then survives a restart or a pause. A wider draft was unsafe, and is kept as [a patch](marking-replicas-out.patch). | taken back for [bug 1380](bugs/1380-a-roster-outlived-its-release.md), and kept as [a second patch](marking-replicas-out-on-disk.patch) |
| [A cold start is one unanimous election](a-cold-start-is-one-election.md) | Once most sequencers have started, all stop and vote for the latest stamp on any disk, and nothing is served until a leader's own stamp is committed. | current |
| [Freezing consent after a resumption](freezing-after-a-resumption.md) | When `resume-log` gives up history, every open instruction, offer and mandate is frozen until its owner gives it again, and every later change must name a random ticket. | current |
| [Odd counts of sequencers are only for tests](odd-counts-only-for-tests.md) | `init` founds three or five sequencers only if the consortium's file begins with `for_tests = true`. | current |
| [Rewinding a stranded node](rewinding-a-stranded-node.md) | Each flush stores the rows that it replaces, so a node that no backup will serve goes back by itself. | current |
| [A mediator keeps its position](a-mediator-keeps-its-position.md) | A mediator now saves how far it has read once a second, and shows that at its next start, so that old disks halt before they fork beside it. | current |
| [Members hand back lost changes](members-hand-back-lost-changes.md) | Nodes keep each change of governance with the replicas' MAC of it, so a resumed log gets it back without any governor's copy. | current |
| [Syncing before telling](syncing-before-telling.md) | A participant now syncs how far it has read before it tells a client of a change, so that a kill or a loss of power cannot make it vouch for a log that lacks that change. | current |
| [One sync for a machine](one-sync-for-a-machine.md) | A machine's participants post their positions in one file, so that one write serves them all. [A patch](one-sync-for-a-machine.patch) keeps the trials. | current |
| [What a member cannot get back](what-a-member-cannot-get-back.md) | Four known issues of the members become stated limits, since no rule can do better. | current |
| [What no rule can tell apart](what-no-rule-can-tell-apart.md) | Thirteen known issues of the sequencers become stated limits, since for each a harmless run and a lossy run leave the same bytes within reach. | current |
| [Who vouches after a restart](who-vouches-after-a-restart.md) | The store's note needs no listing, a cold start also hears most mediators, and governors can vouch for a log without freezing it. | current |

### The archive and the object store

| entry | what was decided | status |
| --- | --- | --- |
| [A store across three sites](a-store-across-three-sites.md) | The guide uses SeaweedFS over etcd, which was tried through the loss of a site. | current |
| [The archive, and pruning it](archive-and-pruning.md) | An archived segment is regrouped by recipient, and segments are pruned oldest first once backups cover them. | partly replaced by the fix of [bug 110](bugs/110-resumed-log-strands-every-member.md) and the fix of [bug 122](bugs/122-a-member-that-is-down-holds-the-archive.md) |
| [What the archive must keep](what-the-archive-must-keep.md) | The archive takes every envelope, even one that a backup covers, since members need those after the log has been resumed. | current |
| [The wrong object store](the-wrong-object-store.md) | A label and high-water marks tell the store from another or an older one, and a replica that restores holds the log by a lease there. | current |
| [Releasing the archive](releasing-the-archive.md) | Governance can stop the archive waiting for one member's backups, and nothing is sequenced for an id that no member has. | current |
| [The backlog on disk](the-backlog-on-disk.md) | What the archive has yet to take waits on the sequencers' disks, and not in their memory. | current |

### A participant's store and threads

| entry | what was decided | status |
| --- | --- | --- |
| [RocksDB as the store](participant-store.md) | RocksDB was chosen over `redb` and `fjall`, as the only one that stayed above 4,000 trades a second in every run. | replaced by [files that are the backup](files-that-are-the-backup.md) |
| [Backups as change sets](backups.md) | A backup was a chain of change sets, which were journalled inside each write. | replaced by [files that are the backup](files-that-are-the-backup.md) |
| [Staging writes](staging-writes.md) | A batch's changes are staged in memory and flushed to RocksDB by another thread, since the ledger's log is the write-ahead log. | partly replaced by [files that are the backup](files-that-are-the-backup.md) |
| [Files that are the backup](files-that-are-the-backup.md) | The store is our own log-structured merge tree, whose immutable files are also its backup and are restored lazily. | current |
| [Pruning history](pruning-history.md) | Each participant sweeps away history that is over a week old, on its own, and keeps every outcome. | partly replaced by [what a trade leaves](what-a-trade-leaves.md) |
| [What a trade leaves](what-a-trade-leaves.md) | A trade's rows are encoded a quarter smaller, and pruning drops whole files in place of deleting rows. | current |
| [Reconciling from the disk](reconciling-from-the-disk.md) | Owner and issuer compare digests that are made from the stored rows, off the core's thread, and remembered by range. | current |
| [One thread for a quiet participant](one-thread-for-a-participant.md) | Link, core and API share one thread while a node is quiet, and spread over three under load, with no setting. | current |
| [The participant's pipeline](the-participants-pipeline.md) | Other threads open and prefetch ahead of a busy core, and assemble after it, while the core still decides on encoded rows. | partly replaced by [speculation](speculation-in-the-participant.md) |
| [Offers on helpers](offers-on-helpers.md) | Helpers file, pair and review offers on drafts, with foreseen numbers, and leave the shared counts to the core. | current |
| [Offers that wait for a moment](offers-that-wait-for-a-moment.md) | A busy node alleges a fresh pair only after half a second, and stores an offer's changes without its terms. | current |
| [Speculation in the participant](speculation-in-the-participant.md) | Helpers run the rules of single trades on drafts, and the core validates and adopts those in order. | current |
| [Two ways for a batch](two-ways-for-a-batch.md) | A batch of under 96 deliveries stays on one thread, and a larger one gets the whole pipeline. [A patch](two-ways-for-a-batch.patch) keeps the trials. | current |
| [Changes in the order of their making](changes-in-the-order-of-their-making.md) | An overlay keeps its changes in a vector, and layers are asked only about tables that they have. [A patch](changes-in-the-order-of-their-making.patch) keeps the trials. | current |
| [Filters for a store that ages](filters-for-a-store-that-ages.md) | The merger builds a filter in memory for each large run that is often asked in vain, within a budget. | current |
| [Young trades](young-trades.md) | Until it is alleged, a plain instruction has one row and one timer, and is not assessed. Votes and reads use the ordinary rules. | taken out, with [a fix to try](young-trades-order.patch) |
| [Making the ordinary path cheap](making-the-ordinary-path-cheap.md) | The counts of one trade, what was trimmed, and drafts for instructions that have had to wait. Young trades stay out. | current |
| [A suspension walks no book](a-suspension-walks-no-book.md) | One page is reviewed at once, and the rest follows. Stopped high priorities are listed, and low ones wait. | replaced by [a lifted bar wakes its own list](a-lifted-bar-wakes-its-own-list.md) |
| [The bookkeeper](the-bookkeeper.md) | The core keeps only balances and reservations, and a second stage writes contracts and updates a batch behind it. | current |
| [The scheduler as a stage](the-scheduler-as-a-stage.md) | The core only posts the scheduler news, and helpers give the turns and make the attempts. | current |
| [Waits inside a busy node](waits-inside-a-busy-node.md) | The link sends while the decider works, a busy stream of calls hardly rests, and updates can be read from both twins. | current |
| [What the peak lost since format 6](what-the-peak-lost.md) | Its 2 ms are the syncs of 150 nodes on one disk, and only a weaker promise wins them back. Patches keep [those trials](what-the-peak-lost.patch), and [the options for bug 9600](turns-for-attempts.patch). | current |
| [Filters for staged layers](filters-for-staged-layers.md) | All layers share one filter, in which a trade's rows share a line. It gained little. | current |
| [Twins that cost no capacity](twins-that-cost-no-capacity.md) | The quicker twin sends the attempts, the other stands by, and one that lags has no trade refused. | current |
| [A twin comes back](a-twin-comes-back.md) | A store that is being restored keeps its filters and its bookkeeper, a scout reads ahead of the rescan, and backups store several tables at once. | current |
| [The full width](the-full-width.md) | A million instruments cost a trade little once cold rows are cheap to find. A governor skims the directory, and sequencers store it in pieces. | current |
| [A directory by the row](a-directory-by-the-row.md) | The directory is stored by the row, changed by the difference, and looked up by the name. | current |

### Pauses and overload

| entry | what was decided | status |
| --- | --- | --- |
| [A paused node](a-paused-node.md) | Members report their progress to the leader, and a trade that needs a silent one is turned away with `NODE_SILENT` and a time to retry. | partly replaced by [held calls](held-calls.md) |
| [Silence outlasts a connection](silence-outlasts-a-connection.md) | A member remembers who was present when it reconnects, and a new leader says at once whom it has heard. | current |
| [Overload](overload.md) | The leader gives a reader that is 0.3 s behind one rate for all of its senders, whose nodes admit no more than that. | current |
| [Held calls](held-calls.md) | The time to retry follows the age of the trouble, a node waits out a short one itself, and a reader that has recovered is no longer paced. | current |
| [Instructions under overload](instructions-under-overload.md) | A node stops new instructions whose attempts would meet an overload, all nodes rank trades alike, and a heartbeat in the log tells overload from expiry. | partly replaced by [reporting overload in time](reporting-overload-in-time.md) and the fix of [bug 209](bugs/209-expiry-said-under-overload.md) |
| [Reporting overload in time](reporting-overload-in-time.md) | An overload is reported in the log from its first moment, and a saturated API counts as one. | partly replaced by the fix of [bug 209](bugs/209-expiry-said-under-overload.md) |
| [Starved machines](starved-machines.md) | Each sender has a congestion window at each reader, and a member may go unheard for twice its longest recent gap, up to 1 s. | current |
| [Admission levels](admission-levels.md) | The leader steers a share of trades that all nodes refuse by one keyed hash, and work with time to spare waits instead. | current |
| [A level that holds still](a-level-that-holds-still.md) | A level follows the share that its bottleneck has served, and an overload no longer passes for a stall. | current |
| [A stall is no overload](a-stall-is-no-overload.md) | A level begins and falls by how the bottleneck's speed compares with its recent best. | current |
| [One window, one queue, one cut](one-window-one-queue-one-cut.md) | Calls would wait in order behind a window for each member, and only an excess that a node has seen would make the leader cut trades. What was not landed is in [a patch](one-window-one-queue-one-cut.patch). | a trial, kept as a patch |
| [A backlog drains in order](a-backlog-drains-in-order.md) | All controllers share one account of stalls, and no pace stops an instruction for a stall's backlog. The trial is [a patch](a-backlog-drains-in-order.patch). | current |
| [One rule for why time ran out](why-time-ran-out.md) | One function says whether overload kept an instruction or an offer from settling. | current |

### Governance, keys and hostile members

| entry | what was decided | status |
| --- | --- | --- |
| [Changing the registry](changing-the-registry.md) | The directory only grows, each change is made from the one before it, and retired keys count until a time that the roster names. | partly replaced by [the size of the registry](the-size-of-the-registry.md) and [a quorum of governors](a-quorum-of-governors.md) |
| [The size of the registry](the-size-of-the-registry.md) | A change holds only what is new, and every reader gets every change. | current |
| [A quorum of governors](a-quorum-of-governors.md) | A change to the registry is a link in a hash chain with a quorum of Ed25519 signatures, which the leader and every reader check. | current |
| [Suspensions](suspensions.md) | A suspension is read as of a trade's request, so it cannot split a trade that is in flight. | current |
| [Shutting out old keys](shutting-out-old-keys.md) | After a rotation, a member's certificate opens nothing without a secret from the new seed, whose hash is in the log. | current |
| [A thief who votes](a-thief-who-votes.md) | A node applies a commit that it did not approve only after the sequencer has shown it an approval under its own keys. | current |
| [Forged backups](forged-backups.md) | After a rotation, a node restores only a backup under the announced keys, or one that its operator names. | partly replaced by the fix of [bug 314](bugs/314-routine-rotation-strands-a-wiped-node.md) |
| [Keys in hardware](keys-in-hardware.md) | A hardware token wraps one data key for each folder of secrets, which a process opens once, and a governor's key stays in the token. | current |
| [Hostile members](hostile-members.md) | A sender may be only 512 envelopes ahead of each recipient, since one member's flood could otherwise stop the ledger. | partly replaced by [starved machines](starved-machines.md) |
| [Quotas](quotas.md) | The leader holds each member to a leaky bucket that follows from the log, and requests pay for the votes that answer them. | current |
| [Proposals that outlast each other](proposals-that-outlast-each-other.md) | A change of the registry voids only the proposals that conflict with it. | current |
| [A default quota for ordinary members](a-default-quota-for-ordinary-members.md) | The default quota is now 2 MiB a second with a burst of 16 GiB, a busy member names its own, and no burst is too small for its overdraft. | current |
| [Two limits with proofs](two-limits-with-proofs.md) | That the sequencer can tell a revocation (891), and that a waiver waits for a silent member (892), are limits and no longer known issues. | current |

### Clients and the API

| entry | what was decided | status |
| --- | --- | --- |
| [A client that outlasts its node](a-client-that-outlasts-its-node.md) | The Rust library dials for itself and shares each dial's result, so all calls leave a frozen replica together. | current |
| [A send that went out](a-send-that-went-out.md) | A call that has sent something is answered `UNAVAILABLE` in place of `NOT_READY`, which promises that nothing went out. | current |
| [A replica that is cut off](a-cut-off-replica.md) | A node has one test of whether it is in touch, which its answers ask first, and the three libraries have one rule for choosing a replica. | current |
| [Waiting calls as a core](calls-as-a-core.md) | A waiting call is one polled state machine, which real nodes and the simulator share. | current |
| [The cost of a call](the-cost-of-a-call.md) | `Exchange` carries a connection's calls on one stream, and a thread for each connection was tried and lost. | current |
| [What a call still costs](what-a-call-still-costs.md) | A poll reads each record once, and the API keeps to one thread for longer. The rest of its profile is flat. | current |
| [JSON from the definition](json-from-the-definition.md) | The HTTP API has no handlers, since a gateway turns each request into a gRPC call by the compiled definition. | current |
| [Times that cannot be meant](times-that-cannot-be-meant.md) | The API refuses a time from before the ledger's founding or over 100 years ahead, except a deadline of "for ever", and never converts a unit. | current |
| [Tokens that name many parties](tokens-that-name-many-parties.md) | A token is a JWT that names its parties, and a node checks it before reading the body and remembers that it has verified it. | current |
| [A bank's own tokens](a-banks-own-tokens.md) | A participant takes JWTs from its bank's identity provider, and only a call with an unknown key waits for keys to be fetched. | current |
| [A Java client](a-java-client.md) | It takes the generated messages, and adds only the rules for retries, doubt and twins. | current |
| [What each interface costs](what-each-interface-costs.md) | Python keeps its connections and reads listings in columns, and the node writes JSON straight from the encoded message. | current |
| [A day's business through every interface](a-days-business-through-every-interface.md) | CSV, JSON, Python and files of many messages all reach the one exchange, and a bad row costs no other. [A patch](a-days-business-through-every-interface.patch) for the gateway gained nothing. | current |
| [The SQL feed](the-sql-feed.md) | The feed is an ordinary client whose offset is a row in the database, and every transaction is a compare-and-set of that row. | current |
| [A newcomer's first trade](a-newcomers-first-trade.md) | A test runs the commands of the first trade as they are written, and the Python client has no dependencies. | current |
| [The console](the-console.md) | The console is static pages that call the JSON API with the user's token, and the demo's powers are in another process. | current |
| [What the demo shows](what-the-demo-shows.md) | The demo takes its evidence of privacy from the nodes' disks, and not from their APIs. | current |
| [One stream for all parties](one-stream-for-all-parties.md) | One stream serves all of a node's parties, and reads only those that the core has touched. | current |
| [An API on several threads](an-api-on-several-threads.md) | A busy node shares its calls' work among several threads, and writes to each client once a turn. | partly replaced by [calls in batches](calls-in-batches.md) |
| [Calls in batches](calls-in-batches.md) | An exchange keeps its orders in one table, and polls them together over one snapshot. What was not landed is in [a patch](calls-in-batches-nap.patch). | current |
| [Two roles in one notice](two-roles-in-one-notice.md) | A coordinator that is also a side logs one notice if its two calls arrive together. | current |
| [Importing positions](importing-positions.md) | Opening positions are imported from a file through the public API, with the consent of their holders. | current |
| [Rows are counted](rows-are-counted.md) | A CSV file with a cell of several lines is read only if its user gives the number of rows. | current |
| [ISO reports of every trade](iso-reports-of-every-trade.md) | The gateway now reports instructed and submitted trades, issues and redemptions as it does offers: with a sese.025 for each leg of securities, with their payment in semt.017, and in semt.018 while they are open. | current |
| [The ledger keeps what the gateway needs](the-ledger-keeps-what-the-gateway-needs.md) | An offer now has a private note, in which the ISO 20022 gateway keeps what it was told, and an offer without a date goes by a date code. | current |

### Running and upgrading

| entry | what was decided | status |
| --- | --- | --- |
| [Many clusters on one machine](local-clusters.md) | Each local cluster has a random loopback address, and a node is known by the lock that it holds on its pid file. | current |
| [Bundles for separate machines](many-machines.md) | Each machine gets a bundle that holds no log and is never written to, and only an explicit `found` starts a ledger. | current |
| [What operators are shown](what-operators-are-shown.md) | Cores hand out plain numbers for their shells to count, and one code names a fault in `status`, in an alert and in the runbook. | current |
| [One format version](format-versions.md) | One number covers every format, and a node that meets another number stays up, unready, and says so. | partly replaced by [upgrades](upgrades.md) |
| [Upgrades](upgrades.md) | A node writes in the version that governance has put in force, and reads each object by its own, so the old binary can return until the upgrade. | current |
| [One format trades](one-format-trades.md) | From format 7 on, a build trades only under its own format, so an upgrade has one short stop, and earlier rules serve replay alone. | current |
| [What the fixes of format 8 cost](what-the-fixes-of-format-8-cost.md) | Syncing before every answer stays, although the main job's wait on one disk has nearly doubled. | current |
| [Format 8](format-8.md) | Every changed rule is behind one feature. Format 7's logs were [recorded](recording-format-7.patch) first, and chosen by the branches that they reach. | current |

### The search for speed

| entry | what was decided | status |
| --- | --- | --- |
| [Where the CPU of a trade goes](cpu-per-trade.md) | Six steps, among them fewer threads, no huge pages and quicker signatures, took a trade from about 8 ms of CPU to 4.6. | partly replaced by [tags in place of signatures](tags-for-signatures.md), [one thread for a quiet participant](one-thread-for-a-participant.md) and [one loop for a sequencer](one-loop-for-a-sequencer.md) |
| [How often to wake whom](cadence.md) | Under heavy load entries are spaced out and a reader with little to read rests, while the busiest readers get every entry at once. | current |
| [Toward 12,000 trades a second](capacity.md) | A filter of ids in front of RocksDB and a wider window for the log were chosen over a second thread for the cash issuer. | partly replaced by [files that are the backup](files-that-are-the-backup.md) |
| [The CPU that batching cannot remove](what-batching-cannot-remove.md) | Release builds use thin LTO with one codegen unit, for about 5%, and the profile showed no large item that was left. | current |
| [What separate machines uncovered](what-machines-uncovered.md) | A participant syncs its store with each backup, and readers fetch archived segments side by side, so nodes return quickly from a loss of power. | current |
| [The instructed path](the-instructed-path.md) | A coordinator's own delivery skips a round of the log, and cryptography proved a small part of the cost. | current |
| [Waking with cold caches](waking-with-cold-caches.md) | Most of an ordinary participant's CPU goes to waking up, and huge pages did not help enough to keep. [One trial](waking-with-cold-caches.patch) is unfinished. | current |
| [Direct calls, and other ways to run cold code faster](direct-calls-and-cold-code.md) | Calls between crates are direct. Ordering functions and fixing addresses gain more, at a price. [A patch](direct-calls-and-cold-code.patch) keeps the trials. | current |
| [A guided build](a-guided-build.md) | The package is built twice, with counts from three workloads in between. It saves a tenth of the processor. | current |

### Testing

| entry | what was decided | status |
| --- | --- | --- |
| [A model of the commit](commit-model.md) | A model visits every short history of the commit, and does so again with each rule taken away. | current |
| [The simulator](simulator.md) | One seeded event loop runs the production cores, and judges them against a log that is rebuilt from what the replicas write. | current |
| [Faults on real processes](faults-on-real-processes.md) | A fault test must show, by a witness other than the driver, that its fault struck while trades were in flight. | current |
| [The outside check](the-outside-check.md) | A check that is written from the documents alone records what clients see while nodes fail, and only then judges the record. | current |
| [The canary audit](canary-audit.md) | The audit searches memory and decrypted traffic as well as disks, and must also find each memo where it belongs. | current |
| [A faster CI](a-faster-ci.md) | Real clusters and simulations run in two pools under cargo-nextest, and everything else runs beside them. | current |
| [Reshaping the tree](reshaping-the-tree.md) | A script cut the crates by layer and the modules by feature, and gave the types the field's names, with no change of behaviour. | current |
| [A shorter manual](a-shorter-manual.md) | The manual has what its reader acts on, once, and the exact rules of a design stand in its journal entry. | current |
| [Tests that measure no machine](tests-that-measure-no-machine.md) | Bounds on time and on overtaking are asserted in simulated time, with the limits that they had, and tests on real processes assert outcomes. | current |

## Measurements

[docs/performance.md](../docs/performance.md) has the current figures. These entries keep the earlier ones, with their commits.

- [Ten minutes, and a lost site](ten-minutes-and-a-lost-site.md) has the long runs on separate machines, with a loss of power.
- [Ten minutes of format 7](ten-minutes-of-format-7.md) has 8,000 a second over three sites, a lost site, and TCP's first window.
- [Figures on one machine](figures-on-one-machine.md) has every run of format 7 against format 6, and ten minutes that did not hold.
- [The figures of earlier builds](figures-of-earlier-builds.md) are those that the manual used to give.
- [What formats 5 and 6 changed](what-formats-5-and-6-changed.md) has the lists that the changelog used to give.
- [Where the time goes](where-the-time-goes.md) sets each phase of a trade on separate machines beside its limit, after each big change.
- [Where the time goes in format 8](where-the-time-goes-in-format-8.md) does so before and after its changes for speed, and says what stands in the way.
- [Separate machines under format 7](separate-machines-under-format-7.md) has the same table for the release before, and what faults cost it.
- [Runs on one machine](runs-on-one-machine.md) has the peak, overload and faults, and what the fixes of formats 2 to 4 cost.
- [Three sites, on separate machines](three-sites-on-machines.md) has format 5 with six sequencers, a counterparty and a lost site.
- [Runs on separate machines](runs-on-separate-machines.md) has the layouts, runs 19 to 46, and the faults on each role.
- [Format 5 against format 4](format-5-against-format-4.md) has every run of the first comparison after the speed work.
- [New seeds under format 7](new-seeds-under-format-7.md) has the tally, what a seed costs, and each failure.
- [The simulator with fixes taken out](the-simulator-with-fixes-taken-out.md) says which faults of the scheduler its rules catch.
- [Format 6 against format 5](format-6-against-format-5.md) has what the fixes of format 6 cost the main job.
- [Format 7 against format 6](format-7-against-format-6.md) has the same for format 7.
- [A day in an hour](a-day-in-an-hour.md) has two attempts at 72 million trades, which both fell short.

## Reviews

| subject | entries |
| --- | --- |
| The protocol | [the protocol](reviews/attacking-the-protocol.md), [instructions](reviews/attacking-instructions.md), [the first fixes](reviews/attacking-the-fixes.md), [the later fixes](reviews/attacking-the-later-fixes.md), [the participant's core and the lanes](reviews/attacking-the-core-and-the-lanes.md) |
| The API | [the API](reviews/attacking-the-api.md), [what clients are told](reviews/attacking-what-clients-are-told.md), [the fixes of format 7, by cause](reviews/review-the-fixes-by-cause.md), [the end of the known wrong answers](reviews/the-end-of-the-known-wrong-answers.md), whose drivers are in [a patch](trying-each-cause.patch) |
| Governance | [governors and early verdicts](reviews/attacking-governors-and-early-verdicts.md), [keys](reviews/attacking-keys.md) |
| Recovery | [where the ways of recovering meet](reviews/attacking-recovery.md), [the quorum rule](reviews/review-the-quorum-rule.md), [the sequencers' recovery](reviews/attacking-the-sequencers-recovery.md), [the last fixes to recovery](reviews/attacking-the-last-fixes-to-recovery.md), [the proofs of the limits](reviews/review-the-proofs-of-the-limits.md), [following the manual under format 7](reviews/following-recovery-under-format-7.md), [the end of the known losses](reviews/the-end-of-the-known-losses.md) |
| Storage | [the store](reviews/attacking-the-store.md), [backups](reviews/attacking-backups.md), [the archive](reviews/attacking-the-archive.md), [pruning by files](reviews/attacking-pruning-by-files.md) |
| The fixes of format 5 | [keeping data](reviews/review-keeping-data.md), [deadlines and the upgrade](reviews/review-deadlines-and-upgrade.md), [the edges and the console](reviews/review-the-edges.md), [dates and controls](reviews/review-dates-and-controls.md), [offers](reviews/review-offers.md) |
| Speed | [compact messages and the participant's pipeline](reviews/review-compact-messages-and-the-pipeline.md), [the scheduler as a stage](reviews/review-the-scheduler-as-a-stage.md), [hand-overs, referrals and tags](reviews/review-hand-overs-referrals-and-tags.md) |
| Code and documents | [one trade](reviews/reading-one-trade.md), [one node](reviews/reading-one-node.md), [SECURITY.md against the code](reviews/reading-the-security-page.md), [advisories of dependencies](reviews/advisories-of-dependencies.md), [the shorter manual](reviews/review-the-shorter-manual.md) |
| Second readings of fixes | [ciphers, aborts and deadlines](reviews/review-ciphers-aborts-and-deadlines.md), [a wide registry](reviews/review-a-wide-registry.md), [admission and the API](reviews/review-admission-and-api.md), [clients and small fixes](reviews/review-clients-and-small-fixes.md), [ISO 20022 gateway](reviews/review-iso-20022-gateway.md), [levels and marks](reviews/review-levels-and-marks.md), [marking out](reviews/review-marking-out.md), [netting cutoffs](reviews/review-netting-cutoffs.md), [netting safety](reviews/review-netting-safety.md), [speculation and threads](reviews/review-speculation-and-threads.md), [the store and amendments](reviews/review-the-store-and-amendments.md), [time doubts and handshakes](reviews/review-time-doubts-and-handshakes.md), [twins](reviews/review-twins.md), [where the last changes meet](reviews/review-where-the-last-changes-meet.md), [width](reviews/review-width.md), [renewals and the patrol](reviews/review-renewals-and-the-patrol.md) |
| The promises | [the runs through format 4](reviews/review-promises-through-format-4.md), [across format 5](reviews/review-promises-across-format-5.md), [with offers and dates](reviews/review-promises-with-offers-and-dates.md), [as format 5 is frozen](reviews/review-promises-at-the-end-of-format-5.md), [under format 7](reviews/review-promises-under-format-7.md), [with fronts and the bookkeeper](reviews/review-promises-with-fronts-and-the-bookkeeper.md), [with events and the scheduler on helpers](reviews/review-promises-with-events-and-the-scheduler-on-helpers.md), [verdicts on the weakened ones](reviews/verdicts-on-weakened-promises.md), [the outside check on format 7](reviews/review-the-outside-check-on-format-7.md) |
| Changed tests | [those of the outside check](reviews/review-the-outside-checks-own-changes.md), [those of witnesses and of CI](reviews/a-reading-of-the-tests-changed-for-witnesses-and-ci.md), [those of priorities, syncs and combined runs](reviews/a-reading-of-the-tests-changed-for-format-6.md), [three tests of the sequencer](reviews/review-tests-of-the-leaders-threads.md), [fault tests that went slack](reviews/fault-tests-that-went-slack.md), [a second reading](reviews/a-second-reading-of-changed-tests.md), [the tests that the fixes changed](reviews/a-reading-of-the-tests-that-the-fixes-changed.md), [the last changed tests, and the fixes for overload](reviews/the-last-changed-tests-and-the-fixes-for-overload.md), [the tests of resumption, and bug 1120](reviews/review-resumption.md), [those of format 7](reviews/review-the-changed-tests-of-format-7.md), [later ones, with a lost freeze and the bookkeeper](reviews/review-tests-freezes-and-the-bookkeeper.md), [the loan, the filters and hedged streams](reviews/review-the-loan-the-filters-and-hedged-streams.md), [reopening and restores](reviews/review-reopening-and-restores.md), [those of drafts and suspensions](reviews/review-drafts-of-contenders-and-paged-suspensions.md) |
| The fixes of format 8 | [a record of format 7](reviews/review-a-record-of-format-7.md), [terms and events](reviews/review-format-8-terms-and-events.md), [ranks and bars](reviews/review-format-8-ranks-and-bars.md), [restarts](reviews/review-format-8-restarts.md), [a replica that is cut off](reviews/review-format-8-a-cut-off-replica.md), [files and connectors](reviews/review-format-8-files-and-connectors.md), [the archive and the operator's tools](reviews/review-format-8-the-archive-and-the-operators-tools.md), [the second fixes](reviews/review-format-8-the-second-fixes.md) |
| The speed of format 8 | [a record of the faster build](reviews/review-format-8-the-changes-for-speed.md), [releases and ranks again](reviews/review-format-8-releases-and-ranks-again.md), [the board](reviews/review-format-8-the-board.md) |
| What the tests can catch | [planted bugs](reviews/planted-bugs.md), [taking the fixes out again](reviews/taking-the-fixes-out.md), [the seeds that failed](reviews/the-seeds-that-failed.md), [what the storm of disasters leaves out](reviews/what-the-storm-of-disasters-leaves-out.md), [what the outside check missed](reviews/what-the-outside-check-missed.md), [checking one life cycle](reviews/checking-one-life-cycle.md), [the reproductions and new seeds under format 7](reviews/review-every-script-and-new-seeds.md), [the upgrade and every reproduction](reviews/review-the-upgrade-and-every-script.md) |

## Bugs

[The index of bugs](bugs/README.md) groups them by mechanism. Each entry says how a bug showed, what caused it, how it was fixed, which test shows it and what the fix cost.
