//! Publishes trades to the exchange, exactly once.
