//! Carries signed epochs, history and nonces between exchange nodes and relays.
