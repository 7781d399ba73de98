# 4498: a rival ousts a coordination before its call has answered

**Who found it.** It was left by the fix of [4203](4203-a-repeat-that-hung-up-let-a-rival-in.md), and a model-run test of such remainders showed it.

**How it shows.** Under format 5, a replica's link stalled for 2 s while its coordination was pending. A repeat hung up at the twin, a rival was taken there, and the trade never settled.

**The cause.** The repeat's barrier says that all calls are over, until the first call has answered it.

**This bug is open.** No further fix has been tried.

**Which test shows it.** Its script, which is expected to fail, and holds with `CONTROL=1`.
