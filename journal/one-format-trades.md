# One format trades

From format 7 on, a build trades only under its own format, so an upgrade has one short stop, and earlier rules serve replay alone.

## The problem

Formats 5 and 6 were brought in by rolling upgrades. A new build traded under the old format until `govern upgrade`, beside nodes of the old build. So each fix that changed a vote, a message or a row needed a gate, and often an interim form for the time before the upgrade.

At `1d234e7d` there were 111 tests of a `Feature` in 64 files, up from 42 a round before. By a model's reading, 38 of that round's bugs came from this, and 16 were still open. Most read "until `govern upgrade`, the bug is still there". Others were second fixes: nonces kept among read barriers, revocation times kept in memory, deferred holds, and three libraries that asked a node for its format before they sent it a field. Format 7 changes links, notices and rows at once, and would have doubled all of it.

## The options

| option | what it costs | verdict |
| --- | --- | --- |
| Go on rolling | An interim form of each of this round's fixes, and a known issue for each until the upgrade | No |
| Stop under formats 4 and 5, and roll from 6 | The study counted 35 gates that would go. Every fix of this round would still be a new "until `govern upgrade`" bug | No |
| Migrate each store when it opens | Only governors can raise the protocol. A late member or an old backup must still replay the old log by its rules, so no rule would go | Not feasible |
| Bundle the old release in the binary, as TigerBeetle does | The same stop, and a package that grows with each format | Its useful half became `run --previous` |
| Trade under no earlier format | One stop for the whole ledger | Chosen |

## What was built

- **One gate for calls.** `PendingCommand` refuses every command but a read barrier with `UPGRADE_PENDING`. It is retryable, so a library waits through the stop.
- **Nothing of its own accord.** The scheduler, the reminders and the outboxes are silent.
- **No verdicts.** This was the subtle part. The upgrade times out every request in flight, at one offset that all recipients read. A verdict is bounded only by its request's deadline, so one that a mediator signed just before could be sequenced just after. Its recipients would then hold a signed commit of a trade that had aborted, which is a receipt. No expiry can name an offset that is not yet known. So a mediator decides nothing under an earlier format.
- **Votes still go out.** They are those of the old build, and nobody counts them. That keeps replay comparable byte for byte, and they are good if the old mediator is put back.
- **Links have one version.** Messages on a link therefore need no earlier form.
- **`legacy/`** gets a notice before the live rules do, and has the steps for the offset of an upgrade. A rule that format 7 kept stays in the core, with its old gates.

`Step` was split first. Funds, instructions and offers each have their own memory, and the searches for legs and for a key's fate are a mode of the participant, outside the step. The plan also had each part return events. That was not done: it would have touched most of the 40 files that extend `Step`, in which every other fix of the round had to be made. So a rule can still reach every part, and only has to name it.

## Members that cannot act at the stop

`run --previous BINARY` supervises the old build, and changes over once the new format is in force. Three triggers were considered.

- *The old node reports a mismatch.* That comes at the stop, and not at the upgrade. If the upgrade were called off, the machine would be left on a build that has no link.
- *Ask the sequencers all the time.* A build of format 6 raises `VERSION_MISMATCH` at each such dial, so `status` would be degraded for days.
- *Ask only while the old node reports a mismatch.* Chosen. The answer is the registry itself, over the pinned link and checked against the governors' signatures.

The option is refused on a machine that runs a sequencer, a mediator or an object server, since the upgrade waits for those.

## Twins that have drifted

Format 6 mends the offers of twins that drifted under format 5, by a census and restatements. That left a window: one twin could approve an offer that only the other had cancelled, before the other had logged its census. A late twin made it as long as it liked. Waiting for a node's own census does not close it, and a census names no replica. So each replica now answers a roll call once it owes nothing, and an offer from before the upgrade waits for all of them. The scheduler waits too, or the postponed attempts would use up an instruction's hundred. A twin that never returns holds up those offers until governance removes it. That is the price, and only a ledger that comes straight from format 5 pays it.

## How it is tested

No build can write the business of an earlier format any more, which took the ground from under dozens of tests on the simulator's stage. The released source recorded three things first.

- **35 whole simulated runs** of formats 4 to 6, in 4.9 MB, which replay in about 2 s to the same votes and rows. They were chosen greedily from 245 runs, to cover 305 features: kinds of notice under each format, and what the simulator's tally had exercised. The released code made the digests of 26. The first replay told a node after each rewind that the log's head was at zero, so in the nine runs with rotated keys or hidden legs it searched for ever. Their digests were made after that was mended, by code that reproduced the other 26 and had changed no rule that they use.
- **The stage's log at the moment of `govern upgrade`,** in each test that crossed one, under both formats 5 and 6. Those tests now begin there.
- **A saved cluster of format 6,** as for formats 4 and 5.

A wrong guess: that the saved clusters could upgrade with no member running. They were saved three years before they are opened, and after two hours the sequencers want members to confirm the time. A real stop is far shorter.

## What the stop costs

These runs had the optimised release of format 6 and a debug build of format 7, on four cores of a machine that was busy with other work.

| run | from the stop to the next commit |
| --- | --- |
| Every node restarts, and one member has 100,000 open offers. Three runs | 1.7, 1.7 and 2.2 s, of which 0.7, 0.7 and 0.4 s came after the order |
| Six machines, the member's under `--previous`, with an empty book. One run | 1.3 s |

The release's command line, feed and gateway then worked against the upgraded saved cluster, in one run of some thirty commands.

## What went

Rust's `releases.rs` and Java's `Need.java`, with the probe of a node's format, and Python's dropping of a field that a node does not know. The whole `node.toml` in an update, with the note of the format that chose it. The check of the sequencers' builds in `resume-log`. The receipts' version for format 5. Twenty scripts of mixed builds.

Deleting the probe has a cost. A library of this build no longer protects its caller from a node of format 4 or 5, which passes over a gRPC field that it does not know. Asking every node once was considered, but it adds a call before a connection's first change, which a hold could then wait behind. Nodes from format 6 on refuse such a field, and the guide has older ones replaced first.
