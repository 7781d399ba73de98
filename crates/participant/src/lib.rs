//! The node that hosts parties, confirms their trades and keeps their contracts.
