# Bug 975: a renewed key of the object store was not read

**How it showed.** The key was renewed in the file that `credentials` names, and the old one was withdrawn. Backups and archiving then failed until each node was restarted.

**What caused it.** The file was read once, as the store was opened.

**How it was fixed.** A request looks at the file if none has for a second (`shell/src/objects/key_file.rs`). It compares a hash of the bytes, so a wrapped key goes to the hardware only when it has changed. A file that cannot be used leaves the last key in place, with a warning.

Reading it again only after a refusal was the other option. Every renewal would then have failed one request, and so withdrawn a member's promise.

**What is left.** Our own object server reads its tenants' keys as it starts, so it needs a restart to accept a new one.

**Which test shows it.** `a_renewed_key_is_used_without_a_restart`, in `shell/src/objects.rs`.
