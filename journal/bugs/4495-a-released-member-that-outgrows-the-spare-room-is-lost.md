# 4495: a released member that outgrows the spare room is lost

**Who found it.** It was left by the fix of [4043](4043-a-released-member-was-lost-to-a-full-disk.md), and a model-run test of such remainders showed it.

**How it shows.** With 1 MB of spare room, a released member's disk was full for 45 s. It then waited with `BACKUP_DAMAGED`.

**The cause.** The sequencers bound their spare copies for released members, lest a hostile one fill them.

**This bug is open.** No further fix has been tried.

**Which test shows it.** Its script, which is expected to fail, and holds with `CONTROL=1`.
