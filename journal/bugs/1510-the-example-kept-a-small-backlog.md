# 1510: the example kept a backlog of 1 GiB

**What happened.** When [the backlog moved to the disk](../the-backlog-on-disk.md), the default of `retention.backlog_bytes` rose from 1 GiB to 1 TiB. `examples/consortium.toml` went on
giving 1 GiB, under a comment that calls its values the defaults. The guide to deploying says to start from that file. Such a ledger would refuse new trades after a minute or two of the peak
without its object store, although its disks had room for hours. Nothing would be lost.

**How we knew.** We read the example beside the table of settings while trying the manual's commands. We did not run the outage.

**The fix.** The example has the default. `the_example_keeps_the_default_retention_and_quota` failed before that, and now holds the two together. The example's comment that no sequencer can
restart while another is away was also from before [the quorum rule](../quorum-rule.md), and is gone.

**Its sibling.** `init` of format 4 wrote 1 GiB into every sequencer's `node.toml`, so an upgraded ledger keeps that limit. A node cannot tell it from an operator's own choice,
so the upgrade guide says to raise it.
