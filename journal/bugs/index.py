"""Writes README.md, the index of this folder. Run it after adding an entry or changing a title."""

import re
from pathlib import Path

FOLDER = Path(__file__).parent

# An entry goes to the first area whose words are in its title or its file's name.
AREAS = {
    "Tests and benchmarks": r"tests?|flaky|bench\w*|swarm|audit|scenes?|simulat\w+|sweep|fuzz\w*|ci",
    "Publishing and amending": r"publish\w*|csv|amend\w*|float32|totals? rows?|columns?|cancel\w*|acks|unnamed",
    "Backups, the archive and recovery": r"restor\w+|recover\w*|backups?|archive|salvag\w+|vouch\w*|doubt|gaps?",
    "The exchange and its witnesses": r"members?|leader|witness\w*|exchange|rotat\w+|operator|raft|status|cold",
    "Clients and recordings": r"watch|cursors?|record\w+|receipts?|verify|python|javascript|js|serve|demo|pipes?"
    r"|clients?|zones?|zoned|rewrit\w+|fresh\w*",
    "Relays, delivery and the feed": r"relays?|subscribers?|joiners?|crowds?|search\w*|datagrams?|links?|feed"
    r"|upstreams?|probe|leases?|trains?|standby|nonces?",
    "Proofs and storage": r"proofs?|boards?|quer\w+|windows?|disks?|packs?|pages?|checkpoints?|files?|history|symbols?",
    "Others": r"\w+",
}

INTRO = """# Bugs

Each file says how one bug was found, its cause, its fix and what that cost. [`index.py`](index.py) writes this page,
and sorts the entries into areas by the words of their titles. The last column has the first test that an entry names.

An entry tells how things stood when it was written, so one that calls itself open may have been fixed since.
[Known issues](../../docs/known-issues.md) lists the bugs that are open today.
"""


def main() -> None:
    rows: dict[str, list[str]] = {area: [] for area in AREAS}
    for path in sorted(FOLDER.glob("*.md")):
        if path.name == "README.md":
            continue
        text = path.read_text()
        title = text.partition("\n")[0].removeprefix("# ").replace("|", "\\|")
        words = f"{title} {path.stem}".lower()
        area = next(area for area, pattern in AREAS.items() if re.search(rf"\b({pattern})\b", words))
        test = re.search(r"`(?:\w+::)*([a-z0-9]+(?:_[a-z0-9]+){4,})`", text)
        rows[area].append(f"| [{title}]({path.name}) | {f'`{test[1]}`' if test else ''} |\n")
    tables = (f"\n## {area}\n\n| Bug | Test |\n|---|---|\n{''.join(lines)}" for area, lines in rows.items() if lines)
    (FOLDER / "README.md").write_text(INTRO + "".join(tables))


if __name__ == "__main__":
    main()
