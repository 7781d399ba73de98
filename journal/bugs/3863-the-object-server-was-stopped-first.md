# 3863: the object server was stopped before the sequencers

**Who found it.** An independent, model-run test of the operator's tools, as a lead.

**How it showed.** `down` and `run` stopped it with the members. A member that is slow to stop could so leave the store's note more than 3 s behind the log, and the next start would need every participant. We saw the order, and did not stage that halt.

**The cause.** Both counted all but the sequencers as members.

**The fix.** One function gives both the order: members, sequencers, object servers.

**Which tests show it.** The script 3863 failed without the fix.

**What it cost.** A stop can take 45 s at worst, where it took 30 s.
