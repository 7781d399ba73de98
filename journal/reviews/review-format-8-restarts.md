# Review: the new rules of a restart

An independent test found two bugs, both caused by these fixes. `govern upgrade` can vouch against a member that has crashed (12700). The upgrade freezes the mandates of a member that joined after an old resumption (12701).

## What held

- 159 random cold starts under load, with four or six sequencers: any order, nodes down or wiped, a store of up to 1.3 s a request, and a second crash during the start. Every wait was a documented one, and no commit was lost.
- 67 starts with old or empty disks. No log that lacked a commit went on. The lost time was at least 2.5 s.
- The upgrade from format 7 with the store stopped first, the way back to formats 6 and 7, restarts after a resumption or a mediator's rotation, and orders by two governors.
- The scripts of 5100, 10104, 10105, 10310, 10501, 10503, 10511 and 10513, once each. 10104, 10105, 10310 and 10511 got no further trials.

## The changed tests

| change | verdict |
| --- | --- |
| 2353 | Stricter. It no longer shows what is left of that bug |
| 3342, 10100, 10500, the sequencer's tests, a31d412b | As strict or stricter |
| 4224 | The return of the twin now runs only with `WAY=twin`, which the runner does not set. Run both |
| The simulator's operator, ecf7fc02 | Stricter, as no loss is expected. This path no longer tries `resume-log` on a whole log, or puts back an object that it names |
| ef7f5869 | 627 keeps its assertions. Throttling leaves out only notes that the new rule does not read |
| c470ab31 | Slightly weaker: it misses a real mark after four bytes of 0xff |
| 0bc0041d | As exact, but the expected answer is now edited by hand |
| `old_resumption.py` | The change was needed. Any failure of `govern upgrade` still counts as a pass, although the fix never refuses. Assert that it succeeds |
