# Bug 1467: a newcomer applied a rotation of its keys without looking for their fate

**How it showed.** At `f1c3f329`, one twin's store lacked the fate of its new keys in the simulator's seed 9500000007. Had those keys been given up, the twins could have opened different envelopes.

**What caused it.** That twin had read some of the log before its admission, and then read the admission and a rotation in one batch. It looked for rotations by its keyring's roster, which is empty until the admission, so no change seemed to follow on.

**How it was fixed.** Until the admission, both the search and its confirmation go by the roster in the store. The other readers of the keyring's roster run only at members, and the mediator's is always whole.

**Which tests show it.** The seed is in `failed-seeds.txt`, and `a_newcomer_claims_its_new_keys_before_it_reads_on_wherever_its_batches_end` is in `simulator/tests/governance.rs`.

**Two other seeds of that day remain.** On an earlier build, 76000002344 and 76000002476 failed because a mandate was not listed after a disaster. In the second, its revocation lay among the lost offsets. The first also lost revocations, and was not traced further.
A node makes such a revocation again, as the manual promises, whereas the simulator's model forgets every lost change. So by reading the model is wrong. It has not been mended, and may fail other sound runs.
