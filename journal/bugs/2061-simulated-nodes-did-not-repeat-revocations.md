# 2061: simulated nodes repeated lost revocations only beside offers

**Who found it.** A reading of [1526](1526-the-model-forgot-lost-revocations.md).

**The fix.** In every combined run, nodes repeat what a lost history took back, with or without offers. In a third of them one member has lost its copies, and the model demands that all of its mandates are gone.
A node may withdraw all consent only for that reason, or once a twin has been away for 20 s.

These runs also list each twin's certificate. No earlier run did, so no simulated node knew that it had a twin, and none ever waited for a twin's account or logged a held coordination.

**Which test shows it.** `every_guarantee_holds_with_any_features_under_any_faults_and_with_tiny_bounds` fails unless some run withdraws all consent.

**What is left.** The older kinds of disaster without offers still leave this step out, in the shell and in the model, so that their seeds keep their runs.
