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

## A sequencer's key, and the smaller holes

These were found by reading.

| hole | fix | test |
| --- | --- | --- |
| Nothing could replace a sequencer's `node.key` | `govern rekey-sequencer` certifies a new key and replaces its pin, and nodes read the pins at each handshake with a replica | `a_replicas_stolen_key_opens_nothing_once_it_has_been_replaced` in `harbourline/tests/hostile/identity.rs` |
| One stranger could crowd out a sequencer's handshakes | The oldest handshake of the address that has most makes way, and finished ones no longer count | `a_flood_from_a_few_addresses_or_one_network_displaces_only_itself` in `sequencer/src/node/handshakes.rs` |
| A stream outlived the identity provider's withdrawal of its key | A token's claims share a flag with their key, which the next fetch of the keys sets | `an_open_stream_ends_when_its_key_is_withdrawn_and_not_before` in `harbourline/tests/api/identity_provider.rs` |

They cost one more command, one read of a small file for each handshake with a replica, and a pass over 2,048 places for each connection during a flood. A connection that a thief has open with a sequencer's old key lasts until that node restarts.

## The directory's key

**How it showed.** A retired seed and a copy of the log gave the names of later parties, because the directory had one key for the ledger's life.

**Fix.** The first change to the directory after a participant's rotation has a new key, which it seals for every participant's announced keys (`seal/src/directory_key.rs`). The key derives from a secret that only
governors have, so all of them draft the same bytes. That change also carries the key before it, so a newcomer opens all earlier changes. A rotation that gives up lost keys brings their heir the key in use.

**Tests.** `retired_keys_do_not_open_later_changes_to_the_directory` in `simulator/tests/governance.rs` failed before. The test after it has a node that lacked its keys through two new keys of the directory.

**Cost.** The format of the directory's changes is another. The log keeps one sealed key for each participant with each new key. A former governor keeps the secret, and with a copy of the log still reads later names.

## What stays open

| hole | how far it got | what shows it |
| --- | --- | --- |
| A flood of handshakes from about 2,048 addresses, or from the victim's own | The fix above. Before a handshake, its address is all that tells a member from a stranger | `so_does_a_flood_from_as_many_addresses_as_there_are_places` |
| One request of 4 MiB, with a good token, can take hundreds of MB to decode | Not built. It needs a count of the fields before they are decoded, in the codec that clients share | `one_request_takes_little_more_memory_than_its_own_size` in `harbourline/tests/api/exhaustion.rs` |
| No token can be revoked alone | Not attempted. It needs a list at each replica, which open streams must follow too | `a_stolen_token_can_be_revoked_alone` in `harbourline/tests/api/tokens.rs` |
| A stranger can keep an API's thread busy | Not attempted. The test shows only that nothing bounds a connection's bad tokens. Handshakes would need a bound too | `a_stranger_cannot_have_bad_tokens_checked_without_end` in `harbourline/tests/api/exhaustion.rs` |
| A member that writes to itself faster than the store accepts has others' trades refused, and no alarm names it | Not attempted. The leader would have to know whose bytes the backlog is. The test has a store that takes nothing | `a_member_that_writes_to_itself_faster_than_the_store_accepts_has_no_others_work_refused` in `sequencer/src/tests/quotas.rs` |
