# 12480: a full object server was reported as a lack of privileges

**Who found it.** An independent test saw it once. The second half was found by reading.

**The cause.** A tenant with no room got status 403, which the client library words as missing privileges. On a full disk every member's share is none. The archive has no share, and its `ENOSPC` became a bare `InternalError`.

**The fix.** Both get status 507, with `QUOTA_EXCEEDED` or `STORE_FULL`, and a sentence that says what is full.

**What it costs.** The library tries a request with that status three times, so a refused upload is sent twice more.

**Which tests show it.** `a_tenant_that_has_no_room_is_told_so_and_not_that_it_lacks_privileges`, and `a_full_disk_is_called_so`.
