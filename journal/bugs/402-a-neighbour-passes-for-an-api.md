# 402: a member on the same host passed for another's API

**How it showed.** While one member's node was down, a neighbour listened on its port with the neighbour's own certificate. The member's client accepted that and
sent its token, with which the neighbour later paid itself all that the member had.

**Cause.** An API's certificate named only a host, and all members' certificates come from one authority.

**Fix.** The certificate keeps its host, and also names its member (`api/src/server_name.rs`). A profile names its `participant`, and the Rust library, the command line, the feed, the
Python client and the demo's console check that name in the handshake. `harbourline env` gives curl what it needs to do the same, and the documents use that form.
No setting turns the check off. A client that is given no participant checks a name made from its party, which only a participant that hosts a party of its own name has.
So a member that is merely called like somebody else's party does not pass. A client with two endpoints moves on from an impostor to the other.

**Tests.** `no_client_speaks_to_a_neighbour_that_has_taken_its_nodes_port` and `a_profile_without_a_participant_trusts_only_the_namesake_that_hosts_its_party` in
`harbourline/tests/api/impostors.rs`, `a_feed_does_not_take_another_members_api_for_its_own`, and Python's `test_a_token_is_not_sent_to_another_members_api`.

**Cost.** Certificates from before the fix lack the name, so our clients refuse them. A Python caller that uses no profile must give `participant` unless the party's host has the party's name,
and two of the Python tests now do. A handshake tells a stranger the member's name. A browser, or an outside client that checks only the host, is as exposed as before.

**With the fix taken out.** The two tests in `impostors.rs` fail when the library checks only the host.
