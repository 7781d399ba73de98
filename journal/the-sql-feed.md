# The SQL feed

**The feed is an ordinary client that keeps no state of its own. Its offset is a row in the database, and every transaction is a compare-and-set of that row.**

## The problem

A node keeps a week of history, and a bank must keep ten years. Each bank would have written this program, and the mistakes are easy: a trade that is booked twice
after a crash, a report that sees half of an offset, and a receipt that is asked for after the node has pruned it.

## Options

Only the last of each group was built. The others were argued.

| exactly once | why, or why not |
| --- | --- |
| Keep the offset in a file, and ignore rows that are there already | Balances are sums, and cannot ignore a repeat. A database that is restored from a backup would silently lack rows |
| Take a lock, so that only one feed runs | The lock of a feed whose machine has vanished must time out, and then two can run after all |
| **Write the offset with the rows, if it is still the one that was read** | A crash, a second feed and a restored database become one case: ask the database again |

| balances | why, or why not |
| --- | --- |
| Ask the node after each batch | The cash issuer has a balance for every party, and a read at an old offset can fail |
| Add up the legs | That repeats the ledger's rules for issues, redemptions and lots |
| **Add up the contracts that each update created and consumed** | The node has done the work. Keeping those movements also gives any past balance, and makes undoing one statement |

| receipts | why, or why not |
| --- | --- |
| Put them on the stream | Every follower would pay for a signature that few want |
| **Ask for each, many at once** | It costs the node a call and a signature for each commit, and only where a feed runs |

Rows go in as one JSON array for each table, which PostgreSQL unpacks. `COPY` would be quicker, but needs code for every column, and the feed keeps up without it.

## What it costs

One run of `bench --participants 20 --contracts 100000 --rate 1300 --seconds 30`, with a feed of the cash issuer on the same busy machine, wrote 26,584 trades with their receipts.
Sampled every 2 s, it was between 5 and 423 ms behind. A trade took 2.9 KB of the database, indexes included. The feed was not an optimised build.

## Traps

- PostgreSQL refuses NUL in `text` and in `jsonb`, and any counterparty can put one in a memo, and so in a receipt. In a database that is not UTF8, most letters would do the same.
- The server's error details quote the row, so the feed never logs them.
- A client never reads from before the highest offset that it has seen. After the ledger has given up that offset, its requests for receipts could fail for ever. So the feed starts a new client after each interruption.

```sh
cargo test --workspace --test feed
```

## How each setting is taken

| `sslmode` | the connection |
| --- | --- |
| none given | is as under `require` to another machine, and as under `prefer` to a loopback address |
| `disable`, `allow`, `prefer` | may be in the clear |
| `require` | is encrypted. The server is verified only if there is a root certificate |
| `verify-ca`, `verify-full` | is encrypted, to a server that `sslrootcert` has certified. The second also checks its name |

A `host` that begins with `/` is the folder of a Unix socket, which is never encrypted. `sslrootcert=system` trusts the machine's own authorities, and implies `verify-full`.

**Use `verify-full` in production**, since otherwise whoever can redirect the traffic can pose as the database. `--database-authority FILE` is short for
`sslmode=verify-full sslrootcert=FILE`. Only a certificate of X.509 version 3, such as any with a `subjectAltName`, can be verified.

The feed honours each of libpq's settings, or stops with `BAD_DATABASE` and names it.

| settings | |
| --- | --- |
| `host`, `hostaddr`, `port`, `load_balance_hosts`, `dbname`, `user`, `password`, `passfile`, `channel_binding`, `options`, `application_name`, `fallback_application_name` | Honoured. A repeated `host`, `hostaddr` or `port` adds to its list. |
| `sslmode`, `requiressl`, `sslrootcert`, `sslcrl`, `sslcert`, `sslkey`, `sslsni`, `sslnegotiation`, `ssl_min_protocol_version`, `ssl_max_protocol_version` | Honoured, with TLS 1.2 and 1.3. |
| `connect_timeout`, `tcp_user_timeout`, `keepalives_idle`, `keepalives_interval`, `keepalives_count`, `keepalives` | Honoured. The first three default to 10 s. |
| `target_session_attrs`, `client_encoding`, `gssencmode`, `gssdelegation`, `sslcertmode`, `sslcompression` | Refused if they demand a standby, an encoding other than UTF8, GSSAPI, a request for a certificate, or compression. |
| any other, such as `service`, `sslpassword` and `require_auth` | Refused. |

`PGTZ`, `PGDATESTYLE` and `PGGEQO` are not read, since nothing that the feed writes depends on them.

If the database gives no answer for 10 s, it connects again,
beginning with the next of the hosts in its address, and waits twice as long each time until it has got further.

When the ledger gives commits up, a gap that reaches into those commits is taken out whole, and the feed goes on from its start.
After a fork it may take out commits that stand as well, and then writes them again.
