# Figures and plots of a fault

## The problem

The targets for faults speak of the gap between commits, and of the trades that do not need a paused node. The report had
neither, and one p99 for a whole run hides both. A first run showed how much. With `p004` paused for 3 s of 12, the run's
p99 was 5.3 s, while the 164 trades due in the pause that did not need `p004` had a p99 of 6.8 ms, and all committed.
(10 participants, 120 trades/s, a development build on a machine busy with other work: an example, and no benchmark.)

## What was decided

These were settled by reasoning. No rival was built.

- **A commit happens when its last party shows it**, as for the wait. The ledger's own offsets would hide a stall between
  the log and the members.
- **Gaps are cut off at the first and last due time.** Measured only between commits, a ledger that dies for good would
  have no gap at all. A fault gets the whole of any gap that overlaps it or its recovery, since a short pause can start a
  long election.
- **An abort is timed at the submitter.** Nothing promises that every party shows one.
- **An infinite wait is drawn, at `never`.** Left out, it would make the worst moments of a run look like holes in the data.
- **`plotters`, with its SVG backend alone.** It loads no fonts, so a bare server can draw. The price is that the width of
  text is estimated, and the legend is spaced a little unevenly.
- **A burst is only more due times**, added before the trades are dealt. The mix and the funding then follow with no code
  of their own. The price is that the trades after it get other terms than the same seed gives without it.
- **`busiest` is resolved by the generator**, so older versions can replay the trace.

## What had to change

- `busiest` was to be the busiest participant that hosts no issuer. With 40 participants or fewer there is none, as the 37
  registrars are spread over all but the central banks' nodes. There it now passes over the issuers of cash only.
- The line of the trades that do not need the node was first drawn on top. It hid the p99 of all trades whenever nothing
  was wrong, so it went behind.

## What the first picture showed

In that run, about 150 trades were turned away for the first time in the 200 ms *after* `p004` woke, which is more than
in the whole pause. Trades due in those 200 ms waited up to 2 s, though the node was ready in 12 ms. The report's totals
had no trace of it: no trade ended as refused.
