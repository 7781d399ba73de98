# Bug 390: under overload, instructions that were taken starved behind new ones

**How it showed.** The cash issuer's node was overloaded. Instructions that were funded, matched and coordinated with most of their 8 s left got no attempt at all, and failed with `OVERLOADED_UNTIL_DEADLINE`.
Others that were given seconds later were taken, tried and settled. That broke promise I29. Nothing moved wrongly.

**What caused it.** We had the coordinator's node print each attempt that it offered. Age gave an attempt a little more room at the door, but did not decide when it was offered. Those that were held back took turns, sixteen at a time,
so one could go unoffered for seconds, while a new one was offered at once. Whenever the issuer passed for silent they were parked, and came back in the order of their ids with their age forgotten.

**How it was fixed.** Attempts that are held back or have been parked stand in a line, by when they were filed (`participant/src/diary/line.rs`). Each period begins with the oldest. Once one is turned away, none that needs the same overloaded readers is offered in that period, new or old.

**Which tests show it.** `attempts_that_a_silence_or_a_pace_has_held_back_go_oldest_first` in `simulator/tests/overload.rs`, and `checks/breaches/390-taken-instructions-starve-behind-new-ones.py`.

**What it cost.** A node keeps up to 4,096 places in that line. It makes far fewer attempts only to have them turned away.
