# A second reading of offers and partial settlement

## What broke

- [Bug 1280](../bugs/1280-a-part-waits-for-the-whole.md): a funded part waited for the whole quantity.
- [Bug 1281](../bugs/1281-high-priorities-recount-without-end.md): a high priority sent recounts without end.
- A feed whose role may not create the new tables passed on PostgreSQL's bare refusal. It now names the table and the way on. The set-up of format 4's manual, in which the role owns the schema, works unchanged. One test has both.

## What held

Nothing settled twice, beyond its quantity, on other terms, on hold or after a cancellation, and all parts added up.

- **A real cluster, through JSON and the command line:** the calls and fields of offers, odd and overlong references, the largest amounts, times in wrong units, and `submit`, `instruct`, `coordinate`, `cancel-instruction` and `amend-instruction` under a remainder's id. An alleged offer shows no reference or priority.
- **324 random scripts on the stage,** with priorities, holds, requests to cancel, parts, a calendar, rotations and suspensions. After the fixes all came to rest. In two a part waited behind an older high priority that was unfunded, as designed. The script is not kept, since it takes those for faults.
- **600 seeds of offers with rotations, suspensions or a calendar,** from 64,500,000,000, before the fixes. None broke a rule of offers. The first 45 are now a test.
- **The core's checks of a used reference and a used trade id** now have a test each, which fails without its check.

## What is open

- Two of the 600 seeds failed on other trades, at `b9abfcad`. In 64,500,000,185 a trade met a silent node 5.2 s after the last fault, where 5 s are allowed. That is not explained.
  The other, 64,500,000,395, was [bug 1241](../bugs/1241-an-older-allegement-undid-an-extension.md), which is fixed.
- One side can end a matched trade by shortening its own deadline. That is the design, and the manual now says so.
- The 2 s before a part also pass while the calendar is closed, so a part may go at the opening. A timer set for the opening would be late after a new calendar. The manual now says what happens.
- A request to cancel can still cross the other side's lifting of its own, if the sequencer passes over its copy for the counterparty. This was read and not run. Nothing settles.
- By the code, a matched counterparty that keeps asking to cancel and lifting its request adds a change to the other party's history each time. Only its quota and the history's length bound that.

## Changed tests

`tests/readme.rs` is as strict as before. It runs one section more, keeps every assertion, and expects 30,845 EUR, which is the earlier 20,895 and the new trade's 9,950. `tests/seeds.rs` only gained tests and counts.
