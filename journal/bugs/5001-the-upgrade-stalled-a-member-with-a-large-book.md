# 5001: the upgrade stalled a member with a large book

**Who found it.** A model-run test of stalls, at `1d234e7d`.

**How it showed.** `govern upgrade` from format 5 kept a member with 100,000 open offers from voting for 6 s.

**The cause.** Format 6 converted in the one step that read the upgrade. It ranked every open instruction, followed every date, and took a census of every offer.

**The fix.** Format 7 converts nothing: it reads the old rows as they are, and its step at the upgrade visits only the requests in flight. See [no earlier format trades](../one-format-trades.md).

**What is left.** A ledger that comes straight from format 4 or 5 still takes format 6's steps at that offset, once, within its stop. They define the rows that a log of format 6 must replay to, so spreading them out would need a second copy of each.

**Which test shows it.** Its script, with the release of format 6, and `the_upgrade_from_format_6_walks_no_book`. The same test from format 5 is expected to fail.
