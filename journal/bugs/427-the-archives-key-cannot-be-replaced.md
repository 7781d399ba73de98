# 427: the archive's key could not be replaced

**How it showed.** SECURITY.md admitted it. `govern rekey-sequencer` replaces a robbed replica's `node.key`, and left the `archive.key` that lay beside it. With that key, whoever could write to the object store could alter
a record unnoticed, as anybody there could before bug 105 was fixed.

**What caused it.** Every record in the archive was authenticated under one key for the ledger's life.

**How it was fixed.** [`harbourline rekey-archive`](../../docs/operate/governance.md#the-archives-key) authenticates each record again, in its place, under a new key (`sequencer/src/archive/rekeying.rs`). It can be repeated after a crash.
Each record now has its key's number. A replica that has missed the new key, or a store that was put back from before it, would otherwise look like an archive that is all damaged, which the replicas give up. It is an error instead.
To change keys while the replicas run was the rival. That takes three rounds of restarts, and a rewrite that races with pruning.

**Which tests show it.** Five tests in `sequencer/src/tests/damage.rs`, from `under_a_new_key_the_archive_serves_all_that_it_had_and_outlasts_every_disk` on. `a_robbed_replicas_key_to_the_archive_is_replaced_too`
in `harbourline/tests/hostile/identity.rs` runs the command on real processes. As an expected failure it asked `govern rekey-sequencer` to change the file, but a governor has neither that key nor the store's credentials.

**What it cost.** Every sequencer is stopped while the archive is read and written once. A record's keyed hash has 192 bits, and had 256. Whoever can write to the store can stop the archive with one record of another number
until that is deleted, as it could with one of another version. What was forged before the replacement is taken over with the rest.

**A second reader** followed a crash at each step, and found [bug 746](746-a-leftover-file-kept-the-archives-key.md). By reading, no record that was moved or planted comes out authentic, and a replica that the command fails to notice only stores records that `--from` then takes over.
