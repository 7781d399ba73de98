# 5083: waiting calls made the Java client dial 800 times

**Who found it.** A model-run test against real third-party software.

**How it showed.** With 400 calls that waited for their offers to end, on a line of 60 ms, a hold took 20 s.

**The cause.** Each call that was silent for its time dropped the shared connection, even one in its handshake. A waiting call is silent on a sound connection.

**The fix.** No call touches the connection. Pings of HTTP/2 find a dead one, as in the Rust client. That takes 15 s where it took 5, since gRPC allows no quicker pings. A client with twins still moves after 5 s.

**Which test shows it.** The script 5083, which also cuts the connection without a word.
