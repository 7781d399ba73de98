# A second reading of the fixes to deadlines, and of the upgrade from format 4

## Deadlines, refusals and key claims

It covered 917, 941, 952, 953, 955, 957, 960 and 962, and found two bugs on real nodes: [1110](../bugs/1110-a-short-extension-passed-for-a-repeat.md) and [1111](../bugs/1111-sides-waited-for-a-refused-call.md).

| question | how it was tried | result |
| --- | --- | --- |
| Is another field of a repeat dropped? | Repeats with another memo, lot, `sides` or secret | Each is refused. |
| Can a command with a span be repeated? | Three minutes after the old build had filed it | Yes |
| Do old programs work? | The old README's curl trade, `settle.py`, and the old command line, against new nodes | Yes, but for the repeat below |
| Can a stranger end an instruction? | Reading only | No. Only a party that it names can, and that one could withhold its consent. |
| Can twins differ, or a log of format 4 replay otherwise? | Reading, and old nodes that went on from the new build's backups | No case was found. 917, 941 and 957 were only read. |

An old client that repeats an open instruction with a span, or with no time, now gets `ID_CONFLICT`. A node cannot tell that from a change, and the old documents asked for the same expiry in each try. docs/versions.md now says so.

One suspicion was not tried. An instruction that expires early tells no issuer, as a cancellation does. A hostile coordinator could therefore still have funds reserved for an attempt, until the side's node rejects it.

## The upgrade

It used the real binary of `72e20d23`, on its example consortium.

1. The old build traded, and left instructions open. The new build showed the same balances, contracts, updates, mandates and instructions.
2. Before `govern upgrade`, the new build traded, instructed, cancelled, rotated three members' keys and a sequencer's, admitted a member, and suspended and restored an instrument.
3. The old build was put back, with three nodes' disks wiped. It restored the new build's backups, showed the same, settled an instruction that the new build had filed, and verified every receipt that was tried.
4. The ledger was upgraded with a member and a twin down. That member's old build was refused by name. The member then lost its disk, and restored. The instructions that both sides had given settled, the balances added up, and both builds verified receipts from each step.

`govern add-sequencers` ends the way back before the upgrade. Only docs/governance.md said so, and now docs/versions.md does too.

## The tests that were changed

| test | verdict |
| --- | --- |
| the transcripts `settle_by_passes` and `mismatched_instructions` | They had asserted the bugs, and are as strict. |
| `a_counterparty_that_asks_again_and_again_is_answered_once` | It is stricter, since it lists each message's readers. |
| `other_sides_under_the_same_id_are_other_terms` | It is as strict. With one time throughout, only the sides can cause the conflict. |
| the outside check's rules on expiry and on obstacles | They accept more, but only an expiry after another party's end, and an instrument of the party's own legs. |
| the simulator's new check that nobody waits in vain | It skips whole runs that begin in format 4, which is wider than needed. No seed checks an expiry that follows an upgrade. |
| the versions tests of operations, the hostile simulator, the sequencer and backups | They are as strict for formats 1 to 3 and for later ones. The cases of a RocksDB store, a backup and a sealed trade from before format 1 went with the code that recognised them. Such a ledger is still refused at its sequencers, and a test still shows that. |
