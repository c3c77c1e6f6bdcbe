"""A backup succeeds while most members work."""

from audit.check.history import History
from audit.check.verdict import Promise, Verdict
from audit.folder import Json


def _works(probe: Json) -> bool:
    sound = [member for member in probe["members"] if member["problem"] is None]
    return 2 * len(sound) > len(probe["members"]) and any(member["leading"] for member in sound)


def check(history: History, verdict: Verdict) -> None:
    for backup in history.events["backup"]:
        verdict.counts["backups that succeeded" if backup["done"] else "backups that failed"] += 1
        meanwhile = [
            probe
            for probe in history.events["probe"]
            if backup["started"] < probe["at"] and probe["started"] < backup["at"]
        ]
        if not backup["done"] and meanwhile and all(map(_works, meanwhile)):
            epoch = history.settings.epoch_at(backup["at"])
            verdict.broken(Promise.BACKED_UP, f"one failed in epoch {epoch}: see operator.err")
