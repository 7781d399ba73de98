# 2033: a header that opens in two ways

**This lead does no harm.** A model-run review noted that AES-GCM-SIV does not commit to its key.

The header's key derives from its salt, and the root covers that salt. `a_header_that_opens_under_another_salt_is_of_another_tree` grants the submitter a second opening, with the same contents or others, and the root differs both times. `approving_one_tree_does_not_commit_another` and the test after it show that two roots make no commit. No colliding ciphertext was constructed.
