"""Asks `tickproof status` over and over which epoch each node has, and who leads."""

import json
import subprocess
import threading
import time
from pathlib import Path

from audit.folder import EventLog, Json

PAUSE_S = 0.15
TIMEOUT_S = 60


class Prober:
    def __init__(self, program: Path, operator: Path, log: EventLog) -> None:
        self._argv = [str(program), "status", "--operator", str(operator), "--json", "--quick"]
        self._log = log
        self.latest: Json = {"started": 0, "nodes": [], "members": []}

    def run(self, until: threading.Event) -> None:
        while not until.wait(PAUSE_S):
            started = time.time_ns()
            done = subprocess.run(self._argv, capture_output=True, timeout=TIMEOUT_S, check=False)
            report = json.loads(done.stdout)
            self.latest = {"started": started} | {key: report[key] for key in ("nodes", "members")}
            self._log.add("probe", **self.latest)

    def leader(self) -> str | None:
        return next((m["name"] for m in self.latest["members"] if m["leading"]), None)

    def members_work(self, since_ns: int) -> bool:
        """Whether a probe begun after `since_ns` found nothing amiss with any member."""
        probe = self.latest
        return probe["started"] > since_ns and not any(m["problem"] for m in probe["members"])

    def whole(self, since_ns: int, address: str | None = None) -> bool:
        """Whether a probe begun after `since_ns` found that node, or all, with nothing amiss."""
        probe = self.latest
        return probe["started"] > since_ns and all(
            node["problem"] is None and node["missing_files"] == 0
            for node in probe["nodes"]
            if address in (None, node["address"])
        )
