# Large results on a far path

**Problem.** With round trips of 40 ms and 0.5% loss, boards and long lists waited about 300 ms at p99, while small results waited 130 to 156. A large first window also made the next results late.

A trace of each read showed that these results travel by TCP even for a subscriber that uses datagrams, and that CUBIC starts again from ten packets after each pause. A first window came as one train in each round trip.
