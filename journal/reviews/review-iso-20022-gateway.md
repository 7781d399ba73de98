# A second reading of the ISO 20022 gateway

A second reading went through the crate, and used three gateways on a running cluster as banks would.

## What broke

- [1390](../bugs/1390-a-repeat-was-rejected-while-its-instruction-stood.md): after a change of the calendar, a repeat was rejected while its instruction stood. It is fixed.
- [1391](../bugs/1391-a-moved-opening-parts-two-offers.md): two offers for one date do not match if its opening moved between them. It is open.

## What held

| tried | result |
| --- | --- |
| A ring of three sales with `NetgElgblty`, in which nobody had the bonds or the cash | It settled at one offset. All six confirmations and their camt.054 had the right reference, amount and direction. Each side heard only of its own shortage |
| 900 trades, whose seller used HTTPS on 32 connections. A hold, one cancellation or two raced each, and each gateway was killed twice | 807 settled and had the request denied with `DSET`, 28 were held, and 65 were cancelled. None was both confirmed and held or cancelled. The seller's semt.002 and camt.053 agreed with the sum of its confirmations |
| The direction in sese.028 | The schemas have no definitions, and ISO's text for the field does not say whose instruction is meant. ISO's worked example tells the receiver `DELI`, as we do. It is free of payment, so `CdtDbtInd` is still checked against no source |
| A power cut, by reading only | A claim's folders are synced before the state takes it, and the state before the files go. A message stays queued until its file system has been synced |

One guess was wrong. A release that is made again after its trade has settled, as it would be after a kill, is answered with `Cmpltd` and is not denied.
The confirmation that took 20 s under load was not traced. Parts were left to the existing test.

## The outside check

D20 did not look at a confirmation's direction or sign, or at one under a reference that nobody had instructed. D22 did not look for the answer to a release, or at whether the last gateways were still running.
Both now do, and held in two shortened wide runs. D21 is sound, but has a case only if a kill falls just after a message has been published, and those runs had none.
The check draws no parts, statements or races of a cancellation through the gateways. This reading eased no test.

**Q2 breaks in a wide run because the check is too slow to exceed the quota.** It broke again, for the same two callers, with seed 1390 and a debug build on four cores.
The quota is 5 calls a second with a burst of 20, and each caller makes one call at a time.

| caller | calls | seconds | the quota allows | mean time of a call |
| --- | --- | --- | --- | --- |
| reads | 128 | 24.4 | 142 | 40 ms |
| exchanges | 64 | 22.1 | 130 | 291 ms, which includes writing to the record |
| the operator, who has no quota | 100 | 18.1 | any number | 38 ms |

About 140 ms pass between one read and the next, in which the caller only writes to the record. So the check's threads probably queue at the lock in `Record.add`.
Holding patient calls is not the cause: the quota is charged before any hold, `GetOffset` is never held, and the check marks no call as patient.
The episode has not been changed. It needs to send its calls side by side, so that it exceeds the quota at any pace of the check.
