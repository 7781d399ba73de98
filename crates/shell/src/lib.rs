//! What every node's I/O shell shares: mutual TLS, framing, health and the data directory.
