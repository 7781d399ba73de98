# 286: a feed could choose a frozen host again and again

**How it showed.** The journal of [325](325-a-feed-never-caught-up.md) said that an address with several hosts had not been tried. In a test in which only the second of 62 hosts answered, the feed wrote nothing for two minutes.
With one frozen host of two, it would by calculation have stood still for over twenty minutes in one case of 64.

**What caused it.** After each timeout the hosts were tried in a random order, and the timeout doubled.

**How it was fixed.** Each timeout moves the first host on by one, so every host is first in its turn.

**Which test shows it.** `a_feed_turns_from_a_frozen_host_to_the_next_in_its_address` in `harbourline/tests/feed/main.rs` failed without the fix.

**What it cost.** Nothing.

**A second reader** compared the copied settings with the address, and followed a timeout at each step, by reading. Nothing was found. The timeout still doubles with each frozen host, so the turn of the tenth comes after more than an hour.
That is no bug: it takes nine frozen hosts at once, the feed loses nothing, and a timeout that did not double would cut off a large transaction for ever ([325](325-a-feed-never-caught-up.md)).
