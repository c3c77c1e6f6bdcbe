# Mutating the trusted crate
