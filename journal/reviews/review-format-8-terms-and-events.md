# An independent test of the fixes to terms, lost seeds, reminders, endings and events

**Found.** Owners hear of only about eight reopenings a second, so funded trades expire (12802). 12000 remains if `resume-log` is the upgrade (12800). A late cancellation hides claims on what was paid (12801).

**What held, on real processes.**

- Late cancellations of 3,000 and 4,500 payments while nodes were killed and paused, once after an upgrade. No account was paid twice or in part, and `due` fell to `paid`.
- Redemptions of 2,100 holdings under the same faults, with hundreds of units redeemed apart. One followed an upgrade, and one was cancelled and announced again three times. Every account's cash was exact.
- A lost seed of a holder, of the bond's issuer and of the cash's issuer, with payments open.
- 780 random instructions and offers, with and without a lost seed. They ended alike, but for calls within the first 10 s, one expiry under format 7, and whether the busy machine's overload was named.
- A replayed maturity of either format. A newcomer had the same date under format 8.
- Reopenings by holding, by instrument and after two resumptions, and with a newcomer and a lost seed.
- 216 kinds of repeat after a resumption, at both twins.
- Trades with a member that is down end as `EXPIRED`.

Second roles and endings under real overload were only read.

**Second reading.**

- The witness of events is stricter about payments without cash, and waits for a cancelled event's payments to end.
- It is looser than the new rule needs. `has_rotated` is true if the issuer's node has rotated at any time in the run, even after the cancellation or long before the announcement. On such seeds, a late cancellation that should have been refused passes this check. It should compare the announcement with the end of the overlap, and the rotation with the cancellation.
- The witness of priorities now covers low ones too.
- The test of a redemption changed only as the rule did, and still checks exact amounts. The seeds' tally has an equivalent. The back offices gained a case.
- The script 10304 still fails on a refusal. 10307 and 10391 gained only an import.
- Every seed is founded for tests, so only a scripted test covers a maturity's notice.
