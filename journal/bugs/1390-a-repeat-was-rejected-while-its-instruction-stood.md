# 1390: a repeated sese.023 was rejected while its instruction stood

**What happened.** A bank sent an instruction, governance replaced the calendar, and the bank sent the same file again. If the day's opening had moved, the answer was `Rjctd` with `REFE`.
If the day had been dropped, as past days are from a new list, it was `Rjctd` with `DDAT`. The instruction stood all the while, so a bank that believed the answer and instructed afresh could have settled twice.
A second reading suspected it from the code, and confirmed it on a running cluster.

**The cause.** The gateway turned every copy into an offer by the present reference data, and left it to the node to know a repeat. A counterparty's BIC that has become shared has the same effect, and so has a changed ISIN.

**The fix.** The note under a reference keeps a hash of the instruction as it was read. A copy with that hash is answered with the offer's status, once the stream has shown the offer.
The hash is dropped when the ledger gives up history that touched the offer, since a repeat may then have to make it again. Keeping the whole offer would also have worked, at a higher cost in a row that stays for ever.

A copy is still rejected with `SAFE` if it names its own account by a BIC or an id that the party no longer has.

The test is `a_repeat_brings_the_status_although_its_date_has_since_moved_or_gone`, which failed with `REFE`.
