# Write in the version that is in force, and read by the object's own

**The problem.** The format had changed three times, and each time clusters had to be made anew. [One number](format-versions.md) covered links, files and the log.
Raising it to 5 would have hidden every backup, since names and page encryption were bound to the build's number, and would have made the whole archive look forged.
Users need more than reading, too. Until governors say so, the old binary must be able to come back, on the same disks or from backups that the new one took.

**What was built,** at `538e282e` and `7a7983ca`. [docs/versions.md](../docs/operate/upgrade.md) is the manual.

## The choices

| question | option | verdict |
| --- | --- | --- |
| what a new build writes before `govern upgrade` | Convert at opening into a new folder, and keep the old one for going back (argued). | This was the plan. It covers disks, but not the object store, which is shared and is pruned on the word of new backups. An old binary that came back to a lost disk would find nothing that it could restore. Holding pruning back until the upgrade would fill the archive for as long as governors take. |
| | Mark each object with the oldest version that can hold its value (argued). | It needs no plumbing. But a sequencer's files would then say 4 for ever, and an old binary would open them after the upgrade. It is used only where that is wanted: for a store's label, sealed trades and receipts. |
| | Write in the version that governance has put in force (built). | Chosen. Going back needs no step at all, and there is no conversion for a crash to interrupt. The price is that a frozen type must be written as well as read, and that a fix which needs a new form stays off until the upgrade. |
| how the upgrade is logged | A new kind of registry change (argued). | An old reader would pass it over, as it does whatever it cannot decode. |
| | An ordinary change with the next mark (built). | Chosen. Format 4 already stops at one. The protocol is the highest mark so far, so no change can lower it. |
| where a participant keeps the protocol | A field of the roster's row (argued). | That changes a row which format 4 must still read. |
| | A row that exists only from format 5 on (built). | Chosen. The same write raises the store's own version. The log of format 4 gives the same rows, votes, verdicts and backups as before, byte for byte, and a test checks that. |
| the parts of a backup | Give them the catalog's version (argued). | Every member would upload its whole store at the upgrade, all at once, and would need twice the room. |
| | Let each keep its own (built). | Chosen. A new catalog names old parts. |
| receipts | Stamp the build's version, and accept 4 and 5 (argued). | No signature covers that field, so a receipt could be altered and still verify. Verifiers of format 4 would also refuse receipts that they can check. |
| | Keep 4 until their hashing changes (built). | Chosen. A receipt that is exported again after the upgrade equals the old one. |
| links from 4 to 5 | Speak both (argued). | The new build would have to write every old message, Raft's included, and the simulator could not test the mixture. |
| | Stop together once, and negotiate from 5 on (built). | Chosen. The stop is measured below. |
| nodes that are behind | Refuse the upgrade for any of them (argued). | One absent member could hold everybody's fixes back. |
| | Refuse only if nobody could trade, or no sequencer could restart (built). | Chosen. The command asks the health ports, which is advice and not proof. Safety rests on each node stopping at a mark that it lacks. |
| a format 6 for tests | A cargo feature (argued). | It needs a second build of the binary in every test run. |
| | A variable that only debug builds heed (built). | Chosen. |

## What was measured

All runs had four cores of a shared, busy machine. The old binary was a release build of `72e20d23`, and the new one a debug build.

| what | result |
| --- | --- |
| From `down` until all 155 nodes are ready, with 150 participants and 50,003,584 contracts | 11.2, 10.4 and 9.7 s. The ledger had made only 2,006 trades, so it took 665 MB. |
| `govern upgrade` on that cluster | 0.8, 0.7 and 0.5 s. All 100,931 balances were equal before and after, in the one run that compared them. |
| The longest pause between commits in a rolling upgrade from 5 to 6, with four clients | 114 to 326 ms in ten runs, with a median of 171. None of 4,854 trades aborted. The test prints the pause and does not judge it, as it depends on the machine. |
| Simulated ledgers that begin at format 4 and are upgraded in mid-storm, with torn writes and lost disks | All passed: 1,000 seeds from 70,000,000,000, and 200 with four or six sequencers. |

The real old binary was put back twice, each time after all new nodes were killed. The first time it ran on their disks. The second time four participants and a sequencer had
none, and it restored from the backups and the archive that the new binary had written, across a key rotation. No trade was missing. After `govern upgrade` all of its sequencers and participants
stopped with `VERSION_MISMATCH`, and no file changed. Its command line, its verifier and its Python client worked against the upgraded ledger.

Four deliberate faults each failed a test: a catalog decrypted under the build's version, a sequencer that writes the newest format at once, receipts stamped 5, and a leader that orders a version it lacks.

## What went wrong on the way

- **An empty disk does not know the protocol.** A new ledger begins at the newest, so that is the natural default. But a wiped sequencer writes its term before it has any entry, and a member may take a backup before it
  has read its admission. Either would have locked the old binary out. Both keep to the oldest format until they have read otherwise.
- **Rekeying the archive wrote the build's version** over values that it had not encoded again. Each record now keeps its own.
- **The saved cluster was 7.3 MB,** nearly all of it the noise with which nodes reserve room. Without that it is 0.9 MB, and the nodes make the noise again.
- **A saved cluster must lie in the past,** since the ledger's time never goes back. `faketime` hung with the binary even for `--version`, so the script shifts the clock as the scripts in `checks/` do.
  Every run of the tests is therefore an outage of years. My first test of late members started no participant, and the log rightly waited for one to confirm the time.

## What is not proven

- Format 6 differs from 5 only in its number. That number is bound into links, marks, names and encryption, so the gate is real. But no message differs, and nothing branches on `Connection::version` yet.
- **No participant's row has changed its form, so there is no converter.** Whoever changes one must either write the old form until the upgrade, as `Frozen` does, or convert at the upgrade's offset and after each restore.
  Converting at opening gives up the way back. The store's version has a row of its own for that day.
- **A log entry has no mark.** To change `Stamp` or `Record`, the upgrade's entry must first close its segment, so that a header's version covers all of its entries.
- If a governor can reach no sequencer's health port, and most replicas lack the version, an upgraded leader orders the change and they stop. The log then waits until they are replaced.

## What format 4 does differently

Until `govern upgrade`, a new build keeps these behaviours of format 4:

- If a coordination ends while its last attempt is on its way, the sides are shown an abort and the coordinator an expiry, although nothing moves. Format 5 shows them all an expiry.
- After 100 attempts an instruction fails with `ABORTED`, where in format 5 it expires.
- When one party's time is over, the others' instructions may wait until their own times.
- The refusal of a call without an expiry cannot be recorded, so the call gets `UNAVAILABLE`.
- A waiting coordination's repeat with an earlier expiry gets `ID_CONFLICT` only at the same twin.
- A backup's parts have no random suffix, so a deletion that the store carries out late can take a part that is needed again.
- A leader's notes have no epoch history, which tells the branches of a fork apart.
