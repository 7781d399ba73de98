# 423: a deletion that was repeated took a later backup

**How it showed.** SECURITY.md admitted that whoever is on the path to the object server can repeat a request for a day. A part that is found damaged is deleted and stored again under the same name.
In a test, the recorded deletion then took the new object, which the node would have gone on promising until it next looked.

**What caused it.** S3 signs the client's time, and the server allows that to be a day off.

**How it was fixed.** Each [proof of an answer](416-forged-answers-of-the-object-server.md) has the server's time, and a node signs the latest into each deletion. The server refuses to delete what it has stored since.
That refusal has the present time, so a node's own retry succeeds. To remember signatures was the rival. It misses a request that is held back, and forgets at a restart.

**Which test shows it.** `a_deletion_that_is_repeated_or_held_back_takes_no_later_object_of_that_name` in `objects/tests/tenants/answers.rs` failed without the fix.

**What it cost.** The proof has one more field, a deletion one more header and a second signature, and the server looks at each object first. The check is as fine as the times of the server's files, and
misses what is stored while its clock is behind where it once stood. A repeated put can still bring back an object that was deleted, which is no more than a store that fails to delete does.

**A second reader** got round it by [racing with the put](430-a-repeated-deletion-raced-with-a-put.md), and a third by [repeating a put](745-a-put-was-repeated.md).
