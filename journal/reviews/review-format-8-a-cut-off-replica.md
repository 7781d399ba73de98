# Review: the cut-off replica, reads under overload, and the libraries

An independent test read d2d185c1, bbf9fe0b, 195b0c89, e53c05d4, 562fd97e and de03b2d6, and tried them on real processes.

**Found.** Two bugs that the fixes caused: reads use up the log's room for holds (12752), and Python hangs up on its own download (12754).
Three that they left: `mandate grant --for` undoes a revocation (12750), `cancelOffer` in an exchange gets no id (12751), and clients go back
to a replica that lacks only the leader (12753).

**What held.**

- A ledger was upgraded from format 7 with an offer open. For 70 s either twin or both were cut off, or a twin or the leader was paused.
  Python, Java, the command line and raw calls made 2,359 payments. None that was refused committed, and the balance matched the committed ids.
  536 holds and releases by fresh clients met no `ID_CONFLICT`.
- At a member without a twin, a killed or paused leader, a paused follower and a pause of the node itself gave no `NOT_READY` or `UNAVAILABLE`.
- A site that was cut off from the leader's site alone cost one wait of 1.2 s.
- A gRPC deadline that passed while the node was paused gave `DEADLINE_EXCEEDED`.
- Format 7's Python library and six of its commands work with the new nodes.

**The changed tests.**

- `TwinsTest` has the same delays in a new type, and is as strict.
- `space.rs`, `test_retractions.py` and the outbox's tests only gained cases. `commands.rs` keeps its assertions.
- Rust's test of the rule became `choosing-a-replica.txt`. Five of its six assertions have a case there. The sixth, that a replica with no
  probes draws nobody, has only its like for one that does not answer.
- The new test in `space.rs` wraps each read in `eventually`, so it would pass if most were refused. No test bounds what the hurried barriers add to the log.

**Not tried.** Java on a narrow line, hedged streams, a token's quota against the probes, and a resumed log behind one address.
A calendar that is stale over the quota was argued from the code, and one attempt did not show it.
