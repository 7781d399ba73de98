# A guided build

`scripts/release` builds with counters, runs three small workloads, and builds again with what they counted. **It saves a tenth of the processor's time, and a seventh at the counterparty.** The Debian package is built so.

## The problem

A node's profile is flat: no function has more than a few percent, and [the same code runs twice as fast when its caches are warm](direct-calls-and-cold-code.md). What is left to gain there is the layout of the code, and which calls are inlined.

## The options

| option | outcome |
| --- | --- |
| Commit a profile, so that `cargo build --release` gains too | Not built. It goes stale unnoticed with each change and each compiler, as [the list of hot functions](direct-calls-and-cold-code.md#what-was-not-kept) did |
| **Count afresh in each release's build** | Kept. It takes two builds and three runs: 15 minutes on 32 cores, against 8 |
| Give busy members huge pages by default | Not built. A study of `1ef33cd4` saw 221 and 214 µs become 198 and 212, which two runs cannot tell from noise. They triple a quiet node's memory, and [once raised the p99](direct-calls-and-cold-code.md#what-was-not-kept). The manual names the variable |

## What it gains

Both builds were of `2ad19f77`'s code, in the profile `release`. They ran alternately on an idle machine of 32 cores, with `bench --sequencers 4 --contracts 500000 --seconds 10` and new seeds.
The training has 12 members at 2,000 a second, so neither row is what it counted. The host held the processors back in the plain build's first run.

| | plain | guided |
| --- | --- | --- |
| the peak: processor time for a trade, in ms | 3.18, 3.27, 3.24 | 2.88, 2.89, 2.90 |
| its p99, in ms | 69, 58, 51 | 70, 58, 58 |
| `CCP --rate 12000`: processor time for a trade, in ms | 1.49, 1.58, 1.58 | 1.42, 1.46, 1.43 |
| of that the counterparty's, in µs | 310, 296, 289 | 249, 258, 255 |
| its p99, in ms | 488, 253, 176 | 123, 132, 143 |

The peak's p99 does not move, since it is spent waiting for the disk. We had expected 6%, from that study's 236 and 226 µs against 221 and 214.

## What it does not reach

`cargo install` and the image build plainly. The image leaves out the feature `lab`, and so has no `bench` to train with. `scripts/image "$(scripts/release)"` makes a guided one that includes it.
CI does not run the script, because of its time. `llvm-profdata` must have the version of rustc's LLVM. Only conda-forge's was tried, and not rustup's.
