# Bug 1395: a call that waited for its partner outlived its token and its patience

**How it showed.** A second reading found it in the code, and two tests in `pairing.rs` then failed. It was not reproduced on a running cluster.

**What caused it.** A coordinator's instruction and its coordination wait for each other, so that they can share a notice. Admission control may defer one and not the other, since only the instruction needs the issuers, and only the coordination needs every side.
The deferred call checks its token as it waits, and gives up after 1.5 s unless it is patient. Its partner did neither. If the token was revoked meanwhile, the deferred call was refused, and that very refusal sent the partner on to the log.
A call that was not patient could also wait for 20 s behind one that was.

**The fix.** Each call checks its token when the wait ends. A coordination that may already have gone out does not, since its refusal would be untrue. Only calls that are equally patient are paired.
Parting the two as soon as either is deferred would have worked too, but the node would then send two notices just when it is overloaded.
