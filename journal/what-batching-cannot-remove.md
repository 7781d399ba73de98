# The CPU that batching cannot remove

At 24,000 trades a second on separate machines a trade cost 0.94 ms of CPU, of which participants took 0.74. The aim is
0.8 ms in all. We looked for work that participants repeat for each request, vote, verdict and update. **We found no
large item, and these steps do not reach the aim.** The build's settings gave about 5%. The changes to the code removed an
eighth of the core's instructions, which is probably 2 or 3% of a trade and was not timed.

## Where it goes

This is a profile with call graphs of `585f03b`, built without LTO, with 16 participants at 2,500 trades a second, so that
each is about as busy as one of 150 at 24,000. The machine was overloaded by other work, which makes batches large. The
shares are of 14,250 samples of participants, and some rows overlap.

| | % |
| --- | --- |
| The core | 29 |
| of which applying commits | 9 |
| Opening views, in the core and in calls | 6 |
| Calls, from decoding to the answer | 15 |
| Serving HTTP/2 and TLS, with the streams of updates | 13 |
| The link to the sequencer | 6 |
| Flushing staged rows | 3 |

Across all of those, system calls take 13%, point reads of the store 9%, the allocator 8%, copying 7%, encoding 5%, BLAKE3 4%
and AES with TLS 4%. No function of ours takes more than about 2% by itself.

## The build

Each row is `87947ea`, on an idle 32-core machine, with 150 participants, two million contracts and runs of 8 s. The builds
were run alternately, three times each. The figures are medians, with ranges.

| | CPU a trade at 4,000/s | at 16,000/s | p99 at 16,000/s | binary | clean build |
| --- | --- | --- | --- | --- | --- |
| Thin LTO, 16 codegen units, as before | 3.09 ms (3.04-3.18) | 1.23 (1.22-1.26) | 537 ms (384-841) | 50 MB | 152 s |
| **Thin LTO, one unit** (`f73fda2`) | 2.93 (2.89-2.96) | 1.18 (1.18-1.19) | 285 (280-288) | 40 MB | 307 s |
| Fat LTO, one unit | | | | | stopped after 420 s |

The last two builds overlapped, so their times are upper bounds. Runs so short include the first key agreement of every pair of
members, and so cost more than long ones. The wait at 4,000/s did not change. At 16,000/s the machine is nearly full, which
is why a small saving shows so much in the p99. The cost is a release build that takes up to twice as long. Tests use
another profile.

## The code

Instructions were counted with Callgrind over the simulator's first three seeds, in builds without LTO. The simulator's digest of
30 seeds was the same before and after each step, and no stored or sent byte changed.

| step | instructions before | after |
| --- | --- | --- |
| Values are encoded into a buffer that each thread keeps, a trade's few accounts are in sorted vectors and not B-trees, flights are boxed, and names are parsed in place (`bb72ad0`) | 190 million in the core, without curve arithmetic and SHA-2 | 166 million |
| A flush sorts references to the staged rows, where it used to copy each key and value into an ordered map (`801a633`) | 52 million in flushes | 44 million |

The simulator's runs are short, so agreeing on keys takes two thirds of its core's instructions. We left those out, as a
running node pays them once. Neither step touches failover. They add a map of 50 lines and one method of `Store`.

## Wrong guesses, and what was only argued

- **Key schedules and derivations.** We expected these to matter. All of AES-GCM-SIV takes under 2%, with its schedules, and a
  kept schedule would be some hundred bytes more to fetch into a cold cache. Argued, and left.
- **Keeping reads from confirmation to commit.** Holdings, mandates and the fronts of queues are remembered already. The
  largest reads that are left are of a new trade's id, which is absent and so in no cache.
- **The submitter opens its own view twice,** once to vouch for it and once from the log. That is about 1%. Keeping the first
  result would make the core depend on something other than the log. Argued, and left.
- **Profile-guided optimisation** suits so flat a profile, but a committed profile goes stale with each change and each compiler.
  Argued, and not measured.
- **The driver** is as flat. Sealing is its largest part, at 13%. It gains only what the build and the encoding give: 0.464 to
  0.437 ms a trade at 4,000/s from the build.

We think that the rest is the cost of waking 150 processes with cold caches, since the cash issuer's node does the same work for
far less. The machine has no hardware counters with which to show it.

## To run it again

```sh
CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 cargo build --release --locked   # or 1
target/release/harbourline bench --seed 1 --seconds 8 --rate 16000 --contracts 2000000
perf record -F 999 --call-graph dwarf,32768 -D 5000 -- \
    target/release/harbourline bench --seed 1 --seconds 10 --participants 16 --rate 2500 --contracts 200000
CARGO_PROFILE_RELEASE_LTO=off CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 cargo build --release --locked
valgrind --tool=callgrind --toggle-collect='*Participant::on_batch' \
    target/release/harbourline simulate --seeds 3 --threads 1          # or '*State::flush'
```
