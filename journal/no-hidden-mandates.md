# No hidden mandates

**An issuer's node takes a change of mandates only if the sequencer has checked that the grantor's node receives the same ciphertext. So the two cannot differ.**

## The problem

A change went out as one ciphertext for each issuer's node, and another for the grantor's own. Nothing tied them together. A thief of a member's keys could
[grant at the issuer alone](reviews/attacking-the-fixes.md), or revoke at the grantor alone. The issuer's mandate then outlasted the rotation, was in no listing, and was missed
by "revoke all", which is spelt out from the listing. Its grantee could go on measuring the balance, or locking it.
`a_mandate_that_is_sent_to_the_issuer_alone_has_no_effect` failed before the fix: the issuer's node looked at the funds both before a rotation and a revocation of all, and after.

## The options

| option | | |
| --- | --- | --- |
| Send "revoke all" to every issuer | argued | It tells uninvolved issuers who deals with whom, and the listing stays wrong |
| End a member's mandates at a rotation | argued | Every routine rotation would stop its trades |
| After a rotation, each issuer's node reports what it has, and the grantor's corrects it | argued | Two new messages that nodes send by themselves, in pieces, with retries across crashes and twins, racing with honest changes. The mandate stays hidden until the rotation |
| After a rotation, the grantor's node restates everything to every issuer | argued | The same with one message, but to issuers that have nothing too. And retired keys count during the overlap, so a notice that is sequenced late can undo it |
| The sequencer delivers all parts to the sender | argued | It saves the copies' bytes, but changes deliveries, and all that stores or serves them |
| **The sender's part lists all parts, and the sequencer compares them** | built at `0c5ecd9` | No new message, table or timer, and nothing to repair. The copies replace the grantor's own list, so a change is about as long as before |

## Why it holds

- The key of a notice belongs to the pair of members, so the grantor's node can open what the issuer's can. Both try the pair's keys in one order, since
  AES-GCM-SIV lets a ciphertext be made to open under two.
- Both file a notice by one rule, at one timestamp: it counts for the instruments whose issuers its recipient hosts. So what a thief says to the grantor's node
  alone counts only for instruments that are issued there.
- The mark is in the common part, which every recipient gets. A change without it is passed over.
- Each issuer's node gets its own part and the mark, and so learns nothing new. The sequencer now sees outright that a notice is a change of mandates, which it could work out before.

A thief can still grant a mandate, and it still outlasts the rotation. But it is listed, and "revoke all" ends it. This rests on the sequencer, as delivery to all recipients or none does.

## A wrong guess

That the fault lay in the rotation, and needed a repair after it. It lay in sending one fact as two ciphertexts that nobody compared.

## To run it again

```sh
cargo test --workspace --test hostile hidden_mandates::
```
