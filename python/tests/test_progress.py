"""A publisher reports its progress, and a subscriber learns when it stops."""

import pickle
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from network import PROGRAM, Network

import tickproof

WHAT = "SELECT count FROM trades WHERE symbol = 'TIN'"


@pytest.fixture(scope="module")
def watched(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    with Network.up(tmp_path_factory.mktemp("watched"), "--relays", "1") as network:
        for action in (["enable"], ["require", "first"]):
            command = [PROGRAM, "progress", *action, "--operator", "operator.toml"]
            subprocess.run(command, cwd=network.folder, check=True)
        yield network


def test_a_silent_publisher_is_told_of_and_fails_a_receipt(watched: Network, tmp_path: Path) -> None:
    notices = []
    with (
        tickproof.Publisher(watched.folder / "publisher.toml", "day") as publisher,
        tickproof.Client(watched.feed, f"{WHAT} WINDOW 1s") as client,
    ):

        def result_with(sources: str, *, reports: bool) -> tickproof.Result:
            for event in client:
                if reports:
                    publisher.send([], complete_through=time.time_ns())
                if not isinstance(event, tickproof.Aggregate):
                    notices.append(type(event))
                elif event.sources == sources:
                    return event
            raise AssertionError

        sound = result_with("kept_up", reports=True)
        lacking = result_with("behind", reports=False)
    assert [it for it in notices if it.__name__.startswith("Sources")][-2:] == [
        tickproof.SourcesCaughtUp,
        tickproof.SourcesBehind,
    ]
    assert (sound.incomplete, pickle.loads(pickle.dumps(lacking)).incomplete) == (False, True)

    settled = tickproof.query(watched.feed, WHAT, start=sound.start, end=sound.end)
    assert {settled.start_lag_ms, settled.end_lag_ms} <= set(range(1001))

    receipt = tmp_path / "receipt"
    with pytest.raises(tickproof.IncompleteError, match="accept_incomplete"):
        tickproof.query(watched.feed, WHAT, start=lacking.start, end=lacking.end, record=receipt)
    with pytest.raises(tickproof.RecordingError, match="accept_incomplete"):
        tickproof.verify(watched.feed, receipt)
    (proven,) = tickproof.verify(watched.feed, receipt, accept_incomplete=True)
    taken = tickproof.query(watched.feed, WHAT, start=lacking.start, end=lacking.end, accept_incomplete=True)
    assert (proven.result.sources, taken.sources) == ("behind", "behind")


def test_a_time_in_another_unit_is_refused_with_its_rows(watched: Network) -> None:
    with tickproof.Publisher(watched.folder / "publisher.toml", "units") as publisher:
        with pytest.raises(ValueError, match="Unix seconds"):
            publisher.send([("TIN", 1, 1)], complete_through=int(time.time()))
        assert publisher.flush() == []
