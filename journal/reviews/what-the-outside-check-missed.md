# What the outside check missed

At `33de29a` others found ten wrong answers and losses that [the independent check](../the-outside-check.md) had not. This entry is by somebody who has read
the documents and `proto/`, and no source.

## Why it missed them

Almost none was a missing assertion. The record had no case to judge, for three reasons.

1. **It took the documents for the promise.** They said that a mandate is full trust, and listed a split trade as a known limit, so the check did too. It never asked
   what the grantor or the sides had *meant*. Everybody held everybody's mandate, and every coordinator named the right sides.
2. **Its faults were polite.** The object store went away as a *file*, which every call notices, and came back unchanged. Restores took milliseconds. The storms spared two
   sequencers' disks by design, since "one at a time" was listed as trusted. Nobody asked what happens when that trust is broken.
3. **Its clients were correct.** They used microseconds, asked `GetInstruction` about instructions, and ran one build.

## What catches them now

Each row was run on the release build of `33de29a`, with the new `proto/`. That build ignores fields that it does not know, so it plays the ledger without its fix.

| breach | rule | on `33de29a` |
| --- | --- | --- |
| A mandate mints money, or empties who only meant to be paid | A7, A8 | 198 of 757 cases, and 434 of 774 |
| A coordinator names two sides of four | C12 | 969 of 3,165 |
| A restore outlasts the archive | S1 | The node restored, met `LOG_PRUNED` and restored again, for all of 135 s |
| An unmounted share leaves a hole | S2, F4 | The leader raised no alarm, and the wiped node never came back |
| Two lost sequencer disks | L1, L2 | No sequencer said that anything was wrong, and there was no way on |
| "Revoke all" at a replica that lags | A9 | 9 of 76 |
| A gap in the archive never heals | S3 | Pruning stopped, and the newcomer never answered |
| `REFUSED` for an id that has settled | I10 | 169 of 871 |
| Another version's data | S4 | Backups of another version were taken for damage |
| An offset in milliseconds | E3 | 28 of 36 |

To see one again, build `33de29a` and run `PROMISES_EPISODES='not mounted' checks/promises/check BINARY 512 0`. That build refuses the new fields over HTTP, so I10
was shown with `HTTP_SHARE` set to 0. C10, C11, X3, I11 and S5 have caught only their forgeries.

## Choices

| question | options | chosen |
| --- | --- | --- |
| How to hold `TIMED_OUT` to a cause | Require a fault at the time (argued). A busy machine stalls nodes too, so that would fail honest runs. Or require that some node of the trade shows no sign of having kept up (built) | The second. A node has kept up if it confirmed a trade that was sequenced in the second half of the wait, and that committed before the deadline. It cannot judge a timeout during a fault of the sequencers |
| How to slow a restore | Freeze the node on and off (argued). That also slows its reading of the log, so no design could pass. Or serve its backups through a small S3 of our own (built) | The second. It also found a breach that a pause would not have |
| How to judge lost commits | Rules of their own (argued), or strike the abandoned offsets from the record, as members are told to, and use the usual rules (built) | The second. Live streams must then equal the closing history, which tests the client's side of the procedure too |
| When the short form ends | After a time (argued). A slow machine then leaves rules without a case, which must either pass in silence or fail at random. Or once the record has a case for each rule (built) | The second. With a debug build, at a load average of 50 to 80 on 32 cores, it took 106 s on two cores, 128 s with two runs on the same two, and 163 s on one |

The short form's first version waited for a case that the API hardly ever shows, and took ten minutes. The forgery that needed it now uses a common one.

## What it found after the fixes

[The record of the outside check](review-promises-through-format-4.md) has the runs. All three were met by chance. The last two now have an episode that meets them every time.

- Noise, handed in as a sealed trade, got the retryable `STALE_REGISTRY` in 22 tries of 3,000.
- A restore from S3 began again for ever if one object took more than 30 s, although its bytes kept coming.
- A node that was waiting to restore when its keys were rotated for a second time exited with `MISSING_KEY`, although its seed file had the key.

## What was wrong with the check itself

These were replaced after they had failed. A second reader has since accepted them.

| what failed | why it was wrong | what stands in its place |
| --- | --- | --- |
| O3 and C3, once | The new client retried a corrected coordination with its first, careless list. That is other terms, so `ID_CONFLICT` was right | It retries with the right list. No rule changed |
| R3 in a `lost` run, on two reads | Abandoned offsets were struck from the record only up to the command that *asks* what would be lost. Nodes that had not yet heard of the way on still answered from them | They are struck until every node is ready again, and only those below the offset at which the log went on. The same record then held |
| F3, once | It wanted a node with damaged backups to name the object. The node's keys had been rotated meanwhile, so it rightly said `BACKUP_UNVOUCHED` | That is accepted only if the check then had to vouch, which S5 holds to a rotation. The same record then held |
| S4, once | The other build's node had never reached a sequencer, so its disk held nothing to refuse | The other build's whole cluster runs first |
| S5, once | The episode's `govern rotate-keys` met the governing client's lock on the folder, so nothing was rotated | The command is repeated while the folder is in use. No rule changed |

S1 changed after it had failed too, but its failure was real and stayed. Its line had been sized by the smaller of two chains, so the larger would have taken 200 s of a limit of 135.
Now either takes 25 s, and its largest object 35 s more. The limit is unchanged, and the new episode still fails at `894d5dd`.
A `rehearse` ended as untested on I3, since only one lapse in thirteen was given again in a form that can settle. A further client now does so every time.
A node that ends by itself is now started again. That is still a breach of F4, but no longer hides the other verdicts.
