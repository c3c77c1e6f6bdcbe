//! Turns text into a query.
