# Bugs 980 to 984: a lost site, and one more fault

**How they showed.** After the loss of a site, nothing committed if a survivor was paused (980), had its clock stepped (981), lost touch while the object store was away (982), or restarted (983).
With one of five dead, the others could not be patched in turn (984).

**What is fixed.** With [the quorum rule](../quorum-rule.md), all five hold for four and six replicas, and 984 holds for five. The tests are in `sequencer/src/tests/sites.rs`, and the simulator's seeds from 60,000,000,000 demand progress.

**Three and five.** Their survivors are a bare majority, so the one that may have forgotten could have committed with the lost site alone. They now [mark out](../marking-replicas-out.md) replicas whose processes have ended, and 980 to 983 then hold.
The tests are in `sequencer/src/tests/marked_out.rs`, in place of four that were expected to fail, and the simulator's seeds from 60,500,000,000 demand progress.

**What is a limit.** They still halt if the site is only silent, or the survivor has lost its disk. That entry says why. `govern add-sequencers` is the remedy.
