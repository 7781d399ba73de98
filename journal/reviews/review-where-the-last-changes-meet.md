# A second reading of the places where the last changes meet

Each change after `6ccecffb` had been read alone. This reading took them together, and looked only for losses, wrong answers, crashes and halts.
It found one bug, [1452](../bugs/1452-a-funded-instruction-expired-behind-an-overtaken-one.md), where precedence meets deadlines. That was staged and fixed. All the rest was settled by reading, and not tried.

## Twins, precedence, promised funds and netting

| suspicion | why it holds |
| --- | --- |
| A change of the case strikes a standby's delayed turn, and the primary then dies. | Every write of a record leaves its waitlist and joins it again, so it gets another turn. |
| A standby has no room for a turn's appointment. | It asks for a rescan, whose look joins the waitlist again. |
| Dropping a place without a row also drops the equal place that the core has just given. | The core tells the scheduler of the change before it moves the row, on helpers' lists too. |
| A list is removed with latecomers, a promise or an earmark. | The overtaken one or the turn keeps it. Otherwise its earmark has just been set to zero. |
| A standby's loop over turns never ends. | Each turn takes room in the window, and a precedence lets its latecomers in only once. |
| A hold, an amendment or a part leaves a latecomer at its old place. | Leaving removes it, and the new place is judged afresh. |
| Saving, or a batch that was cut off, strands a latecomer. | The list wakes at the earliest of its dates, and an abort writes the record again. |
| A promise outlives an attempt that is never decided. | It lapses after three seconds, and that stirs the list. |
| At format 4, a place without a row changes what is stored or replayed. | Such places and earmarks are only in memory, and no step of the core reads them. |
| A change of the registry ends in the mark of a batch, through a name, and is refused. | It ends in its approval, and never in a user's text. |

## The stores

The sliced bases are the sequencer's, and share no code with the participant's store.

| suspicion | why it holds |
| --- | --- |
| Staging absorbs a layer that a flush or a merge has chosen. | Both keep the layers shared until they have replaced them. |
| A book is new in a layer that is being flushed, and is emptied, made and emptied again in merged ones. | The merged change keeps the flag of the first deletion, and so stays a tombstone. |
| A backup's flush, or the core's own, crosses the flusher's. | Flushes take one lock, and all take the three locks in one order. Each writes whole batches. |
| The power fails after a sliced base is renamed, with the old segments and an old start still there. | A start passes over the segments before the base. |
| A snapshot arrives during the slices, and the older base then replaces it. | A write with a snapshot first finishes the discard. |
| The ledger is upgraded between two slices. | Each record has its own version, and a slice holds whole records. |

## The changes that only their authors had read

| change | verdict |
| --- | --- |
| `a_burst_is_borne_and_a_lasting_load_is_remembered` (`90ca1218`) | It had become slightly looser. The burst that must be borne had shrunk from 40 ms of excess to 30. It now has a step that reaches the full 50. |
| a veto lasts (`9c862290`) | It is sound. It can only withhold a jump, the leader goes on stamping, and a new step of its clock asks afresh. |
| half of the disks come back (`6365a590`) | It is sound, and only halts in more cases. A true election needs a vote from any half, so it does not leave half with a later end in that epoch. |
| the level's bounds (`77578dd3`) | It is sound. The integral is still clamped, an idle level always ends, and the time to retry keeps its ceiling. It came with no test of its own. |
| more calls to twins (`9c87a5af`) | It is as strict, and offers more load. Two members with both twins frozen could take all of the driver's places, which counts against the ledger. |
| bursts in turns (`4adf5055`) | It is as strict. Lateness and deadlines still go by the trace's own times. |
| rests after long listings (`c760ccf2`) | Each read is checked as before. But a wide market now gets fewer long reads, so its figures cannot be compared with earlier ones. |
| parties that a trace does not name (`20fc36f0`) | It is as strict for every party of the trace. An update under any other name now goes unseen, even on a cluster of the driver's own. |
| the hostile agent's seeds (`9dacb6ec`) | It is stricter. It demands the same attacks, counts only those on fresh releases, and runs five times the seeds. |

## What is left

- The search for an overtaken instruction can take a ranked lane back at every credit. A very long waitlist is then passed over again, 256 places at a time, which costs only time.
- A replica that still writes format 4 deletes all earlier registries. If it races the first checkpoint after the upgrade, it can delete full pieces of a registry of over 4 MiB. The next checkpoint stores them again, so it matters only if every disk is lost meanwhile.

## Afterwards

A replica that writes format 4 now spares the full pieces (`67232eec`), which has no test of its own. The driver again counts an update under an unknown name, if it is of one of the trace's trades (`dd567a06`).

Two later changes were read by somebody who had not written them, and were not run apart from CI. The search for a newcomer's rotations (`a5515982`) differs only until the member is admitted, and is sound.
The simulator's model of lost revocations (`67cdc175`) now demands what the manual promises, and forbids a commit that it allowed before.
