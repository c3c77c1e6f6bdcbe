"""What happens to a node's files. crates/forest/README.md has their layout."""

import os
import random
import re
import shutil
import struct
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

BIRTH = "birth"
NOTES = (
    BIRTH,
    "doubt",
    "lineup.bin",
    "revoked.bin",
    "outages",
    "unproven",
    "upstreams.txt",
    "members.txt",
    "issued.txt",
    "own-relays.txt",
)
"""Damaged every time, so that they take no turns from the log and the snapshot."""
KINDS = (".trades", ".page")
PACK = re.compile(r"(\d+)(\.trades|\.page)-(\d+)\.pack")
PACK_PAGES = 1024
SLOT = struct.Struct("<QQ")
TABLE_BYTES = PACK_PAGES * SLOT.size


class Stored(NamedTuple):
    """A history file, which lies by itself or in a pack."""

    name: str
    path: Path
    offset: int
    length: int

    @property
    def page(self) -> int:
        return int(self.name.partition(".")[0])

    def read(self) -> bytes:
        with self.path.open("rb") as file:
            return os.pread(file.fileno(), self.length, self.offset)


def wipe(data: Path) -> None:
    shutil.rmtree(data)
    data.mkdir()


def _is_history(path: Path) -> bool:
    return path.suffix in (*KINDS, ".pack")


def back_up(data: Path, copy: Path) -> None:
    """The node must be stopped. Its next run adds to no history that is there, so links will do.

    It stands for an image of the disk, so it leaves out the file by which a node knows a copy.
    """

    def copy_file(source: str, target: str) -> None:
        if _is_history(Path(source)):
            os.link(source, target)
        else:
            shutil.copy(source, target)

    shutil.rmtree(copy, ignore_errors=True)
    shutil.copytree(data, copy, copy_function=copy_file, ignore=shutil.ignore_patterns(BIRTH))


def restore(data: Path, copy: Path) -> None:
    shutil.rmtree(data)
    copy.rename(data)


def history(data: Path) -> list[Stored]:
    """A node's history files, oldest first. It may be running."""
    found: list[tuple[int, Stored]] = []
    for path in data.rglob("*"):
        with suppress(FileNotFoundError):  # it has just expired
            if path.suffix in KINDS:
                found.append((-1, Stored(path.name, path, 0, path.stat().st_size)))
            elif pack := PACK.fullmatch(path.name):
                found += [(int(pack[3]), file) for file in _packed(path, int(pack[1]), pack[2])]
    return sorted({file.name: file for _, file in sorted(found)}.values())


def _packed(path: Path, first_page: int, kind: str) -> list[Stored]:
    with path.open("rb") as file:
        table, size = file.read(TABLE_BYTES), file.seek(0, os.SEEK_END)
    slots = SLOT.iter_unpack(table) if len(table) == TABLE_BYTES else ()
    return [
        Stored(f"{first_page + place:012}{kind}", path, offset, length)
        for place, (offset, length) in enumerate(slots)
        if length and offset + length <= size
    ]


def flip_in_place(file: Stored, rng: random.Random) -> int:
    """Changes one bit under whoever has the file open, and says where."""
    with file.path.open("r+b") as opened:
        offset = file.offset + rng.randrange(file.length or 1)
        byte = int.from_bytes(os.pread(opened.fileno(), 1, offset))
        os.pwrite(opened.fileno(), bytes([byte ^ 1 << rng.randrange(8)]), offset)
    return offset


def damage(data: Path, rng: random.Random, truncate: bool) -> list[str]:
    """Flips a bit in a few files and packs' tables, or cuts them short. Says what it did."""
    paths = sorted(path for path in data.rglob("*") if path.is_file() and path.stat().st_size)
    others = [
        Stored(path.name, path, 0, path.stat().st_size)
        for path in paths
        if not _is_history(path) and "damaged" not in path.parts
    ]
    state = [file for file in others if file.name not in NOTES]
    newest = history(data)[-12:]
    tables = [Stored(file.path.name, file.path, 0, TABLE_BYTES) for file in newest if file.offset]
    done = []

    def hit(file: Stored) -> None:
        offset = flip_in_place(file, rng)
        if truncate:
            os.truncate(file.path, min(offset, file.path.stat().st_size))
        done.append(f"{file.path.relative_to(data)}@{offset}")

    for candidates in (state, newest + tables[-2:]):
        for file in rng.sample(candidates, min(len(candidates), rng.randint(1, 2))):
            hit(file)
    for file in others:
        if file.name in NOTES:
            hit(file)
    return done
