# 426: a former governor reads later names

**This is open.**

**How it showed.** SECURITY.md admitted it. A governor that had been removed, and was given the log, read the name of a party that was added afterwards. No sequencer serves it that log.

**What causes it.** Each [key of the directory](417-stolen-tls-keys.md#the-directorys-key) derives from one secret, which every governor is given and which never changes.

**Why it is not fixed.** It was weighed and not attempted. All who sign a change must draft the same bytes, and the governors that stay share no secret that the removed one lacks.
So a proposal would have to carry a new one, sealed for each of them, which changes how proposals are made and checked.

**Which test shows it.** `a_former_governor_with_a_copy_of_the_log_reads_no_later_names` in `simulator/tests/council.rs`.
