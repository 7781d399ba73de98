# Bug 301: a new leader never ended its check

**How it showed.** With every replica up, all waited for ever for "the leader to check its log against the members and the object store".
Five of 100,000 seeds of the simulator met it, and so does `checks/breaches/301-new-leader-never-ends-its-check.py`.

**What caused it.** An answer about the head names an index that the leader has synced, and that may never be committed. A replica kept such an answer
after the leader had gone, and took later answers only after it. When that replica was elected, it added nothing to the log until its check had ended,
and the check waited behind an index that the log would reach only by growing.

**How it was fixed.** Each answer carries its term. One that has not been reached when the term ends is forgotten, and the question is asked again.

**Which tests show it.** The storm `a_new_leader_ends_its_audit` failed before the fix. `a_question_is_asked_again_if_its_answer_was_never_committed`
checks the rule itself, and so does not depend on a seed. The five seeds are in `failed-seeds.txt`.

**What it cost.** At most one more question after an election.
