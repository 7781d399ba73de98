# 3441: others spoke for a wiped node whose backup knew more

**Who found it.** An independent test of the fixes to the ordering service. No release had it.

**How it showed.** The sequencers and a payer were put back to old disks, and the payee lost its own. Its backup had a later payment, yet the log went on, and the cash was paid again. Format 5 stays halted.

**The cause.** The fixes of [2358](2358-the-ledger-waited-for-a-wiped-twin.md) counted a node with an empty disk as heard once it had connected, if its twin or a recent reader had shown a position. It connects before it has looked at its backup, and those others may be as old as the sequencers' disks.

**The fix.** Both were taken back, so only a node's own position counts. Keeping the twin's word was considered, but the script paid twice with a twin too.

**Which tests show it.** `no_other_member_speaks_for_one_that_has_lost_every_disk` failed without the fix. `no_twin_speaks_for_one_that_has_lost_its_disk` was not run without it, but demands a halt where the test of 2358 saw a commit.

**What it cost.** The halt is back, as [3342](3342-a-restart-waits-for-a-wiped-node.md).
