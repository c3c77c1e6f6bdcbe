//! The replicated exchange: sequences, commits and signs trades.
