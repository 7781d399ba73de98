# Bugs 959, 971, 973 and 975: how the feed reaches its database

**How it showed.** Under `PGSSLMODE=verify-full` the feed connected in the clear. `tokio-postgres` reads no variables, knows three of the six modes, and the feed turned TLS off unless it was given an authority.

| option | verdict |
| --- | --- |
| Link libpq | It has every setting by construction, but brings a C library and OpenSSL into a binary that needs neither. |
| Strip the TLS keywords, and give the rest to the library's parser | Stripping takes a parser anyway, and the library's result does not say which settings were given, so the variables could not fill the gaps. |
| **Parse into a map, from which each setting is taken by whoever honours it** | Chosen. Whatever is left is refused by name, so a keyword that nobody thought of cannot be passed over. |

**The default.** libpq's `prefer` lets anybody on the path turn encryption off. `verify-full` against the system's roots would stop every feed whose database has a private authority.
So the default is `require` for another machine, and `prefer` on loopback. It goes by the resolved address, and not by the name.

**Where rustls is stricter than libpq.** `openssl req -x509` makes a certificate that is marked as an authority's and has only a common name. rustls refuses each. The feed takes the first only if that very
certificate is among the roots, and the second only if there is no alternative name. Both lean on the order of webpki's checks (dates first, name last), so tests pin an expired certificate, and an unknown issuer under a wrong name.
A certificate of X.509 version 1 [serves to encrypt](../reviews/review-the-edges.md), but cannot be verified.

**971: it stayed on a standby.** Only a timeout moved it to the next host. `target_session_attrs=read-write` would cure that case alone. Now the feed itself goes through each address of each host, and takes the first at which its
opening transaction, which writes, commits. After any later failure it begins with the next host. It gives up only if every server refuses for good.

**973: it ended behind pgbouncer.** It kept its `search_path` in the session, and prepared named statements. Now each transaction begins with `SET LOCAL`, and statements are unnamed.
The test has pgbouncer reset the session after every transaction, so it does not depend on which session the feed is given.

**975: it ended with its token.** It now reads its profile again after any failure, and goes on if that has changed.
