# Bug 1191: a replica that has just started leads by the clocks that it has heard

**This bug is open.** The cause below is by reading.

**How it showed.** With [lost replicas marked out](980-a-lost-site-and-one-more-fault.md), two of 30 simulated runs had the log's time jump by minutes, to a time that some clock had yet to reach.
It has not shown in 150 such runs under the quorum rule alone, but nothing rules it out there.

**What causes it.** A leader that has not seen the log alive in its own run goes by the slowest wall clock that it has heard. Before [the quorum rule](../quorum-rule.md), it had heard all.
Now it may have heard only a majority, so time jumps if all of those clocks are ahead of the log. A jump of more than two hours still needs the members' word.

**The remedy** would be for each answer that vouches to carry the log's time as its sender counts it, so that the new run counts on from there.
That may also cure the simulator's seed 143000007001, in which a replica led a second after its restart, and the log was 1.08 s behind the true time. That one has not been diagnosed.
