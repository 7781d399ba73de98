# Bug 107: `resume-log` passed over the archive

**How it showed.** A leader that had been cut off was the only survivor. The log went on from it, and undid commits that the archive held
(`checks/breaches/107-resume-log-passes-over-the-archive.py`).

**What caused it.** The archive counted only if it had the replica's very last entry, and a deposed leader's last entries were never committed.

**How it was fixed.** The archive is chosen if it has the last entry that the replica knows to be committed, and something that the replica lacks. Both are judged by epochs, and not by offsets.
See [bug 106](106-resume-log-names-the-wrong-offset.md).

**Which test shows it.** `the_archive_is_preferred_to_a_deposed_leader_whose_last_entries_it_lacks`, in the sequencer's crate. It failed before the fix, and the script now holds.

**What it cost.** Nothing.
