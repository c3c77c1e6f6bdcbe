"""What a run is asked to do."""

import random
import subprocess
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

OLD_RELEASE_S = 20
"""How long the old release runs before an upgrade."""


@dataclass(frozen=True)
class Plan:
    program: Path
    old: Path | None
    """The release that starts the feed, if the run is to upgrade it."""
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

    @property
    def parts(self) -> list[tuple[Path, int]]:
        """Each program that generates the market, and for how many seconds."""
        before = [(self.old, OLD_RELEASE_S)] if self.old else []
        return [*before, (self.program, self.seconds)]

    @cached_property
    def upgrades_first_release(self) -> bool:
        """It has other protocols, and no credentials for relays. The second has the same number."""
        if not self.old:
            return False
        argv = [str(self.old), "relays", "issue", "--help"]
        return subprocess.run(argv, capture_output=True, check=False).returncode != 0

    def rng(self, purpose: str) -> random.Random:
        return random.Random(f"{self.seed} {purpose}")
