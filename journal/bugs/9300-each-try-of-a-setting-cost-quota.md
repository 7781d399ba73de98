# 9300: each try of an account's setting cost quota

**Who found it.** Three combined seeds with custodians, in which a member's calls got `QUOTA_EXCEEDED` until long after the last fault. Given more time, each run ended well.

**The cause.** Each call of `SetAccount` drew a nonce, and its tag came from that. So the log took every try of one setting, and charged 512 bytes for it.
In the seed 79000000188, clients had retried their freezes through an outage of 25 s. Then 1,736 of them came in at once on the overdraft, which took 45 s to repay.
In 79000000017 the tries waited behind the quota, so more were made: one member sent 779 notices about accounts, which were over a third of its bytes. The simulator's clients retry several times a second, so real ones would lose less.

**The fix.** All tries first send one notice, whose nonce follows from the setting and its id. The log takes that once. Its refusal may be from before the call
began, and a twin that lags cannot tell. So a call then asks again under a nonce of its own, and a refusal takes two trips through the log.

**A wrong first form.** The node remembers few refusals, and the log remembers a tag for longer. So a try can be passed over and hear nothing. At first it
went on under its own nonce only after 2 s, which no impatient client waited for: 2 of 82 seeds failed. It now does so after 0.1 s of the log, unless its notice is still queued.

| option | why not |
| --- | --- |
| Do not count the time for which a quota binds | It would also excuse a node that wastes its quota, as this one did |
| Put the time into the shared tag | Each setting would be charged again every period, for as long as the queue lasts |
| Refuse settings over the quota | A freeze must pass, and freezes were the larger part |

Announcing and cancelling an event still send a notice for each try. They were a small part of these runs' bytes.

**Which tests show it.** `all_tries_of_a_setting_put_one_notice_into_the_log`, and the two after it for what sharing must not break.
