# 3422: a void hold from before the upgrade is confirmed and settles

**Who found it.** An independent, model-run test of the fixes to the gateway.

**How it showed.** As 2410, but a gateway of format 5 had said `VOID` before the upgrade.

**The cause.** Void answers were forgotten only at the moment of `VOID`.

**The fix.** An answer that is dated in lost history is not repeated, unless it is noted as overruled. Its request is carried out again. A release is
rejected instead, since format 5 did not note whether a hold had followed, so the bank must give it a new id.

**Which test shows it.** Only the bug's script, which needs a build of format 5. No test covers the rejected release.

Format 5 did not note holds either. Since 3632 the node tells of those, so such an instruction begins again on hold.
