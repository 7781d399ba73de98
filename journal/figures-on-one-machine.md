# Format 7's figures on one machine

Every run is `bench --sequencers 4 --contracts 2000000 --gzip-outcomes` with a new seed, in a `quick` build, on a virtual machine of 32 AMD EPYC cores that ran nothing else, with ext4.
`CCP` stands for `--counterparty --counterparty-cash --settle-within-ms 3000`. Every guarantee held in each run that ended. Waits are in ms, and CPU is for each trade offered.

## Against format 6

The two builds took turns, three times. "Refused" is for overload. "Steal" is the share of the machine's time that its host took, over the whole command.

| load | build | seed | goodput | p50 | p99 | p99.9 | within 1 s, % | refused, % | CPU, ms | the counterparty's, µs | deliveries' p99 | steal, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `--seconds 10` | `1d234e7d` | 2111302730 | 3,906 | 17.3 | 42.3 | 60 | 100 | 0 | 3.21 | | | 0.2 |
| | | 154358252 | 3,914 | 14.7 | 29.5 | 36 | 100 | 0 | 3.12 | | | 0.1 |
| | | 35053823 | 3,908 | 15.3 | 29.6 | 36 | 100 | 0 | 3.18 | | | 0.1 |
| | `cc84e3ab` | 3525900167 | 3,911 | 20.0 | 43.5 | 60 | 100 | 0 | 3.38 | | | 0.3 |
| | | 99619059 | 3,897 | 18.8 | 36.9 | 44 | 100 | 0 | 3.37 | | | 0.3 |
| | | 1084638243 | 3,917 | 18.1 | 36.2 | 46 | 100 | 0 | 3.32 | | | 0.2 |
| `CCP --rate 14000 --seconds 20` | `1d234e7d` | 630005131 | 4,339 | 3,077 | inf | inf | 33.0 | 48.1 | 1.28 | 324 | inf | 4.6 |
| | | 2962254123 | 6,884 | 764 | inf | inf | 51.5 | 35.8 | 1.39 | 343 | inf | 1.7 |
| | | 2713918499 | 7,325 | 504 | inf | inf | 55.0 | 34.3 | 1.37 | 333 | inf | 0.7 |
| | `cc84e3ab` | 3176741660 | 12,318 | 237 | inf | inf | 97.2 | 1.9 | 1.43 | 341 | inf | 1.1 |
| | | 1687595552 | 13,706 | 119 | 275 | 303 | 100 | 0 | 1.41 | 314 | 501 | 1.1 |
| | | 27058634 | 13,692 | 87 | 250 | 272 | 100 | 0 | 1.33 | 291 | 468 | 0.2 |
| `CCP --rate 20000 --seconds 20` | `1d234e7d` | 2544616982 | 2,202 | inf | inf | inf | 12.3 | 75.7 | 0.89 | 233 | inf | 4.8 |
| | | 3960920731 | 2,298 | inf | inf | inf | 12.6 | 74.3 | 0.95 | 240 | inf | 2.8 |
| | | 647676141 | 3,111 | inf | inf | inf | 17.0 | 68.7 | 0.98 | 250 | inf | 1.2 |
| | `cc84e3ab` | 3740740286 | 8,838 | 969 | inf | inf | 50.2 | 25.3 | 1.04 | 292 | inf | 0.2 |
| | | 1528974536 | 11,941 | 531 | inf | inf | 67.3 | 23.3 | 1.01 | 263 | inf | 0.5 |
| | | 3586950261 | 10,529 | 451 | inf | inf | 61.2 | 20.6 | 1.04 | 284 | inf | 0.1 |
| `--rate 16000 --seconds 15` | `1d234e7d` | 1656226367 | 14,411 | 297 | 7,044 | 13,274 | 91.9 | 8 trades | 1.33 | | | 2.0 |
| | | 3933614913 | 14,997 | 213 | 1,625 | 2,943 | 95.6 | 0 | 1.27 | | | 0.7 |
| | | 722674900 | 15,685 | 98 | 268 | 312 | 100 | 0 | 1.26 | | | 0.2 |
| | `cc84e3ab` | 3815158560 | 15,681 | 120 | 312 | 365 | 100 | 0 | 1.25 | | | 0.5 |
| | | 1300396778 | 15,665 | 200 | 801 | 1,007 | 99.9 | 0 | 1.23 | | | 2.4 |
| | | 328430243 | 15,731 | 121 | 374 | 446 | 100 | 0 | 1.23 | | | 0.2 |
| `CCP --offers --rate 10000 --seconds 15` | `cc84e3ab` | 1621079962 | 8,319 | 198 | inf | inf | 92.1 | 9.6 | 2.09 | 474 | inf | 0.2 |
| | | 4069716774 | 8,185 | 245 | inf | inf | 91.4 | 10.4 | 2.08 | 474 | inf | 0.2 |
| | | 2367260183 | 8,367 | 207 | inf | inf | 92.1 | 8.1 | 2.07 | 472 | inf | 0.1 |

