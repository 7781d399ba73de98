# Bug 331: an upload was given up after 30 s although it moved

**How it showed.** It was found by reading. In the test, a server that took 128 KiB a second never got the whole of a 4 MiB object.

**What caused it.** The HTTP client's timer for reading runs from the start of a request until its answer begins.

**How it was fixed.** Requests with a body of 8 KiB or more go by a client without that timer. The kernel ends the connection once the server has taken no byte for 30 s. The whole upload has 30 s, and a second more for each 8 KiB. This holds for segments of the archive too.

**Which tests show it.** `an_upload_that_keeps_moving_may_take_longer_than_a_server_may_be_silent`. This was seen to fail without the fix.

**What it cost.** A server that takes a whole upload and never answers is given up later: after about nine minutes for 4 MiB. A participant still raises its alarm after 10 s. Each node may keep one more connection to the bucket.
