"""What an operator changes in a running network: keys, members, publishers and the relay list."""

import copy
import itertools
import re
import socket
import subprocess
import threading
import time
import tomllib

from audit.faults import disks
from audit.faults.cluster import BACKUPS, Node
from audit.faults.kinds import Blow
from audit.folder import Json
from audit.processes import AuditError
from audit.record.plan import Plan
from audit.record.recorder import PROGRESS_TIMEOUT_S, Recorder

ATTEMPT_S = 20
BACKUP_S = 60
SHUT_OUT_S = 3
"""How long a replaced member is left running."""


def _listens(address: str) -> bool:
    host, _, port = address.rpartition(":")
    with socket.socket() as caller:
        return caller.connect_ex((host, int(port))) == 0


class Changes:
    def __init__(self, plan: Plan, recorder: Recorder) -> None:
        self._plan = plan
        self._recorder = recorder
        self._numbers = itertools.count()
        self.backup = plan.cluster / BACKUPS / "exchange"
        self._turn = threading.RLock()
        """There is one operator, whose commands rewrite the same files."""

    def _command(self, *words: str, timeout_s: float = ATTEMPT_S) -> str | None:
        """What it printed, or None if it failed, as it may for want of a leader, or was killed."""
        with self._turn:
            return self._run(*words, timeout_s=timeout_s)

    def _run(self, *words: str, timeout_s: float) -> str | None:
        """The same beside any other command, as from a second terminal."""
        argv = [str(self._plan.program), *words, f"--operator={self._plan.cluster}/operator.toml"]
        with (self._plan.folder / "operator.err").open("a") as errors:
            print(time.time_ns(), *words, file=errors, flush=True)
            try:
                return subprocess.check_output(argv, stderr=errors, timeout=timeout_s, text=True)
            except subprocess.SubprocessError:
                return None

    def _succeeds(self, *words: str, timeout_s: float = ATTEMPT_S) -> bool:
        return self._command(*words, timeout_s=timeout_s) is not None

    def rotate(self, *flags: str) -> bool:
        self._recorder.log.add("rotation")
        return self._succeeds("keys", "rotate", *flags)

    def back_up(self) -> bool:
        """Adds to the same copy each time, also after an attempt that was cut short."""
        with self._turn:
            started = time.time_ns()
            done = self._succeeds("backup", "--to", str(self.backup), timeout_s=BACKUP_S)
            self._recorder.log.add("backup", started=started, done=done)
        return done

    def recover(self, *flags: str) -> int | None:
        """Ends a restore, and admits the publisher again. Gives the new timeline's first epoch."""
        said = self._run("recover", *flags, timeout_s=PROGRESS_TIMEOUT_S)
        if not (first := re.search(r"from epoch (\d+)", said or "")):
            self._recorder.log.add("stuck", what=f"recover started no timeline: {said}")
            return None
        file = self._plan.cluster / "publisher.toml"
        file.unlink()
        words = "publishers", "add", "first", "--out", str(file)
        self._recorder.wait_for(lambda: self._succeeds(*words), "a publisher after the recovery")
        return int(first[1])

    def list_relays(self, action: str, addresses: list[str]) -> None:
        """The action is `add` or `remove`."""
        self._recorder.wait_for(lambda: self._succeeds("relays", action, *addresses), "a new list")

    def relist(self, relays: list[Node]) -> None:
        """Makes these the signed list."""
        wanted = [relay.feed_address for relay in relays]

        def attempt() -> bool:
            if not self._succeeds("relays", "add", *wanted):
                return False
            listed = tomllib.loads((self._plan.cluster / "feed.toml").read_text())["relays"]
            extra = [address for address in listed if address not in wanted]
            return not extra or self._succeeds("relays", "remove", *extra)

        self._recorder.wait_for(attempt, "the relay list to change")

    def replace_member(self, blow: Blow) -> Json:
        """The old member runs or is dead, and the first attempt may be cut short."""
        node, rng, recorder = blow.node, blow.rng, self._recorder
        dead, interrupted = rng.random() < 0.5, rng.random() < 0.5
        old = copy.copy(node)
        address, feed = node.new_address(), node.new_address()
        said = self._command("members", "prepare", "--address", address, "--feed", feed)
        if not (config := re.search(r"(\S+)/node\.toml", said or "")):
            raise AuditError(f"no member was prepared: see {self._plan.folder}/operator.err")
        if dead:
            old.kill()
        node.succeed(config[1], feed)
        recorder.listen(feed)
        recorder.wait_for(lambda: _listens(address), f"{node.name} to listen")
        words = "members", "replace", old.name, node.name
        at_once = self._succeeds(*words, timeout_s=blow.lasts_s if interrupted else ATTEMPT_S)
        if interrupted and not at_once:
            node.kill()
            node.start()
        if dead:  # until it is replaced, another member's restart may wait for it
            old.start()
        if done := at_once or recorder.wait_for(lambda: self._succeeds(*words), " ".join(words)):
            recorder.log.add("replaced", member=old.feed_address)
            time.sleep(SHUT_OUT_S)
        old.kill()
        disks.wipe(old.data)
        return {"hit": done, "old": old.name, "dead": dead, "repeated": not at_once}

    def revoke_publisher(self, blow: Blow) -> Json:
        """A new publisher opens its stream, is revoked, and then sends a row."""
        name = f"revoked-{next(self._numbers)}"
        file = str(self._plan.cluster / f"{name}.toml")
        if not self._succeeds("publishers", "add", name, "--out", file):
            return {"hit": False}
        argv = [str(self._plan.program), "publish", "--to", file, "--stream", name, "-"]
        pipe = subprocess.PIPE
        with subprocess.Popen(argv, stdin=pipe, stdout=pipe, stderr=pipe, text=True) as publish:
            print("symbol,price,qty", file=publish.stdin, flush=True)
            time.sleep(blow.lasts_s)
            if not self._succeeds("publishers", "revoke", name):
                publish.kill()
                return {"hit": False}
            _, said = publish.communicate("REVOKED,1,1\n")
        self._recorder.log.add("revoked", name=name, exit_code=publish.returncode)
        return {"hit": "revoked" in said}
