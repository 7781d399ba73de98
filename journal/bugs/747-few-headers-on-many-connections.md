# 747: a few unread headers on each of many connections outlived their token

**How it showed.** A second reader of [bug 429](429-unread-headers-outlived-their-token.md) found it by reading, and showed it in a test of the accounting, without a real flood. A thief leaves four refusals of a stolen token on each connection,
and then shows a token of its own. With four tokens that allow different things it has 4,096 connections, which hold all of the stolen token's `unsent_bytes`. Revoking that token freed none, so its successor got no large answer.

**What caused it.** Four such headers are allowed on any connection, since HTTP/2 keeps that many. A connection counts only for its last caller, so nothing bounded their sum.

**How it was fixed.** While more than half of a caller's budget is taken, its dead tokens may keep only as many headers in all as its own connections could. The connections that hold the rest are closed.

**Which test shows it.** `nor_do_a_few_on_each_of_many_connections` in `access/src/connection.rs` failed without the fix.

**What it cost.** One count for each caller in each sweep.
