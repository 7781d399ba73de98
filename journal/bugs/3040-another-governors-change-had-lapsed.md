# 3040: another governor's change had lapsed when the log was resumed

**Who found it.** An independent, model-run test on real processes.

**How it showed.** A second governor suspended a party while the object store was away, and the sequencers' disks were lost. The first governor resumed the log with the other's copies, over 30 s later. Neither that change nor any after it came back, and the party paid its cash away.

**The cause.** A direct change is signed for 30 s, and its copy had that signature. Only its own signer could renew it.

**The fix.** The copy in `governance/changes/` is signed for good when it is written. What is sent still lapses, so a sequencer cannot keep a change whose command failed, and order it later.

**What was rejected.** The governor that resumes the log could sign the others' copies. But it cannot read who the governors were while the log is halted, so it would sign whatever it was handed.

**Which test shows it.** `another_governors_change_comes_back_after_the_signature_that_it_was_sent_with_has_lapsed`.

**What it cost.** A direct change takes two signatures. Whoever has the copy of a change that was never made, and a governor's certificate, can submit it until a conflicting change or `govern void-proposals`.
Copies from earlier builds still lapse, and so does a proposal, at the time that its signers chose.
