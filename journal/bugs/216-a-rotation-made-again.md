# 216: a rotation that was made again after `resume-log` aborted a sound trade

**How it showed.** A client had read a rotation that was then given up. The member was rotated again, and the client's next trade ended as `MALFORMED`.

**Cause.** A sealed trade named the roster by its edition, which is a counter, and both rotations had the same. So the node sent views under keys that the log did not announce.

**Fix.** A sealed trade also has eight bytes of the key for which each part was sealed. The node answers `STALE_REGISTRY` unless all are the announced ones, and the library then seals afresh.

**Test.** `a_rotation_that_was_given_up_and_made_again_costs_no_trade` in `harbourline/tests/recovery/lost_majority.rs`.

**Cost.** About ten bytes for each recipient between a client and its node, in the format of a sealed trade. Nothing more goes into the log.

**With the fix taken out.** The test fails when the keys are not compared.
