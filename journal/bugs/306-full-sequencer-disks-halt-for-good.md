# Bug 306: sequencers whose disks had filled during an outage of the store freed nothing when it was back

**How it showed.** Three small disks filled while the store was away. It came back, but they stayed full, and nothing was ordered.

**What caused it.** Segments may go only after a new base or start has been written, and there was no room for either. A reserve alone did not pass the script, since a log that cannot be written also stands still.
Then no segment grows older than the window of its tags, and the leader hears of no backup that would let a spare segment go.

**How it was fixed.** Each sequencer keeps a file `reserve`. It is spent only on a base, a start or another small file that a full disk has refused, and is filled again before any entry is appended. It also serves a snapshot.
While its writes fail, a replica lets go of archived segments without waiting for backups or for the window, and writes their tags into the new base. It still keeps the envelopes that a member's own disk lacks.

**Which tests show it.** `disks_that_filled_while_the_object_store_was_away_free_themselves_when_it_is_back` and `disks_that_filled_within_seconds_free_themselves_and_forget_no_tag`, in `sequencer/src/tests/faults.rs`. The script 306 holds.

**What it cost.** The reserve takes 128 KiB, twice the registry, and a sixteenth of the log up to 16 MiB. It is written once after each start. A replica whose writes have failed keeps fewer spare segments for a while.

**With the fix taken out.** Both tests fail without the reserve, and the second also when a failing disk waits as a sound one does.
