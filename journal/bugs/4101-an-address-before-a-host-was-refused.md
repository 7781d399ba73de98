# 4101: an address before a host was refused

**Found by** a model-run reading of the fix of [3902](3902-an-address-before-a-currency-was-refused.md).

**How it showed.** `add-parties` refused a sound row whose address had the lines `Suite 5, Broadway` and `Boston, MA`, and came before its host.

**Cause.** The last line borrowed the row's own host, and so named something that exists.

**Fix.** Such a line counts as a row only if its name is spelt as a party's must be. A host within the quotes still counts by itself
([4100](4100-stray-quotes-gave-a-row-without-an-amount-the-next-one.md)).

**Test.** `an_address_before_a_host_is_told_from_two_rows_that_quotes_have_joined` in `crates/cluster/src/governance/additions.rs` failed without it.

**Cost.** None. The same address in lower case is still refused, since it may as well be two rows of which the first has a misspelt host.
