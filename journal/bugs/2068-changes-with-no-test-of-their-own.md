# 2068: changes with no test of their own

**Who found it.** A reading of the journal's reviews.

| change | its test now | seen to fail without the change |
| --- | --- | --- |
| `77578dd3` bounds the level | Two in `flow_control/controller.rs` | Both, with the controller from before it |
| `67232eec` spares a registry's pieces | `a_replica_that_still_writes_format_4_spares_the_full_pieces_…` | No |
| 1512 keeps keys out of the package | `checks/package/run` packages a copy of the tree that has a user's files and a strict umask | Yes, with `monitoring` copied whole |
| The cut-off of 1452 | `a_funded_delivery_does_not_miss_the_cut_off_behind_an_overtaken_one` | No |
| The second half of the fix of 941 | `an_idle_thread_is_saturated_if_it_waits_for_a_processor_while_its_work_is_stuck`, which supplies the kernel's figure itself | No |

**What is not mended.** No test drives the participant's decider thread on purpose, or shows that a member's high level refuses calls without holding them, which `77578dd3` also added.
The restart rule's model still does not reach six replicas, or four with one retired.
