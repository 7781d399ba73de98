# 748: a file from an earlier replacement brought a stolen archive key back

**How it showed.** A second reader of [bug 746](746-a-leftover-file-kept-the-archives-key.md) found it by reading, and then in a test. A loss of power leaves `archive-next.key` at one sequencer. That sequencer is robbed, so the key is replaced at another.
When it is next replaced at the first, `rekey-archive` reports success, and has put the whole archive under the stolen key again.

**What caused it.** The command took that file for its own unfinished work, unless it had the present key. Nothing said which replacement it belonged to.

**How it was fixed.** The file is named for the key that it replaces, as `archive-after-NUMBER.key`. So only a repeat of the same replacement finds it, and the comparison of bug 746 is gone.

**Which test shows it.** `nor_does_one_that_an_earlier_replacement_has_left_bring_a_stolen_key_back` in `harbourline/tests/hostile/identity.rs` failed without the fix. It has the case of bug 746 too, under both names.

**What it cost.** A replacement that an earlier build has begun should be finished with that build, since this one does not look for `archive-next.key`. It leaves that file as it is.

**A second reader** followed a crash after each step, and a replacement that is begun at one sequencer and repeated at another, by reading, and found no way to lose a key or bring an old one back. The test was seen to fail with the fix taken out. A sequencer that had only stalled passed for stopped, which was [874](874-a-stalled-sequencer-passed-for-stopped.md).
