# Growing a ledger to four or six sequencers

**The problem.** Three or five replicas cannot survive [an unseen snapshot](prefix-rule.md), and every existing ledger has one of those counts. Nothing could change it.

| option | what it needs | verdict |
| --- | --- | --- |
| Raft's joint consensus | The set of voters in the log, and a restart rule, marks and retirement that follow it | Not built. It changes a stored format, and an old disk could bring back an old set |
| Copy a stopped disk to each new seat, and rewrite every segment's header | All machines stopped, the right disk chosen, and a rewrite that survives a crash. The header salts each entry's checksum | Not built. It was the plan |
| **Change only the settings, and start the new replicas empty** | One byte in each message, and a disk that opens under a larger count | Chosen |

**Why the last is enough.** Replicas that list different counts do not hear each other. A replica with the new count must have an answer from every other before it votes, so the larger set
begins only after the last old process has gone. Its floor is the greatest log of all, which has every commit. Until then the old set sees only replicas that are down.
The empty disks count as suspect, so the new set halts no later than the old would have: three to four and five to six at exactly the same number of lost disks, and three or four to six at one fewer.

No data is touched, so a crash of the command can lose none, and a ledger of format 4 grows before or after its upgrade. Until the upgrade, the sixth replica's mark is not stored.

**A wrong guess** was that only the sequencers need the new list. A member sends to the leader and pins each replica's key, so it needs both the address and the pin.
Governance could have sent each machine a new `node.toml`, as it does for a move. That would undo a member's own settings, such as its identity provider. So `update-bundle` edits the files in place.

**What it costs.** Ordering stops between the restarts of the old sequencers, and every member restarts once. A new replica shares an old one's credentials for the object store.

**Tests.** `sequencer/src/tests/growing.rs` restarts the replicas in random orders under traffic. On real processes, three grow to four and five to six with the command cut short at five files,
an estate grows to six a machine at a time, and the saved ledger of format 4 grows to six. The estate's test found that an object server has no pins to update.
