# Bug 119: a quiet ledger that lost every sequencer's disk could lose all of its commits

**How it showed.** It had only been read. In a test with the default settings, one trade was made, and all three disks were lost half a minute later. There was nothing to go on from.

**What caused it.** A segment was closed by its size alone, and only closed segments are archived.

**How it was fixed.** The leader also closes a segment once it spans `retention.segment_ms`, which is 30 s by default. It does so on an idle ledger too, since members' anchors follow the archive's end (bug 110).

**Which test shows it.** `a_quiet_ledger_that_loses_every_disk_loses_no_more_than_its_last_segments_time`, in `sequencer/src/tests/pruning.rs`.

**What it cost.** An idle ledger stores and deletes a small segment twice a minute, and a sequencer has a file for each that it holds. The tests that run whole nodes set an hour, since several of them must lose a commit.

**With the fix taken out.** The test fails when segments are closed by their size alone.
