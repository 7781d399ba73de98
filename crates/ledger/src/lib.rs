//! Parties, contracts, legs and trades: plain data and its rules.
