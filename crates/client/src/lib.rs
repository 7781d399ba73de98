//! What an application links to seal, submit and follow trades.
