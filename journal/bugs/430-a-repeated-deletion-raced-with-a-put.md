# 430: a repeated deletion raced with a put

**How it showed.** A second reader of [bug 423](423-a-deletion-was-repeated.md) repeated one recorded deletion without a pause, while a node stored an object of that name. The object was gone just after its put had succeeded.

**What caused it.** The server looked at the object's age, and then deleted it, in two steps. A put could fall between them.

**How it was fixed.** A deletion holds a lock on the name through both steps, and a put holds it too. Each tenant has 256 such locks of its own.

**Which test shows it.** `nor_does_a_deletion_that_races_with_the_put` in `objects/tests/tenants/answers.rs` failed without the fix.

**What it cost.** Now and then a tenant's deletion waits for a put of another name that shares its lock, or the reverse.

**A second reader** found no two names for one file, by which to get round the lock. But a put could be repeated as a deletion once could, which is [bug 745](745-a-put-was-repeated.md).
