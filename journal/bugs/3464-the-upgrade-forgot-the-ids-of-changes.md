# 3464. The upgrade forgot the ids of changes

**Found** by an independent, model-run test of changes and clients.

**How it showed.** A request to cancel was made and withdrawn. After `govern upgrade`, a late copy of it took effect again.

**The cause.** Until format 6 an id is remembered among the read barriers. From then on it was looked for only in a new table, which began empty.

**The fix.** The upgrade copies the barriers' nonces into that table. Going on looking among the barriers would have counted notices that had no effect (argued).

**Which tests show it.** `an_id_outlasts_the_upgrade` in `simulator/tests/late_changes.rs`.

**What it cost.** At most 256 rows, once.
