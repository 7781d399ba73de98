# Bug 987: the ledger waited for a member that had left

**How it showed.** Governance suspended a member and released the archive from it, and its node was switched off. The object store went away, and 5 s later every node died.
All came back with whole disks, and the leader waited for that member for ever. No command removes a member.

**What caused it.** Without a recent note in the store, a cold start needs every participant's nodes to vouch for the log. The list was of all who had ever been admitted.

**How it was fixed.** A member that is both suspended and released has left. Either alone is not enough: a suspended member still reads, and a released one still trades.
The search for siblings found two more counts of all members. One is the extra second that a hearing gives to those who have not connected, and the other is the majority that confirms the time after a long outage. Both now go by those who remain.
A member that has left can still *object* to a log, since its position is proof whoever shows it. If every participant has left, all count again, or an empty set would vouch for anything.

A separate `govern remove` was considered. It would need a new kind of change to the registry, and would do nothing that the two existing orders do not.

**Which test shows it.** `a_cold_start_waits_for_an_absent_member_unless_it_has_left`, in `sequencer/src/tests/quotas.rs`.

**What it cost.** Old disks from a time when a member had left do not wait for it, though it may have been restored since. Every other participant must still vouch.
