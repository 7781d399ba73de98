# 12651: a suspended payment kept its cash while another account opened

**Who found it.** An independent test of the fixes to ranks and bars. It came from 1b25d008, and format 7 passes its script.

**How it showed.** A bank opened a client account on which 40,000 instructions waited. A funded payment from its own account expired meanwhile, behind a high one to a party that was suspended throughout.

**The cause.** The sums of what stopped instructions need were over all bars, and counted while any list was being woken.

**The fix.** There is a sum for each account, bar and rank. A row for the account says which it has, and a row for the bar says whether it is being woken. Only those count. A lifting still writes nothing for any account, which is why [the design](../a-lifted-bar-wakes-its-own-list.md) had turned sums by bar down.

**What it costs.** Two tables of format 8, and one or two more rows written for each matched instruction that is stopped. While a list is being woken, a vote reads a row for each bar that stops the account's instructions. Neither was measured. An instruction under two bars counts while the list of either is being woken, and twice while both are.

**Which tests show it.** `what_is_still_stopped_keeps_nothing_while_another_list_is_woken`, which replaces a test that let a second pass and so accepted this bug, and script 12651.
