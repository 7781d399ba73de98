# Bug 925: an anchor whose catalog is missing at a start is not reported

**This bug is open.** It is what is left of [831](831-tidying-deleted-a-damaged-anchor.md).

**How it shows.** Something other than the node deletes the catalog of its anchor, while the archive is behind its later backups. A node that is running raises `BACKUP_DAMAGED`, but one that starts afterwards does not.
It keeps the parts, so the catalog can be put back. By reading, it deletes that catalog's vouchers, so after a rotation an operator has to vouch for it.

**What causes it.** A replica that starts knows its backups from a listing, which does not show what is missing.

**What was considered.** Each catalog records how far the anchor covered the log, and the node could raise the alarm if no listed backup covers just that much. But the record lags, and the anchor that it means may rightly have been deleted since, so that alarm would often be false.
The catalogs would have to name the anchor, and the node would have to wait until it knows where the archive ends. That has not been tried.

**Which test shows it.** `an_anchor_whose_catalog_is_missing_at_a_start_is_reported`, in `backup/tests/promises/keeping.rs`, is expected to fail.
