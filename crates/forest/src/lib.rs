//! Builds, stores and proves the trees that the exchange signs.