- **The peak is worse than in format 6,** by about 3 ms at the median and 6% of the CPU. [Syncing before telling](what-the-peak-lost.md) is the known cause. A trade takes 2,716 bytes of log, against 2,690.
- **The usual mix shows no gain.** Format 6 had the best run and the two worst.
- **With offers, 7, 17 and 52 fundable trades ended as `EXPIRED`,** which overload alone should never cause. It was not traced. A fourth run, on a disturbed host, had a goodput of 4,703 and 127 such trades, none of which the driver had sent late. Format 6's first run of the mix had 9, and no other run had any.
- **With `--due 60000:200000 --seconds 80`, the last trade was final after 32.1 s,** against a target of 7. That is one run, with seed 200737269: all committed, their median was 22.3 s, and the others' p99 262 ms.
  Format 6 once had 13 s and was not timed beside it, so this may be a regression. Two earlier runs were stopped after 150 s, and the command takes 155.
- **At 20,000/s neither the counterparty's decider nor the machine was full on average.** Over 18 s the decider took 46 to 51% of a core (format 6: 71 to 73), the helpers 256 to 280% together, and the API's workers 103 to 110%. The machine was idle for 25 to 28%.
  The top of the swing was not sampled apart. The driver's own p99 lateness was 171 to 231 ms, so those runs partly measured the driver.

## Ten minutes did not hold

This is one run of `CCP --rate 12000 --seconds 600` at `35426572`, with seed 2717186835, on another such machine. **Its goodput was 9,047, its median 117 ms and its p99 infinite.**
Of 7.2 million trades 13.8% were refused for overload, and 77.5% of the fundable ones committed within 1 s. None of those ended as `EXPIRED`.
A trade took 1.37 ms of CPU, of which 313 µs at the counterparty, whose memory grew from 355 to 495 MiB. It wrote 23 KB and left 7.1. Judging took 117 s.

| minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the median of its seconds' p50s | 57 | 51 | 51 | 52 | 117 | 1,258 | 984 | 690 | 401 | 75 |
| and of their p99s | 106 | 91 | 85 | 82 | 178 | inf | inf | inf | 591 | 148 |
| seconds with a p99 over 250 ms | 5 | 0 | 0 | 0 | 22 | 56 | 57 | 47 | 41 | 9 |

The host kept the processors waiting for 2,259 s in all, against 12,186 s that they ran, and the driver's p99 lateness was 226 ms. That and the last minute's recovery point to the host.
**But we did not record when it did so,** so an aged store is not ruled out.

Single runs of 20 s followed on that machine, whose host then held it back for 14 s in all.

| `CCP --rate` | seed | goodput | p50 | p99 | within 1 s, % | refused, % | CPU, ms | the counterparty's, µs | the driver's p99 lateness |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 16,000 | 3140205112 | 14,099 | 240 | 2,916 | 98.4 | 1.3 | 1.28 | 312 | 6 |
| 18,000 | 1698468779 | 13,518 | 268 | inf | 85.2 | 14.2 | 1.14 | 292 | 57 |
| 20,000 | 2755959757 | 11,604 | 387 | inf | 64.4 | 23.1 | 1.02 | 269 | 188 |
