# 422: a listing's memory had no bound

**How it showed.** SECURITY.md admitted it. A listing of 9,000 empty objects with long names had 44 MB, and was counted for 32 MiB. A tenant may have millions of files, and could ask for sixteen listings at once.

**What caused it.** The object server answered in one page.

**How it was fixed.** A page holds what fits into those 32 MiB, and the client asks for the next, as it does of any S3 (`objects/src/listing.rs`).

**Which test shows it.** `a_listing_comes_in_pages_that_fit_the_memory_which_it_is_counted_for` in `objects/tests/tenants/requests.rs` failed without the fix.

**What it cost.** Each page reads the whole folder, so one of more than about 50,000 objects takes longer to list.

**A second reader** asked whether pages can mislead a recovery, and by reading found that they cannot. Each page begins after the last name of the one before, so an object that is there throughout is listed exactly once,
and the names on a page are always the least that follow. One that comes or goes meanwhile may be missed, as it could in one reading of a folder, and as in any S3. A page that fails makes the whole listing fail.
