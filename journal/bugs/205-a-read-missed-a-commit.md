# 205: an issuer's read at a reported offset missed a commit before it

**How it showed.** A replica read a new instrument and the first commit in it in one batch. `GetBalances` for the issuer then reported that offset, and left the instrument out.

**What caused it.** The core published the batch's rows, and the shell published the directory a little later. A call in between had the new rows and the old directory.

**How it was fixed.** `State` holds the context beside the rows, a batch changes both under one lock, and `State::view` gives both under that lock. The shell has no copy of its own any more, and the simulator's nodes ask in the same way.

**Which test shows it.** `a_call_that_sees_the_first_commit_in_an_instrument_sees_the_instrument` in `simulator/tests/governance.rs` takes one view just before the batch, and one at the moment when the core has applied it and
the shell has done nothing. With the directory published after that moment, it showed no balance. The script 205 held through 49 rounds.

**What it cost.** No format changes. A call takes one read lock, as it did before. The cost was not measured.
