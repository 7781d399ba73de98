# Bug 328: a retirement was confirmed before it was saved

**How it showed.** The power failed just after `retire-sequencer` had succeeded, and the four replicas then waited for the retired one
(`checks/breaches/328-retirement-is-confirmed-before-it-is-saved.py`).

**What caused it.** A replica answered as soon as it had handed the order to its disk.

**How it was fixed.** It still stops hearing the retired replica at once, but says that it waits for its disk until the write is done. The command asks again.

**Which test shows it.** `a_retirement_that_has_been_confirmed_outlasts_a_loss_of_power`, in the sequencer's crate. It failed before the fix, and the script now holds.

**What it cost.** The command waits for a sync, and fails if one of the four cannot write. Governance's connection has a new reply.
