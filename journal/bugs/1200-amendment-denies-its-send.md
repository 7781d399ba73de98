# 1200. An amendment said that it had not gone out, while part of its call was on its way

**Found** by the simulator, in seed 72000000001 and 13 more of that kind's first thousand, before the call had landed.

`NOT_READY` and `OVERLOADED` promise that nothing which a call has sent can still be sequenced. The command behind `amend-instruction` broke that in two ways.
It did not count its read barrier as sent. And when a twin's amendment had moved the revision, it forgot its own first send and asked admission control again.

**The fix,** in `77df21bd`. Both count as sent for as long as the call lasts, and admission control is asked only before the first send. A later failure is `UNAVAILABLE`, which promises nothing.
The seed is in `failed-seeds.txt`. The cancellation, which has the same shape, already counted its barrier, and never asks admission control.
