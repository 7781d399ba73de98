# 3680: a snapshot held up the event loop

**Who found it.** An independent, model-run test of `85bf3a9d`, which once saw three elections while a wiped sequencer was sent 250 MB.

**The cause.** The whole snapshot was encoded in one go, on a thread that the core may share.

**The fix.** It is encoded and written in pieces of about 256 KiB, and the thread is given back after each. The bytes are the same.

**Which test shows it.** `a_large_snapshot_gives_the_thread_back_after_each_piece` failed without the fix. The elections were not staged again.

**What it cost.** Nothing.
