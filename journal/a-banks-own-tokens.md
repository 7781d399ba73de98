# A bank's own tokens

**A participant takes JWTs from its bank's identity provider (`ba3dc57`). One task fetches the keys, at least two seconds apart, and only a call
with an unknown key ever waits for it.**

## The problem

[The node's own tokens](tokens-that-name-many-parties.md) use a shared secret, which no bank will hand to its identity provider. A provider
publishes keys, changes them without notice, and is sometimes down. And anybody who reaches the port can name a key that does not exist.

## Choices

None of these is a matter of speed, so we argued them and did not build the losers.

| question | answer | rather than |
| --- | --- | --- |
| a token names an unknown key | it waits for a fetch that *began* after it arrived. At most 256 calls wait | refusing until the next refresh, which fails every call for minutes after a rotation; or a fetch for each call, which lets a stranger flood the provider |
| that fetch fails | `NOT_READY`, which clients retry | `UNAUTHENTICATED`, on which they give up a good token |
| the provider stays down | known keys hold for a day, under an alarm | stopping settlement with it; or trusting for ever, so that whoever can cut the link keeps a stolen key alive |
| which check a token meets | HS256 goes to the node's key, and all else to the provider's, whose algorithms may not include HS256 | one list of keys, in which a public key could be taken for a secret |
| `"all"` in a provider's claim | it is a party's name like any other | a wildcard: some providers write a list of one as a string, so a group named `all` would get every party |
| remembering verified tokens | no, so a withdrawn key needs nothing forgotten | the cache that the node's own tokens have. An `Exchange` is checked once anyway. We did not measure a provider's token on single calls |

The tests sign tokens by hand, and publish keys from a real HTTPS server. Forty calls under an unknown key may cause no more than one fetch
in two seconds.

## What we got wrong

The check was a `tonic` interceptor, which cannot wait, so it had to become a service of its own.

The API and the reader started side by side. A node with a bad provider table printed its error, and then a line of log after it, which
the test of that error tripped over. The API's configuration is now checked before the reader starts.

## What is left

A stream that was open outlived the withdrawal of its key, until [bug 417](bugs/417-stolen-tls-keys.md) was fixed. Keys are kept in memory only, so a node that restarts while
its provider is down takes only its own tokens.

## Lesser rules

A token without a `kid` is tried with each key. A provider's signature is checked at every call, which an `Exchange` spares. `TOKEN_EXPIRING` comes in a token's last 30 days, or in the last tenth of its life since its `iat`, if that is shorter.
