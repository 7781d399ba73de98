# A faster CI

**The problem.** `scripts/test` took 1,262 s on 32 cores at `72e20d23`, for 1,682 tests, and timed none of its steps. It ran clippy, the build, 79 test programs, the outside check and the scripts of known issues one after another.

**The decision.** The tests run under cargo-nextest in two pools side by side. One has all that keep real time, and a cluster under load or with a browser takes three of its slots. The other has the simulations and models, at the lowest priority.
Clippy and the lints run beside the build, and the outside check beside the tests.

## What was tried

The first two ran on a machine that was busy with other work, so they show how each fails and not what it would take.

| arrangement | result |
| --- | --- |
| One pool, with a slot for each core. | About 30 browsers started at once, each with a cluster. The load passed 500, and six of the first 190 tests failed because their nodes were starved. |
| One pool, with a test group of 20 slots for clusters, and weights within it. | **362 of 1,872 tests never ran**, and only the summary's "1510/1872" said so. The group stopped where its first test of three slots was due. We did not trace that inside nextest 0.9.132. Do not combine groups with weights. |
| Two pools, with weights and no group. | Every test ran, and none failed by chance in three runs. |
| The script of bug 941 beside the tests, at the lowest priority. | It reached its limit of 600 s. It now runs once the other clusters have ended. |
| Clippy at the lowest priority. | It took 651 s, behind the simulations. At a middling priority it ends with the build. |

## The result

Each column is one run in a fresh clone, with 1,889 tests and with the tools installed already. The first shared the machine with a few other jobs, and still had the old script of 941, which ran last and alone.

| step, s | `4b2fcb1e` | `d8debff7` |
| --- | --- | --- |
| build, beside clippy and the lints | 213 | 236 |
| tests in real time | 311 | 305 |
| tests in simulated time | 388 | 347 |
| outside check | 177 | 165 |
| script of bug 941 | 195 | 38 |
| all | 808 | **597** |

That is 47% of the old time, which was taken on another machine and included installing packages. The run took 262 minutes of CPU, so 32 cores cannot do it in under 490 s.
What is left to gain is the CPU of the simulations, which are built at `opt-level = 1`. Neither a higher level nor merging the test programs has been tried.

## Two tests that were wrong

- `unread_reflection_ends_its_connection…` failed once. It counted 174 streams in seven of nine runs, and 347 in the others, against a limit of 378. Its channel dialled again if the node closed the connection between two calls, and twice running was a failure. It now dials once.
- The script of 941 starved its cores before its cluster had started, so in a development build it waited for 237 s and showed nothing. It now starves them from the first trade on. It still depends on timing: of its first two runs, one showed the bug, and in the other no trade was told of the overload.

## The profile `quick`

It has 16 codegen units and no link-time optimisation. A fresh build took 34 minutes of CPU, where `release` took 46, and it has no long serial step at its end. Neither its wall time on a quiet machine nor its cost for each trade has been measured.

## A second reading

It found that the new script had dropped the two checks of `promtool`, and that a step which was killed before it wrote its verdict would have passed. Both are mended.
It also found one corner in which the simulator's narrowed `spared_without` is looser than the check before it: `note_unproven` can excuse a committed entry whose majority was damaged before a cold start. That is open.

## Again, at 21 minutes and 25 GB

By `1d234e7d` the run had doubled, and a full disk could fail it. The aim was 12 minutes and 15 GB. All figures below are from a machine that was busy with other work, so only CPU times and sizes mean much.

| change | what it gives | taken |
| --- | --- | --- |
| No debug information and no incremental state, set by `scripts/test` for the full run alone | The whole test build is 3.4 GB and 67 minutes of CPU. A panic still names its line, but a backtrace has only functions | yes |
| The run ends at once if the disk has under 8 GB free. In CI, Clippy's folder is deleted when it has passed | | yes |
| [Seven tests no longer run alone](tests-that-measure-no-machine.md) | They took 125 s one after another. The six attacks now start three at a time, and the bounded disk runs beside the rest | yes |
| The scripts of `steady.txt` and the doc-tests run beside the outside check | Two serial steps fewer | yes |
| Clusters that meet no fault of a disk run in `/dev/shm` | None of them waits for another's syncs. The six programs that damage or measure disks stay on the disk, where direct I/O is used, and where a fault more surely meets a trade in flight | yes |
| `opt-level = 3` for the simulator and all that it uses | 60 combined seeds took 87 and 93 s of CPU, against 101 and 103 s, run side by side. Their build took 20.6 minutes of CPU against 12.7. So it saves an eighth of the simulations, and costs eight minutes on the way to every other step | no |
| Looking for a hot spot in the simulator | The profile is flat: copying has 5%, the search for canaries 4%, and no other function 3% | nothing to take |
| One test program for each crate | Not tried, as it moves every test file while others are changing them | no |
