# 417: a stolen `api.key` or `node.key` held for ever

**How it showed.** After a member's keys had been rotated, a copy of its old `api.key` still passed for its API, and was sent a client's token. By reading, a thief with the `node.key` of both of a
member's replicas could also have a sequencer close the member's own connection.

**Cause.** A rotation replaced only the seed, and nothing that a client checks depended on the seed. A replica that made room among a member's sixteen connections asked whose certificate each had before it asked
which had shown the pass.

**Fix.** Each seed gives an authority and a server name for the API (`participant/src/node/certificates.rs`). The node chooses the certificate by the name that a caller asks for, and a profile
with `server_name` trusts only that. So no secret travels, the consortium's authority has no part, and no node restarts. A replica now closes the connections without the pass first.

**Tests.** `after_a_rotation_no_client_speaks_to_a_thief_of_the_old_api_key` in `harbourline/tests/api/impostors.rs` tries the Rust library, the command line, Python and curl.
`nor_do_they_with_the_certificates_of_both_replicas` is in `sequencer/src/replica/connections.rs`.

**Cost.** A profile has one more optional setting. A client is safe only once it has the renewed profile, and a browser is not covered.
