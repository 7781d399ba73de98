# Bug 952: a changed deadline was accepted and ignored

**How it showed.** A bank repeated its instruction with a settle-by time three seconds ahead, and got no error. The trade settled after that time.

**What caused it.** A repeat was compared by its legs, its sides and its kind of time, but not by the time. That was what made `--settle-within 1h` safe to repeat.

**What was considered.**

| option | verdict |
| --- | --- |
| Amend the time | Allegements and sealed contributions carry it, and an extension races with the expiry at every other node |
| Send the span to the node, and store it | It tells a repeat from a change exactly, but adds a field to two notices and to a row that is never pruned |
| Refuse, and have clients take over whichever time stands | `--settle-within 3s` after `--settle-within 1h` would succeed, which is this bug again |
| Refuse with the time that stands and when it was given | Chosen. A client takes that time over only if it fits the span that it was asked for |

The code is `ID_CONFLICT`, because existing clients already know that it speaks for the log and not for one try. A span fits if it is at most 1 s shorter than the time that was left at filing, or 30 s longer. So an extension by less than 30 s passes for a repeat, and the command prints the time that stands. [1110](1110-a-short-extension-passed-for-a-repeat.md) narrowed that for short spans.

**A party that both instructs and coordinates** may have given two times, and its life keeps only the earlier. Comparing with that would refuse an honest retry of the other call. A new table has both while the instruction is open. For one that an earlier build filed, only an earlier time is refused.
The table was at first written only from format 5 on, and seed 170000770000 then had an extension ignored before the upgrade. The old build passes over the table, so it needs no gate.

**The rest of the kind.** A coordination without a settle-by time is held only in memory, so a repeat with an earlier expiry was taken while the first went on. The replica now refuses that (`node/coordinations.rs`). Its twin cannot know. A repeated `Submit` or change of mandates that is in the log gets its outcome, and its expiry has nothing left to govern.
Other grants under one `change_id` are a change of their own, and take effect. A cancellation has no terms.

**Which tests show it.** `a_repeat_with_another_time_is_refused_with_the_time_that_stands` and `a_side_that_also_coordinates_can_repeat_each_of_its_two_times` failed without the fix. The command line and the Python client have a test each, and simulated clients repeat every open instruction with another time.
