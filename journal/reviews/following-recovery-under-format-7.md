# Following the manual for recovery under format 7

A model that had written neither the code nor the manual followed recovery.md and upgrade.md on real processes. Nothing frozen settled, and 100 losses of power needed no operator.
It found two wrong answers after a resumption, which are fixed, and mended four passages.

This is a model-run test of a debug build of `91e6b289`. All nodes shared four cores of a busy machine, on loopback addresses, so its times are rough. Its drivers were throwaway scripts, and are not kept.

## A lost site

Six sequencers ran in three sites, from bundles under `run`, with a share as the object store. The cash issuer and one bank had twins. Offers, instructions, holds and mandates were open.
One site was killed, with two followers, a mediator and one twin of each pair. A payment, an instruction and a released offer settled without it, and another payment did after one more sequencer had restarted.
The site came back by itself, with one sequencer and both twins on empty disks. The bank's restored twin, asked alone, showed the right balances, holds and use of the mandate.

## A resumed log

| resumption | sequencers | what was lost | given again by |
| --- | --- | --- | --- |
| 1 | 6 | four disks, while the other two were down | the command line |
| 2, on the same ledger | 6 | the same, with six calls retrying through the halt | Python |
| 3 | 4 | all disks went back to copies, with 702 open instructions at one bank | Python |
| 4, on the same ledger | 4 | the same copies again, so resumption 3 was itself lost. One twin was down through both, and another was paused with a call in its socket | Python |
| 5 | 4 | all disks went back to copies, with a ring that needs netting | both, with the ticket in the profile |
| 6 | 4 | all disks, with default settings and business from format 6. The log went on from the archive | not given again |

The lost time held cancellations, holds, releases, a revocation, an earlier deadline, a priority, payments, a partial settlement and a new party.

| promise | what was seen |
| --- | --- |
| Nothing frozen settles | It held with a frozen side, a frozen coordinator, a frozen remainder whose seller got the bonds, and a frozen side of a ring. A release alone thawed nothing. A frozen offer matched no new one |
| A call without the ticket changes nothing | Each kind that was tried got `LOG_RESUMED`, also with a wrong ticket, an earlier one, or that of the lost resumption. Calls that had retried through the halt changed nothing. Those that had gone out ended as `UNAVAILABLE`, whose message names `LOG_RESUMED` |
| A thaw lifts no hold | It held, and a stated hold was applied. In 20 races of a thaw with a hold against one without, at twins, the hold won 13 and lost 7. The loser always got `ID_CONFLICT`, and only those 7 settled |
| A thaw refills no mandate | With 70 of 100 used, a payment of 31 aborted after the new grant, and one of 20 committed |
| What has settled stays settled | An offer of 300 with 100 delivered ended at 300, with the exact cash |
| Interfaces say what to do | The command line's listings and errors do. Python shows `frozen`, and its stream ends with `OFFSET_ABANDONED` |
| Disks that were only not mounted lose nothing | Three of four started empty and halted the log. It went on when their disks were back |
| A lost disk that turns up does no harm | Its sequencer ended with `LOG_ABANDONED` |

### What it found

- [7200](../bugs/7200-a-request-to-cancel-outlasted-its-lost-withdrawal.md): a request to cancel still counted while its offer was frozen, so the other side could cancel alone.
- [7201](../bugs/7201-an-attempt-that-met-a-frozen-side-was-called-contended.md): an only attempt that met a frozen side aborted as `CONTENDED`.

Both scripts held three times running on a later build with the fixes. The other runs were not repeated on it.

Two things are right but terse. A trade under a frozen mandate aborts with a plain `NO_MANDATE`. A party whose counterparty is frozen is told only that it waits for "the coordinator or another side".

### Where the manual misled

- Step 5 gave `harbourline registry`, which fails without `--as`. The output of `resume-log` still gives it so.
- api.md said that a grant fails if history was given up since its `as_of`. With the ticket it succeeds, so that sentence is gone.
- "Repeat it with its terms" left out three things. A repeat with a lost deadline or priority is an `ID_CONFLICT` until that has been amended again. A coordinator that is also a side stays frozen after a successful `Coordinate`. And without a settle-by time the sides must go first.
- upgrade.md did not prepare for two false alarms, which are below.

## Loss of power

Under `checks/breaches/power.py`, every node and the object store lost power at once, and a random part of what had not been synced. Three clients were paying, and a fourth was instructing and cancelling.
One to three members' nodes then stayed down until payments committed again. In about half of the tries they had gone down first. In 13 the power failed again during the start.

| sequencers | object store | tries | commits told | instructions, and cancelled | seconds until payments commit: median, worst |
| --- | --- | --- | --- | --- | --- |
| 4 | a server | 25 | 719 | 149, 99 | 1.9, 2.1 |
| 6 | a server | 25 | 674 | 139, 85 | 1.9, 2.2 |
| 4 | a folder, with segments of 1.5 s | 25 | 856 | 164, 87 | 2.0, 2.5 |
| 6 | the same | 25 | 640 | 165, 83 | 2.0, 2.5 |

**None of the 100 tries needed an operator.** After each 25, every outcome that a client had been told was looked up at both parties and every replica, the balances were added up, and every instruction and cancellation was looked up. None was lost.
As a control, the syncs of `*.log` were made to do nothing, and the first try then halted for an operator. The object store was never away before a cut, and every sequencer came back.

## The upgrade

The released build of format 6 ran four sequencers, with the same open business, and the members' machines ran under `--previous`. The steps worked as written. The listings before and after differed only by their offsets and a payment made between them.
Offers and instructions from before then settled, a mandate's total still bound, and the old command line still paid.

`govern upgrade` says that the nodes under `--previous` "serve nobody until it is replaced", and `status` asks for an operator for 15 s more. Yet in a second run, a payment committed within 0.1 s of the command's end. The manual now says so.

## Not tried

The gateway, the feed, the console and Java after a resumption. A bucket, a lost object store, a rotation in the lost time, several governors and business dates. A site that holds the leader, or that is cut off and still runs.
