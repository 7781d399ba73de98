# Bug 290: the real object store does not halt sequencers that went on from old disks

**This bug is open.**

**How it shows.** Every disk and the object store came back from one snapshot, so a confirmed payment was forgotten, and its cash was paid again. The real store, which had noted the forgotten commit,
was then put back under the running nodes. The sequencers did not halt, and raised no alarm. That breaks promise L6. They do halt if the store was only away in between, or if the real one has archived a segment of the lost history.

**What causes it.** This was found from outside, so the cause is not known. The leader seems to read the notes in `archive/heads` only once, and then writes its own over the one that is the evidence.

**Which test shows it.** `checks/breaches/290-the-real-store-does-not-halt-old-disks.py` found the promise broken in two runs of two.
