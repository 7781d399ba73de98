# 963: lowering a mandate's total refilled it

**How it showed.** Of a total of 1,000, the grantee had taken 600. The grantor lowered it to 800 in the console, saw "0 of 800", and the grantee took 700 more.

**What caused it.** The ledger keeps the count only if a grant has the expiry of the mandate that it replaces. The form began empty, and always sent "1 hour from now".
The same emptiness had worse siblings: changing only the limit for each trade removed the total limit, and any amendment cut a 30-day mandate to an hour.
`mandate grant` had the fault too, through the default of `--for`. The Rust and Python clients have no default expiry, so they do not.

| option | verdict |
| --- | --- |
| The ledger keeps the count across expiries | An old log would replay to other outcomes, and programs that renew a daily total would stop working |
| An expiry of 0 in the API means "as on file" | It would be atomic, but a grant's terms are hashed into the tag that makes a change happen once, and only two callers need it |
| The form and the command read the mandate first | Chosen. No format and no call changes |

**How it was fixed.** The form holds only the user's edits, laid over the mandate on file. It asks before a new expiry or an empty total lets the grantee start again.
Just before sending it reads the mandate once more, as of the present, and refuses if that differs from what the form showed. Otherwise an amendment would bring back
what a colleague had just revoked. Without `--for` or `--expires-at`, the command keeps the expiry wherever one total replaces another, and says so when a given expiry refills one.

**What is left.** The read and the change are two calls, so a change that is sequenced in the milliseconds between them is overwritten.

**Which tests show it.** `tests/console/mandates.rs`, and `the_command_line_refills_a_total_only_if_it_is_given_a_new_expiry`.
