"""Short scripted stories on real processes, each about one fault."""
