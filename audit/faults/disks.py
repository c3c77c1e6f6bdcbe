"""What happens to a stopped node's files."""

import os
import random
import shutil
from pathlib import Path

IMMUTABLE = (".trades", ".page")


def wipe(data: Path) -> None:
    shutil.rmtree(data)
    data.mkdir()


def back_up(data: Path, copy: Path) -> None:
    def copy_file(source: str, target: str) -> None:
        if source.endswith(IMMUTABLE):
            os.link(source, target)
        else:
            shutil.copy(source, target)

    shutil.rmtree(copy, ignore_errors=True)
    shutil.copytree(data, copy, copy_function=copy_file)


def restore(data: Path, copy: Path) -> None:
    shutil.rmtree(data)
    copy.rename(data)


def history(data: Path) -> list[Path]:
    """A node's history files, oldest first. It may be running."""
    return sorted(path for path in data.rglob("*") if path.suffix in IMMUTABLE)


def flip_in_place(path: Path, rng: random.Random) -> None:
    """Changes one bit under whoever has the file open."""
    with path.open("r+b") as file:
        offset = rng.randrange(file.seek(0, os.SEEK_END) or 1)
        byte = int.from_bytes(os.pread(file.fileno(), 1, offset))
        os.pwrite(file.fileno(), bytes([byte ^ 1 << rng.randrange(8)]), offset)


def damage(data: Path, rng: random.Random, truncate: bool) -> list[str]:
    """Flips a bit in a few files, or cuts them short. Says what it did."""
    files = sorted(path for path in data.rglob("*") if path.is_file() and path.stat().st_size)
    state = [path for path in files if path.suffix not in IMMUTABLE and "damaged" not in path.parts]
    newest_history = [path for path in files if path.suffix in IMMUTABLE][-12:]
    done = []
    for candidates in (state, newest_history):
        for path in rng.sample(candidates, min(len(candidates), rng.randint(1, 2))):
            contents = bytearray(path.read_bytes())
            offset = rng.randrange(len(contents))
            if truncate:
                del contents[offset:]
            else:
                contents[offset] ^= 1 << rng.randrange(8)
            path.unlink()  # a backup may share this inode
            path.write_bytes(contents)
            done.append(f"{path.relative_to(data)}@{offset}")
    return done
