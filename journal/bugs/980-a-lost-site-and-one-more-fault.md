# Bugs 980 to 984: a lost site, and one more fault

**How they showed.** After the loss of a site, nothing committed if a survivor was paused (980), had its clock stepped (981), lost touch while the object store was away (982), or restarted (983).
With one of five dead, the others could not be patched in turn (984).

**What is fixed.** With [the quorum rule](../quorum-rule.md), all five hold for four and six replicas, and 984 holds for five. The tests are in `sequencer/src/tests/sites.rs`, and the simulator's seeds from 60,000,000,000 demand progress.

**What is left.** 980 to 983 still show with three and five, which are now [only for tests](../odd-counts-only-for-tests.md). That is a stated limit, by [the proof](../what-no-rule-can-tell-apart.md#980-to-983-three-or-five-a-lost-site-and-one-more-fault). Their survivors are a bare majority, so the one that may have forgotten could have committed with the lost site alone.
`govern add-sequencers` is the remedy.

[Marking the lost replicas out](../marking-replicas-out.md) cured them for a site whose processes had ended, though not for a silent one. It was taken back, since it [cost safety](1380-a-roster-outlived-its-release.md).

**A late first message can pass for a step of a clock.** That halted one of 300 new runs of `a_majority_goes_on_whenever_the_others_die`, with `FIRST_SURVIVAL=146171`. A replica of five restarted, and got a message that had waited a third of a second for its earlier run.
Its sender stayed cut off until two others had died, and its next message looked like a step. That is bug 981, and no rule can tell it from a real step. On real connections no message reaches a later run, but a first one can be as late.

**A second reading,** by a model that had not written the argument. **It stands** for the four scripts, in each of which a participant's node is away. Call the survivors V and B, and the lost replica L.
L may be only cut off from B, so it can commit with V in any gap in which B does not hear V.

| bug | the history with the same inputs |
| --- | --- |
| 980, 982 | L and V commit during the pause, and V is put back to a snapshot from its beginning |
| 981 | The same, while B is suspended with both of its clocks. V's wall clock goes on, which looks like the step |
| 983 | L and V commit while V seems to be down, and V then starts on a copy of its disk. That is one old disk, which three promise to survive |

The store takes a note once a second, so it may have missed such a commit. Two halts go beyond the argument. A step of under 0.6 s is shorter than a machine is assumed to take to be put back.
And in 983 the word of every participant's nodes would be as good as it is [for four](3440-a-long-absent-sequencer-cannot-come-back-empty.md), but is not asked.

**The short step of 981 stays.** A reading proposed to ignore a step that is shorter than a machine takes to be put back. But a peer sees a step less its message's delay, and a step may be only the part of a rollback that the monotonic clock missed.
So a short one can belong to a long rollback, and to ignore it would weaken a guard of safety in order to end a wait that only the counts for tests have.
`three_replicas_go_on_without_a_lost_site_after_a_short_step_of_a_clock` is expected to fail. It would go with the odd counts.
