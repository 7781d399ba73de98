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
| [One copy for each site](one-copy-for-each-site.md) | Four to six replicas keep the followers' shortcut, and one replica of a site passes the log on to the other. | current |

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
| [Speculation in the participant](speculation-in-the-participant.md) | Helpers run the rules of single trades on drafts, and the core validates and adopts those in order. | current |
| [Twins that cost no capacity](twins-that-cost-no-capacity.md) | The quicker twin sends the attempts, the other stands by, and one that lags has no trade refused. | current |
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
| [A stall is no overload](a-stall-is-no-overload.md) | A level begins and falls by how the bottleneck's speed compares with its recent best. | current |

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

### Clients and the API

| entry | what was decided | status |
| --- | --- | --- |
| [A client that outlasts its node](a-client-that-outlasts-its-node.md) | The Rust library dials for itself and shares each dial's result, so all calls leave a frozen replica together. | current |
| [A send that went out](a-send-that-went-out.md) | A call that has sent something is answered `UNAVAILABLE` in place of `NOT_READY`, which promises that nothing went out. | current |
| [Waiting calls as a core](calls-as-a-core.md) | A waiting call is one polled state machine, which real nodes and the simulator share. | current |
| [The cost of a call](the-cost-of-a-call.md) | `Exchange` carries a connection's calls on one stream, and a thread for each connection was tried and lost. | current |
| [JSON from the definition](json-from-the-definition.md) | The HTTP API has no handlers, since a gateway turns each request into a gRPC call by the compiled definition. | current |
| [Times that cannot be meant](times-that-cannot-be-meant.md) | The API refuses a time from before the ledger's founding or over 100 years ahead, except a deadline of "for ever", and never converts a unit. | current |
| [Tokens that name many parties](tokens-that-name-many-parties.md) | A token is a JWT that names its parties, and a node checks it before reading the body and remembers that it has verified it. | current |
| [A bank's own tokens](a-banks-own-tokens.md) | A participant takes JWTs from its bank's identity provider, and only a call with an unknown key waits for keys to be fetched. | current |
| [A Java client](a-java-client.md) | It takes the generated messages, and adds only the rules for retries, doubt and twins. | current |
| [What each interface costs](what-each-interface-costs.md) | Python keeps its connections and reads listings in columns, and the node writes JSON straight from the encoded message. | current |
| [The SQL feed](the-sql-feed.md) | The feed is an ordinary client whose offset is a row in the database, and every transaction is a compare-and-set of that row. | current |
| [A newcomer's first trade](a-newcomers-first-trade.md) | A test runs the commands of the first trade as they are written, and the Python client has no dependencies. | current |
| [The console](the-console.md) | The console is static pages that call the JSON API with the user's token, and the demo's powers are in another process. | current |
| [What the demo shows](what-the-demo-shows.md) | The demo takes its evidence of privacy from the nodes' disks, and not from their APIs. | current |
| [One stream for all parties](one-stream-for-all-parties.md) | One stream serves all of a node's parties, and reads only those that the core has touched. | current |
| [An API on several threads](an-api-on-several-threads.md) | A busy node shares its calls' work among several threads, and writes to each client once a turn. | current |
| [Two roles in one notice](two-roles-in-one-notice.md) | A coordinator that is also a side logs one notice if its two calls arrive together. | current |
| [Importing positions](importing-positions.md) | Opening positions are imported from a file through the public API, with the consent of their holders. | current |

### Running and upgrading

| entry | what was decided | status |
| --- | --- | --- |
| [Many clusters on one machine](local-clusters.md) | Each local cluster has a random loopback address, and a node is known by the lock that it holds on its pid file. | current |
| [Bundles for separate machines](many-machines.md) | Each machine gets a bundle that holds no log and is never written to, and only an explicit `found` starts a ledger. | current |
| [What operators are shown](what-operators-are-shown.md) | Cores hand out plain numbers for their shells to count, and one code names a fault in `status`, in an alert and in the runbook. | current |
| [One format version](format-versions.md) | One number covers every format, and a node that meets another number stays up, unready, and says so. | partly replaced by [upgrades](upgrades.md) |
| [Upgrades](upgrades.md) | A node writes in the version that governance has put in force, and reads each object by its own, so the old binary can return until the upgrade. | current |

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

## Measurements

[docs/performance.md](../docs/performance.md) has the current figures. These entries keep the earlier ones, with their commits.

- [Runs on one machine](runs-on-one-machine.md) has the peak, overload and faults, and what the fixes of formats 2 to 4 cost.
- [Three sites, on separate machines](three-sites-on-machines.md) has format 5 with six sequencers, a counterparty and a lost site.
- [Runs on separate machines](runs-on-separate-machines.md) has the layouts, runs 19 to 46, and the faults on each role.
- [Format 5 against format 4](format-5-against-format-4.md) has every run of the first comparison after the speed work.
- [The simulator with fixes taken out](the-simulator-with-fixes-taken-out.md) says which faults of the scheduler its rules catch.
- [Format 6 against format 5](format-6-against-format-5.md) has what the fixes of format 6 cost the main job.
- [A day in an hour](a-day-in-an-hour.md) has two attempts at 72 million trades, which both fell short.

## Reviews

| subject | entries |
| --- | --- |
| The protocol | [the protocol](reviews/attacking-the-protocol.md), [instructions](reviews/attacking-instructions.md), [the first fixes](reviews/attacking-the-fixes.md), [the later fixes](reviews/attacking-the-later-fixes.md), [the participant's core and the lanes](reviews/attacking-the-core-and-the-lanes.md) |
| The API | [the API](reviews/attacking-the-api.md), [what clients are told](reviews/attacking-what-clients-are-told.md) |
| Governance | [governors and early verdicts](reviews/attacking-governors-and-early-verdicts.md), [keys](reviews/attacking-keys.md) |
| Recovery | [where the ways of recovering meet](reviews/attacking-recovery.md), [the quorum rule](reviews/review-the-quorum-rule.md), [the sequencers' recovery](reviews/attacking-the-sequencers-recovery.md), [the last fixes to recovery](reviews/attacking-the-last-fixes-to-recovery.md) |
| Storage | [the store](reviews/attacking-the-store.md), [backups](reviews/attacking-backups.md), [the archive](reviews/attacking-the-archive.md), [pruning by files](reviews/attacking-pruning-by-files.md) |
| The fixes of format 5 | [keeping data](reviews/review-keeping-data.md), [deadlines and the upgrade](reviews/review-deadlines-and-upgrade.md), [the edges and the console](reviews/review-the-edges.md), [dates and controls](reviews/review-dates-and-controls.md), [offers](reviews/review-offers.md) |
| Speed | [compact messages and the participant's pipeline](reviews/review-compact-messages-and-the-pipeline.md) |
| Code and documents | [one trade](reviews/reading-one-trade.md), [one node](reviews/reading-one-node.md), [SECURITY.md against the code](reviews/reading-the-security-page.md), [advisories of dependencies](reviews/advisories-of-dependencies.md), [the shorter manual](reviews/review-the-shorter-manual.md) |
| The promises | [the runs through format 4](reviews/review-promises-through-format-4.md), [across format 5](reviews/review-promises-across-format-5.md), [with offers and dates](reviews/review-promises-with-offers-and-dates.md), [as format 5 is frozen](reviews/review-promises-at-the-end-of-format-5.md), [verdicts on the weakened ones](reviews/verdicts-on-weakened-promises.md) |
| Changed tests | [those of witnesses and of CI](reviews/a-reading-of-the-tests-changed-for-witnesses-and-ci.md), [those of priorities, syncs and combined runs](reviews/a-reading-of-the-tests-changed-for-format-6.md), [three tests of the sequencer](reviews/review-tests-of-the-leaders-threads.md), [fault tests that went slack](reviews/fault-tests-that-went-slack.md), [a second reading](reviews/a-second-reading-of-changed-tests.md), [the tests that the fixes changed](reviews/a-reading-of-the-tests-that-the-fixes-changed.md), [the last changed tests, and the fixes for overload](reviews/the-last-changed-tests-and-the-fixes-for-overload.md), [the tests of resumption, and bug 1120](reviews/review-resumption.md) |
| What the tests can catch | [planted bugs](reviews/planted-bugs.md), [taking the fixes out again](reviews/taking-the-fixes-out.md), [the seeds that failed](reviews/the-seeds-that-failed.md), [what the storm of disasters leaves out](reviews/what-the-storm-of-disasters-leaves-out.md), [what the outside check missed](reviews/what-the-outside-check-missed.md), [checking one life cycle](reviews/checking-one-life-cycle.md) |

## Bugs

Each entry says how a bug showed, what caused it, how it was fixed, which test shows it and what the fix cost. Those that are still open are among the
[README's known issues](../docs/known-issues.md).

**Found at `85bf3a9d` or since.**

- 1532: [a participant on an old disk deleted its anchor](bugs/1532-an-old-disk-deleted-its-anchor.md)
- 2011: [spaces hid a comma within an amount](bugs/2011-spaces-hid-a-comma-within-an-amount.md)
- 2015: [a new leader forgot the participants' veto of a leap](bugs/2015-a-new-leader-forgot-the-veto-of-a-leap.md)
- 2041: [`govern upgrade` went ahead past sequencers that did not answer](bugs/2041-an-upgrade-went-past-silent-sequencers.md)
- 2090: [copies from before a restart went unnoticed](bugs/2090-copies-from-before-a-restart-went-unnoticed.md)
- 2111: [one slewed clock made the ledger's time leap](bugs/2111-one-slewed-clock-made-time-leap.md)
- 2305: [a cancellation that came after an expiry was not kept](bugs/2305-a-cancellation-after-an-expiry-was-not-kept.md)
- 2311: [a sequencer panicked when it was stopped](bugs/2311-a-sequencer-panicked-when-it-was-stopped.md)
- 2353: [a store that was away vouches for old disks](bugs/2353-a-store-that-was-away-vouches-for-old-disks.md)
- 2358: [the ledger waited for ever for a wiped twin's word](bugs/2358-the-ledger-waited-for-a-wiped-twin.md)
- 2506: [`update-bundle` brought a replaced key back](bugs/2506-an-update-brought-a-replaced-key-back.md)
- [2607. Twins diverge, and a cancelled offer settles](bugs/2607-twins-diverge-and-a-cancelled-offer-settles.md)
- 2650: [a twin that was busy repeating was taken for absent](bugs/2650-a-busy-twin-was-taken-for-absent.md)
- 2651: [a revocation was confirmed before it had a copy](bugs/2651-a-revocation-was-confirmed-before-it-had-a-copy.md)
- 2652: [a change of mandates was refused after it had revoked everything](bugs/2652-a-change-of-mandates-was-refused-after-it-had-revoked.md)
- 2800: [a stray quote dropped rows of an import](bugs/2800-a-stray-quote-dropped-rows.md)
- 2802: [a fund's units were imported a thousand times too small](bugs/2802-units-with-decimals.md)
- 2811: [a negative tolerance paid any price](bugs/2811-a-negative-tolerance-paid-any-price.md)

**A confirmed commit or a key was lost or contradicted.**

- 101: [a head was taken for a commit](bugs/101-a-head-taken-for-a-commit.md)
- 102: [a replaced sequencer made a second majority](bugs/102-replaced-sequencer-makes-a-second-majority.md)
- 103: [old disks went on when no witness answered](bugs/103-old-sequencer-disks-spend-cash-twice.md)
- 104: [time stayed behind after an outage](bugs/104-time-stayed-behind-after-an-outage.md)
- 105: [an altered archive made a party show a committed trade as aborted](bugs/105-altered-archive-splits-a-trade.md)
- 106: [`resume-log` lost commits from before the offset that it named](bugs/106-resume-log-names-the-wrong-offset.md)
- 107: [`resume-log` passed over the archive](bugs/107-resume-log-passes-over-the-archive.md)
- 108: [`resume-log` preferred an old disk to real ones](bugs/108-disk-put-back-is-given-up.md)
- 109: [`resume-log` called commits lost that it kept](bugs/109-resume-log-calls-kept-commits-lost.md)
- 110: [after `resume-log`, members with whole disks and backups never served again](bugs/110-resumed-log-strands-every-member.md)
- 111: [a backup's object that could not be read was never replaced](bugs/111-an-unreadable-part-is-never-replaced.md)
- 112: [a start with the old seed file restored a forged backup](bugs/112-backup-under-retired-keys-restored.md)
- 113: [a short stop destroyed a replica's longer history](bugs/113-a-restart-loses-the-longer-history.md)
- 114: [the folder that `govern` said to copy overwrote a rotated seed](bugs/114-the-folder-to-copy.md)
- 115: [submitting an admission again deleted the member's only seed](bugs/115-an-admission-submitted-again.md)
- 116: [two `new-keys` at once lost a seed](bugs/116-two-new-keys-at-once.md)
- 117: [a rotation to keys that no node had could not be undone](bugs/117-a-rotation-to-keys-that-nobody-has.md)
- 118: [new folders were synced without their parent](bugs/118-folders-synced-without-their-parent.md)
- 119: [a quiet ledger that lost every sequencer's disk could lose all of its commits](bugs/119-a-quiet-ledger-archives-nothing.md)
- 120: [a second disaster brought back a history that was given up](bugs/120-second-disaster-brings-a-history-back.md)
- 121: [a machine that ran on from a snapshot voted at once](bugs/121-a-snapshot-with-memory-votes-at-once.md)
- 122: [one member that was down held the whole archive](bugs/122-a-member-that-is-down-holds-the-archive.md)
- 123: [old disks that had committed a deposed leader's entries passed over the archive](bugs/123-old-disks-passed-over-the-archive.md)
- 124: [an order rested on what the archive had held when the replica started](bugs/124-an-order-rested-on-an-old-look.md)
- 125: [two replicas stay halted after an outage of the object store](bugs/125-a-halt-outlasts-the-stores-outage.md)
- 127: [a follower kept a leader from ever ending its audit](bugs/127-a-follower-kept-an-audit-from-ending.md)
- 128: [copies from just after an order vouched for themselves](bugs/128-a-resumed-log-vouched-for-itself.md)
- 129: [`resume-log` said that a void order had succeeded](bugs/129-a-void-order-was-said-to-have-succeeded.md)
- 130: [disks with a void order took true segments out of the archive](bugs/130-a-void-order-destroyed-archived-segments.md)
- 131: [a void order lost commits from before the offset of the next one](bugs/131-a-void-order-lost-commits-before-the-next-offset.md)
- 896: [an older copy of the object store made an order look void](bugs/896-an-older-store-made-an-order-look-void.md)
- 898: [a lone disk gives up its last commits](bugs/898-a-lone-disk-gives-up-its-last-commits.md)
- 899: [a repeated revocation undid a grant that was on its way at the order](bugs/899-a-repetition-revoked-a-later-grant.md)
- 930: [an order with slow clocks put the log ten seconds ahead](bugs/930-an-order-with-slow-clocks-put-the-log-ahead.md)
- 132: [the real object store passed for an older copy, and halted nobody](bugs/132-the-real-store-passed-for-an-older-copy.md)
- 133: [a disk with half of an order is neither repaired nor refused](bugs/133-half-of-an-order.md)
- 134: [a follower whose machine was suspended took itself to be in touch](bugs/134-a-suspended-follower-takes-itself-to-be-in-touch.md)
- 135: [a snapshot loses a commit that no witness in reach knows of](bugs/135-a-snapshot-that-no-witness-contradicts.md) (a limit of three or five replicas)
- 136: [one machine that was put back halted the log with `LOG_LOST`](bugs/136-one-snapshot-halts-the-log.md)
- 137: [a machine that was put back ended a second replica of five](bugs/137-a-snapshot-ends-a-second-replica.md)
- 138: [a pruning of a full archive that is cut short looks like a gap](bugs/138-a-pruning-cut-short-looks-like-a-gap.md)
- 850: [a pruning that must delete before its marker looks like a gap](bugs/850-deleting-before-the-marker-looks-like-a-gap.md) (open)
- 139: [after a fork with a slow clock, `resume-log` names far too early an offset](bugs/139-a-fork-with-a-slow-clock-names-too-early-an-offset.md)
- 140: [old disks commit a deposed leader's last entries](bugs/140-old-disks-commit-a-deposed-leaders-entries.md)
- 141: [a node that had read nothing vouched for old disks](bugs/141-an-empty-node-vouched-for-old-disks.md)
- 142: [the offset that `resume-log` proposed rose before the order](bugs/142-the-offset-rose-after-the-dry-run.md)
- 143: [spare envelopes were never read back if their room was full at one moment](bugs/143-a-full-spare-was-never-refilled.md)
- 144: [old heartbeats put a follower that had been paused in touch](bugs/144-old-heartbeats-put-a-follower-in-touch.md)
- 145: [a deposed leader that woke went on with a follower that had been put back](bugs/145-a-deposed-leader-woke-beside-a-snapshot.md)
- 146: [a slow election after the loss of the leader needed a witness](bugs/146-a-slow-election-needed-a-witness.md)
- 147: [a candidate counted what witnesses had said before the election](bugs/147-old-words-of-witnesses-counted.md)
- 148: [the log's time jumped to the end of a lease](bugs/148-time-jumped-to-the-end-of-a-lease.md)
- 149: [a leader that was put back stamped its lease twice, and was elected for that](bugs/149-a-leader-stamped-its-lease-twice.md)
- 160: [a follower that was behind deleted a checkpoint that it could not read](bugs/160-a-follower-that-is-behind-deletes-a-checkpoint.md)
- 161: [a suspension that the members had denied was never made up](bugs/161-a-denied-suspension-was-never-made-up.md)
- 162: [a member that woke later than the sequencers traded at the old time](bugs/162-a-member-that-woke-late-traded-at-the-old-time.md)
- 163: [an upload took the archive's reserve back before pruning had used it](bugs/163-an-upload-took-the-reserve-back.md)
- 164: [time that was made up made the object store's last note look old](bugs/164-time-that-was-made-up-outdated-the-stores-note.md)
- 165: [a disk with a resumption that never took effect outranks the real ones](bugs/165-a-stray-resumption-outranks-the-real-disks.md)
- 166: [a history that was given up comes back if the log is resumed while the store is away](bugs/166-a-history-comes-back-while-the-store-is-away.md)
- 170: [a late message started the log in the past](bugs/170-a-late-message-set-the-time-back.md)
- 171: [a disk that was put back lost its last commits](bugs/171-a-disk-put-back-lost-its-last-commits.md)
- 172: [a leader that limped passed the lead round](bugs/172-a-limping-leader-passed-the-lead-round.md)
- 683: [leaders that limped handed the lead back to a replica whose entries reached nobody](bugs/683-the-lead-went-back-to-a-narrow-link.md)
- 173: [a late message of a retired replica sets the time back](bugs/173-a-retired-replica-sets-the-time-back.md)
- 175: [a replaced object store forgot a twin's longer history](bugs/175-a-replaced-store-forgets-the-longer-history.md)
- 180: [a waiver gave up legs that an honest node had](bugs/180-a-waiver-gave-up-legs-of-a-node-that-was-down.md)
- 185: [after `resume-log`, a slow replica deleted the first segment of the new history](bugs/185-a-slow-replica-deletes-the-first-segment-after-a-resumption.md)
- 194: [a twin deleted the backup that stood in for a replica's anchor](bugs/194-a-twin-deletes-what-stood-in-for-an-anchor.md)
- 700: [a sound anchor was given up for a damaged one](bugs/700-a-damaged-backup-became-the-anchor.md)
- 831: [tidying deleted an anchor whose catalog was damaged](bugs/831-tidying-deleted-a-damaged-anchor.md)
- 924: [a backup of a lost branch could become the anchor](bugs/924-a-lost-backup-became-the-anchor.md)
- 925: [an anchor whose catalog was missing at a start was not reported](bugs/925-a-missing-anchor-is-not-reported-after-a-start.md)
- 926: [a deletion that lands late takes a part that has been stored again](bugs/926-a-late-deletion-takes-a-part-that-was-stored-again.md)
- 927: [a part that has been deleted can still be needed again](bugs/927-a-deleted-part-can-still-be-needed-again.md)
- 942: [after a resumption, a member with new keys can wait for its operator](bugs/942-a-member-waits-after-a-resumption.md)
- 941: [on a starved machine, trades that an overload has held up are told that they expired](bugs/941-expiry-is-said-on-a-starved-machine.md)
- 928: [a missing anchor that no catalog records is not reported after a start](bugs/928-an-anchor-that-no-catalog-records.md)
- 832: [a deletion that lands late takes the anchor](bugs/832-a-late-deletion-takes-the-anchor.md)
- 833: [a restart kept a full store full](bugs/833-a-restart-kept-a-full-store-full.md)
- 701: [a revocation could reach the store and never the journal](bugs/701-a-revocation-was-stored-before-it-was-journalled.md)
- 760: [a node that had restarted showed a revocation before it had been kept](bugs/760-a-restarted-node-showed-a-revocation-too-soon.md)
- 950: [an object store that was busy counted as damaged](bugs/950-a-busy-store-counted-as-damaged.md)
- 961: [`resume-log` gave up commits that the archive held](bugs/961-an-offset-rested-on-an-old-look.md)

**A client was told something untrue.**

- 201: [a repeated command said `REFUSED` of a trade that had committed](bugs/201-a-repeat-said-refused-of-a-commit.md)
- 202: [a replica that was cut off expired every command](bugs/202-a-cut-off-replica-expired-every-command.md)
- 203: [the library said "this send did not go out" of a send that settled](bugs/203-not-sent-was-said-after-a-send.md)
- 204: [a token that ran out hid a trade that had gone out](bugs/204-an-expired-token-hid-a-trade.md)
- 870: [a member's id was taken for another member's name](bugs/870-an-id-was-taken-for-a-name.md)
- 871: [`--settle-by` passed over a time's zone](bugs/871-a-time-zone-was-passed-over.md)
- 872: [a command whose reader had gone exited with 0](bugs/872-a-closed-pipe-meant-success.md)
- 873: [a command that had made up its id invited a second payment](bugs/873-advice-that-would-pay-twice.md)
- 875: [keys that were in force already were reported as new](bugs/875-old-keys-were-reported-as-new.md)
- 876: [`resume-log` blamed the disks of a ledger that was running](bugs/876-resume-log-blamed-sound-disks.md)
- 921: [a node in another PID namespace was taken for stopped](bugs/921-a-hidden-node-passed-for-stopped.md)
- 922: [a repeated waiver was reported as made](bugs/922-a-repeated-waiver-was-reported-as-made.md)
- 205: [an issuer's read at a reported offset missed a commit before it](bugs/205-a-read-missed-a-commit.md)
- 206: [a read of a receipt condemned a sound store](bugs/206-a-receipt-condemned-a-sound-store.md)
- 207: [the receipt of a commit that was given up still verified](bugs/207-a-receipt-of-a-commit-that-was-given-up.md)
- 208: [after a pause, an instruction without an expiry got 3 s](bugs/208-an-instruction-got-three-seconds.md)
- 209: [funded trades were told `EXPIRED` under overload](bugs/209-expiry-said-under-overload.md)
- 210: [`OVERLOADED_UNTIL_DEADLINE` was said when a counterparty was only paused](bugs/210-overload-said-of-a-paused-counterparty.md)
- 211: [`OVERLOADED_UNTIL_DEADLINE` was said when a stranger was over its quota](bugs/211-overload-said-of-a-strangers-quota.md)
- 212: [`ListUpdates` ended early at a twin that lagged](bugs/212-a-listing-ended-early.md)
- 213: [a balance in lots passed 2^63, and from 2^64 was shown wrong](bugs/213-balance-in-lots-past-the-limit.md)
- 214: [a paused node answered `PENDING` and dropped the trade](bugs/214-a-pending-trade-was-dropped.md)
- 215: [a larger instruction took new funds ahead of smaller ones](bugs/215-larger-instruction-jumps-the-queue.md)
- 216: [a rotation that was made again after `resume-log` aborted a sound trade](bugs/216-a-rotation-made-again.md)
- 217: [after a theft, an instruction showed as failed although its legs had committed](bugs/217-failed-although-its-legs-committed.md)
- 218: [reconciliation stopped in silence](bugs/218-reconciliation-stopped-in-silence.md)
- 219: [three smaller wrong answers](bugs/219-smaller-wrong-answers.md)
- 220: [a node pruned history that no client had had a chance to read](bugs/220-history-pruned-before-it-could-be-read.md)
- 240: [a follower that had just started followed a leader that was put back](bugs/240-a-follower-that-started-followed-a-snapshot.md)
- 241: [a snapshot of an earlier run halted the log](bugs/241-a-snapshot-of-an-earlier-run-halted-the-log.md)
- 242: [a follower that was put back by a moment stayed behind](bugs/242-a-follower-put-back-by-a-moment.md)
- 243: [old disks that bring a retirement back end sound replicas](bugs/243-a-retirement-that-comes-back-ends-replicas.md)
- 1230: [the old process of a moved replica ended a sound one](bugs/1230-a-moved-replicas-old-process-ended-a-sound-one.md)
- 1330: [a snapshot misled an empty disk](bugs/1330-a-snapshot-misled-an-empty-disk.md)
- 244: [a fork with a slow clock leaves a segment that stops the archive](bugs/244-a-fork-leaves-a-foreign-segment.md), and [what else the storm of disasters leaves out](reviews/what-the-storm-of-disasters-leaves-out.md)
- 250: [a claim of keys was given up, and its replica never made it again](bugs/250-a-claim-of-keys-was-given-up.md)
- 260: [a change of mandates that was made again started a total afresh twice](bugs/260-a-total-started-afresh-twice.md)
- 275: [a client over its quota was sent away for more than 10 s](bugs/275-retry-after-a-quota.md)
- 280: [the console said "Not accepted" of a trade that had committed](bugs/280-the-console-said-not-accepted-of-a-commit.md)
- 281: [the console could not revoke a mandate at a node that lagged](bugs/281-the-console-could-not-revoke-at-a-node-that-lagged.md)
- 282: [after `resume-log`, a replica confirmed a grant that its twin then revoked](bugs/282-a-grant-was-answered-and-then-undone.md)
- 283: [the console forgot the id of a send that it could not confirm](bugs/283-the-console-forgot-an-unconfirmed-id.md)
- 284: [a restart made a replica forget which backups were its own](bugs/284-a-restart-forgot-which-backups-were-its-own.md)
- 285: [older records put a timeout or a sequencer's address back into the cluster's file](bugs/285-older-records-put-a-setting-back.md)
- 286: [a feed could choose a frozen host again and again](bugs/286-a-feed-kept-choosing-a-frozen-host.md)
- 287: [a seed file lost its access control list](bugs/287-a-seed-file-lost-its-access-control-list.md)
- 288: [a revocation reported success while its mandates stood](bugs/288-a-revocation-crossed-lost-keys.md)
- 289: [the repeat of an instruction that had ended was sent again and again](bugs/289-an-ended-instruction-was-sent-again.md)
- 290: [the real object store does not halt sequencers that went on from old disks](bugs/290-the-real-store-does-not-halt-old-disks.md)
- 291: [time stayed behind after the sequencers' machines were suspended](bugs/291-time-stays-behind-after-a-suspension.md)
- 292: [`GetTrade` said `UNKNOWN` of a coordination that had been cancelled](bugs/292-cancelled-instruction-was-not-refused.md)
- 293: [a slow leader on a calm ledger passed for overload](bugs/293-a-slow-leader-passed-for-overload.md)
- 294: [a replay metered a process that had ended](bugs/294-replay-meters-a-process-that-has-ended.md)
- 295: [a coordinator was told `REFUSED`, and then `ABORTED`](bugs/295-refused-and-then-aborted.md)
- 296: [late instructions keep an overload alive](bugs/296-late-instructions-keep-an-overload-alive.md)
- 495: [a second restart pruned history that no client had had a chance to read](bugs/495-a-second-restart-pruned-unread-history.md)
- 660: [a pace that had held up nothing was given as the reason for a refusal](bugs/660-a-strangers-pace-passed-for-overload.md)
- 661: [the code of an old refusal changed after 64 further overloads](bugs/661-an-old-refusal-changed-its-code.md)
- 662: [a cancellation passed the instruction that its own node was keeping back](bugs/662-a-cancellation-passed-its-instruction.md)
- 663: [a replay searched and signalled a process that had ended](bugs/663-a-replay-used-an-old-process-id.md)
- 664: [leaders that followed each other quickly kept an overload alive](bugs/664-leaders-hand-an-overload-on.md)
- 665: [a stranger over its quota made a slow leader pass for overload again](bugs/665-a-strangers-quota-and-a-slow-leader.md)
- 666: [`REFUSED` could still be followed by `ABORTED` when many instructions ended together](bugs/666-refused-and-aborted-behind-many-expiries.md)
- 720: [`resume-log` denied an order that had been obeyed](bugs/720-a-repeated-order-was-told-of-nothing.md)
- 800: [old disks vouched for themselves by what they archived](bugs/800-old-disks-vouched-for-themselves.md)
- 721: [a resumed log can have trades before its offset that no client was told of](bugs/721-a-resumed-log-keeps-what-was-never-committed.md)
- 722: [a preview of `resume-log` could report a loss of everything](bugs/722-a-preview-reported-success.md)
- 702: [the console took another trade under the same id for the answer to an unconfirmed send](bugs/702-another-trade-settled-an-unconfirmed-id.md)
- 951: [the JSON API committed something other than what was sent](bugs/951-json-is-read-exactly.md)
- 952: [a changed deadline was accepted and ignored](bugs/952-a-changed-deadline-was-ignored.md)
- 953: [a trade that could never settle showed as waiting](bugs/953-a-dead-trade-showed-as-waiting.md)
- 954: [`reconciliation` left out what it had not compared](bugs/954-holdings-not-compared.md)
- 955: [a cancelled instruction "may have settled, or may yet"](bugs/955-a-cancelled-instruction-may-have-settled.md)
- 956: [a party that was not the issuer got an empty register](bugs/956-empty-answers-that-hid-ignorance.md)
- 958: [a genuine receipt with a byte order mark was called no receipt](bugs/958-files-as-editors-save-them.md)
- 960: [`REFUSED`, and then committed](bugs/960-refused-and-then-committed.md)
- 962: [a suspension was blamed on the other side](bugs/962-a-suspension-was-blamed-on-the-other-side.md)
- 963: [lowering a mandate's total refilled it](bugs/963-amending-a-mandate-refilled-it.md)
- 964: [a second click revoked the next mandate](bugs/964-buttons-slid-under-the-pointer.md)
- 965: [one deal, entered by both banks, settled twice](bugs/965-one-deal-entered-twice.md)
- 966: ["no such trade", of one that had committed](bugs/966-no-such-trade-of-one-that-had-committed.md)
- 968: [a lost answer, a long amount and a stale rate](bugs/968-the-console-said-what-it-did-not-know.md)
- 969: [side by side dropped an equal leg, and showed a leak that was none](bugs/969-side-by-side-dropped-a-leg.md)
- 978: [small wrong answers at the edge](bugs/978-small-wrong-answers-at-the-edge.md)
- 1110: [a short extension passed for a repeat](bugs/1110-a-short-extension-passed-for-a-repeat.md)
- 1320: [a hold was lost together with the upgrade](bugs/1320-a-hold-was-lost-with-the-upgrade.md)
- 1240: [one release lifted two holds](bugs/1240-one-release-lifted-two-holds.md)
- 1241: [an older allegement undid an extension](bugs/1241-an-older-allegement-undid-an-extension.md)
- 1280: [a funded part waited for the whole quantity](bugs/1280-a-part-waits-for-the-whole.md)
- 1281: [a high priority filled the log with recounts](bugs/1281-high-priorities-recount-without-end.md)
- 1140 and 1141: [what was left of changed deadlines](bugs/1140-what-was-left-of-changed-deadlines.md)
- 1111: [sides waited for a call that had been refused for good](bugs/1111-sides-waited-for-a-refused-call.md)
- 1270: [an old verifier refused new keys, and old clients an equity](bugs/1270-an-old-verifier-refuses-new-keys.md)
- 1370: [an issuer was told that nothing of a mandate had been used](bugs/1370-an-issuer-is-told-that-nothing-was-used.md)
- 1385 to 1389: [a second reading of the clients, and of some small fixes](reviews/review-clients-and-small-fixes.md)

**An ordinary fault stopped the ledger or a member.**

- 301: [a new leader never ended its check](bugs/301-a-new-leader-never-ends-its-check.md)
- 302: [a node that restored was sent no trades](bugs/302-restored-issuer-gets-no-trades.md)
- 303: [one node that was down made funded instructions among healthy nodes expire](bugs/303-silent-node-strands-other-instructions.md)
- 304: [a full archive was never pruned](bugs/304-full-archive-is-never-pruned.md)
- 305: [the archive crowded out the backups that would have let it be pruned](bugs/305-archive-crowds-out-backups.md)
- 306: [sequencers whose disks had filled during an outage of the store freed nothing when it was back](bugs/306-full-sequencer-disks-halt-for-good.md)
- 307: [pruning fell behind without bound or alarm](bugs/307-pruning-falls-behind.md)
- 308: [a leader without the object store kept the lead](bugs/308-leader-without-the-store.md)
- 309: [a leader whose entries got nowhere kept the lead](bugs/309-leader-whose-entries-get-nowhere.md)
- 310: [a wiped sequencer never caught up](bugs/310-sequencer-never-catches-up.md)
- 311: [a loss of power at the object server made the sequencers refuse it as an older copy](bugs/311-unsynced-mark-condemns-the-object-store.md)
- 312: [one unreadable sector on one sequencer halted the ledger after a loss of power](bugs/312-unreadable-sector-halts-the-sequencers.md)
- 313: [no command ended a halt without the dead sequencer's address](bugs/313-no-way-on-without-the-dead-sequencers-address.md)
- 314: [a routine rotation stranded a node that then lost its disk](bugs/314-routine-rotation-strands-a-wiped-node.md)
- 315: [over its quota, a member could not cancel an instruction](bugs/315-cancellation-over-quota.md)
- 316: [over its quota, a member could not revoke a mandate](bugs/316-revocation-over-quota.md)
- 317: [a dead twin's hold never lapsed once backups failed](bugs/317-dead-twins-hold-stops-backups-for-good.md)
- 318: [a restored replica filled the quota for good](bugs/318-a-restored-replica-fills-its-quota-for-good.md)
- 319: [one empty segment ended pruning](bugs/319-one-empty-segment-ends-pruning.md)
- 320: [one wrong bit in a segment stranded a twin](bugs/320-damaged-segment-strands-a-twin.md)
- 321: [a damaged marker halted the ledger](bugs/321-damaged-marker-halts-the-ledger.md)
- 322: [a node that started while its share hung answered nothing](bugs/322-a-hung-share-freezes-a-starting-node.md)
- 323: [a sound node could not start while the object store was away](bugs/323-sound-node-needs-the-store-to-start.md)
- 324: [a shorter history freed nothing on a full disk](bugs/324-full-disk-is-not-cured-by-shorter-history.md)
- 325: [a feed never caught up under a quota, and waited for a frozen database for ever](bugs/325-a-feed-never-caught-up.md)
- 326: [one member's slow link got a sender's unrelated trades refused](bugs/326-one-slow-link.md)
- 327: [`sudo harbourline new-keys` stopped the node](bugs/327-new-keys-under-sudo.md)
- 328: [a retirement was confirmed before it was saved](bugs/328-retirement-is-confirmed-before-it-is-saved.md)
- 329: [an object server that failed while it labelled a new store never finished](bugs/329-half-labelled-store-stays-unlabelled.md)
- 330: [a restart of the sequencers refilled every quota](bugs/330-quota-after-restart.md)
- 331: [a disk that hung just after a hand-over](bugs/331-a-hung-disk-after-a-hand-over.md)
- 331: [an abandoned backup under rotated keys stopped all tidying](bugs/331-abandoned-backup-outranks-new-ones.md)
- 331: [an `admit` that was killed late said "is a member already"](bugs/331-an-admission-killed-late.md)
- 331: [clocks that were ahead for one start](bugs/331-clocks-ahead-for-one-start.md)
- 331: [`BACKUP_DAMAGED` was raised though nothing had harmed the store](bugs/331-false-backup-damaged.md)
- 331: [`govern --dir BUNDLE` dropped `this_machine`](bugs/331-govern-in-a-bundle.md)
- 331: [out of descriptors, a participant exited with `BAD_KEY_FILE`](bugs/331-out-of-descriptors.md)
- 331: [one passing error in reading set a sound store aside](bugs/331-passing-read-error-condemns-a-store.md)
- 331: [a replica whose object store hung kept its readers](bugs/331-readers-of-a-replica-whose-store-hangs.md)
- 331: [a rescan crossed every tombstone in one step](bugs/331-rescan-crosses-every-tombstone.md)
- 331: ["revoke all" failed beyond 10,000 instruments](bugs/331-revoke-all-was-too-large.md)
- 331: [sixteen seeds that were never announced pushed out the pass that counts](bugs/331-seeds-that-were-never-announced.md)
- 331: [an upload was given up after 30 s although it moved](bugs/331-slow-upload-is-given-up.md)
- 331: [two untruths in the runbook](bugs/331-two-untruths-in-the-runbook.md)
- 340: [a stall of all replicas passed for one slow disk](bugs/340-a-shared-stall-passes-for-a-slow-disk.md)
- 341: [a resumed log did not reach the replicas with old disks](bugs/341-a-resumed-log-does-not-reach-old-disks.md)
- 345: [a store that had just been labelled again passed for an older copy](bugs/345-a-new-label-passes-for-an-older-copy.md)
- 361: [after the decision timeout is shortened, a restored replica promises too much](bugs/361-a-shorter-timeout-promises-too-much.md)
- 365: [a leader stepped down while its only follower took a snapshot](bugs/365-a-leader-stepped-down-under-a-snapshot.md)
- 366: [a follower on a slow link took far longer to catch up than the link needs](bugs/366-a-follower-on-a-slow-link-catches-up-very-slowly.md)
- 367: [a full archive left a hole where a member reads back its votes](bugs/367-a-hole-where-votes-are-read-back.md)
- 368: [`harbourline run` started a replaced sequencer again](bugs/368-a-replaced-sequencer-is-started-again.md)
- 370: [a burst for a member that lags held up its sender's other trades](bugs/370-a-burst-holds-up-other-trades.md)
- 375: [the log halted again just after `resume-log`](bugs/375-resume-log-halts-again.md)
- 376: [a rotation strands a node that has just been restored](bugs/376-rotation-strands-a-node-that-has-just-been-restored.md)
- 377: [a replica's old machine made the object store look like an older copy](bugs/377-an-old-machine-made-the-store-look-old.md)
- 680: [a backup that was under way as new keys were made got no voucher](bugs/680-a-backup-under-way-got-no-voucher.md)
- 893: [a backup was promised although its voucher had been refused](bugs/893-a-backup-without-its-voucher-was-promised.md)
- 681: [a backup that had been given up was named as the anchor](bugs/681-an-abandoned-backup-as-the-anchor.md)
- 380: [a leader that could not commit kept the lead if one of its links was cut](bugs/380-a-stuck-leader-with-a-cut-link-keeps-the-lead.md)
- 381: [the survivors of a disaster were slow to raise the alarm](bugs/381-survivors-were-slow-to-raise-the-alarm.md)
- 382: [a disk with a resumption that never took effect was not refused](bugs/382-a-disk-with-a-stray-resumption-never-catches-up.md)
- 383: [a robbed node on an old disk asked for a backup that need not exist](bugs/383-a-robbed-node-asked-for-too-late-a-backup.md)
- 384: [a robbed node stopped for votes that it did not need](bugs/384-a-robbed-node-stopped-for-votes-that-it-did-not-need.md)
- 385: [a replica with an old store waited for a backup that nobody had](bugs/385-an-old-store-waits-for-a-backup-that-nobody-has.md)
- 386: [a leader kept the lead for snapshots that never arrived](bugs/386-a-leader-stayed-for-snapshots-that-never-arrived.md)
- 390: [under overload, instructions that were taken starved behind new ones](bugs/390-taken-instructions-starve-behind-new-ones.md)
- 392: [cancellations and changes of mandates were refused as a quota was raised](bugs/392-overload-as-a-quota-was-raised.md)
- 393: [a sequencer that was started on a full disk ended](bugs/393-sequencer-ends-when-started-on-a-full-disk.md)
- 667: [a busy member hung up on a leader that it had only not listened to](bugs/667-a-busy-member-hung-up-on-its-leader.md)
- 668: [a mediator that waited for its own threads passed for silent](bugs/668-a-busy-mediator-passed-for-silent.md)
- 840: [a line of the log followed the error with which a node ended](bugs/840-a-line-of-the-log-followed-the-error.md)
- 397: [after `resume-log`, a counterparty without room stopped another member](bugs/397-a-laggard-stops-a-repetition.md)
- 398: [a rotation that came back after `resume-log` left its member without a backup](bugs/398-a-replayed-rotation-strands-a-member.md)
- 704: [a backup that was taken at a start held the whole log while the store was full](bugs/704-a-backup-at-a-start-held-the-whole-log.md)
- 723: [a snapshot that was stuck in its connection kept the leader from stepping down](bugs/723-a-stuck-snapshot-kept-the-lead.md)
- 724: [a client of old disks could miss the trades of the real branch](bugs/724-a-client-of-old-disks-misses-the-real-branch.md)
- 810: [a position does not say where a branch began that was started twice](bugs/810-a-branch-that-was-started-twice.md)
- 910: [a member of a lost branch halted the log again after every order](bugs/910-a-member-halted-the-log-after-every-order.md)
- 911: [a member was sent back, and its clients were told nothing](bugs/911-lost-offsets-that-no-order-had-doubted.md)
- 912: [clients of old disks kept a deposed leader's last entries](bugs/912-clients-kept-a-deposed-leaders-entries.md)
- 913: [the offsets of a deposed leader's last entries were never in doubt](bugs/913-a-deposed-leaders-offsets-are-never-in-doubt.md)
- 914: [the earlier runs of a lost branch were not given up](bugs/914-earlier-runs-of-a-lost-branch.md)
- 915: [a note from before an order was taken to have had the archive](bugs/915-a-note-from-before-an-order.md)
- 916: [a claim of keys at an offset in doubt was not searched for again](bugs/916-a-claim-of-keys-in-doubt.md)
- 917: [a lost claim of keys is not made again once its offset has been passed](bugs/917-a-lost-claim-whose-offset-was-passed.md)
- 761: [a damaged catalog cost the earlier backups their vouchers](bugs/761-a-damaged-catalog-cost-earlier-backups-their-vouchers.md)
- 762: [the first backup after a twin's held the whole log while the store was full](bugs/762-a-backup-after-a-twins-held-the-whole-log.md)
- 763: [a rotation during a restore stranded a node that had no record](bugs/763-a-rotation-during-a-restore-strands-a-node.md)
- 957: [a funded, matched instruction was never tried, and expired](bugs/957-a-funded-instruction-was-never-tried.md)
- 959, 971, 973 and 975: [how the feed reaches its database](bugs/959-the-feed-and-libpq.md)
- 967: [a match that was made too early could never settle](bugs/967-a-match-made-too-early-was-stuck.md)
- 970: [with an expired API certificate, all was well](bugs/970-credentials-that-run-out.md)
- 972: [behind nginx, a quiet stream gave neither updates nor an error](bugs/972-a-quiet-stream-behind-nginx.md)
- 974: [a bucket with Object Lock took no upload, and some servers no deletion](bugs/974-a-bucket-with-object-lock.md)
- 975: [a renewed key of the object store was not read](bugs/975-a-renewed-store-key-was-not-read.md)
- 976: [Entra ID's and Keycloak's claims granted nothing](bugs/976-claims-as-providers-write-them.md)
- 977: [`wrap-keys` failed on a module that demands a zeroed nonce](bugs/977-a-module-that-chooses-its-nonce.md)
- 978: [six tabs of the demo starved each other](bugs/978-six-tabs-starved-each-other.md)

**A stranger, a member or a thief could harm others.**

- 401: [one request with no credentials killed the object server](bugs/401-stranger-crashes-the-object-server.md)
- 402: [a member on the same host passed for another's API](bugs/402-a-neighbour-passes-for-an-api.md)
- 403: [an applicant that named an existing machine was handed that machine's secrets](bugs/403-an-applicant-names-anothers-machine.md)
- 404: [a counterparty could make an instruction and a mandate irrevocable](bugs/404-irrevocable-instructions.md)
- 405: [a removed governor retired a sequencer](bugs/405-removed-governor-retires-a-sequencer.md)
- 406: [a stranger filled a member's disk with trades that the member had rejected](bugs/406-a-stranger-fills-a-disk.md)
- 407: [one member could keep any node silent](bugs/407-costly-repeats.md)
- 408: [a hostile side could shut its coordinator's node out](bugs/408-padded-parcel.md)
- 409: [one parcel that had expired stopped all retries at the coordinator's node](bugs/409-lapsed-parcel.md)
- 410: [unread answers filled a node's memory](bugs/410-unread-answers-filled-memory.md)
- 411: [a grantee that could only give measured the grantor's holdings](bugs/411-a-giver-measures-the-receiver.md)
- 412: [a thief could crash a node for ever](bugs/412-decoys-overflow-the-attempts.md)
- 413: [a thief made thousands of commits that each needed a waiver](bugs/413-a-waiver-for-each-commit.md)
- 414: [one tenant used up the object server's inodes](bugs/414-tenant-uses-up-the-inodes.md)
- 415: [after `resume-log`, revoked mandates, retired keys and removed governors counted again](bugs/415-what-was-taken-back-counted-again.md)
- 416: [whoever was on the path could pretend that a backup was stored](bugs/416-forged-answers-of-the-object-server.md)
- 417: [a stolen `api.key` or `node.key` held for ever](bugs/417-stolen-tls-keys.md)
- 418: [open requests kept memory that no budget counted](bugs/418-open-requests-kept-memory.md)
- 419: [a tenant could fill the object server's memory](bugs/419-a-tenant-fills-the-object-servers-memory.md)
- 420: [a token that held no longer kept its calls open](bugs/420-a-dead-token-kept-its-calls.md)
- 421: [a tenant that hung up got round the object server's bounds](bugs/421-a-tenant-hangs-up.md)
- 422: [a listing's memory had no bound](bugs/422-a-listing-had-no-bound.md)
- 423: [a deletion that was repeated took a later backup](bugs/423-a-deletion-was-repeated.md)
- 424: [the parties of a node shared one sealing key](bugs/424-parties-shared-a-sealing-key.md)
- 425: [reading counted against no quota](bugs/425-reading-has-no-quota.md)
- 426: [a former governor read later names](bugs/426-a-former-governor-reads-later-names.md)
- 427: [the archive's key could not be replaced](bugs/427-the-archives-key-cannot-be-replaced.md)
- 428: [a planted catalog stopped the tidying of backups](bugs/428-a-planted-catalog-stopped-the-tidying.md)
- 429: [unread headers outlived their token](bugs/429-unread-headers-outlived-their-token.md)
- 430: [a repeated deletion raced with a put](bugs/430-a-repeated-deletion-raced-with-a-put.md)
- 460: [spare records brought a sequencer's stolen key back](bugs/460-spare-records-bring-a-stolen-key-back.md)
- 465: [a forged backup that a node was restored from gets a voucher](bugs/465-a-restored-forgery-gets-a-voucher.md)
- 470: [a member that wrote faster than the object store had others' trades refused](bugs/470-one-member-fills-the-backlog.md)
- 480: [a grantee that could only give still measured the grantor's holdings, by timing](bugs/480-a-giver-timed-the-receivers-room.md)
- 481: [a restart made a node forget that it had lost its records of revocations](bugs/481-a-restart-hid-that-both-records-were-lost.md)
- 482: [an old disk's journal of revocations outranked a damaged copy in the object store](bugs/482-an-old-disk-outranked-a-damaged-copy.md)
- 483: [a damaged journal of revocations passed for whole](bugs/483-a-damaged-journal-passed-for-whole.md)
- 484: [a listing showed a revocation before it had been kept](bugs/484-a-listing-showed-a-revocation-too-soon.md)
- 488: [a token's connections were not counted](bugs/488-connections-are-not-counted.md)
- 491: [a small envelope for a member that was down kept large ones in the sequencers' memory](bugs/491-a-small-envelope-kept-large-ones.md)
- 604: [an object server logged a routine refusal as an error](bugs/604-a-refused-put-was-logged-as-an-error.md)
- 605: [a waiting call blamed the log for its own node's pause](bugs/605-a-call-blamed-the-log-for-its-own-pause.md)
- 740: [a thief's open connection outlasted a sequencer's new key](bugs/740-a-thiefs-connection-outlasted-the-key.md)
- 741: [the addresses that a thief had announced outlasted it too](bugs/741-a-thiefs-addresses-outlasted-the-key.md)
- 742: [a node's first message showed the path who was calling](bugs/742-a-first-message-named-its-node.md)
- 743: [the room for cancellations went beyond a member's quota](bugs/743-the-overdraft-went-beyond-the-quota.md)
- 890: [a small quota can be exceeded by urgent submissions](bugs/890-a-small-quota-is-exceeded-by-revocations.md) (a limit)
- 891: [the sequencer and the object store can tell that a member revokes or cancels](bugs/891-a-revocation-can-be-told-from-other-notices.md) (a limit)
- 892: [a waiver does not free a robbed node while a member withholds its answer](bugs/892-a-waiver-waits-for-a-hostile-member.md) (a limit)
- 744: [reads that had waited together were all answered together](bugs/744-reads-that-waited-together-passed-together.md)
- 745: [a put that was repeated replaced a later object](bugs/745-a-put-was-repeated.md)
- 746: [a file that was left over kept the archive's key from being replaced](bugs/746-a-leftover-file-kept-the-archives-key.md)
- 747: [a few unread headers on each of many connections outlived their token](bugs/747-few-headers-on-many-connections.md)
- 748: [a file from an earlier replacement brought a stolen archive key back](bugs/748-an-older-leftover-brought-a-stolen-key-back.md)
- 874: [`rekey-archive` took a stalled sequencer for stopped](bugs/874-a-stalled-sequencer-passed-for-stopped.md)
- 920: [a sequencer's key that had been replaced was certified again](bugs/920-a-replaced-key-was-certified-again.md)
- 923: [`rekey-archive` took a sequencer with a replaced key for stopped](bugs/923-a-sequencer-with-a-replaced-key-passed-for-stopped.md)
- 703: [a seed file was given its folder's access control list](bugs/703-a-seed-file-got-its-folders-list.md)

**The tests could not see these.**

- 501: [the simulator judged only what a replica had applied](bugs/501-the-simulator-judges-the-commit-index.md)
- 502: [the simulator excused failures, and its default left most kinds of run out](bugs/502-the-simulator-excused-failures.md)
- 503: [the simulator never drew the faults that mattered](bugs/503-faults-that-were-never-drawn.md)
- 504: [the simulator failed sound runs in four ways](bugs/504-the-simulator-failed-sound-runs.md)
- 1331: [the simulator took half of the disks for most](bugs/1331-half-of-the-disks-taken-for-most.md)
- 1130: [the simulator forgot what a swapped disk had acknowledged](bugs/1130-the-simulator-forgot-a-swapped-disk.md)
- 505: [the outside check excused too much](bugs/505-the-outside-check-excused-too-much.md)
- 506: [tests that could fail by chance, or hang](bugs/506-tests-that-fail-by-chance.md)
- 600: [sizes told parties apart](bugs/600-sizes-tell-parties-apart.md)
- 1250: [a submitter's node could send hidden legs again under another id](bugs/1250-hidden-legs-under-another-header.md)
- 1340: [the netting agent could hold any id at an issuer's node](bugs/1340-agent-holds-guessed-id.md)
- 1400: [a forged credit measured a balance](bugs/1400-forged-credits-measured-a-balance.md), from [a second reading of netting](reviews/review-netting-safety.md)
- 1401: [a batch hid the hundredth attempt](bugs/1401-a-batch-hid-the-hundredth-attempt.md)
- 1402: [a batch was not shown in flight](bugs/1402-a-batch-was-not-shown-in-flight.md)
- 1481: [cash was saved across the day's cut-off](bugs/1481-cash-was-saved-across-the-cut-off.md), from [a second reading of netting's cutoffs](reviews/review-netting-cutoffs.md)
- 1520: [undecided batches made gross trades fail](bugs/1520-an-undecided-batch-held-up-gross-trades.md)
- 1525: [a high priority behind another was said to wait for its next attempt](bugs/1525-a-blocked-high-priority-named-the-wrong-obstacle.md)
- 1526: [the simulator's model of mandates forgot lost revocations](bugs/1526-the-model-forgot-lost-revocations.md)
- 1530 to 1533: [five seeds of the last sweep](bugs/1530-five-seeds-of-the-last-sweep.md)
- 601: [two races in the outside check](bugs/601-two-races-in-the-outside-check.md)
- 602: [a full archive stayed full](bugs/602-a-full-archive-stayed-full.md)
- 603: [elections prolonged an overload](bugs/603-elections-prolong-an-overload.md)
- [taking the fixes of 101 to 110 and 301 out again](reviews/taking-the-fixes-out.md)
- 550: [the simulated disk could tear a write that had been synced](bugs/550-simulated-disk-forgets-a-sync.md)
- 682: [the simulator failed sound runs with a full object store in two ways](bugs/682-sound-runs-with-a-full-store.md)
- 551: [a disk that turns up ends another replica](bugs/551-a-disk-that-turns-up-ends-another-replica.md)
- 552: [`resume-log` names an offset before what a disk holds](bugs/552-an-offset-before-what-a-disk-holds.md)
- 640: [sequencers that all ran on from snapshots asked no witness](bugs/640-all-machines-run-on-from-snapshots.md)
- 641: [a leader that had made entries twice was elected for them after a start](bugs/641-a-forked-leader-was-elected-after-a-start.md)
- 940: [one member could halt the log again after every order](bugs/940-one-member-halted-the-log-after-every-order.md)
- 935: [the simulator's operator did not follow the guide where no witness could vouch](bugs/935-halts-for-want-of-a-witness.md)
- 811: [a log that had stalled made the store's note too old to vouch](bugs/811-a-stalled-log-outdated-the-stores-note.md)
- 780: [four replicas of five waited for a witness](bugs/780-votes-in-touch-were-not-counted.md)
- 781: [a candidate's questions made each of its elections fail](bugs/781-a-candidate-voided-its-own-canvass.md)
- 782: [nobody could vouch for two replicas that had just started](bugs/782-no-witness-for-a-replica-that-had-just-started.md)
- 820: [a snapshot from the middle of the restart rule went on from old answers](bugs/820-a-snapshot-from-the-restart-rule.md)
- 821: [sequencers that were all put back by under a second asked no witness](bugs/821-all-put-back-by-a-moment.md)
- 620: [an object store that was swapped in the middle of an order stopped the archive](bugs/620-a-swapped-store-stops-the-archive.md)
- 621: [a fork with a slow clock undid revocations](bugs/621-a-fork-with-a-slow-clock-undid-revocations.md)
- 622: [a real disk that turned up after an unnoticed fork was overwritten in silence](bugs/622-a-real-disk-was-overwritten-in-silence.md)
- 625: [a second start overwrote a disk that had been turned away](bugs/625-a-second-start-overwrote-the-last-witness.md)
- 626: [after a fork with a slow clock, a lost offset was not known to be abandoned](bugs/626-a-lost-offset-that-the-kept-branch-has-passed.md)
- 627: [if only a member knows of a fork with a slow clock, it is told to give up too much](bugs/627-a-member-alone-knows-of-a-fork.md)
- 628: [a real disk is overwritten in silence if it has not marked the commits that are lost](bugs/628-an-unmarked-commit-is-overwritten.md)

### Sites, overload, width and dates

- 980: [a lost site, and one more fault](bugs/980-a-lost-site-and-one-more-fault.md)
- 1332: [a refill made the leader give way](bugs/1332-a-refill-made-the-leader-give-way.md)
- 1333: [a simulated node stopped renewing its hold](bugs/1333-a-simulated-node-stopped-renewing-its-hold.md)
- 1334: [the simulator forgot that a fork names its parting](bugs/1334-the-simulator-forgot-that-a-fork-names-its-parting.md)
- 1341: [a coordinator that allowed netting never released again after a rotation](bugs/1341-coordinator-idle-after-rotation.md)
- 1410: [a deadline that passed on its way conflicted with itself](bugs/1410-a-late-deadline-conflicted-with-itself.md)
- 1411: [the witness waited for a ring of which one trade was never instructed](bugs/1411-the-witness-awaited-a-broken-ring.md)
- 1335: [a very late message halted the log just after a site's loss](bugs/1335-a-late-message-just-after-a-sites-loss.md)
- 1380: [a roster outlived its release](bugs/1380-a-roster-outlived-its-release.md), from [a second reading of marking out](reviews/review-marking-out.md)
- 1381: [a tail was passed over, and then committed](bugs/1381-a-tail-was-passed-over-and-then-committed.md)
- 985: [a minute without the object store stopped all trades](bugs/985-a-minute-without-the-store.md)
- 986: [a cold start waits for every sequencer](bugs/986-a-cold-start-waits-for-every-sequencer.md)
- 987: [the ledger waited for a member that had left](bugs/987-the-ledger-waited-for-a-member-that-had-left.md)
- 988: [a storm of reconnections prolonged a restart](bugs/988-a-storm-of-reconnections.md)
- 990: [beyond capacity, next to nothing committed in time](bugs/990-goodput-collapses-beyond-capacity.md)
- 991: [a batch with time to spare starved the trades that had none](bugs/991-a-burst-starves-other-trades.md)
- 992: [with 100,000 instruments, listing one more took 25 s](bugs/992-listing-a-security-was-quadratic.md)
- 993: [with a million instruments, each change of the registry stopped commits for 2 s](bugs/993-a-large-registry-stalled-trades.md)
- 1190: [two uncommitted tails beside a retired replica halt the log](bugs/1190-deposed-tails-beside-a-retired-replica.md)
- 1191: [a replica that has just started leads by the clocks that it has heard](bugs/1191-a-new-run-leads-by-the-clocks-that-it-has-heard.md)
- 1192: [an old copy of a deposed leader's disk is turned away](bugs/1192-an-old-copy-of-a-deposed-leader.md)
- 1193: [a member that had flapped paused after every connection](bugs/1193-pauses-after-prompt-connections.md)
- 1200: [an amendment said that it had not gone out, while part of its call was on its way](bugs/1200-amendment-denies-its-send.md)
- 1201: [a trade shows as aborted at some sides, and as expired at its coordinator](bugs/1201-aborted-at-the-sides-and-expired-at-the-coordinator.md)
- 1220: [sequencers write the whole registry](bugs/1220-sequencers-write-the-whole-registry.md)
- 1260: [an edited import issued twice](bugs/1260-an-edited-import-issued-twice.md), from [a second reading of width](reviews/review-width.md)
- [a second reading of admission levels and of the API's threads](reviews/review-admission-and-api.md)
- [a second reading of the levels' controller and of late marks](reviews/review-levels-and-marks.md)
- [a second reading of primaries, standbys and the precedence of deliveries](reviews/review-twins.md)
- 1390: [a repeat was rejected while its instruction stood](bugs/1390-a-repeat-was-rejected-while-its-instruction-stood.md), from [a second reading of the ISO 20022 gateway](reviews/review-iso-20022-gateway.md)
- 1391: [a moved opening parts two offers](bugs/1391-a-moved-opening-parts-two-offers.md)
- 1510: [the example kept a backlog of 1 GiB](bugs/1510-the-example-kept-a-small-backlog.md)
- 1512: [the Debian package took a user's keys along](bugs/1512-the-package-took-a-users-keys.md)
- 1513: [the ISO 20022 example could not use an installed binary](bugs/1513-the-example-could-not-use-an-installed-binary.md)
- 1430: [the sequencer's intake thread slept on unread sockets](bugs/1430-the-intake-thread-slept-on-unread-sockets.md)
- 1450: [a repeated release lifted a later hold](bugs/1450-a-repeated-release-lifted-a-later-hold.md)
- 1451: [a veto of a leap wore off](bugs/1451-a-veto-of-a-leap-wore-off.md), from [a second reading of time, doubts and handshakes](reviews/review-time-doubts-and-handshakes.md)
- 1452: [a funded instruction expired behind an overtaken one](bugs/1452-a-funded-instruction-expired-behind-an-overtaken-one.md), from [a second reading of where the last changes meet](reviews/review-where-the-last-changes-meet.md)
- 1261: [an unquoted separator cut an amount short](bugs/1261-an-unquoted-separator-cut-an-amount.md)
- 1511: [consent could not be repeated after the import](bugs/1511-consent-could-not-be-repeated.md)
- 1480: [guesses at an amount's shape let others through](bugs/1480-guesses-at-an-amounts-shape.md), with [a second reading](reviews/review-a-wide-registry.md)
- 1262: [a closed statement gained fails](bugs/1262-a-closed-statement-gained-fails.md)
- 1263: [consent overloaded its own node](bugs/1263-consent-overloaded-its-own-node.md)
- 1142: [the simulator forbade what the fix of 628 requires](bugs/1142-the-simulator-forbade-what-628-requires.md)
- 1143: [an open entry grew old](bugs/1143-an-open-entry-grew-old.md)
- 1144: [one flood raised the ledger's level](bugs/1144-one-flood-raised-the-ledgers-level.md)
- 1321: [calls were held for longer than programs expect](bugs/1321-calls-were-held-for-longer-than-programs-expect.md)
- 1460: [the ledger's time leapt to clocks that were all wrong](bugs/1460-time-leapt-to-clocks-that-were-all-wrong.md)
- 1461: [a follower tried to upload a segment that had left its memory](bugs/1461-a-follower-uploaded-an-outline.md)
- 1462: [repeated probes made a link seem slow](bugs/1462-repeated-probes-made-a-link-seem-slow.md)
- 1463: [a replica raised a false alarm by the last word of a lost leader](bugs/1463-a-false-alarm-by-a-lost-leaders-word.md)
- 1464: [a party whose extension came late was never told of the expiry](bugs/1464-a-late-extension-was-never-answered.md)
- 1465: [a late append ended a replica that was being refilled](bugs/1465-a-late-append-ended-a-refill.md)
- 1466: [half of the disks were put back after an election, and nothing raised the alarm](bugs/1466-half-the-disks-put-back-after-an-election.md)
- 1467: [a newcomer applied a rotation of its keys without looking for their fate](bugs/1467-a-newcomer-applied-a-rotation-unclaimed.md)
- [a second reading of the store, of openings and of repeated amendments](reviews/review-the-store-and-amendments.md)
- 1420: [a member sat out its longest patience, and then paused as well](bugs/1420-a-pause-on-top-of-a-long-silence.md)
- 1490: [a replay took other parties' trades for a breach](bugs/1490-a-replay-took-other-parties-for-a-breach.md)
- 1491: [two starved sequencers of three hear no witness](bugs/1491-starved-survivors-hear-no-witness.md)
- 1440: [a stream of small deliveries starved a large one](bugs/1440-small-deliveries-starved-a-large-one.md)
- 1322: [an overloaded counterparty settled far less than it could](bugs/1322-an-overloaded-counterparty-collapsed.md)
- 1395: [a call that waited for its partner outlived its token](bugs/1395-a-paired-call-outlived-its-token.md), from [a second reading of speculation and the new threads](reviews/review-speculation-and-threads.md)
- 1290: [a caller's own calls in progress shut out its cancellations](bugs/1290-a-held-batch-shuts-out-retractions.md)
- 2708: [a missing reference swallowed the hold](bugs/2708-a-missing-reference-swallowed-the-hold.md)
- 2900: [an import at a lagging twin issued a hundredth of a position](bugs/2900-an-import-issued-a-hundredth.md)
- 2901: [a sealed trade told its node the names in its hidden legs](bugs/2901-a-sealed-trade-named-its-hidden-legs.md)
- 2905: [fresh keys from a lagging twin refuted a genuine receipt](bugs/2905-fresh-keys-refuted-a-genuine-receipt.md)
- 3010: [a lagging twin said that an issuer issues nothing](bugs/3010-a-lagging-twin-said-that-an-issuer-issues-nothing.md)
- 2401: [a link in the inbox deleted other files](bugs/2401-a-link-in-the-inbox-deleted-other-files.md)
- 2407: [two feeds doubled a balance](bugs/2407-two-feeds-doubled-a-balance.md)
- 2413: [a power cut lost claimed files](bugs/2413-a-power-cut-lost-claimed-files.md)
- 3022: [a lost second took all history out of the feed](bugs/3022-a-lost-second-took-all-history-out-of-the-feed.md)
- 3026: [a feed that ran during a restore doubled the books](bugs/3026-a-feed-that-ran-during-a-restore-doubled-the-books.md)
- 2010: [a retried release lifted a later hold](bugs/2010-a-retried-release-lifted-a-later-hold.md)
- 2012: [lowering a mandate brought back a revoked one](bugs/2012-lowering-a-mandate-brought-back-a-revoked-one.md)
- 2300: [a release that took effect was answered as refused](bugs/2300-a-release-that-took-effect-was-answered-as-refused.md)
- 2309: [amending a mandate refilled its total](bugs/2309-amending-a-mandate-refilled-its-total.md)
- 2415: [a hold took effect again after its release](bugs/2415-a-hold-took-effect-again-after-its-release.md)
- 2450: [a release that was given up lifted a later hold](bugs/2450-a-release-that-was-given-up-lifted-a-later-hold.md)
- 2451: [the Java exchange retried a release over a later hold](bugs/2451-the-java-exchange-retried-a-release-over-a-later-hold.md)
- 2452: [a retried request to cancel undid its withdrawal](bugs/2452-a-retried-request-to-cancel-undid-its-withdrawal.md)
- 2454: [a release that was in force was sent again over a later hold](bugs/2454-a-release-that-was-in-force-was-sent-again-over-a-later-hold.md)
- 3023: [a resent release lifted a later hold after a lost state](bugs/3023-a-resent-release-lifted-a-later-hold-after-a-lost-state.md)
- 2204: [an offer that showed as unmatched could not be cancelled](bugs/2204-an-unmatched-offer-is-not-cancelled-while-the-counterparty-is-down.md)
- 2206: [cancelled offers hid a member's later allegements](bugs/2206-cancelled-offers-hide-a-members-later-allegements.md)
- 2208: [an offer failed because its node was down](bugs/2208-an-offer-fails-because-its-node-was-down.md)
- 2212: [an extended offer never matched after the buyer's node was down](bugs/2212-an-extended-offer-can-never-match-after-the-buyers-node-was-down.md)
- 2304: [an instruction outlived its coordinator's time](bugs/2304-an-instruction-outlives-its-coordinators-time.md)
- 2307: [offers that both sides had extended expired at the old time](bugs/2307-offers-that-both-extended-expire-at-the-old-time.md)
- 2310: [an extended instruction waited for one that had expired](bugs/2310-an-extended-instruction-waits-for-one-that-has-expired.md)
- 2601: [expiries reached a counterparty at 32 a second](bugs/2601-expiries-reach-a-counterparty-at-32-a-second.md)
- 2602: [cancelled instructions stayed alleged, and matched](bugs/2602-cancelled-instructions-stay-alleged-and-match.md)
- 2603: [beyond 16,384 offers, the wrong price was matched](bugs/2603-beyond-16384-offers-the-wrong-price-is-matched.md)
- 2606: [identical offers beyond 16,384 stayed unmatched](bugs/2606-identical-offers-beyond-16384-stay-unmatched.md)
- 2653: [a cancelled offer was matched after `resume-log`](bugs/2653-a-cancelled-offer-is-matched-after-resume-log.md)
- 2852: [one side ended a matched offer by taking its next id](bugs/2852-one-side-ends-a-matched-offer-by-its-next-id.md)
- 3003: [a part was made although only the receiver was short](bugs/3003-a-part-is-made-although-only-the-receiver-is-short.md)
- 3005: [a cancellation that was too late showed as a withdrawal](bugs/3005-a-cancellation-that-was-too-late-shows-as-a-withdrawal.md)
- 3006: [a side that extended and cancelled ended the others early](bugs/3006-a-side-that-extends-and-cancels-ends-the-others-early.md)
- 3007: [a coordinator's instruction undid its amended priority](bugs/3007-a-coordinators-instruct-undoes-its-amended-priority.md)
- 3011: [a funded part was never made after the seller had spent some](bugs/3011-a-funded-part-is-never-made-after-the-seller-has-spent-some.md)
- 2013: [offers for one date never matched](bugs/2013-offers-for-one-date-never-matched.md)
- 2210: [a fail was no longer failing once its day left the calendar](bugs/2210-a-fail-was-no-longer-failing.md)
- 2211: [a repeat conflicted after its day was extended](bugs/2211-a-repeat-conflicted-after-its-day-was-extended.md)
- 2803: [an extended day settled the next day's trades](bugs/2803-an-extended-day-settled-the-next-days-trades.md)
- 2804: [a new calendar booked a closed day again](bugs/2804-a-new-calendar-booked-a-closed-day-again.md)
- 2853: [an offer left its date when the opening moved](bugs/2853-an-offer-left-its-date.md)
- 2301: [`HISTORY_PRUNED` named an offset that failed](bugs/2301-history-pruned-named-an-offset-that-failed.md)
- 2302: [a trade in flight was not listed](bugs/2302-a-trade-in-flight-was-not-listed.md)
- 2303: [an exact read listed a later account](bugs/2303-an-exact-read-listed-a-later-account.md)
- 2453: [a repeat showed a cancelled order as open](bugs/2453-a-repeat-showed-a-cancelled-order-as-open.md)
- 2457: [a token that may only act read memos](bugs/2457-a-token-that-may-only-act-read-memos.md)
- 2458: [a client's offset went back](bugs/2458-a-clients-offset-went-back.md)
- 2461: [one listing took another's page token](bugs/2461-one-listing-took-anothers-page-token.md)
- 2504: [an older node dropped a hold](bugs/2504-an-older-node-dropped-a-hold.md)
- 2704: [python took no date as a deadline](bugs/2704-python-took-no-date-as-a-deadline.md)
- 2705: [the table of mandates showed cents as euros](bugs/2705-mandates-showed-cents-as-euros.md)
- 2711: [an interrupted issue named no id](bugs/2711-an-interrupted-issue-named-no-id.md)
- 2812: [java refused a host with an underscore](bugs/2812-java-refused-a-host-with-an-underscore.md)
- 2903: [a running `updates` kept old decimals](bugs/2903-a-running-updates-kept-old-decimals.md)
- 3008: [a page of offers at a lagging twin skipped rows](bugs/3008-a-page-of-offers-skipped-rows.md)
- 3320: [the gateway priced by decimals that were a second old](bugs/3320-the-gateway-priced-by-old-decimals.md)
- 3321: [`import --consent` named other holders to its node](bugs/3321-consent-named-other-holders.md)
- 2950: [two banks matched one deal twice](bugs/2950-two-banks-matched-one-deal-twice.md)
- 2951: [a hold vanished with its page](bugs/2951-a-hold-vanished-with-its-page.md)
- 2953: [the console sent an amount by old decimals](bugs/2953-the-console-sent-by-old-decimals.md)
- 2954: [the list of offers hid what had moved](bugs/2954-the-list-of-offers-hid-what-had-moved.md)
- 2955: [an offer that stood was "not accepted" when it was sent again](bugs/2955-a-repeated-offer-was-not-accepted.md)
- 2957: [the console showed a neighbouring date](bugs/2957-the-console-showed-a-neighbouring-date.md)
- 2207: [a coordinator never fetched a dropped allegement](bugs/2207-a-coordinator-never-fetches-a-dropped-allegement-so-a-ring-never-nets.md)
- 2355: [a hold became a cancellation after `resume-log`](bugs/2355-a-hold-becomes-a-cancellation-after-resume-log.md)
- 2357: [an instructed trade exceeds the limit on contracts](bugs/2357-an-instructed-trade-exceeds-the-limit-on-contracts.md)
- 3240: [a cancelled offer of a lost party stopped its member](bugs/3240-a-cancelled-offer-of-a-lost-party-stops-its-member.md)
- 3243: [all consent was withdrawn long after the store was replaced](bugs/3243-all-consent-is-withdrawn-long-after-the-store-was-replaced.md)
- 3244: [a twin that was restoring was taken for absent](bugs/3244-a-twin-that-is-restoring-is-taken-for-absent.md)
- 2214: [a quota blocked the retry of a hold](bugs/2214-a-quota-blocked-the-retry-of-a-hold.md)
- 2455: [an exchange outlived its token](bugs/2455-an-exchange-outlived-its-token.md)
- 2456: [a token's quota blocked a hold](bugs/2456-a-tokens-quota-blocked-a-hold.md)
- 2460: [a minimum offset kept a call at a replica that was cut off](bugs/2460-a-minimum-offset-kept-a-call-at-a-cut-off-replica.md)
- 2462: [repeated holds were never answered](bugs/2462-repeated-holds-were-never-answered.md)
- 2463: [a library's refusal was not final](bugs/2463-a-librarys-refusal-was-not-final.md)
- 2505: [a late twin refused a hold](bugs/2505-a-late-twin-refused-a-hold.md)
- 2952: [withdrawing a request to cancel lifted an earlier hold](bugs/2952-withdrawing-a-request-to-cancel-lifted-an-earlier-hold.md)
- 3028: [a client could not hold or cancel after `resume-log`](bugs/3028-a-client-could-not-hold-or-cancel-after-resume-log.md)
- 3228: [a change of priority put a deadline back](bugs/3228-a-change-of-priority-put-a-deadline-back.md)
- 2354: [a repeated instruction was rejected and settled](bugs/2354-a-repeated-instruction-was-rejected-and-settled.md)
- 2400: [no failing status came after a restart of the node](bugs/2400-no-failing-status-came-after-a-restart-of-the-node.md)
- 2402: [a part was confirmed twice](bugs/2402-a-part-was-confirmed-twice.md)
- 2403: [the feed lacked offers after the upgrade](bugs/2403-the-feed-lacked-offers-after-the-upgrade.md)
- 2405: [a new gateway stopped at pruned history](bugs/2405-a-new-gateway-stopped-at-pruned-history.md)
- 2406: [confirmations were lost while a token lacked a party](bugs/2406-confirmations-were-lost-while-a-token-lacked-a-party.md)
- 2408: [a cancellation ended as pending](bugs/2408-a-cancellation-ended-as-pending.md)
- 2409: [a hold waited behind instructions over quota](bugs/2409-a-hold-waited-behind-instructions-over-quota.md)
- 2410: [a void cancellation was confirmed and the trade settled](bugs/2410-a-void-cancellation-was-confirmed-and-the-trade-settled.md)
- 2411: [the old feed could not be put back](bugs/2411-the-old-feed-could-not-be-put-back.md)
- 2412: [cash with another name moved unreported](bugs/2412-cash-with-another-name-moved-unreported.md)
- 2414: [a close during a lost log wedged the gateway](bugs/2414-a-close-during-a-lost-log-wedged-the-gateway.md)
- 2416: [a repo was confirmed as a trade](bugs/2416-a-repo-was-confirmed-as-a-trade.md)
- 2500: [an old client exported a false receipt](bugs/2500-an-old-client-exported-a-false-receipt.md)
- 2805: [the gateway refused a large token](bugs/2805-the-gateway-refused-a-large-token.md)
- 2807: [a published database kept a lost trade](bugs/2807-a-published-database-kept-a-lost-trade.md)
- 2808: [sound instructions were rejected for a false reason](bugs/2808-sound-instructions-were-rejected-for-a-false-reason.md)
- 2809: [feeds that started together ended under repeatable read](bugs/2809-feeds-that-started-together-ended-under-repeatable-read.md)
- 3021: [a new state repeated confirmations under new ids](bugs/3021-a-new-state-repeated-confirmations-under-new-ids.md)
- 3024: [a new state skipped the statements of a close](bugs/3024-a-new-state-skipped-the-statements-of-a-close.md)
- 3027: [a pending cancellation was never answered after void](bugs/3027-a-pending-cancellation-was-never-answered-after-void.md)
- 3029: [an allegement made up a date that never matched](bugs/3029-an-allegement-made-up-a-date-that-never-matched.md)
- 3031: [a foreign key stopped the feed's upgrade](bugs/3031-a-foreign-key-stopped-the-feeds-upgrade.md)
- 3032: [a feed skipped history that the other twin had](bugs/3032-a-feed-skipped-history-that-the-other-twin-had.md)
- 1530: [a real disk was outvoted by old ones](bugs/1530-a-real-disk-was-outvoted-by-old-ones.md)
- 2001: [what was taken back is lost with every copy](bugs/2001-what-was-taken-back-is-lost-with-every-copy.md)
- 2101: [slow name look-ups halted the ledger](bugs/2101-slow-name-look-ups-halted-the-ledger.md)
- 2102: [a leader that no member reached kept the lead](bugs/2102-a-leader-that-no-member-reached-kept-the-lead.md)
- 2103: [`resume-log` failed after a large change](bugs/2103-resume-log-failed-after-a-large-change.md)
- 2352: [damage passed for a torn write](bugs/2352-damage-passed-for-a-torn-write.md)
- 3040: [another governor's change had lapsed when the log was resumed](bugs/3040-another-governors-change-had-lapsed.md)
- 3340: [damage to the last write before a loss of power passes for a torn one](bugs/3340-damage-to-the-last-write-before-a-loss-of-power.md)
- 3341: [copies from before a ledger's first start go unnoticed](bugs/3341-copies-from-before-the-first-start-go-unnoticed.md)
- 2459: [streams that had been read used up a token's budget](bugs/2459-streams-that-had-been-read-used-up-a-budget.md)
- 2801: [sound CSV files were refused for a false reason](bugs/2801-sound-csv-files-were-refused.md)
- 3220: [rows above the header were dropped](bugs/3220-rows-above-the-header-were-dropped.md)
- 3221: [a stray quote still swallowed short rows](bugs/3221-a-stray-quote-swallowed-short-rows.md)
- 3222: [an address of two lines was refused](bugs/3222-an-address-of-two-lines-was-refused.md)
- 2100: [the sequencers of a lost site could not be moved](bugs/2100-a-lost-sites-sequencers-could-not-be-moved.md)
- 2105: [a move during a halt could never be announced](bugs/2105-a-move-during-a-halt-deadlocked.md)
- 2108: [a retirement was confirmed that no replica had taken](bugs/2108-a-retirement-that-nobody-took.md)
- 2109: [the old process of a second move blocked restarts](bugs/2109-an-old-process-blocked-restarts.md)
- 2501: [`up` killed a ledger that was settling](bugs/2501-up-killed-a-sound-ledger.md)
- 2502: [an abandoned proposal undid a later correction](bugs/2502-an-abandoned-proposal-undid-a-correction.md)
- 2503: [a signed order survived `void-proposals`](bugs/2503-an-order-survived-void-proposals.md)
- 2509: [a sequencer that was moved as the manual says could not start](bugs/2509-a-moved-sequencer-could-not-start.md)
- 2511: [`run` tried a wrong PIN again if the log was unwritable](bugs/2511-run-tried-a-wrong-pin-again.md)
- 2810: [a folder's marker stopped `rekey-archive`](bugs/2810-a-folder-marker-stopped-rekey-archive.md)
- 2902: [every bundle listed every party](bugs/2902-bundles-listed-every-party.md)
- 3242: [an admission's update brought replaced keys back](bugs/3242-an-admissions-update-kept-replaced-keys.md)
- 2507: [an admission dropped the tenants' quotas](bugs/2507-an-update-dropped-an-operators-settings.md)
- 2700: [a later part shrank a fail](bugs/2700-a-later-part-shrank-a-fail.md)
- 2701: [an unmatched offer was a fail](bugs/2701-an-unmatched-offer-was-a-fail.md)
- 2702: [a same-day fail was listed a day late](bugs/2702-a-same-day-fail-was-listed-a-day-late.md)
- 2709: [a statement at the close lacked its fails](bugs/2709-a-statement-at-the-close-lacked-its-fails.md)
- 2806: [a memo became a formula after a semicolon](bugs/2806-a-memo-became-a-formula-after-a-semicolon.md)
- 3020: [half a day in CSV passed for the whole](bugs/3020-half-a-day-in-csv-passed-for-the-whole.md)
- 3025: [a trade was a fail before its date](bugs/3025-a-trade-was-a-fail-before-its-date.md)
- 3060: [a withdrawn close ended trades](bugs/3060-a-withdrawn-close-ended-trades.md)
- 3061: [an extension of a closed day was confirmed](bugs/3061-an-extension-of-a-closed-day-was-confirmed.md)
- 3062: [an empty calendar forgot closed days](bugs/3062-an-empty-calendar-forgot-closed-days.md)
- 3063: [a repeat with an earlier close was taken](bugs/3063-a-repeat-with-an-earlier-close-was-taken.md)
- 3203: [a lifted hold bound a side to the cut-off](bugs/3203-a-lifted-hold-bound-a-side-to-the-cut-off.md)
- 3223: [a moved opening alleged an offer twice](bugs/3223-a-moved-opening-alleged-an-offer-twice.md)
- 3224: [kept days outgrew a calendar](bugs/3224-kept-days-outgrew-a-calendar.md)
- 3226: [offers due at night were under no date](bugs/3226-offers-due-at-night-were-under-no-date.md)
- 3227: [a repeat was refused on a new holiday](bugs/3227-a-repeat-was-refused-on-a-new-holiday.md)
- 3241: [a resumed log dropped an extension](bugs/3241-a-resumed-log-dropped-an-extension.md)
- 1531: [instructions stayed pending after a suspension](bugs/1531-instructions-stayed-pending-after-a-suspension.md)
- 2050: [cash was saved past the payee's deadline](bugs/2050-cash-was-saved-past-the-payees-deadline.md)
- 2051: [a pause outlasted the coordinator's deadline](bugs/2051-a-pause-outlasted-the-coordinators-deadline.md)
- 2213: [a funded trade paused through the cut-off](bugs/2213-a-funded-trade-paused-through-the-cut-off.md)
- 2306: [a pending trade was dropped by a rotation](bugs/2306-a-pending-trade-was-dropped-by-a-rotation.md)
- 2308: [no allegement went out while an issuer was down](bugs/2308-no-allegement-went-out-while-an-issuer-was-down.md)
- 2604: [a ring was not tried behind 20,000 larger fails](bugs/2604-a-ring-was-not-tried-behind-20000-larger-fails.md)
- 2605: [rings with long memos never settled](bugs/2605-rings-with-long-memos-never-settled.md)
- 2608: [a member that was down made payments to others expire](bugs/2608-a-member-that-was-down-made-payments-to-others-expire.md)
- 2609: [a member that was down held up allegements to others](bugs/2609-a-member-that-was-down-held-up-allegements-to-others.md)
- 2904: [a ring with two bulk issues never settled](bugs/2904-a-ring-with-two-bulk-issues-never-settled.md)
- 3200: [a ring was never netted beside other waiting receipts](bugs/3200-a-ring-was-never-netted-beside-other-waiting-receipts.md)
- 3202: [a ring was not netted on a day that was brought forward](bugs/3202-a-ring-was-not-netted-on-a-day-that-was-brought-forward.md)
- 3428: [a slip in the quantity still settled twice](bugs/3428-a-slip-in-quantity-settled-twice.md)
- 3429: [the console stopped repeating a revocation after ten seconds](bugs/3429-a-revocation-lapsed-in-the-console.md)
- 3430: [a near miss showed a neighbouring date](bugs/3430-a-near-miss-showed-a-neighbouring-date.md)
- 3420: [a void instruction no longer matches an undated offer](bugs/3420-a-void-instruction-no-longer-matches-an-undated-offer.md)
- 3421: [a new state rejects an instruction that matched an undated offer](bugs/3421-a-new-state-rejects-an-instruction-that-matched-an-undated-offer.md)
- 3422: [a void hold from before the upgrade is confirmed and settles](bugs/3422-a-void-hold-from-before-the-upgrade-is-confirmed-and-settles.md)
- 3423: [a running feed ends when a restore drops its tables](bugs/3423-a-running-feed-ends-when-a-restore-drops-its-tables.md)
- 3424: [a feed that met a restore never starts again](bugs/3424-a-feed-that-met-a-restore-never-starts-again.md)
- 3425: [the feed's repair makes a right balance wrong](bugs/3425-the-feeds-repair-makes-a-right-balance-wrong.md)
- 3431: [a release sent again after void lifts a later hold](bugs/3431-a-release-sent-again-after-void-lifts-a-later-hold.md)
- 3433: [an outbox from before the upgrade stays open to all](bugs/3433-an-outbox-from-before-the-upgrade-stays-open-to-all.md)
- 3436: [a new feed stores receipts that format 5 refuses](bugs/3436-a-new-feed-stores-receipts-that-format-5-refuses.md)
- 3461: [a retried release lifted a hold after `resume-log`](bugs/3461-a-retried-release-lifted-a-hold-after-resume-log.md)
- 3463: [two kinds of hold took no revision](bugs/3463-two-kinds-of-hold-took-no-revision.md)
- 3464: [the upgrade forgot the ids of changes](bugs/3464-the-upgrade-forgot-the-ids-of-changes.md)
- 3465: [an old revocation stopped a grant before the upgrade](bugs/3465-an-old-revocation-stopped-a-grant-before-the-upgrade.md)
- 3466: [a grant conflicted with a revocation that had been answered](bugs/3466-a-grant-conflicted-with-a-revocation-that-had-been-answered.md)
- 3400: [the repair of twins undid a confirmed amendment](bugs/3400-the-repair-of-twins-undoes-a-confirmed-amendment.md)
- 3401: [the repair of twins cancelled an offer that nobody had cancelled](bugs/3401-the-repair-of-twins-cancels-an-offer-that-nobody-cancelled.md)
- 3402: [a funded part from before the upgrade was never made](bugs/3402-a-funded-part-from-before-the-upgrade-is-never-made.md)
- 3404: [a pause of the store had a restoring twin taken for absent](bugs/3404-a-pause-of-the-store-has-a-restoring-twin-taken-for-absent.md)
- 3405: [a paused replica took its restoring twin for absent](bugs/3405-a-paused-replica-takes-its-restoring-twin-for-absent.md)
- 3342: [a restart waits for a node that has lost its disk](bugs/3342-a-restart-waits-for-a-wiped-node.md)
- 3441: [others spoke for a wiped node whose backup knew more](bugs/3441-others-spoke-for-a-wiped-nodes-backup.md)
- 3442: [`resume-log` dropped changes at a sequencer of format 5](bugs/3442-resume-log-dropped-changes-at-format-5.md)
- 3480: [stray quotes gave a holder the next row's amount](bugs/3480-stray-quotes-gave-a-holder-the-next-rows-amount.md)
- 3481: [a row of two lines above the header was dropped](bugs/3481-a-row-of-two-lines-above-the-header-was-dropped.md)
- 3500: [a low payment overtook when its coordinator was back](bugs/3500-a-low-payment-overtook-when-its-coordinator-was-back.md)
- 3482: [`add-parties` refused an ordinary address](bugs/3482-add-parties-refused-an-ordinary-address.md)
- 3800: [a stray quote after an amount swallowed its row](bugs/3800-a-stray-quote-after-an-amount-swallowed-its-row.md)
- 3488: [a first move's file overrode the second move](bugs/3488-a-first-moves-file-overrode-the-second-move.md)
- 3640: [two sequencers that were moved during a halt never met](bugs/3640-two-sequencers-moved-during-a-halt-never-met.md)
- 3641: [`resume-log` could not reach a moved sequencer](bugs/3641-resume-log-could-not-reach-a-moved-sequencer.md)
- 2030: [the dependencies have had no full audit](bugs/2030-dependencies-have-had-no-full-audit.md)
- 2032: [one member or caller can slow others](bugs/2032-one-member-can-slow-others.md)
- 2033: [a header that opens in two ways](bugs/2033-a-header-that-opens-in-two-ways.md)
- 3730: [the upgrade trusted an outdated list of sequencers](bugs/3730-the-upgrade-trusted-an-outdated-list-of-sequencers.md)
- 3731: [a late census reused offers' numbers](bugs/3731-a-late-census-reused-offer-numbers.md)
- 3734: [java's `toString` shows a memo](bugs/3734-javas-to-string-shows-a-memo.md)
- 2014: [a blocked priority named the wrong obstacle](bugs/2014-a-blocked-priority-named-the-wrong-obstacle.md)
- 2200: [a low payment took what a high offer collected after a part](bugs/2200-a-low-payment-took-what-a-high-offer-collected-after-a-part.md)
- 2205: [a low payment overtook a high one when a suspension ended](bugs/2205-a-low-payment-overtook-a-high-one-when-a-suspension-ended.md)
- 2209: [a low payment took the cash that a node was saving](bugs/2209-a-low-payment-took-the-cash-that-a-node-was-saving.md)
- 2703: [an amended offer lost its age in matching](bugs/2703-an-amended-offer-lost-its-age-in-matching.md)
- 2850: [the remainder of an offer lost its place](bugs/2850-the-remainder-of-an-offer-lost-its-place.md)
- 2851: [a later high instruction took collected funds](bugs/2851-a-later-high-instruction-took-collected-funds.md)
- 2854: [a suspended high instruction blocked payments](bugs/2854-a-suspended-high-instruction-blocked-payments.md)
- 3004: [a low payment took the cash of a high one in flight](bugs/3004-a-low-payment-took-the-cash-of-a-high-one-in-flight.md)
- 3201: [a low payment went first if the payee gave the date](bugs/3201-a-low-payment-went-first-if-the-payee-gave-the-date.md)
- 3204: [a high instruction of a cancelled trade blocked payments](bugs/3204-a-high-instruction-of-a-cancelled-trade-blocked-payments.md)
- 3501: [a side that instructed later saved past the coordinator's deadline](bugs/3501-a-side-that-instructed-later-saved-past-the-coordinators-deadline.md)
- 3502: [a ring of five was not netted beside later fails](bugs/3502-a-ring-of-five-was-not-netted-beside-later-fails.md)
- 2356: [a span passes for a repeat of another deadline](bugs/2356-a-span-passes-for-a-repeat-of-another-deadline.md)
- 2464: [a refused coordination blocked its id at twins](bugs/2464-a-refused-coordination-blocked-its-id-at-twins.md)
- 2707: [a forgotten price was no near miss](bugs/2707-a-forgotten-price-was-no-near-miss.md)
- 2710: [a matched offer named a deadline that did not count](bugs/2710-a-matched-offer-named-a-deadline-that-did-not-count.md)
- 3000: [a refused coordination committed at a lone node](bugs/3000-a-refused-coordination-committed-at-a-lone-node.md)
- 3001: [a repeat without a time ended a coordination early](bugs/3001-a-repeat-without-a-time-ended-a-coordination-early.md)
- 3002: [a conflict named a deadline that had been amended away](bugs/3002-a-conflict-named-a-deadline-that-had-been-amended-away.md)
- 3009: [the same legs as a pruned trade were a conflict](bugs/3009-the-same-legs-as-a-pruned-trade-were-a-conflict.md)
- 3205: [an allegement outlived its expired instruction](bugs/3205-an-allegement-outlived-its-expired-instruction.md)
- 3225: [a repeated offer was refused after the upgrade, and settled](bugs/3225-a-repeated-offer-was-refused-after-the-upgrade-and-settled.md)
- 3403: [a cancelled offer has expired after `resume-log`](bugs/3403-a-cancelled-offer-has-expired-after-resume-log.md)
- 3432: [an allegement from before the upgrade could not be matched](bugs/3432-an-allegement-from-before-the-upgrade-could-not-be-matched.md)
- 3434: [a withdrawn cancellation stood again after `VOID`](bugs/3434-a-withdrawn-cancellation-stood-again-after-void.md)
- 3462: [a suspended replica granted over a later revocation](bugs/3462-a-suspended-replica-granted-over-a-later-revocation.md)
- 3600: [a confirmed hold went with a request to cancel](bugs/3600-a-confirmed-hold-went-with-a-request-to-cancel.md)
- 3601: [a hold on what was held was lost by `resume-log`](bugs/3601-a-hold-on-what-was-held-was-lost-by-resume-log.md)
- 3602: [a hold that was made again took a lost revision](bugs/3602-a-hold-that-was-made-again-took-a-lost-revision.md)
- 3603: [a retried extension undid an earlier deadline after `resume-log`](bugs/3603-a-retried-extension-undid-an-earlier-deadline-after-resume-log.md)
- 3604: [a retried grant undid a revocation after `resume-log`](bugs/3604-a-retried-grant-undid-a-revocation-after-resume-log.md)
- 3605: [an extension that crossed the match was not told](bugs/3605-an-extension-that-crossed-the-match-was-not-told.md)
- 3623: [a void release lifted a hold from after the loss](bugs/3623-a-void-release-lifted-a-hold-from-after-the-loss.md)
- 3700: [a late hold that also extended undid an earlier deadline](bugs/3700-a-late-hold-that-also-extended-undid-an-earlier-deadline.md)
- 3701: [the Python client dropped a change's id for both twins](bugs/3701-the-python-client-dropped-a-changes-id-for-both-twins.md)
- 3702: [an id that was refused for good read as unknown](bugs/3702-an-id-that-was-refused-for-good-read-as-unknown.md)
- 2002: [an upload that arrives after `resume-log`](bugs/2002-an-upload-that-arrives-after-resume-log.md)
- 2003: [a hole in the middle of the archive raises no alarm](bugs/2003-a-hole-in-the-archive-raises-no-alarm.md)
- 2004: [an empty 404 passed for a missing object](bugs/2004-an-empty-404-passed-for-a-missing-object.md)
- 2017: [a standby counts as overloaded](bugs/2017-a-standby-counts-as-overloaded.md)
- 2040: [three branches of one term](bugs/2040-three-branches-of-one-term.md)
- 2104: [a mediator that was away needed the object store](bugs/2104-a-mediator-that-was-away-needed-the-store.md)
- 2106: [a slow uplink was taken for silence](bugs/2106-a-slow-uplink-was-taken-for-silence.md)
- 2107: [an outdated registry ended a member](bugs/2107-an-outdated-registry-ended-a-member.md)
- 3440: [a long absent sequencer cannot come back empty](bugs/3440-a-long-absent-sequencer-cannot-come-back-empty.md)
- 3680: [a snapshot held up the event loop](bugs/3680-a-snapshot-held-up-the-event-loop.md)
- 3681: [an unanswered upload waited 17 minutes](bugs/3681-an-unanswered-upload-waited-17-minutes.md)
- 3682: [a burst waited for idle entries](bugs/3682-a-burst-waited-for-idle-entries.md)
- 2031: [a renumbered name made an honest trade malformed](bugs/2031-a-renumbered-name-made-an-honest-trade-malformed.md)
- 3606: [an amendment conflicts with one that was answered before it](bugs/3606-an-amendment-conflicts-with-one-that-was-answered-before-it.md)
- 3643: [`resume-log` on a new store stranded members that had kept their disks](bugs/3643-resume-log-on-a-new-store-stranded-members.md)
- 2016: [two users who sent one deal at once got no warning](bugs/2016-two-users-who-sent-one-deal-at-once-got-no-warning.md)
- 2956: [an offer showed a deadline that did not count](bugs/2956-an-offer-showed-a-deadline-that-did-not-count.md)
- 3030: [an older feed ends when others net](bugs/3030-an-older-feed-ends-when-others-net.md)
- 3426: [a party that came back after the upgrade got all again](bugs/3426-a-party-that-came-back-after-the-upgrade-got-all-again.md)
- 3427: [a new state repeats the last release's statements under new ids](bugs/3427-a-new-state-repeats-the-last-releases-statements-under-new-ids.md)
- 3435: [a party that a token added got no statements](bugs/3435-a-party-that-a-token-added-got-no-statements.md)
- 3620: [an instruction before the opening never matched an undated offer](bugs/3620-an-instruction-before-the-opening-never-matched-an-undated-offer.md)
- 3621: [no statements came after a rehearsal](bugs/3621-no-statements-came-after-a-rehearsal.md)
- 3622: [`VOID` sorted after the confirmations that stand](bugs/3622-void-sorted-after-the-confirmations-that-stand.md)
- 3624: [the console extended an offer to the old close](bugs/3624-the-console-extended-an-offer-to-the-old-close.md)
- 3625: [a payment after the last listed day got a closed date](bugs/3625-a-payment-after-the-last-listed-day-got-a-closed-date.md)
- 3626: [a resumed stream gave an offset that it called abandoned](bugs/3626-a-resumed-stream-gave-an-offset-that-it-called-abandoned.md)
- 3627: [a cancelled trade was a fail after `resume-log`](bugs/3627-a-cancelled-trade-was-a-fail-after-resume-log.md)
- 3628: [a repeated allegement lost its date when the opening moved](bugs/3628-a-repeated-allegement-lost-its-date-when-the-opening-moved.md)
- 3629: [a new state rejected a repeat whose date was a holiday](bugs/3629-a-new-state-rejected-a-repeat-whose-date-was-a-holiday.md)
- 3630: [a token's quota blocked a revocation in the console](bugs/3630-a-tokens-quota-blocked-a-revocation-in-the-console.md)
- 3631: [a token's quota blocked an earlier deadline given as a date](bugs/3631-a-tokens-quota-blocked-an-earlier-deadline-given-as-a-date.md)
- 3632: [a lost instruction forgot a hold that the gateway had not read](bugs/3632-a-lost-instruction-forgot-a-hold-that-the-gateway-had-not-read.md)
- 3820: [an instruction that precedes an undated offer does not match it](bugs/3820-an-instruction-that-precedes-an-undated-offer-does-not-match-it.md)
- 3821: [a feed did not wait for the restore of its offers](bugs/3821-a-feed-did-not-wait-for-the-restore-of-its-offers.md)
- 3607: [offers to a member that was down held up advices to others](bugs/3607-offers-to-a-member-that-was-down-held-up-advices-to-others.md)
- 3660: [the netting agent heard of a trade that one side kept from it](bugs/3660-the-netting-agent-heard-of-a-trade-that-one-side-kept-from-it.md)
- 2060: [the simulator could excuse a committed entry](bugs/2060-the-simulator-doubted-committed-entries.md)
- 2061: [simulated nodes repeated lost revocations only beside offers](bugs/2061-simulated-nodes-did-not-repeat-revocations.md)
- 2062: [failing seeds that passed only as the dice shifted](bugs/2062-seeds-that-passed-as-the-dice-shifted.md)
- 2063: [rules of the simulator that were widened for a seed](bugs/2063-rules-that-were-widened-for-a-seed.md)
- 2070: [the simulator crossed no bound, and kept features apart from faults](bugs/2070-the-simulator-crossed-no-bound.md)
- 3760: [a withdrawn request to cancel still counted](bugs/3760-a-withdrawn-request-to-cancel-still-counted.md)
- 3761: [a coordinator kept a deadline that had been extended](bugs/3761-a-coordinator-kept-an-old-deadline.md)
- 2000: [a mass expiry was judged as undecided](bugs/2000-a-mass-expiry-was-judged-as-undecided.md)
- 3483: [a counterparty's deadline at the close was a fail of two days](bugs/3483-a-counterpartys-deadline-at-the-close-was-a-fail-of-two-days.md)
- 3484: [an empty calendar changed a closed day's fails](bugs/3484-an-empty-calendar-changed-a-closed-days-fails.md)
- 3485: [a withdrawn close ended the trades of a node that was down](bugs/3485-a-withdrawn-close-ended-the-trades-of-a-node-that-was-down.md)
- 3486: [a close in the past listed its expiries on the next day](bugs/3486-a-close-in-the-past-listed-its-expiries-on-the-next-day.md)
- 3487: [a day that was listed again kept its withdrawn close](bugs/3487-a-day-that-was-listed-again-kept-its-withdrawn-close.md)
- 3608: [a deadline that passed on its way was answered as set](bugs/3608-a-deadline-that-passed-on-its-way-was-answered-as-set.md)
- 3609: [a matched offer outlived the buyer's deadline](bugs/3609-a-matched-offer-outlived-the-buyers-deadline.md)
- 3840: [a closed day's fail legs changed their order](bugs/3840-a-closed-days-fail-legs-changed-their-order.md)
- 3841: [an empty calendar forgets a rehearsal's closed days](bugs/3841-an-empty-calendar-forgets-a-rehearsals-closed-days.md)
- 3842: [a third party's deadline at the close is a fail of two days](bugs/3842-a-third-partys-deadline-at-the-close-is-a-fail-of-two-days.md)
- 3860: [two replicas with one number deleted each other's backups](bugs/3860-two-replicas-with-one-number-deleted-backups.md)
- 3861: [`found` began a ledger that had run again](bugs/3861-found-began-a-ledger-again.md)
- 3862: [a power cut left empty messages in the outbox](bugs/3862-a-power-cut-left-empty-messages.md)
- 3863: [the object server was stopped before the sequencers](bugs/3863-the-object-server-was-stopped-first.md)
- 3864: [a move during a halt sorted before older updates](bugs/3864-a-move-during-a-halt-sorted-first.md)
- 3865: [no sequencer could be moved when none answered](bugs/3865-no-move-when-no-sequencer-answered.md)
- 3866: [new sequencers missed a renewal of the bucket's key](bugs/3866-new-sequencers-missed-a-renewed-key.md)
- 3867: [a move off a shared machine takes its neighbours along](bugs/3867-a-move-takes-its-neighbours-along.md)
- 3868: [`reconciliation` succeeded without comparing](bugs/3868-reconciliation-succeeded-without-comparing.md)
- 3869: [every format's package had one version](bugs/3869-every-package-had-one-version.md)
- 3943: [a hold with a deadline conflicted with its own Java exchange](bugs/3943-a-hold-with-a-deadline-conflicts-with-its-own-java-exchange.md)
- 3770: [a side outlived a coordinator that had passed a cancellation on](bugs/3770-a-side-outlived-a-coordinator-that-had-passed-a-cancellation-on.md)
- 3771: [a late coordinator waited beside an expired side](bugs/3771-a-late-coordinator-waited-beside-an-expired-side.md)
- 3902: [an address before a currency and a value was refused](bugs/3902-an-address-before-a-currency-was-refused.md)
- 3940: [an instruction that a restart took up forgot its lost hold](bugs/3940-an-instruction-that-a-killed-gateway-resumes-forgets-its-lost-hold.md)
- 3941: [an instruction for a holiday passed for a repeat](bugs/3941-a-repeat-with-a-holiday-as-its-date-is-accepted.md)
- 3942: [a priority undid that of a hold which had passed it](bugs/3942-a-hold-with-a-priority-is-undone-by-the-priority-that-it-passed.md)
- 3944: [a priority that two holds had passed was rejected](bugs/3944-a-priority-that-two-holds-have-passed-is-rejected.md)
- 3945: [with a new state, a void release lifts a later hold](bugs/3945-with-a-new-state-a-void-release-lifts-the-hold-of-a-lost-instruction.md)
- 3946: [a date that was rehearsed twice got no second statements](bugs/3946-a-date-that-is-rehearsed-twice-gets-no-second-statements.md)
- 3900: [a mismatched coordination blocked its correction at twins](bugs/3900-a-mismatched-coordination-blocked-its-correction.md)
- 3901: [a repeat with a settle-by time replaced a coordination](bugs/3901-a-settle-by-time-replaced-a-coordination.md)
- 3903: [a retried release freed an instruction that was given again](bugs/3903-a-retried-release-freed-what-was-given-again.md)
- 3904: [two withdrawn requests cancelled a trade after `resume-log`](bugs/3904-two-withdrawn-requests-cancelled-a-trade.md)
- 3905: [a withdrawal that was given again left the offer on hold](bugs/3905-a-repeated-withdrawal-left-a-hold.md)
- 3732: [an overtaken list of names undid a correction](bugs/3732-an-overtaken-list-of-names-undid-a-correction.md)
- 3920: [a full disk was never pruned after `resume-log`](bugs/3920-a-full-disk-was-never-pruned-after-resume-log.md)
- 3922: [members were stranded if the surviving sequencer had been down](bugs/3922-members-were-stranded-by-a-sequencer-that-had-been-down.md)
- 4040: [`status` on a bundle lost a moved sequencer](bugs/4040-status-on-a-bundle-lost-a-moved-sequencer.md)
- 4041: [earlier states filled the disk of an older build](bugs/4041-earlier-states-filled-the-disk-of-an-older-build.md)
- 4042: [a twin with a full disk never came back](bugs/4042-a-twin-with-a-full-disk-never-came-back.md)
- 4020: [a Java exchange made a retried change after its successor](bugs/4020-a-java-exchange-makes-a-retried-change-after-its-successor.md)
- 4021: [lowering a mandate on the command line prolonged it](bugs/4021-lowering-a-mandate-on-the-command-line-prolongs-it.md)
- 4300: [a release behind a refused change in a Java exchange lifted a later hold](bugs/4300-a-release-behind-a-refused-change-in-a-java-exchange-lifted-a-later-hold.md)
- 4301: [a hold at the head of a Java exchange waited for every revision](bugs/4301-a-hold-at-the-head-of-a-java-exchange-waited-for-every-revision.md)
- 4320: [a release that preceded its offer lifts the offer's hold](bugs/4320-a-release-that-preceded-its-offer-lifts-the-offers-hold.md)
- 4322: [an instruction that had been taken was reported as unavailable](bugs/4322-an-instruction-that-had-been-taken-was-reported-as-unavailable.md)
- 4460: [an import that had granted mandates said that nothing was changed](bugs/4460-an-import-that-had-granted-mandates-said-that-nothing-was-changed.md)
- 4461: [a change failed as unknown while one of its tries was still out](bugs/4461-a-change-failed-as-unknown-while-one-of-its-tries-was-still-out.md)
- 4462: [a passing failure of a hardware token was kept until a restart](bugs/4462-a-passing-failure-of-a-hardware-token-was-kept-until-a-restart.md)
- 4463: [a release behind a hold in a Java exchange lifts another's hold](bugs/4463-a-release-behind-a-hold-in-a-java-exchange-lifts-anothers-hold.md)
- 4473: [with a new state, a void release under a new id lifts a hold](bugs/4473-with-a-new-state-a-void-release-under-a-new-id-lifts-a-hold.md)
- 4464: [a new state confirms an open repo as a trade](bugs/4464-a-new-state-confirms-an-open-repo-as-a-trade.md)
- 4467: [a close at an offset in doubt has no statement](bugs/4467-a-close-at-an-offset-in-doubt-has-no-statement.md)
- 4468: [a command that is killed names no id](bugs/4468-a-command-that-is-killed-names-no-id.md)
- 4469: [a new state repeats what format 5 sent after a void under new ids](bugs/4469-a-new-state-repeats-what-format-5-sent-after-a-void-under-new-ids.md)
- 4470: [a new state takes another date for a repeat](bugs/4470-a-new-state-takes-another-date-for-a-repeat.md)
- 4472: [a new state takes a Saturday for a repeat of Monday](bugs/4472-a-new-state-takes-a-saturday-for-a-repeat-of-monday.md)
- 4471: [an outbox of another user stays open to all](bugs/4471-an-outbox-of-another-user-stays-open-to-all.md)
- 4465: [an exact read omits an emptied account of lots](bugs/4465-an-exact-read-omits-an-emptied-account-of-lots.md)
- 4466: [the feed records no gap for a pruned offer that never settled](bugs/4466-the-feed-records-no-gap-for-a-pruned-offer-that-never-settled.md)
- 4022: [an import's consent replaced a mandate](bugs/4022-an-imports-consent-replaces-a-mandate.md)
- 4024: [an import never got on under a token's quota](bugs/4024-an-import-never-gets-on-under-a-tokens-quota.md)
- 4027: [a Java exchange sent nothing until it had read every revision](bugs/4027-a-java-exchange-sends-nothing-until-it-has-read-every-revision.md)
- 4029: [java sent `close_if_refused` to a node that passed over it](bugs/4029-java-sends-close-if-refused-to-a-node-that-ignores-it.md)
- 4045: [machines that wrapped their keys at once could not open them](bugs/4045-twins-that-wrap-together-make-two-keys-of-one-label.md)
- 4046: [`govern upgrade` passed over an old object server](bugs/4046-govern-upgrade-passes-over-an-old-object-server.md)
- 4030: [python did not take a hold to a twin of format 5](bugs/4030-python-does-not-take-a-hold-to-a-twin-of-format-5.md)
- 4047: [`label-store` as root shut the sequencers out of the archive](bugs/4047-label-store-as-root-shuts-the-sequencers-out-of-the-archive.md)
- 3947: [a cancelled trade was a fail after a second `resume-log`](bugs/3947-a-cancelled-trade-is-a-fail-after-a-second-resume-log.md)
- 3980: [a deadline that was told after the close was a fail of two days](bugs/3980-a-deadline-that-is-told-after-the-close-is-a-fail-of-two-days.md)
- 3981: [a calendar that was played again dropped a day that had closed](bugs/3981-a-replayed-calendar-drops-a-day-that-had-closed.md)
- 4002: [a remainder that expired behind a part was no fail](bugs/4002-a-remainder-that-expires-behind-a-part-is-no-fail.md)
- 4023: [a batch of priorities used up the quota for holds](bugs/4023-a-batch-of-priorities-uses-up-the-quota-for-holds.md)
- 4025: [a gateway instructed for a party that it does not serve](bugs/4025-a-gateway-instructs-for-a-party-that-it-does-not-serve.md)
- 4026: [a browser's own second try struck an unconfirmed send](bugs/4026-a-browsers-own-second-try-struck-an-unconfirmed-send.md)
- 4100: [stray quotes gave a row without an amount the next one](bugs/4100-stray-quotes-gave-a-row-without-an-amount-the-next-one.md)
- 4101: [an address before a host was refused](bugs/4101-an-address-before-a-host-was-refused.md)
- 4102: [a match in flight over the close was missing from the buyer's fails](bugs/4102-a-match-in-flight-over-the-close-was-missing-from-the-buyers-fails.md)
- 4103: [a closed statement depended on the journal of retractions](bugs/4103-a-closed-statement-depended-on-the-journal-of-retractions.md)
- 4104: [an expiry that a node passes on late is a fail of two days](bugs/4104-an-expiry-that-a-node-passes-on-late-is-a-fail-of-two-days.md)
- 3960: [a low payment with its own date overtook a released one](bugs/3960-a-low-payment-with-its-own-date-overtook-a-released-one.md)
- 3961: [a low payment overtook within 3 s of a postponement](bugs/3961-a-low-payment-overtook-within-3-s-of-a-postponement.md)
- 4001: [a withdrawn close ended an offer that matched under it](bugs/4001-a-withdrawn-close-ended-an-offer-that-matched-under-it.md)
- 4003: [an offer that expired unmatched ended the seller's](bugs/4003-an-offer-that-expired-unmatched-ended-the-sellers.md)
- 4043: [a released member was lost to a full disk](bugs/4043-a-released-member-was-lost-to-a-full-disk.md)
- 4044: [a thief's copy has the log pruned past the real node](bugs/4044-a-thiefs-copy-has-the-log-pruned-past-the-real-node.md)
- 1533: [a step of a clock stopped three sequencers of four for seconds](bugs/1533-a-step-of-a-clock-stopped-three-of-four.md)
- 3642: [a moved leader waited for witnesses that could not find it](bugs/3642-a-moved-leader-waited-for-witnesses-that-could-not-find-it.md)
- 3921: [a move during a halt could not be announced while another sequencer was away](bugs/3921-a-move-during-a-halt-could-not-be-announced.md)
- 4031: [the copy of a hold replaced a later priority](bugs/4031-the-copy-of-a-hold-replaced-a-later-priority.md)
- 4005: [a cancelled side's deadline did not follow its close](bugs/4005-a-cancelled-sides-deadline-did-not-follow-its-close.md)
- 4007: [a party with two deadlines outlived the close](bugs/4007-a-party-with-two-deadlines-outlived-the-close.md)
- 3736: [a member that never votes aborts its batches](bugs/3736-a-member-that-never-votes-aborts-its-batches.md)
- 2510: [a late twin told another history](bugs/2510-a-late-twin-told-another-history.md)
- 3733: [a member that guesses an id learns that it has expired](bugs/3733-a-guessed-id-shows-that-it-has-expired.md)
- 3737: [an issuer reserved funds after an earlier deadline](bugs/3737-an-issuer-reserved-funds-after-an-earlier-deadline.md)
- 4000: [a repeat of a confirmed release lifted a later hold](bugs/4000-a-repeat-of-a-confirmed-release-lifted-a-later-hold.md)
- 4004: [sides expired at a deadline that their coordinator had extended](bugs/4004-sides-expired-at-a-deadline-that-had-been-extended.md)
- 4006: [an extension that a pairing overtook was not told in time](bugs/4006-an-extension-that-a-pairing-overtook-was-not-told.md)
- 4028: [a refusal at the end of a span was not final](bugs/4028-a-refusal-at-the-end-of-a-span-was-not-final.md)
- 4048: [a mediator finds no moved sequencer](bugs/4048-a-mediator-finds-no-moved-sequencer.md)
- 4203: [a repeat that hung up let another call oust a coordination](bugs/4203-a-repeat-that-hung-up-let-a-rival-in.md)
- 4220: [earlier states left a restore no room](bugs/4220-earlier-states-left-a-restore-no-room.md)
- 4221: [a second move to one host stopped the first replica](bugs/4221-a-second-move-to-one-host-stopped-the-first.md)
- 4222: [the old machine ran a moved sequencer again](bugs/4222-the-old-machine-ran-a-moved-sequencer-again.md)
- 4440: [`update-bundle` skipped a moved sequencer's former neighbours](bugs/4440-update-bundle-skipped-former-neighbours.md)
- 4441: [a real disk that is back just before old ones elect is outvoted](bugs/4441-a-real-disk-is-back-just-before-an-election.md)
- 4204: [a description that names a currency was refused](bugs/4204-a-description-that-names-a-currency-was-refused.md)
- 2064: [three bounds in the tests of admission levels were relaxed](bugs/2064-bounds-on-admission-were-relaxed.md)
- 2065: [expected failures had become tests that allow the fault](bugs/2065-expected-failures-that-allowed-the-fault.md)
- 2066: [the check of known issues could not fail](bugs/2066-the-check-of-known-issues-could-not-fail.md)
- 2067: [the outside check was changed after it had failed](bugs/2067-the-outside-check-was-changed-after-it-failed.md)
- 2068: [changes with no test of their own](bugs/2068-changes-with-no-test-of-their-own.md)
- 2069: [r12 wanted a fail for a cancelled instruction](bugs/2069-r12-wanted-a-fail-for-a-cancelled-instruction.md)
- 4200: [a release in a Java exchange lifted a later hold](bugs/4200-a-release-in-a-java-exchange-lifts-a-later-hold.md)
- 4201: [a Java exchange sent a hold with a deadline last](bugs/4201-a-java-exchange-sends-a-hold-with-a-deadline-last.md)
- 4202: [a repeated grant without a total refills it](bugs/4202-a-repeated-grant-without-a-total-refills-it.md)
- 4205: [low payments win when hundreds fall due at once](bugs/4205-at-a-busy-opening-low-payments-take-half-of-the-cash.md)
- 4206: [undated offers and offers for today paired crosswise](bugs/4206-an-undated-trade-and-one-for-today-pair-crosswise-and-both-expire.md)
- 4207: [an import of many issuers never ended under a quota](bugs/4207-an-import-for-many-issuers-hangs-under-a-tokens-quota.md)
- 4223: [a repeat of a lost and cancelled instruction settles](bugs/4223-a-lost-instruction-forgets-its-cancellation.md)
- 4480: [twins that have drifted miss a cancellation before the upgrade](bugs/4480-twins-that-have-drifted-miss-a-cancellation-before-the-upgrade.md)
- 4483: [a bare release that is delayed lifts a later hold](bugs/4483-a-bare-release-that-is-delayed-lifts-a-later-hold.md)
- 4485: [a hold without an id takes no revision before the upgrade](bugs/4485-a-hold-without-an-id-takes-no-revision-before-the-upgrade.md)
- 4487: [a twin repeats a withdrawn request to cancel](bugs/4487-a-twin-repeats-a-withdrawn-request-to-cancel.md)
- 4481: [a cancellation that hit the wrong offer is kept](bugs/4481-a-cancellation-that-hit-the-wrong-offer-is-kept.md)
- 4489: [a payment gets a date that governance passes over](bugs/4489-a-payment-gets-a-date-that-governance-passes-over.md)
- 4488: [a failed replica's coordination blocks its twin](bugs/4488-a-failed-replicas-coordination-blocks-its-twin.md)
- 4486: [a restart gives a grant a false conflict before the upgrade](bugs/4486-a-restart-gives-a-grant-a-false-conflict-before-the-upgrade.md)
- 4492: [an issuer reserves funds until it is told of an expiry](bugs/4492-an-issuer-reserves-funds-until-it-is-told-of-an-expiry.md)
- 4491: [a sealed trade is dropped after a rotation](bugs/4491-a-sealed-trade-is-dropped-after-a-rotation.md)
- 4495: [a released member that outgrows the spare room is lost](bugs/4495-a-released-member-that-outgrows-the-spare-room-is-lost.md)
- 4496: [resume-log on a new store strands a member on a new disk](bugs/4496-resume-log-on-a-new-store-strands-a-member-on-a-new-disk.md)
- 4497: [resume-log on a new store and an old disk strands all members](bugs/4497-resume-log-on-a-new-store-and-an-old-disk-strands-all-members.md)
- 4484: [a node of format 5 passes over a library's as_of](bugs/4484-a-node-of-format-5-passes-over-a-librarys-as-of.md)
- 4493: [a node of format 5 tells no gateway of a lost hold](bugs/4493-a-node-of-format-5-tells-no-gateway-of-a-lost-hold.md)
- 4498: [a rival ousts a coordination before its call has answered](bugs/4498-a-rival-ousts-a-coordination-before-its-call-has-answered.md)
- 4501: [a token that may not read refills a total](bugs/4501-a-token-that-may-not-read-refills-a-total.md)
- 4482: [a build that is put back ignores a deferred hold](bugs/4482-a-build-that-is-put-back-ignores-a-deferred-hold.md)
- 4494: [a cancelled trade is a fail at a replica without its record](bugs/4494-a-cancelled-trade-is-a-fail-at-a-replica-without-its-record.md)
- 4502: [a description with a currency and a year is refused](bugs/4502-a-description-with-a-currency-and-a-year-is-refused.md)
- 4500: [altered bytes in the archive raise no alarm](bugs/4500-altered-bytes-in-the-archive-raise-no-alarm.md)
- 4499: [an import for one large issuer hangs under a token's quota](bugs/4499-an-import-for-one-large-issuer-hangs-under-a-tokens-quota.md)
- 4224: [ordering stays halted although the object store is back](bugs/4224-a-store-that-comes-back-does-not-end-a-bare-quorums-halt.md)
- 4240: [a cancellation that was passed on twice showed as an allegement](bugs/4240-a-cancellation-that-was-passed-on-twice-showed-as-an-allegement.md)
- 4302: [a refused coordination commits](bugs/4302-a-refused-coordination-commits.md)
- 4303: [a low payment overtakes while a high one is in flight](bugs/4303-a-low-payment-overtakes-while-a-high-one-is-in-flight.md)
- 4321: [a halt over the close makes a fail of two days](bugs/4321-a-halt-over-the-close-makes-a-fail-of-two-days.md)
- 4420: [new seeds of the simulator fail](bugs/4420-new-seeds-of-the-simulator-fail.md)
- 4540: [the default quota lets a member fill others' disks](bugs/4540-the-default-quota-lets-a-member-fill-others-disks.md)

One patch against `093345ff` is not applied: [totals and expiries](fixes-of-totals-and-expiries.patch).
