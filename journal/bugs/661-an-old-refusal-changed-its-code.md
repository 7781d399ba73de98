# Bug 661: the code of an old refusal changed after 64 further overloads

**How it showed.** It was found by reading the fix of [bug 209](209-expiry-said-under-overload.md), and reproduced on the cores. `GetTrade` had said `REFUSED` with `OVERLOADED_UNTIL_DEADLINE`, and later said `REFUSED` with `EXPIRED`. Nothing moved.

**What caused it.** A refusal is not recorded, so its code is worked out afresh from the overloads that the node remembers. It remembered the last 64 of each kind, and since 209 every hiccup is one.

**How it was fixed.** Those that decide a refusal's code, which are the node's own and the whole ledger's, now move to a table that is never pruned (`participant/src/overload.rs`). An instruction's end is recorded, so the others may still go.

**Which test shows it.** `the_code_of_a_refusal_stays_the_same_however_many_overloads_follow`, in `simulator/tests/overload.rs`.

**What it cost.** The store's format changed, so the format version is now 4 and clusters must be made anew. Each such overload leaves a row of about 40 bytes for ever.

**A second reader** read the change, and found no way for a row to shrink so far that the table is not asked, nor for two replicas to differ.
