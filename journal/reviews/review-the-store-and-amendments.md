# A second reading of the store's new paths, of openings, and of amendments that are repeated

It found no loss and no wrong answer. All of it is by reading, beside a sweep of new seeds of the simulator. The simulator does not run the flusher's threads, so those rest on the store's own test of the race.

| change | what was suspected | verdict |
| --- | --- | --- |
| layers merge during a flush (`c68d40b5`) | A flush ends or fails between a merge's choice of layers and its splice. A row that is new in a flushed layer is deleted in a merged one. | It holds. No flush begins or fails under the merge's lock, the splice allows for one that ends, and such a deletion stays a tombstone. |
| a book's root is inserted as new (`b46f27d3`) | A root that is on the disk is deleted, inserted and deleted again, and comes back. | It holds. A change keeps the flag of the first that it replaces. |
| a seek puts no key together (`2f1acdd3`) | A row is a prefix of the key, the block ends, or the reader has been used. | It holds. Both callers seek in a new reader. |
| filters are built sooner (`8ce388ef`) | The count passes its threshold without meeting it. | It holds, since a run's tables never change. |
| offers match on every opening of a date (`5e153692`) | Twins differ, or a format-4 instruction is judged otherwise. | It holds. The tables follow from the log alone, and an instruction without a date has no equivalents. |
| an amendment is tied to a revision (`f2574928`) | A retry lifts a hold twice. | It holds. Going on after one revision is right, since the call cannot have been made and undone in one. |

**What it left.** None of these moves anything wrongly.

- An offer may name a time that becomes its date's opening only later. It then does not match one that was already there for that date, and no longer shows it as a near miss.
- A client that reads from a twin which is two revisions behind gets `ID_CONFLICT` for an amendment that gave no `if_revision`. The manual now says that this can happen.
- The rest of [bug 1450](../bugs/1450-a-repeated-release-lifted-a-later-hold.md) is as its entry says, and has no test.

**The tests that changed.**

| test | verdict |
| --- | --- |
| the store's agreement with its model | It is stricter, since it now merges during each flush. |
| the gateway's test of a moved opening | It is stricter, since it was an expected failure. |
| `a_burst_is_borne_and_a_lasting_load_is_remembered` | It is as strict. Its steps still lie on each side of the threshold, which has moved. |
| the driver's note of a stranger's updates (`20fc36f0`) | It is as strict wherever the trace names every party, as in `bench`. On a shared cluster it no longer notices a leak of a party that the trace does not know, which it could not tell from that party's own trading. |
