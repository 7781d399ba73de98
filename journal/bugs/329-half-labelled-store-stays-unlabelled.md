# 329: an object server that failed while it labelled a new store never finished

**How it showed.** An operator created the bucket's folder empty, and the write of a label failed. From then on the server reported ready, and every node
refused it as a store without a label.

**The cause.** Labelling takes several steps, and the server began it only in a folder with nothing at all in it.

**The fix.** `objects/src/labelling.rs` also takes a folder for new if it holds just what those steps leave before their end. It tries until it
succeeds, is not ready meanwhile, and takes no put between the two labels. A folder with any other object is never labelled, and nor is one with two
empty parts, which may be mount points.

**The tests.** `labelling_that_was_cut_short_at_any_step_is_finished` failed under the old rule, and
`a_folder_with_any_other_object_or_two_empty_mount_points_is_never_labelled` guards the other side. `checks/breaches/329-half-labelled-store-stays-unlabelled.py` holds.

**The cost.** None.
