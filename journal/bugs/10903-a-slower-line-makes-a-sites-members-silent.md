# 10903: a slower line makes a site's members silent

**It is open, and no fix has been tried.**

**Who found it.** An independent test of three sites.

**How it shows.** When a round trip went from 20 to 220 ms, trades with that site's members failed for 3 to 10 s.

**The cause.** By reading, the site's sequencers stand aside and close working connections, and a new connection's handshakes count as silence.

**A likely remedy.** Count a handshake's progress as heard, and move members before closing their connections.

**Which test shows it.** Its script, which is expected to fail.
