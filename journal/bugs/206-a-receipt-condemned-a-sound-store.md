# 206: a read of a receipt condemned a sound store

**How it showed.** In the window of [205](205-a-read-missed-a-commit.md), `GetReceipt` made a replica report `STORE_DAMAGED`, set its store aside and restore a backup.

**What caused it.** The old directory could not name the issuer of the commit's leg, and a commit that makes no receipt is taken for damage.

**How it was fixed.** By the fix of 205. The rows and the directory are now always of the same batch.

**Which test shows it.** The test of 205 also asks for the receipt, and got "a commit's rows do not make a receipt" without the fix. The script 206 held through 36 rounds.

**What it cost.** Nothing beyond 205.
