# Bug 970: with an expired API certificate, all was well

A replica whose certificate had expired served no client, and `status` said "All is well". The Python client stopped at that replica, and did not try its twin.

Two things run out on a known date: a certificate from the bank's own authority, and a token. Those that `init` puts in the profiles all end on one day, a year later.

**Certificates.** A participant raises `CERTIFICATE_EXPIRING` from 30 days before the first certificate of its chain expires. It does not know the root that its clients trust, so that is not watched.
The Python client gives `INVALID_PROFILE` only once every replica's certificate has failed.

**Tokens.** The first plan was an alarm at the node, which sees every token in use. But it cannot tell a token that is about to be renewed from one that has been forgotten, and any caller could raise it.
So the holder is warned: by `status` for the profiles in its folder, by each command, and by the feed. A token of 24 hours would always be within 30 days of its end, so tokens now carry `iat`,
and the warning covers the last tenth of a life at most. The libraries do not warn.
