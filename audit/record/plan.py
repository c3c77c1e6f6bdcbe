"""What a run is asked to do."""

import random
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Plan:
    program: Path
    cluster: Path
    """Holds `feed.toml`, `publisher.toml` and `operator.toml`."""
    folder: Path
    seed: int
    seconds: int
    rate: int
    subscribers: int
    liars: list[str]
    clock_error_ns: int
    false_clocks: bool
    sandboxed: bool
    tls_ca: Path | None
    python: Path | None
    js: Path | None

    def rng(self, purpose: str) -> random.Random:
        return random.Random(f"{self.seed} {purpose}")
