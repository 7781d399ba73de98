# Bug 392: cancellations and changes of mandates were refused as a quota was raised

**How it showed.** For about 20 ms after governance had raised a quota that was used up, `CancelInstruction` and `SetMandates` failed with `OVERLOADED` on an idle ledger. That broke promises Q3 and Q4.

**What caused it.** The leader told a member to shed new work whenever that had waited for 250 ms, even for the member's own quota. The member ignored the order while it was over its quota, and so obeyed it as soon as it was not.

**How it was fixed.** The leader counts a wait only from when the work stopped waiting for its sender's quota (`sequencer/src/replica/leader.rs`). That holds for the order to shed, for the member's own pace and for the mark of overload.

**Which tests show it.** `work_that_has_waited_for_a_quota_is_no_overload_once_that_is_raised` in `sequencer/src/tests/quotas.rs`, and `checks/breaches/392-cancellation-refused-as-the-quota-is-raised.py`.

**What it cost.** Nothing.
