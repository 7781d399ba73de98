# Bug 668: a mediator that waited for its own threads passed for silent

**How it showed.** With [bug 667](667-a-busy-member-hung-up-on-its-leader.md) fixed, the flood of votes ran on four cores beside 48 busy loops. Ten of the 14 members that were struck off were the mediator. In most of those turns its thread had run for 1 to 5 ms, and had slept for 0.6 to 1 s.

**What caused it.** A mediator shares a large batch among other threads. The thread that reports to the leader slept until the slowest of them had finished.

**How it was fixed.** It takes the link's turns while it waits (`mediator/src/decide.rs`). It reports only what it has finished, so a mediator that is a second behind is silent as before.

We first cut the batch into steps of 128 requests. On starved cores each step then paid for waking the other threads, and a replica fell up to 2.6 s behind, so that was dropped.

**Which test shows it.** `a_mediator_goes_on_reporting_while_it_waits_for_its_other_threads`, in the same file.
In seven floods each way, side by side on starved cores, the mediator was struck off four times without the fix and never with it. Every flood that came to its end passed either way.

**What it cost.** A channel for each batch that is shared. It was not measured.

**A second reader** found no fault, by reading. While it waits, the mediator reads no batch and takes no preview, so the order of its decisions is as before. The test was seen to fail with the fix taken out.
