# The canary audit

From `82d1474`. [Measuring](../docs/develop/measuring.md#the-canary-audit) says what it searches. All figures are from one
32-core machine that was busy with other work.

## The problem

Every replay searched the nodes' disks. But a mediator has no disk, so it passed whatever it had been sent. The promise
is about what a node can see, and that is in its memory, on its sockets and behind its keys.

## Decisions

**Take TLS off in the driver's relays.** A flag that made a node record its traffic would be a back door, and would test
a node that nobody runs. The relays were there for cuts. With each end's key files they can stand in for either.

**Search as it goes by, and keep nothing.** I first meant to write captures and memory to files, and search them with
the rest. That would have left every node's keys in a dump, and three minutes at scale 0.1 came to 8.8 GB of memory and
traffic.

**Read memory before each kill,** while the process is frozen, and not only at the end. Otherwise each fault would
destroy the evidence. `pagemap` says which pages are in use, so that what the allocator only reserved is not read.

**Search the mediator's plaintext, not its messages.** Decoding ignores padding, so a memo behind a vote would vanish.
An envelope for the mediator that the audit cannot open fails the audit, since it could be a view.

**Only a store can show that a stakeholder has its canary.** Sightings in memory or backups do not count towards that,
or a store that was never decoded would go unnoticed. It also used to be skipped unless every store was on this machine,
and now holds for those that are.

## Proof that it is not blind

| source | how a test puts a canary there |
| --- | --- |
| traffic to each role, a sequencer's memory | It dials with a member's keys, and submits one in the clear |
| what the mediator opens | The same, encrypted as a vote |
| health, errors | No node can be made to quote a memo, so the memo quotes the node: "a majority of replicas to" |
| stores, backups, files, a participant's memory | It audits with a trace in which one party is hosted elsewhere, so all that its true host holds is a leak |
| a log, the archive | It writes one there |
| a search that finds nothing | It audits with other memos, and must get `canary_not_found` |

## What failed

At first the relay decrypted the mediator's envelopes itself, before passing them on, and four searchers with a queue of
256 served everything. The small test passed. At scale 0.1 with random faults, and a load average of 130 to 180, the
mediators went up to a minute and a half without being ready. Nothing leaked, but hardly anything committed. Now eight searchers
do the decrypting, behind a queue of 2,048.

| seed 2056311274 | trades | committed | timed out | slowest mediator, to be ready after its own fault |
| --- | --- | --- | --- | --- |
| in the relay, 180 s | 72,536 | 2,016 | 57,666 | 83 s, and once given up |
| in the searchers, the first 100 s, load about 120 | 40,449 | 9,338 | 12,458 | 2.4 s |

The two runs did not share a load, so this is not a clean comparison. The second searched 4.3 GB of memory, 856 MB of
traffic, 32 MB opened by mediators and 319 MB of opened backups. It saw 2.1 million canaries in stakeholders' memory, and
none anywhere else. The audit has found no leak in a node.

## What the search skips, and where it looks

Memos that could be on a node by chance are skipped and counted: those under 8 bytes or with fewer than 5 different
bytes, plain words and numbers under 20 bytes, and public names and ids. A memo that several legs share may be at the
stakeholders of any of them. One that lies within a node's own memo, give or take 3 bytes at the end, is no leak.

| source | what | may hold | `audit` too |
| --- | --- | --- | --- |
| `files` | All in a node's folder as it is, logs included | its own memos, but none in `node.log` | yes |
| `stores` | Each participant's rows, decompressed | its own, and **must** hold each committed one | yes |
| `memory` | Every page that a process has written, freed or not: before each kill, and at the end | its own | yes |
| `objects` | Backups and archived segments, as the object store has them | none | yes |
| `backups` | Each object, opened with its participant's key | its own | yes |
| `health` | Every answer that the driver got from a health check, and each node's metrics at the end | none | yes |
| `errors` | The message of every failed submission or read | none | |
| `to_sequencers`, `to_mediators`, `to_participants` | All that one node sent another. The driver's relays take TLS off with the nodes' own key files | none | |
| `opened_by_mediators` | The plaintext of each envelope that a mediator received, opened with its keys | none | |

A node's own memos are those of the legs whose stakeholders it hosts, so a sequencer or a mediator has none. Under `audit`,
the report gives each source's `bytes`, its sightings `at_stakeholders`, and its `leaks`. What cannot be searched fails the
audit with `canary_not_found`: memory that may not be read, a damaged backup, an envelope for the mediator of an unknown kind.

`harbourline audit` exits with 0, 1 or 2 as `replay` does. It needs the nodes' key files, and for their memory it needs
Linux, and root unless the system lets a user trace their own processes. It passes over the memory and health of a node
that is not running. With `--cluster`, `--audit` sees no traffic.

Without `--outcomes`, `harbourline audit` finds every leak that it otherwise would, but cannot check that each
committed memo is in its stakeholders' stores, and says so. It still fails if the participants there hold none at all.
