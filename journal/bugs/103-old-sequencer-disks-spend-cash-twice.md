# Bug 103: old disks went on when no witness answered

**How it showed.** The sequencers, a payer and the issuer came back on old disks while the object store was away and the payee was paused. After 2 s the log went on,
and a confirmed payment was made again to somebody else (`checks/breaches/103-old-sequencer-disks-spend-cash-twice.py`).

**What caused it.** The leader's wait for witnesses was bounded, and silence counted as consent. [That was a choice](../old-disks.md), and it bought availability with safety.

**How it was fixed.** After a majority has started, nothing is ordered or served until [a witness has vouched](../../docs/operate/recovery.md#who-vouches-for-a-log) for the log: the object store, if its notes reach to within 3 s of
the log's end, or every node of every participant, or governance with `resume-log`. `models::witnesses` says what can still go unnoticed, and shows that neither one member nor a stale note is enough.

**Which tests show it.** In the sequencer's crate, `old_disks_order_nothing_while_the_object_store_is_away_and_a_member_is_silent`, `a_twin_that_was_rolled_back_does_not_speak_for_one_that_is_silent`,
`an_object_store_that_was_away_when_the_disks_were_copied_cannot_vouch_for_them` and `governance_can_have_a_log_go_on_for_which_no_witness_can_vouch`. All four failed before the fix, and the script now holds.

Two tests demanded the bug. `a_log_that_went_on_while_the_object_store_was_away_halts_when_it_is_back` now rolls every member back too, so that it still shows the late halt, and
it also checks which branch is kept. The simulator's runs in which every witness is away at first now forbid any new entry, where they used to allow it.

**What it cost.** Availability. If most sequencers restart while the object store is away and any participant's node is away too, the ledger stays halted until one of them is back. Governance could end that halt too, until [bug 166](166-a-history-comes-back-while-the-store-is-away.md).
The same holds if the store is back, but was away for the log's last 3 s.
