# 3733: a member that guesses an id learns that it has expired

It was the price of the fix of [2304](2304-an-instruction-outlives-its-coordinators-time.md), whose entry argues that no rule avoids both.

**A second, model-run reading agrees.** A coordinator that has named no sides gets the same allegement from a true side and from a stranger. Three ways round that were considered, and none was built.

| fix | why not |
| --- | --- |
| Tell only named parties, which tell theirs | A side whose counterparty has not instructed, or that shares no leg with the rest, would wait out its own time. That is 2304 |
| Answer the same for an id that was never used | A side may instruct before its coordinator, and would then expire |
| Have a side prove itself by `sides_secret` | Most trades have none |

**The fix.** It is the first of those, with one addition. A coordinator that names further sides in its own instruction's `sides` has them told too. One that names them neither there nor in a coordination, even a late one, leaves them to hear from their counterparties, or to wait out their own time. Nobody else is answered, and `ANSWERED_SIDES` serves replay alone. See [one record for each side](../one-record-for-each-side.md).

**Which test shows it.** `a_stranger_cannot_tell_an_id_that_has_expired_from_one_that_was_never_used`.
