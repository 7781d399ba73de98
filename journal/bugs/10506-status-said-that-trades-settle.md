# 10506: `status` said that trades settle while all were refused

**Who found it.** An independent test of the operator's tools.

**How it showed.** A member that was down had filled `retention.archive_bytes`. Every payment got `OVERLOADED`, and `status` said `degraded`, and exited with 1.

**The cause.** The leader's readiness asked about the backlog, and admission about the backlog and the budget.

**The fix.** Both ask `Archiving::restraint`, as does skipping ([10101](10101-the-budget-turned-an-outage-into-a-halt.md)). The leader then waits for "room in the archive", and `status` exits with 3. Followers stay ready, since their view of the budget refuses nothing.

**What it costs.** Nothing that was found.

**Which tests show it.** Its script, and `new_work_is_refused_after_an_alarm_and_before_the_budget_is_used_up_until_a_backup_makes_room`, which now also reads the leader's health.
