# 12701: the upgrade froze the mandates of a member that had joined after an old resumption

**Who found it.** An independent, model-run test of the fixes to restarts and upgrades.

**How it showed.** A member was admitted to a ledger that had been resumed under format 6. At the upgrade to format 8 its mandates stopped paying, though it had missed nothing.

**The cause.** The fix of [10503](10503-a-revoked-mandate-paid-after-a-resumption-and-an-upgrade.md) counted every abandoned history that the member had never closed. A later member closes none.

**The fix.** A history counts only if the member had a signing key by its end. Every node reads the registry from the founding, and has kept each new key by its offset since format 4, so this is a function of the log.
A member whose admission was lost and played again is a later one too. All that this log has of its consent was given after the loss.

**What it cost.** Where a history is unclosed, each check of consent reads the registry's eras up to the member's admission or that history's end. That is unmeasured. Other ledgers read nothing more.

**Which tests show it.** The script 12701, and `a_history_that_ended_before_a_members_admission_freezes_none_of_its_mandates`.
