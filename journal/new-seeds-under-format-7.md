# New seeds under format 7

The aims were 30,000 new seeds, half of them combined, and then 100,000. **The first was met, and the second missed.** 38,496 ran, of which 19,116 were combined. Five failed, and none of those showed a loss or a wrong answer.
The diagnoses are a model's.

## The tally

| build | seeds | combined | failed |
| --- | --- | --- | --- |
| `6c8389d8` | 12,854 | 6,394 | 3 |
| `fa567a03` | 4,256 | 2,128 | 1 |
| `35426572` | 5,168 | 2,584 | 1 |
| `2c03f3a4` | 5,928 | 2,964 | 0 |
| `cc84e3ab` | 10,290 | 5,046 | 0 |

They ran in chunks: 86 seeds for each `--skip` from 41,000,000, and 66 consecutive ones from 80 or 180 billion and 50,000,100.
Every second `--skip` and every two hundredth first seed was taken, and only chunks that had ended count. A later sweep should begin beyond 42,000,000 and 51,000,000.

## The failures

| seed | whose fault | what it was | now |
| --- | --- | --- | --- |
| 180441000092 | the witness's | It forgot a high offer beside a frozen one ([9401](bugs/9401-the-witness-forgot-a-high-offer-beside-a-frozen-one.md)) | fixed |
| 80050015107 | the witness's | It let a frozen instruction collect ([9403](bugs/9403-the-witness-let-a-frozen-instruction-collect.md)) | fixed |
| 80041000014 | the product's | Members paused when a front sent them on ([9402](bugs/9402-a-front-inherited-a-slow-answer.md)) | fixed |
| 180241000184 | the product's | The scrub of a growing backup never came round ([9404](bugs/9404-the-scrub-never-came-round.md)) | fixed, but the seed still runs out of time |
| 79041000282 | the product's | An old machine ended a healthy replica ([9405](bugs/9405-an-old-machine-ended-a-healthy-replica.md)) | open |

The older seed 78000000197 was traced on its own build, and is [9400](bugs/9400-a-claim-of-keys-waited-for-its-own-node.md).

## What a seed costs

A seed of every kind in turn took 1.3 s of CPU, and a combined one 2.0 s. So 100,000 need about 40 hours of one core. The sweep had about five cores of a machine whose load was 100 to 200, for most of 140 minutes.
At the lowest priority alone it got less than one.

The profile is flat. These shares are of one profile of 24 seeds, and overlap little:

| where | share | what was done |
| --- | --- | --- |
| Searching the sequencers' disks for what is synced | 5% | It now searches forwards, with vector instructions (`7b86363a`). The gain was lost in the noise of the table's builds |
| Decoding entries' stamps again | 6% | Nothing. It is the sequencer's own code |
| Agreeing on pair keys, and checking governors' signatures | 10% | Nothing. A cache would need a hook in the product |
| Sweeping, flushing and merging the stores | 10% | Nothing. Less of it would check less |

A build with profile-guided optimisation was not tried, as each would have cost the CPU of a few thousand seeds.
