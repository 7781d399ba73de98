# 12902: the first lifting after the upgrade stops every low payment

**It is open, and no fix has been tried.**

**Who found it.** An independent test of the second fixes of format 8. `4aa0a143` caused it. That stays, since the five bugs that it mended took less to reach.

**How it shows.** With 40,000 open instructions from format 7, an idle account is opened. A funded low payment with 3 s to settle expires.

**The cause.** Any first lifting walks the whole book for rows that format 7 had barred, and all low payments give way meanwhile.

**A likely remedy.** End that state by a notice, once the rescan has made a lap.

**Which test shows it.** Its script, which is expected to fail.
