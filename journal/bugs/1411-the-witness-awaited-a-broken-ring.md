# Bug 1411: the witness waited for a ring of which one trade was never instructed

**How it showed.** Seed 74000000178 waited for ever for `t22`, an unfunded payment in a ring of two.

**What caused it.** The witness was wrong. Both parties gave the other trade, `t21`, brief deadlines, which passed while the log stood still. Both were rightly told `REFUSED`, and nothing was filed.
The witness took a ring to be ready if every status that nodes showed of it was pending, which is also true of a trade with no status at all.

**How it was fixed.** A ring is excused if one of its trades has passed its earliest deadline, and some party's nodes also show nothing of that trade. An expiry that a node shows was always an excuse.
A ring whose instruction is missing while its deadline stands still fails the run, which it would not if the witness merely asked that every party be shown to have instructed.

**Which test shows it.** That seed failed without the change and passed with it, in one build.

**New seeds.** With this fix and that of bug 1410, 999 of 1,000 passed: 200 from each of 74000001000 and 75000001000, and 300 from each of 74000002000 and 75000002000.
Seed 74000002137 met a silent node after a late election and four changes of keys, much as in [bug 1420](1420-a-pause-on-top-of-a-long-silence.md), whose fix that build lacked. It passes in a later build that has it, which does not prove the cause.
