# 1512: the Debian package took a user's keys along

**What happened.** `scripts/package` copied the folders `examples` and `monitoring` whole. Somebody who had run `harbourline init consortium.toml` inside `examples` got that cluster's seeds and keys
into the package, and the guide to monitoring puts every node's address into `monitoring/targets.json`. Files also kept the checkout's modes, so a strict umask gave a manual that only root could read.
And `checks/package/run` built its package over the one in `target`, and then deleted it.

**How we knew.** We read the script, and then did those things in a copy of the tree. The package had 36 seeds, keys and lists of targets, and a page of the manual had the mode 600.

**The fix.** The script names the files that it takes from those two folders, and sets the modes. `git ls-files` would be shorter, but a source archive has no repository. The check builds in a
folder of its own. The same trial then found none of those files. No test repeats it, since that would have to put keys into the checkout.
