# Bugs 980 to 984: a lost site, and one more fault

**How they showed.** After the loss of a site, nothing committed if a survivor was paused (980), had its clock stepped (981), lost touch while the object store was away (982), or restarted (983).
With one of five dead, the others could not be patched in turn (984).

**What is fixed.** With [the quorum rule](../quorum-rule.md), all five hold for four and six replicas, and 984 holds for five. The tests are in `sequencer/src/tests/sites.rs`, and the simulator's seeds from 60,000,000,000 demand progress.

**What is open.** 980 to 983 still show with three and five, and each has a test that is expected to fail. Their survivors are a bare majority, so the one that may have forgotten could have committed with the lost site alone.
`govern add-sequencers` is the remedy.

[Marking the lost replicas out](../marking-replicas-out.md) cured them for a site whose processes had ended, though not for a silent one. It was taken back, since it [cost safety](1380-a-roster-outlived-its-release.md).

**A late first message can pass for a step of a clock.** That halted one of 300 new runs of `a_majority_goes_on_whenever_the_others_die`, with `FIRST_SURVIVAL=146171`. A replica of five restarted, and got a message that had waited a third of a second for its earlier run.
Its sender stayed cut off until two others had died, and its next message looked like a step. That is bug 981, and no rule can tell it from a real step. On real connections no message reaches a later run, but a first one can be as late.
