# A second reading and an independent test of the rule for releases, of ranks, and of seven smaller fixes

## The changed tests

**Stricter or as strict:** the Java, Python, Rust and gateway tests of waiting releases (50 ms where they had 1.5 or 2 s), the repeat behind one address, the witness of priorities, `controls.rs`, `second_roles.rs`, `lost_seeds.rs`, the claims' tests, `booking.rs` and the console's. The second script 10303 changed only its comment.

**Different:**

- `recovery/space.rs` asserted that a reader cannot catch up, and now asserts that it can. Nothing in it checks its comment, that reads spend none of the room for holds. The scripts 12752 must.
- `agreement.rs` follows a weaker rule. A counterparty's history was bounded, and now grows by a release a second. The rounds went from 2 s to 0.2 s, without which it would grow.
- `half_done.rs` no longer demands that the core wakes rows without its node. It demands that nothing of any rank passes them, which suits the design.
- Two unit tests went with the gateway's code for revisions. The new ones do not cover a priority that several holds have passed.

## What held on real processes

- Releases and grants (Python, command line, gateway) against later holds and revocations, through 14 pauses and kills of sequencers and twins, on an upgraded ledger.
- 900 to 3,000 dated payments of three ranks, with cash for half, across openings, restorations, a twin's kill and the upgrade. No rank passed another.
- 240 instructions of many kinds under six bars from format 7. No lifting held up other payments, even at a member that had missed the upgrade.
- Four storms of freezes, suspensions, priorities and kills over 1,200 instructions. All settled in the end.
- Revisions of second roles at both twins, paced releases, and 216 shapes of claims on a new ledger.

## What broke

13400 (a hold that shares a revision), 13401 (a slow answer denies a release, which is new), 13402 (a slow clock at a cold start) and 13403 (claims of upgraded trades).

Within the normal rank, up to 70 of 150 later payments passed earlier ones after a suspension, or under another coordinator. Format 7 does the same.

The changes for lost seeds, arrears, split numbers and whole listings were read, and their own scripts hold. Java was not run.
