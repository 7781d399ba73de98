# 401: one request with no credentials killed the object server

**How it showed.** A request with `X-Amz-Date=2027-101T000000Z` in its query ended the process, and so did a tenant's put with the header
`x-amz-meta-a: =?=`. Whoever repeated either kept the archive and all backups down, which in the end stops the ledger.

**The cause.** The S3 library parses all of S3, before and after it checks a signature. It subtracts from each byte of a date before it looks
whether that is a digit, and it slices a header out of range. Our release profile checked overflow in every dependency, and a panic ends a node.

**The fix.** `objects/src/screen.rs` stands in front of the library. It lets through only a get, a put, a listing and a deletion, with the three
query parameters and nine headers that a node sends, each in the form that a node gives it. Other headers are removed, and all else is refused with 400.
Release builds also no longer check overflow in dependencies, which is how their authors build and test them. Our own crates, which do all
arithmetic on money, and the Raft library still check it.

**The tests.** `the_requests_that_once_ended_the_server_are_refused` sends both requests.
`no_mutation_of_a_request_goes_unanswered_before_or_after_its_signing` sends about 3,000 mutations of the five calls, as a stranger and as a tenant.
Both failed with the screen taken out, the second by finding the date's overflow itself. `checks/breaches/401-stranger-crashes-the-object-server.py` holds.

**The cost.** An ordinary S3 tool that sends presigned addresses, forms, chunked uploads or metadata is refused. The server never offered those.
