# Journal

One entry for each key decision: the problem, what was tried with its numbers, and what we got wrong. An entry says what was
true when it was written. [docs/](../docs) says what is true now.

| | |
| --- | --- |
| **The job** | [the job and the target](the-job-and-the-target.md), [the first version](first-version.md), [the driver](the-driver.md), [figures and plots of a fault](figures-and-plots-of-a-fault.md) |
| **The commit** | [what we took as given](what-we-took-as-given.md), [three ways in](three-ways-in.md), [the life of an instruction](life-of-an-instruction.md), [what an allegement costs](what-an-allegement-costs.md), [one id, one outcome](one-id-one-outcome.md), [the order of commits](commit-order.md), [which contracts a payment takes](choosing-contracts.md), [what a receipt proves](what-a-receipt-proves.md) |
| **Whole trades** | [binding the sides](binding-the-sides.md), [what a client is told about an id](answers-about-an-id.md) |
| **Consent** | [rights, totals, and revoking all](rights-and-totals.md) |
| **The sequencer** | [the Raft library](raft-library.md), [its log](the-sequencers-log.md), [its time](sequencer-time.md), [once-tags and resends](once-tags-and-resends.md), [the restart rule](restart-rule.md), [a bad replica or member](a-bad-replica-or-member.md), [the archive](archive-and-pruning.md) |
| **What a sequencer costs** | [one loop, batching, the leader's bytes and the end of `relay`](one-loop-for-a-sequencer.md), [quiet members](quiet-members.md) |
| **The object store** | [slow restores, the wrong store, and gaps in the archive](the-wrong-object-store.md) |
| **Participants and clients** | [the store](participant-store.md), [backups](backups.md), [pruning history](pruning-history.md), [reconciling from the disk](reconciling-from-the-disk.md), [a send that went out](a-send-that-went-out.md), [a client that outlasts its node](a-client-that-outlasts-its-node.md) |
| **Storage that does not age** | [files that are the backup](files-that-are-the-backup.md), [what a trade leaves](what-a-trade-leaves.md), [spans of contracts](spans-of-contracts.md) |
| **Integrating** | [JSON from the definition](json-from-the-definition.md), [tokens that name many parties](tokens-that-name-many-parties.md), [a bank's own tokens](a-banks-own-tokens.md), [a newcomer's first trade](a-newcomers-first-trade.md), [the console](the-console.md), [the demo](what-the-demo-shows.md) |
| **Showing that it holds** | [the commit's model](commit-model.md), [the simulator](simulator.md), [faults on real processes](faults-on-real-processes.md), [hostile members](hostile-members.md), [attacking the protocol](attacking-the-protocol.md), [attacking the API](attacking-the-api.md), [the outside check](the-outside-check.md), [the canary audit](canary-audit.md), [planted bugs](planted-bugs.md), [tests that went slack](fault-tests-that-went-slack.md), [what it missed](what-the-outside-check-missed.md) |
| **Attacking it again** | [attacking the fixes](attacking-the-fixes.md), [no hidden mandates](no-hidden-mandates.md) |
| **Showing that it holds** | [the commit's model](commit-model.md), [the simulator](simulator.md), [faults on real processes](faults-on-real-processes.md), [hostile members](hostile-members.md), [attacking the protocol](attacking-the-protocol.md), [attacking the API](attacking-the-api.md), [the outside check](the-outside-check.md), [what it missed](what-the-outside-check-missed.md), [checking one life cycle](checking-one-life-cycle.md), [the canary audit](canary-audit.md), [planted bugs](planted-bugs.md), [tests that went slack](fault-tests-that-went-slack.md) |
| **Reading it again** | [a second reading of changed tests](a-second-reading-of-changed-tests.md) |
| **Running it** | [local clusters](local-clusters.md), [many machines](many-machines.md), [what they uncovered](what-machines-uncovered.md), [sparing the leader](sparing-the-leader.md), [what operators are shown](what-operators-are-shown.md), [whom a trade waits for](whom-a-trade-waits-for.md) |
| **Versions and times** | [one format version](format-versions.md), [times that cannot be meant](times-that-cannot-be-meant.md), [silence outlasts a connection](silence-outlasts-a-connection.md) |
| **Governing it** | [changing the registry](changing-the-registry.md), [the size of the registry](the-size-of-the-registry.md), [shutting out old keys](shutting-out-old-keys.md), [a thief who votes](a-thief-who-votes.md), [forged backups](forged-backups.md) |
| **No single key** | [a quorum of governors](a-quorum-of-governors.md), [suspending without splitting a trade](suspensions.md), [keys in hardware](keys-in-hardware.md) |
| **Reading it** | [one trade, with fresh eyes](reading-one-trade.md), [one node](reading-one-node.md) |
| **Bounds on members** | [quotas](quotas.md), [releasing the archive](releasing-the-archive.md) |
| **Speed** | [hot contracts](hot-contracts.md), [dust as ranges](dust-as-ranges.md), [the memory of a bulk issue](memory-of-a-bulk-issue.md), [a paused node](a-paused-node.md), [overload](overload.md), [delivering keys](delivering-keys.md), [CPU per trade](cpu-per-trade.md), [the cost of a call](the-cost-of-a-call.md), [tags for signatures](tags-for-signatures.md), [staging writes](staging-writes.md), [how often to wake whom](cadence.md), [toward 12,000 a second](capacity.md) |
| **Fewer rounds** | [early verdicts, and a mediator on several threads](early-verdicts.md) |
| **Instructions that wait** | [one kind of instruction](one-kind-of-instruction.md) |
| **Closing blind spots** | [waiting calls as a core](calls-as-a-core.md), [starved machines](starved-machines.md) |
| **Attacking instructions** | [the life cycle, with fresh eyes](attacking-instructions.md) |
| **Instructions under pressure** | [overload, and contributions that nobody asked for](instructions-under-overload.md), [reporting overload in time](reporting-overload-in-time.md) |
| **Machines that limp** | [who judges, and what moves](machines-that-limp.md) |
| **After a stall** | [calls that the node holds](held-calls.md) |
| **Losing sequencers** | [losing most of their disks](losing-most-disks.md), [old disks, found in time](old-disks.md), [retiring one that is gone](retiring-a-sequencer.md) |
| **Recovery, attacked** | [a stopped member and a lost store, and where the ways of recovering meet](attacking-recovery.md) |
| **The store, attacked** | [six faults in backups and restores, and what held](attacking-the-store.md), [pruning by files, recycled segments and old disks](attacking-pruning-by-files.md) |
| **What a trade writes** | [the bytes that the log writes](bytes-of-the-log.md), [what the archive must keep, and how fast](what-the-archive-must-keep.md) |
| **A participant's wake-ups** | [one thread while it is quiet, and three when it is busy](one-thread-for-a-participant.md) |
| **What a trade computes** | [the CPU that batching cannot remove](what-batching-cannot-remove.md) |
| **Long runs** | [a driver that streams](a-driver-that-streams.md) |
| **A back office** | [the SQL feed](the-sql-feed.md) |
| **Governors and early verdicts, attacked** | [three faults in what one governor could do, and what held](attacking-governors-and-early-verdicts.md) |
| **Age, on separate machines** | [a day in an hour](a-day-in-an-hour.md) |
