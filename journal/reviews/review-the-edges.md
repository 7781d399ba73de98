# A second reading of the edges and the console

It covered bugs 951, 954, 956, 958, 959, 963 to 973 and 975 to 978.

## What held

- **JSON.** About 25 odd amounts, counts, kinds and rights went to a real node: numbers in strings, `1e400`, a kind of 2^32 + 1, a `null` leg, a lone surrogate. Each was read exactly or refused.
- **Older programs.** The Python client, its example and the command line of `72e20d23`, and gRPC stubs made from its definition, worked against new nodes. That command line reports `NOT_ISSUER` under the code `INVALID_REQUEST`.
- **The feed.** It was given about 30 sets of settings, and so was `psql`. A Unix socket and `sslrootcert=system` worked, and so did the default for another machine, for which `0.0.0.0` stood in.
- **The console**, in Chromium: amending one instrument of two, a total below what is used, one deal under two ids, 2^53 + 1, markup in a memo, and a revocation without a quorum.

## What broke

| bug | how it showed | fix |
| --- | --- | --- |
| 1100 | Python's `float(2**60)` committed as 1152921504606847000. Python writes the shortest digits that round to a float, and the node now reads those exactly. | The client refuses a float of 2^53 or more. |
| 1101 | The feed refused a server's or a client's certificate of X.509 version 1, which `openssl x509 -req` makes in OpenSSL 3.0. With TLS now the default, such a feed could only go back to the clear. | The handshake is checked against the bare public key. Verifying such a certificate would take a verifier of our own, so that is still refused, now with advice. |
| 1102 | `PGSSLMODE=verify-ca` switched off the check of the name under `--database-authority`. `PGSSLMODE=prefer` undid `requiressl=1`. An empty `sslmode=` hid `PGSSLMODE=verify-full`. The last two connected in the clear. | The option overrides the variable, `requiressl=1` is a floor, and an empty `sslmode` is refused. |
| 1103 | `contracts` still took 1,622 MiB for a million rows as JSON, and 1,534 MiB as text. | It prints each page as it comes, in 44 and 102 MiB. The JSON is unchanged, and the text has a table for each 10,000 rows. |
| 1104 | In the console, a second deal with the id and legs of one that had settled was said to be "to settle", and then showed as settled, although nothing had moved. | The review holds it back, unless this tab's own send is in doubt. |
| 1105 | The Python client could not read an `authority.pem` in UTF-16. By reading, its `reconciliation` also needed the two new lists, which a node that has yet to be upgraded lacks. | It decodes the file as it does a profile, and reads only the comparisons. |
| 1106 | `status` said "All is well" with an expired `authority.pem`, under which the Python client reaches no replica. | It warns once the longest-lived certificate of that file is in its last month. |

## The breaks of older programs

| break | verdict |
| --- | --- |
| `mandate grant --total-limit` without `--for` no longer renews a total | It stays. The first plan was to renew when no term changes, but then lowering a total and repeating that command, as after a lost answer, pays out as bug 963 did. Renewing only a total that is used up has the same hole, and would not help a daily job. The fault was that the command was silent, so it now names the mandates whose count it kept, and says to give `--for`. |
| `keepalives_retries` is refused | It stays. No document had it, `psql` refuses it too, and the error names it. libpq's word is `keepalives_count`. |
| `Profile::sealing_key` is an `Option` | It stays. The documents only ever load a profile, and a feed's machine no longer needs the secret. |
| `token` refuses a party that is not hosted yet | It stays. No document issues one that early, nothing tells it from a misspelling, and it works straight after `govern add-party`. |

## The tests that were changed

| test | verdict |
| --- | --- |
| `two_parties_on_one_node_do_not_see_or_act_for_each_other` | It is as strict: an exact error shows no more than an empty list did. |
| `a_settle_by_time_in_another_zone_is_not_taken_for_utc` | It is stricter by one refusal. |
| `error_codes` | It now passes over names that begin with `PG`. No code does, so nothing is lost. |
| The gateway's count of values | It is stricter, since it goes through the real reader and checks the reason. |
| Python's check against the schemas | It is as strict. The alias has the new class checked too. |
| The browser's `press` and `fill` | They are stricter: a click must arrive, and typing fires a user's events. `press` repeats only a click that did not arrive. It moves the pointer away first, so only `clicks.rs` and `exploring.rs` meet the guard. |
| The console's tests of bugs 702 and 283 | Every assertion stands. One waives the new warning, and the other avoids it with a second amount. |

## One chance failure

In one of ten runs of the test of bug 1101, at a load of about 270, the test's PostgreSQL did not answer within two minutes. Its log was not kept, so the cause is unproven.
The likely one is that a recovery syncs every file, which took 2.7 s on that machine, against 0.3 s with `-F`. The tests' server now has `-F`. That eases nothing, since only its process ever crashes.
