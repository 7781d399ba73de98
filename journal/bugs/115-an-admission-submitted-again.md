# 115: submitting an admission again deleted the member's only seed

**How it showed.** A second `govern submit` with a spare copy of `governance/` deleted the running member's folder, with its seed, its certificate's key and its store.

**Cause.** The records at hand alone said whether an admission was finished, and one that seemed unfinished began by deleting the node's folder.

**Fix.** An admission deletes nothing in a node's folder. Secrets that wait for it are copied only where no file is, and certificates and settings are made in a draft folder and laid over. A node that `cluster.toml`
lists, or that has data, keeps all of its files. A folder with another application's seed is refused before the log has anything.
Two siblings are fixed too. A second proposal for one name deleted the waiting secrets of the first, which could still be submitted: each now has its own folder. And any change that was made with older
records took later members out of `cluster.toml`: such records are now refused.

**Tests.** `submitting_an_admission_again_with_older_records_leaves_the_member_as_it_is`, `a_second_proposal_for_a_name_leaves_the_secrets_of_the_first` and
`older_records_do_not_take_a_member_out_of_the_clusters_file`, in `harbourline/tests/governance/admissions.rs`.

**Cost.** The secrets of a proposal that is never submitted stay in `governance/admitting-NAME.N`. Records that lacked only a move or a timeout were not noticed to be old, which was [285](285-older-records-put-a-setting-back.md).

**With the fix taken out.** Each test fails with its own fault put back.
