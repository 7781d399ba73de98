# 406: a stranger filled a member's disk with trades that the member had rejected

**How it showed.** A member sent the cash issuer trades with long memos, and had no mandate from it. The issuer's node stopped with a full disk.

**What caused it.** Every abort was stored as an update with all of its legs and memos, for as long as the node's history.

**How it was fixed.** A node keeps 1 MiB a day of the legs of each member's [unsolicited trades](../../docs/concepts/protocol.md#unsolicited-trades), and shows the rest without legs (`participant/src/core/unsolicited.rs`).
It goes by its own vote. We kept an allowance because a bank that has forgotten a mandate needs to see which legs were tried.
An issuer is never asked for consent, so its node also counts a trade whose sender has never held the instrument.

**Which tests show it.** Both in `simulator/tests/hostile/unsolicited.rs`.

**What it cost.** One more table. Beyond the allowance, an abort's update has no legs.

**What is left.** The id and the outcome of each such trade are still kept, and so is all that a holder sends to its issuer. Only the sender's quota bounds those.

That was tried. A holder of 64 EUR sent twelve trades with 256 kB of memos each, and the issuer's node kept 3.1 MB in each of three cases: the holder was short, the receiver had not agreed, or the holder paid itself and the trades committed.
The holder's quota was charged at least twice that. The last case is why the allowance was not widened. A commit costs the holder no more than an abort, and its issuer must keep it whole for its history, its receipts and any node that
[lacks the legs](../../docs/concepts/protocol.md#legs-that-a-node-was-not-sent). It is also just what an honest member with long memos sends. So a rule for aborts would stop nobody, and a rule for commits would be a limit on a member's bytes, which is what its [quota](../../docs/operate/quotas.md) is.

**A second reader** found that no promise was weakened: [quotas.md](../../docs/operate/quotas.md#what-the-bound-amounts-to) and [promises.md](../../checks/promises/PROMISES.md) had already said that only its quota bounds what a member makes others keep.
An issuer must keep every commit's id and contracts for ever, so any rule can only slow a holder down, and one that spares the busiest honest member is the default quota. By reading, the quota is also all that bounds the aborted trades of two
who cannot commit: a former holder whose account is empty, and a grantee that spoils trades which its grantor approves. The first would have only to keep one unit, and the second can be revoked.

**With the fix taken out.** Both tests fail without the allowance.
