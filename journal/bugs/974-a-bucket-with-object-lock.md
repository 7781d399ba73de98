# Bug 974: a bucket with Object Lock took no upload, and some servers no deletion

**How it showed.** A mock that follows Amazon's rule for Object Lock refused every upload, since none had a checksum, and the ledger never started. A server without bulk deletion would never have been pruned.

**What caused it.** Both are the library's defaults: no checksum, and a bulk call even for one object.

**How it was fixed.** Each upload to a bucket has a SHA-256 checksum, unless `AWS_CHECKSUM_ALGORITHM` names another. The signature needs that digest anyway, where `Content-MD5` would have been a second pass and a new dependency.
Objects are deleted with a plain `DELETE`. Nodes always deleted one at a time, so there are no more requests than before. Requests to our own object server have not changed.

**Which tests show it.** `an_upload_has_the_checksum_that_object_lock_demands` and `a_deletion_needs_no_bulk_call`, in `shell/src/objects.rs`. No real bucket has been tried.
