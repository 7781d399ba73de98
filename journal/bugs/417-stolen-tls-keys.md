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

They cost one more command, one read of a small file for each handshake with a replica, and a pass over 2,048 places for each connection during a flood. A connection that a thief had open with the old key lasted until that node restarted, which was [bug 740](740-a-thiefs-connection-outlasted-the-key.md).

## The directory's key

**How it showed.** A retired seed and a copy of the log gave the names of later parties, because the directory had one key for the ledger's life.

**Fix.** The first change to the directory after a participant's rotation has a new key, which it seals for every participant's announced keys (`seal/src/directory_key.rs`). The key derives from a secret that only
governors have, so all of them draft the same bytes. That change also carries the key before it, so a newcomer opens all earlier changes. A rotation that gives up lost keys brings their heir the key in use.

**Tests.** `retired_keys_do_not_open_later_changes_to_the_directory` in `simulator/tests/governance.rs` failed before. The test after it has a node that lacked its keys through two new keys of the directory.

**Cost.** The format of the directory's changes is another. The log keeps one sealed key for each participant with each new key. A former governor kept the secret, which was [bug 426](426-a-former-governor-reads-later-names.md).

## A flood of handshakes

**How it showed.** A flood from as many addresses as a sequencer has places, or from a member's own, ended that member's handshake, because an address was all that told them apart.

**Fix.** A node's first message now has a *knock*: its certificate and a signature by its key, among the protocols that it offers (`shell/src/knock.rs`). A replica moves a caller with a good knock to a second
set of places, shared out by certificate. To remember the addresses of members was the rival. It fails after a restart, and behind a shared address.

**Tests.** `so_does_a_flood_from_as_many_addresses_as_there_are_places_or_from_the_members_own` in `sequencer/src/node/handshakes.rs` floods during a real handshake, and failed without the second set.
`a_knock_takes_a_certificate_of_the_authority_and_its_key` is in `shell/src/tls.rs`.

**Cost.** Each handshake has two more signatures to check. At first the certificate travelled in the clear, which was [bug 742](742-a-first-message-named-its-node.md). A connection is a stranger's until its first message has been read.

## One request took hundreds of MB to decode

**Cause.** An empty leg takes two bytes to send and over a hundred to hold, and lists were counted only once they had been decoded.

**Fix.** The codec cuts legs and sides to one more than their limits while it decodes, so the call is refused as before, and on an exchange alone (`api/src/codec.rs`). Changes of mandates, and bodies in JSON, are counted first.

**Tests.** `one_request_takes_little_more_memory_than_its_own_size` and `so_does_one_request_in_json` in `harbourline/tests/api/exhaustion.rs` failed without it.

**Cost.** A list of more than 128 sides is refused even if it only repeats itself.

## No token could be revoked alone

**Fix.** `harbourline token --revoke` adds a hash of the token's signed part to `keys/revoked-tokens`, which the node reads twice a second. A token's claims refer to that list, so open streams follow it.
Each token now has a random `jti`. Its connections are closed too. A first version left them open, where a thief's idle exchanges went on using the quota that its successor shares.

**Test.** `a_stolen_token_can_be_revoked_alone` in `harbourline/tests/api/tokens.rs` failed with a node that did not read the list, and with that first version.

**Cost.** The list is each replica's own, so the command must be run on both machines.

## A stranger keeps the thread busy

**Cause.** Only the files and the memory of connections without a token were bounded, and not their handshakes, frames or requests.

**Fix.** At the API's port and the health port, each of those has an estimated cost, which goes into a leaky bucket for its address (`shell/src/pacing.rs`). The addresses share a quarter of the thread, and a connection whose
bucket is full is neither read nor written until its turn. A good token takes its connection's costs out again. To refuse tokens unchecked was the rival. It bounds neither handshakes nor frames, and would hide from a client that its token has expired.

**Tests.** `a_stranger_cannot_have_bad_tokens_checked_without_end` in `harbourline/tests/api/exhaustion.rs` failed without it. The tests in `pacing.rs` have floods from many addresses.

**Cost.** A client that shares an address with a flood waits for its new connections, or has them closed. A flood from hundreds of addresses delays everybody's new connections.

## A member that writes to itself

That is [bug 470](470-one-member-fills-the-backlog.md).

## A second reading

A second reader got round the closing of a revoked token's connections, which is [bug 420](420-a-dead-token-kept-its-calls.md). Reading the knock, the bounded decoder, the pacing and the directory's new keys found no way round them.
For the directory that covered two rotations in a row, lost keys, a newcomer and a resumed log.

The changed tests were judged too. Those of the directory, of decoding and of revocation ask all that they did, and more. The test of bad tokens had asked that half of 500 go unchecked, which presumed the rival design.
It now bounds their rate, and has a good caller connect meanwhile. The test of bug 488 keeps its limit, and now stops once the node has taken nothing for 3 s.
