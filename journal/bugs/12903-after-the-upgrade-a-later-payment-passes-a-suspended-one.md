# 12903: after the upgrade, a later payment passes one that was suspended

**It is open, and no fix has been tried.**

**Who found it.** An independent test of the second fixes of format 8. Format 7 has it too.

**How it shows.** A member is late for both the upgrade and a suspension's end, with 3,000 open instructions. The later of two normal payments takes the cash.

**The cause.** The walk for rows that format 7 had barred goes by deadlines, and only low payments give way to it.

**A likely remedy.** Have normal ones give way too, once 12902 is mended.

**Which test shows it.** Its script, which is expected to fail.
