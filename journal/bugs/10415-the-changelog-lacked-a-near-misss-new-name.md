# 10415: the changelog lacked a near miss's new name

**Who found it.** An independent, model-run test of the connectors.

**How it showed.** A near miss of dates was `settle_date` with a date, where it had been `settle_from` with an offset. A gateway of format 6 then gave no `DDAT`.

**The cause.** Format 7 names the field that the counterparty gave, and its changelog did not say so.

**The fix.** A row in the changelog.

**Which tests show it.** The script 10415.

**What it cost.** Nothing.
