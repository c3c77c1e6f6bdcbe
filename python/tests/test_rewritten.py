"""Every disk of a network is put back to an earlier state, under subscribers that have seen later trades."""

import pickle
import shutil
from pathlib import Path

import pytest
from network import Network

import tickproof

QUERY = "SELECT * FROM trades WHERE symbol = 'TIN' WINDOW 5m"
EPOCH_NS = 100_000_000


def take_until(results: tickproof.Subscription, last: tickproof.Trade) -> list[tickproof.Trades]:
    taken: list[tickproof.Trades] = []
    while not taken or last not in taken[-1].window:
        result = results.get(60)
        assert isinstance(result, tickproof.Trades)
        taken.append(result)
    return taken


@pytest.mark.parametrize("is_noticed", [True, False])
def test_a_subscription_a_place_and_a_recording_are_told(tmp_path: Path, is_noticed: bool) -> None:
    home, image, proofs = tmp_path / "network", tmp_path / "image", tmp_path / "proofs"
    with Network.up(home, "--relays", "1") as network:
        kept = network.publish_many("TIN", 2)
    shutil.copytree(home, image)
    with Network.up(home) as network:
        lost = network.publish_many("TIN", 3)
        running = tickproof.subscribe(network.feed, QUERY, record=proofs)
        take_until(running, lost[-1])
        place = running.place()
    shutil.rmtree(home)
    shutil.copytree(image, home)
    if not is_noticed:
        # Unlike a copy of the folder, an image of the disk leaves no trace there.
        for birth in home.glob("*/data/raft/birth"):
            birth.write_bytes(b"")

    with (
        Network.up(home) as network,
        running,
        tickproof.subscribe(network.feed, QUERY, place=place) as resumed,
    ):
        new = network.publish_many("TIN", 1)
        assert new[0].seq == lost[0].seq
        runs: list[list[tickproof.Result]] = [
            [*take_until(results, new[0])] for results in (running, resumed)
        ]
        with tickproof.Client(network.feed, f"{QUERY} ON CHANGE") as quiet:
            unchanged = next(event for event in quiet if isinstance(event, tickproof.Unchanged))
        assert unchanged.timeline == int(is_noticed)
    runs.append([recorded.result for recorded in tickproof.verify(network.feed, proofs)])
    for results in runs:
        (told,) = (result for result in results if result.rewritten)
        # `up` recovers a network that it knows for a copy.
        notice = pickle.loads(pickle.dumps(told)).rewritten
        assert (notice, notice.query, told.timeline) == (told.rewritten, 0, int(is_noticed))
        branch_ns = told.end_ns - (told.epoch + 1 - notice.epoch) * EPOCH_NS
        assert kept[-1].time_ns < branch_ns <= lost[0].time_ns
        assert isinstance(told, tickproof.Trades)
        assert told.reset
        assert told.added == told.window
        assert isinstance(results[-1], tickproof.Trades)
        assert results[-1].window == kept + new
