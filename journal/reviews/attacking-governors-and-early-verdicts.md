# Attacking governors and early verdicts

Somebody who wrote none of them read five changes for partial commits, wrong answers, leaks and halts: early verdicts, the quorum of governors with its suspensions,
the recovery of missing legs, the derived secret of a trade, and what overload does to instructions and calls. **Three faults were found, all in what one governor could still do alone.**
Each was first seen as a failing test on real processes. What held was mostly argued from the code, and the second table says which.

## What was found

| fault | how we knew | fix, and its rivals, which were argued |
| --- | --- | --- |
| **The salt of the key for positions was served to member 65535.** That id is the address of the sequencer's own part of a change. The registry has no such member, and whoever is no member yet may read the registry. So a certificate from the authority was enough, and the governor who keeps the records can issue one | The subscription was accepted. We did not go on to forge a position, but a governor has the directory's key, from which every other byte of the founding follows. A forged position halts the ledger with `LOG_LOST` | Built at `98c2b3d`: that id is never pinned. Leaving the part out of deliveries would do too, but there are several ways to read, and all of them pass the one check of pins |
| **Nobody signed a proposal's paperwork.** It holds the host and the key for which an admission has the authority certify an API. Whoever carried the file could name another member's host and a key of their own, and then pass for that member's API and collect tokens | A signed admission with another host was enacted | Built at `50623dd`: governors are shown the hosts, the fingerprint covers the API's keys, and each governor signs the paperwork apart. A digest of it in the change would need only one signature. But a governor can send the change to the log alone, and then hand over an altered file. The submitter would find the change in force, and have no draft to check against |
| **One governor could pad an approved change**, with trailing bytes or with signatures of nobody, up to 4 MiB. The log keeps a change for ever, and sends it to every member | The leader took a change with 1 MiB of zeros after it | Built at `243b902`: the leader takes only the canonical encoding, with no more signatures than there are seats. Requiring every signature to hold would be tighter, but a proposal with one spoilt signature and a good quorum should still pass |

The words of a retirement also left out its serial number, so a proposer could have had one signed that comes into force only after the next reinstatement. They now show it.

The guide to deployment said that `founding/` holds no secrets, and sent it to the object servers' machines. It holds the salt. The guide now keeps it to the sequencers' machines.

Four things were true of the design and missing from the documents. We wrote them down, and changed no code.

- An early verdict names the deciding vote, so the sequencer learns which member rejected, where it used to guess from timing. Naming the end of the entry would hide nothing on a quiet log, where an entry has one vote.
- The reason `SUSPENDED` tells a confirmer that a hidden leg involves something on the registry's list of suspensions, which may have one line.
- Any member can feign overload, and so have other members' expiries shown as `OVERLOADED_UNTIL_DEADLINE`. Nothing moves in either case.
- An instruction that waits out a suspension uses one attempt, and the guide said none. The test now holds it to one.

## What held

| suspicion | why it fails | |
| --- | --- | --- |
| A deposed leader's preview leads to a commit whose votes are lost | An epoch has one author, so a log that has the deciding vote has every vote before it. A leader without it passes the verdict over, and records no tag, so the next verdict is not taken for a repeat | argued |
| Two mediators give different verdicts | A tally counts the same votes in the same order, previewed or not. A gap in the previews, a change of keys and another epoch each stop the lookahead | argued |
| A commit that was signed and never sequenced serves as a receipt | It reaches no member, and the sequencer cannot read it. An expired verdict was already such a thing | argued |
| A premise proves the loss of a log | It has no authenticator, and is looked up apart from positions | argued |
| A signed change is played again, or on another ledger | It names the change before it. An order names the ledger, and a retirement its serial number | argued |
| A suspension splits a trade, or twins differ over it | It is read once, at the request, from the stored directory. The hold on releases decides only what is sent | argued |
| A hostile submitter without stolen keys makes a node hold | A hold needs an approval under the node's own keys, for a root or for leaves that it was not shown | on the stage, for five kinds of spoilt view |
| A question gets a leg that is not the asker's | The answer is narrowed by the answering node's own directory. An abort leaves no proof, and so gets no answer | argued, and on the stage for an abort |
| The sequencer or another member works out a trade's secret | It needs the header's salted hash. Every view shows the header, so that hash is in no blinding | argued |
| Twins end an instruction differently under overload | Reports and the coordinator's word are in the log, and a report counts only from the node's own member | argued |
| `OVERLOADED_UNTIL_DEADLINE` shows that a counterparty is short | It tells a side no more than the absence of an attempt does | argued |
| A held call is sent twice, or under retired keys | It has sent nothing, and each further try begins again from the store | argued |

```sh
cargo test --workspace --test hostile -- governors missing_legs
cargo test --workspace --test governance council
```
