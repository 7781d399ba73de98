# The console is a client, and the demo's powers are in another process

Operations staff must see where a trade is and whom it is waiting for. The console shows counterparties' memos and can
move money, and it runs against nodes that have no CPU to spare.

**No door of its own** (`8c72ebd`). The pages are static files, and call the JSON API with the user's token. So there is no second
check of tokens to get wrong, and a node on which nobody has a console open does nothing for it. The price was three
small reads that the API lacked, which any client can now use: `GetAccess`, `ListUpdates` and `ListTradesInFlight`.
None writes or indexes anything. `ListUpdates` walks the links that each stored update already has to the one before.

We did not take the charts from `/metrics`. Those count every party of the node, which a party's user must not see, and
they have no history. Rate and wait come from the party's own updates instead. On the demo's `p001` (the tests'
profile, on a machine that others were loading heavily):

| | the node's CPU |
| --- | --- |
| 3 trades a second, overview closed | 12.5 and 11.5 ms a second |
| the same, overview open | 13.0 and 11.5 ms a second |
| replaying history as JSON, 52,813 updates | 46 µs an update |

By that last figure, a console on a party with 1,200 trades a second would take about 6% of a core from the node's API thread for as
long as it is open. We have not measured that at full size. We did open it on the main cash issuer for the last 25 s of `bench --scale 0.1`
with 100,000 contracts: it kept up with 260 to 400 trades a second in 5 MiB of script memory, and every guarantee held.

**Lag has a blind spot.** A node knows how far it is behind the last time that a leader named. One that is cut off has
heard of no later time, and so says 0. The page therefore also counts how long the offset has stood still, by the browser's
monotonic clock. It never compares the log's time with the browser's, which may be anything.

**A library, but no build.** The pages redraw twice a second and must keep the keyboard's focus, which takes a
DOM differ. Preact and htm are 16 KB together, work as plain modules, and make every value text. Trusted Types then
forbid any other way of making markup. One trap: htm drops white space that holds a line break, so reformatting a
template can join two words. When we ran a formatter over them, comparing the parsed templates found 14 places where white space had changed.

**The demo.** A participant's certificate is from the consortium's own authority, and a newcomer's first sight should not be
a browser's warning. So the demo serves the same files in plain HTTP on the loopback address, and forwards API calls with the party's own
token. A flag on the participant for "demo mode" would have been less code, but then every bank's node would hold a route
that kills processes. "Side by side" is [the old demo's reading of disks](what-the-demo-shows.md), for any trade. It can no
longer wait for every node, as one may be paused, so it reads each store's offset and says when a disk has not got that far.

## What the browser tests found

- The demo ended with `TIMED_OUT` before it had shown anything: ten tests were starting browsers and clusters at once, and one of
  its opening trades got no verdict in 2 s. The ledger was right, and the demo had always been this brittle. It keeps the
  default timeout, and now tries again under a new id, as any client should.
- We expected an instruction under the id of an earlier trade to be an `ID_CONFLICT`. With a settle-by time it was taken,
  because its trades are `t1~1` and so on, and the page drew one timeline out of the two: aborted, and then waiting to match. Trades and
  instructions now have pages of their own.

## What the review checks

| the review says | because | you can |
| --- | --- | --- |
| the deal may have been entered already | Another entry has the same id under another coordinator, or moves the same amounts between the same parties, whatever its memos. Each would settle by itself | cancel one, or confirm that it will not settle twice |
| only one side has instructed | A coordinator that is no side is told who has instructed, but not with whom | wait, or name the other sides |
| no side can be added later | No node knows whether a further side has yet to instruct | wait, name it, or confirm the list |
| so far you only receive, or only deliver | In a trade of three or more, you are told only of your legs with those who have instructed | wait, add the leg, or confirm that there is none |
| another side has instructed other terms | The two would not match, and the id would be used up | correct yours, or confirm that they differ |
| the id has settled already | The node would take it for a retry, and show the earlier trade as if it were this one | take a new id |
| a side has withdrawn | The id can never settle | take a new id |

An id is looked up in all that the node holds. Amounts are compared with up to 5,000 open instructions, the trades in flight and up to 1,000 of the latest outcomes.

The console asks before it gives a mandate a new expiry, which starts its total's count at zero, and before it removes a total limit. It refuses the amendment if it finds that somebody else has changed the mandate meanwhile.
