# 427: the archive's key cannot be replaced

**This is open.**

**How it showed.** SECURITY.md admitted it. `govern rekey-sequencer` replaces a robbed replica's `node.key`, and leaves the `archive.key` that lay beside it. With that key, whoever can write to the object store can alter
a record unnoticed, as anybody there could before bug 105 was fixed. Changing the store's credentials shuts out all but the store's own operator.

**What causes it.** Every record in the archive is authenticated under one key for the ledger's life.

**Why it is not fixed.** It was weighed and not attempted. The old key must cease to count, so every record that is kept has to be authenticated again from a copy that is trusted, by all replicas and across crashes.

**Which test shows it.** `a_robbed_replicas_key_to_the_archive_is_replaced_too` in `harbourline/tests/hostile/identity.rs` shows that the key stays.
