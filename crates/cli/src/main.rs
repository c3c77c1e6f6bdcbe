//! The `tickproof` command.

fn main() {}
