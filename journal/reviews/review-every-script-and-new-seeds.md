# The reproductions and new seeds under format 7

The aim was to run every script of `checks/breaches` once. Time allowed 271 of 455, and 2,700 seeds of the simulator. They found one small fault, [6650](../bugs/6650-a-late-instruction-shows-an-opening-that-was-moved.md), and nine scripts that format 7 had outdated. The verdicts are a model's reading.

All ran on debug builds, six scripts at a time, on 32 cores at a load of 50 to 195. Neither build has the rewinding of a stranded store, or anything else after `41f2f964`.

## The scripts

| | count |
| --- | --- |
| ran at `91e6b289` | 55 |
| ran at `41f2f964` | 216 |
| of those 271, held at the first try | 257 |
| skipped, for want of a build of format 4 or 5 | 13 |
| not run, or stopped unfinished | 171 |

Those that mention what format 7 changed went first, and long ones and those of `steady.txt` last. These did not hold:

| script | what happened | verdict |
| --- | --- | --- |
| 101 | The two that restart never rejoined, in 5 of 5 tries. It holds with format 6 | Outdated: a cold start needs the stalled replica's vote. The script now lets them wait, and still demands one outcome. If they go on, it does all that it did. Held 3 of 3, and once with format 6 |
| 292 | It polled with a cancellation, which now closes the id | Outdated. It polls with a read. Held once, with 60 answers judged |
| 2105 | Its own cluster lacked the harness's ticket | Outdated, and so was 2109. Each held once |
| 2106 | `Submit` said `COMMITTED` where it wanted `PENDING` | Outdated: the answer now waits for the log. It takes both, and held 3 of 3 |
| 2304 | A side that the coordinator had never named went on waiting | Outdated by the fix of 3733. The coordinator gives `sides`, so **the script demands less**, as the manual does. Held once |
| 2307, 4000 | A raw deadline or release lacked `as_of` | Outdated. They give it, and held 3 of 3 and once |
| 4020 | Every release got `ID_CONFLICT` | Outdated, and mended already in `f04456cb`. That version held on both builds |
| 2000 | 3,724 trades undecided, and a node "stood still", at a load of 190 | Probably the busy machine. A second run held, at a load of 160, as did format 6 beside it. Not run alone |
| 5000, the delayed opening | First a broken pipe. Then no commit for 2.5 s, where 2 s are allowed, and 13 payments timed out, at a load of 100 to 140 | The busy machine, it seems. A third run held, with a longest gap of 0.1 s, at a load of 50 to 70. Not run alone |
| 985 | The machine made 1,130 MB of log, of the 1,700 that it needs | No result. It needs an idle machine or a release build |
| 990 | Stopped after 240 s | No result. It is a known issue |
| 941, 4497 | Broken | Known issues at those commits |

4496 held at `41f2f964`, although it was a known issue there. That was not traced.

Scripts with these numbers were not run as they stood. A number can have several scripts. Some will be outdated in the ways above.

110 111 113 117 175 202 205 209 210 212 215 290 293 294 301 305 306 307 308 309 311 312 313 314 317 318 319 320 321 322 323 324 325 326 328
329 330 331 366 376 403 404 410 600 627 800 986 987 991 1533 2050 2090 2100 2101 2102 2103 2104 2107 2109 2200 2205 2207 2214 2302 2306 2309
2352 2353 2357 2402 2407 2412 2457 2461 2464 2501 2502 2503 2509 2511 2601 2602 2603 2605 2606 2607 2609 2652 2703 2705 2708 2709 2800 2801
2802 2805 2806 2810 2811 2812 2852 2900 2901 2902 2903 3001 3003 3021 3026 3032 3040 3200 3220 3221 3222 3423 3424 3428 3440 3441 3480 3481
3482 3607 3622 3626 3640 3641 3642 3643 3734 3735 3820 3860 3861 3863 3864 3865 3866 3900 3901 3902 3921 4021 4022 4023 4027 4040 4042 4044
4047 4048 4200 4201 4202 4204 4220 4221 4222 4224 4300 4301 4302 4488 4495 4498 4500 4501 5086 5100 5102

## The seeds

| seeds | `91e6b289` | `41f2f964` | failed |
| --- | --- | --- | --- |
| features combined, an even count of sequencers: 400 from 180033000000, and 900 from 180033002000 | 500 | 800 | 2 |
| every kind in turn, of which a tenth are combined: 100 at each tenth `--skip` from 770000 to 770040, and from 770200 to 770280 | 600 | 800 | 0 |

Two entries of the journal cite seeds at `--skip 770000`, so some of the first hundred had been run on much older code.

- **180033000352** fails on both builds. It is bug 6650, which is open.
- **180033000322** fails at `91e6b289`: after a resumption, an offer that had been held is neither held nor shown as frozen. It passes at `41f2f964`. That is how a run looked that ended before the freeze was shown, which `31d4c5d1` mended in the simulator. It was not traced further, and a seed that passes on another build proves little.
