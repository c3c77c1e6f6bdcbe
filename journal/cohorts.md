# Sharing the work of live updates

**Problem.** A relay core held 15,300 subscribers of `audience.toml`. Its live threads made the step of each lane anew for every watchlist that selects `open`.

**Choice.** Steps of any length up to 32 epochs are made on demand, for 32 neighbouring lanes at once, and shared by all threads. With that, the live threads' own code fell from 16.7 to 10.0 µs a subscriber-second.
