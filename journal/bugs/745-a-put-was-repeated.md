# 745: a put that was repeated replaced a later object

**How it showed.** A second reader of [bug 430](430-a-repeated-deletion-raced-with-a-put.md) recorded a put on the path to the object server, and sent it again after the node had stored something else under that name. The old content came back.
By reading, two kinds of name are used again. A segment of a resumed log can have the name of one that was given up, so a stranger could destroy archived envelopes. And each leader's note in `archive/heads` replaces its last, so a stranger could roll that witness back.

**What caused it.** The fix of [bug 423](423-a-deletion-was-repeated.md) dated only deletions.

**How it was fixed.** A node signs the server's latest time into each put too, and the server replaces nothing that it has stored since. The refusal has the present time, so a node's own retry succeeds. A put now holds its name's lock alone.

**Which test shows it.** `a_put_that_is_repeated_replaces_no_later_object_of_that_name` in `objects/tests/tenants/answers.rs` failed without the fix.

**What it cost.** A put has one more header and a second signature, and the server looks at the name first. A put over what another process has just stored is made twice. Now and then a tenant's put waits for one of another name that shares its lock.
A repeated put can still bring back an object that was deleted.

**A second reader** looked for a lasting refusal or a lost put, and found none. Against a real server, these all succeeded: puts by new clients over another's object, 50 puts each by two clients of one name at once,
and puts over a file whose time was an hour behind, an hour ahead, or had just passed. By reading, a clock that is set back refuses nothing, but what was signed before can then be repeated until the clock has caught up.
