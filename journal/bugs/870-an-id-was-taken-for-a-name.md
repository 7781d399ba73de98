# 870: a member's id was taken for another member's name

**How it showed.** It was found by reading the command line's code, and then on real processes. In a consortium whose participants are called `member-1` and `member-2`, the first has the id `member-2`.
The runbook says to give `govern release-archive` the id from the alarm, and the command took that for the name of the other member, whose node may then never serve again. `waive-legs`, `suspend --member` and `set-quota` read it in the same way.

**What caused it.** Those commands take a name or an id, and a name came first without a word.

**How it was fixed.** A word that is one participant's name and another's id is refused. `name:` or `id:` before it says which is meant (`name_of` in `cluster/src/governance.rs`).

**Which test shows it.** `an_id_from_an_alarm_is_not_taken_for_another_members_name` in `harbourline/tests/governance/main.rs` failed without the fix.

**What it cost.** A consortium with such names must give the prefix.

**A second reader** followed each command that takes a member, with and without a prefix, by reading, and found none that picks the wrong one.
