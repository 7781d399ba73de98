# 3733: a member that guesses an id learns that it has expired

**This bug is open.** It is the price of the fix of [2304](2304-an-instruction-outlives-its-coordinators-time.md), whose entry argues that no rule avoids both.

**A second, model-run reading agrees.** A coordinator that has named no sides gets the same allegement from a true side and from a stranger. Three ways round that were considered, and none was built.

| fix | why not |
| --- | --- |
| Tell only named parties, which tell theirs | A side whose counterparty has not instructed, or that shares no leg with the rest, would wait out its own time. That is 2304 |
| Answer the same for an id that was never used | A side may instruct before its coordinator, and would then expire |
| Have a side prove itself by `sides_secret` | Most trades have none |

**Which test shows it.** `a_stranger_cannot_tell_an_id_that_has_expired_from_one_that_was_never_used` is expected to fail.
