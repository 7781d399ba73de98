# Bug 290: the real object store does not halt sequencers that went on from old disks

**How it showed.** Every disk and the object store came back from one snapshot, so a confirmed payment was forgotten, and its cash was paid again. The real store, which had noted the forgotten commit,
was then put back under the running nodes. The sequencers did not halt, and raised no alarm. That breaks promise L6. They do halt if the store was only away in between, or if the real one has archived a segment of the lost history.

**What caused it.** The leader read the notes in `archive/heads` only when it checked its log, and from then on wrote its own over the one that was the evidence.

**How it was fixed.** It reads all the notes each time before it writes its own. If one names a commit that its log lacks, it writes nothing, and checks its log against the store again, which halts it.
A store that is swapped between that reading and the writing, which follows at once, can still lose that one note.

**Which tests show it.** `a_note_that_turns_up_under_a_running_leader_halts_the_log`, in the sequencer's crate, failed before the fix. `checks/breaches/290-the-real-store-does-not-halt-old-disks.py` found the promise broken in two runs of two, and now holds.

**What it cost.** The leader makes one more listing each second, and a read for each replica that has ever led.

**A second reading** found that this held only until the new branch had archived a segment, which is [bug 132](132-the-real-store-passed-for-an-older-copy.md).
