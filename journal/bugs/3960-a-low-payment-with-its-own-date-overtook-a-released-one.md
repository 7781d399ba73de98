# 3960: a low payment with its own date overtook a released one

**Who found it.** An independent test of the fix of 3201.

**How it showed.** A normal payment waited for its payee's date, and a low one had the same date from its payer. The low one got the cash.

**The cause.** The vote let anything pass that was new or had just had a turn, although a turn knows nothing of released instructions. And one that was given less than half a second before its date was not yet matched then, so it had no place at all.

**The fix.** Each contender has a quarter of a second from when it could next settle: its date, its match, the end of a hold, an abort or the opening of its hours. Every later attempt respects that, however it came about. An index by that time keeps the vote from scanning a backlog. An instruction whose date is less than a second away is alleged at once.

**Which test shows it.** `a_released_payment_has_its_quarter_of_a_second_against_one_that_is_new_or_has_a_turn` and `a_payment_that_is_given_just_before_the_payees_date_keeps_its_priority`. Both failed without the fix.

**What it cost.** It needs format 6. Each contender has one more row, and each attempt one more read for each account that it pays from.
