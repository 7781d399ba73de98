# Attacking what clients are told

Somebody who had not written them read the fixes of 201 to 208, 212, 214, 216, 218, 219, 325, 402, 410 and the revocation of 331, and looked above all for an untrue answer.

**What was found.** A revocation could report success while mandates stood ([288](../bugs/288-a-revocation-crossed-lost-keys.md)). The fix of 201 kept a final refusal from its caller
([289](../bugs/289-an-ended-instruction-was-sent-again.md)). The fixes of 219 and 410 had each missed a case, and their entries have those. One part of 410 was fixed later ([488](../bugs/488-connections-are-not-counted.md)).
Reading found nothing in 207, 216, 218, 325 or 402, and no new test was run against those.

**Whether the tests see their bugs.** Each fix was switched off in turn, and its test was run.

| fix that was switched off | what its test then said |
| --- | --- |
| 201 and 202: the node's clock | the client's clock was 5 s behind |
| 201: the second look at the clock, in Rust and in Python | the trade was refused |
| 203: doubt after a node's own `UNAVAILABLE` | `NOT_READY` |
| 204: doubt at the end of a call, in Rust and in Python | `UNAUTHENTICATED` |
| 205 and 206: publishing the directory with the rows | no balance, and "a commit's rows do not make a receipt" |
| 208: the check of the lag | the instruction had 24 s |
| 212: the wait for the first page's offset | two updates of five |
| 214: sending again after `PENDING` | the trade had no outcome |
| 219: the wait for `min_offset` | the listing was from before it |
