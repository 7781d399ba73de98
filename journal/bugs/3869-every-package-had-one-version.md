# 3869: every format's package had one version

**Who found it.** An independent, model-run test of the operator's tools, as a lead.

**How it showed.** Each was 0.1.0, so a package manager could not tell an upgrade from a downgrade.

**The cause.** `scripts/package` left the format out.

**The fix.** The version is now of the form `0.1.0+format6`, which sorts after the earlier one.

**Which tests show it.** `checks/package/run` checks it. That was not run without the fix.

**What it cost.** The file's name changes with it.
