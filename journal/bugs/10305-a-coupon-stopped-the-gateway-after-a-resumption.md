# 10305: a coupon stopped the gateway after a resumption

**Who found it.** Three independent, model-run tests: of custody, of the connectors and of access.

**How it showed.** A coupon with a rate below one had its record time in history that `resume-log` gave up. From its payment on, the holder's gateway reported nothing. With `--accept-gaps` it declared sound trades void, three times a second.
Any issuer could choose such a time.

**The cause.** There were two. `position_paid` read a balance exactly at `record_at`, as the statements did before [2414](2414-a-close-during-a-lost-log-wedged-the-gateway.md). And `pass_over` took any error of the reporting for one about the gateway's own place.

**The fix.** A record time in lost history is read with `Client::balances_at`. If the node refuses the read for any reason but the gateway's own token or version, the confirmation has the least position that earns the cash, as it had for pruned history.
`keep_reporting` returns the stream's own problem apart from all others, and `pass_over` takes only that type. Any other `OFFSET_ABANDONED` opens a new session, which compares the stored offset with the ledger's.

**Which test shows it.** `a_record_time_in_lost_history_stops_no_gateway`.

**What it cost.** A read barrier for each payment of such a coupon, and nothing for any other.
