# Sequencer time

Every timeout and expiry in the ledger is in sequencer time. It must strictly increase and keep about real speed, across
leaders whose clocks are an hour apart.

| a leader stamps with | what goes wrong |
| --- | --- |
| the later of its wall clock and the last timestamp plus one | An hour ahead, it expires all that is in flight. The next leader then crawls for an hour, and nothing times out |
| the median of the replicas' wall clocks | Survives one bad clock, but not two, nor a step of the one machine that hosts all three |
| its monotonic clock, counting on from the last timestamp | Never jumps, but after a night switched off is a night behind for ever |

These were argued, and only the first was run, as a planted bug that two tests catch. The choice (`7fccd89`) is the
third, repaired with the second:

- A follower notes when each entry arrives. As leader it counts on from there, so the election is not lost time.
- The median wall clock steers, by at most one per cent.
- Time jumps only under a leader that has not seen the log alive since it started, and then only to the *earliest* of
  the replicas' clocks. The restart rule means that it has heard them all.
- A jump of more than two hours waits until most of the members that are up agree ([bug 331](bugs/331-clocks-ahead-for-one-start.md)).
- It also jumps once all their clocks are ahead of it, as after the machines have been suspended ([bug 291](bugs/291-time-stays-behind-after-a-suspension.md)).
- Each submission takes the next microsecond. An idle leader appends an empty entry every 50 ms.

The cost: if one clock is an hour behind at a cold start, up to an hour of the outage is made up at one per cent, which
takes four days. Clients take their expiries from sequencer time, so nothing breaks meanwhile.

## The bug that the simulated clock hid

The first version counted on from every reading. It passed the test with hour-apart leaders, whose clock ticks in whole
milliseconds under light load. Reading the code again, I saw two faults, and a test with a reading every 91 µs confirmed both:

- each reading dropped a fraction of a microsecond, and steering that small rounded to nothing: **1% slow**;
- a burst of 40 submissions borrows 40 µs, and the next reading took that for time that had passed: **43% fast**.

So decision timeouts would have shrunk just when the ledger was busiest. The clock now counts on from a reading at most
every 100 ms (`52fa74f`), and the same test ends within 1 ms of real time after 9 s.
