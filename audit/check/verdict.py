"""What the checks found."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from enum import Enum

EXAMPLES = 5
EXAMPLE_LENGTH = 700


class Promise(Enum):
    EXACT = "every result is exact"
    KEPT = "each acknowledged trade is kept, once"
    AMENDED = "a file of amendments is applied once, or refused whole"
    SIGNED_FIRST = "a trade is signed before it is acknowledged"
    NOT_BACKDATED = "no trade is dated before it was sent"
    ONE_HEAD = "no epoch is signed two ways"
    ONE_HISTORY = "no subscriber is told of a rewrite when nothing was given up"
    IN_ORDER = "no result is skipped or repeated"
    FRESH = "no result is falsely fresh"
    STALE = "staleness is marked in time"
    HONEST = "no honest relay is rejected"
    RETIRED = "a retired key proves nothing"
    SHUT_OUT = "a replaced member or a revoked publisher is shut out"
    LEAVES = "subscribers leave a useless relay, and a draining one waits"
    RECORDED = "a recording proves what was printed"
    RECEIPT = "a receipt proves its query, interval and result"
    ON_TIME = "results are on time beside a slow or far node, and soon after a cut"
    MENDED = "damaged history is mended"
    BACKED_UP = "a backup succeeds while most members work"
    PROGRESS = "a healed cluster catches up"
    TESTED = "the run met faults and lies"


@dataclass
class Verdict:
    violations: Counter[Promise] = field(default_factory=Counter)
    examples: dict[Promise, list[str]] = field(default_factory=lambda: defaultdict(list))
    counts: Counter[str] = field(default_factory=Counter)
    maxima: dict[str, int] = field(default_factory=dict)
    unchecked: set[Promise] = field(default_factory=set)
    """Those that nothing in the run put to the test."""

    def broken(self, promise: Promise, evidence: str) -> None:
        self.violations[promise] += 1
        if len(self.examples[promise]) < EXAMPLES:
            self.examples[promise].append(evidence[:EXAMPLE_LENGTH])

    def peak(self, name: str, value: int) -> None:
        self.maxima[name] = max(value, self.maxima.get(name, value))

    def absorb(self, other: "Verdict") -> None:
        self.violations += other.violations
        self.counts.update(other.counts)
        for promise, examples in other.examples.items():
            self.examples[promise] = (self.examples[promise] + examples)[:EXAMPLES]
        for name, value in other.maxima.items():
            self.peak(name, value)

    def report(self) -> str:
        figures = sorted(self.counts.items()) + sorted(self.maxima.items())
        lines = [f"{value:>14,}  {name}" for name, value in figures] + [""]
        for promise in Promise:
            count = self.violations[promise]
            sound = "not checked" if promise in self.unchecked else "ok"
            lines.append(f"{f'BROKEN {count:,}' if count else sound:>14}  {promise.value}")
            lines += [f"{'':16}- {example!a}" for example in self.examples[promise]]
        failed = len(self.violations)
        passed = len(set(Promise) - self.unchecked - self.violations.keys())
        return "\n".join([*lines, f"audit: {passed} passed, {failed} failed"])
