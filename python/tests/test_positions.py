"""A source that seeks its stream's position."""

import pytest
from network import Network

from tickproof import Publisher, PublishError


def fills(first: int, end: int) -> list[tuple[str, int, int]]:
    return [("PS1", price, 1) for price in range(first, end)]


def test_a_position_commits_with_rows_or_with_none(network: Network) -> None:
    last = None
    steps: list[tuple[int, bytes | str]] = [(0, b"\xff\0"), (20_000, "é"), (0, b"")]
    for rows, position in steps:
        with Publisher(network.folder / "publisher.toml", "positions", resume=True) as publisher:
            assert publisher.position() == last
            publisher.send(fills(0, rows), position=position)
        last = position.encode() if isinstance(position, str) else position
    with Publisher(network.folder / "publisher.toml", "positions", resume=True) as publisher:
        assert (publisher.position(), sum(ack.rows for ack in publisher.flush())) == (b"", 20_000)


def test_rows_after_the_last_position_are_compared_and_skipped(network: Network) -> None:
    to = network.folder / "publisher.toml"
    with Publisher(to, "cut short") as publisher:
        publisher.send(fills(0, 3), position="a")
        publisher.send(fills(3, 6))
    wrong = Publisher(to, "cut short", resume=True)
    assert wrong.position() == b"a"
    with pytest.raises(PublishError, match="not the ones"), wrong:
        wrong.send(fills(4, 9), position="b")
    with Publisher(to, "cut short", resume=True) as publisher:
        assert publisher.position() == b"a"
        publisher.flush()
        acks = publisher.send(fills(3, 5), position="among them")
        acks += publisher.send(fills(5, 9), position="b") + publisher.flush()
    assert sum(ack.rows for ack in acks) == 9


def test_a_position_that_comes_again_after_rows_or_is_too_long_sends_nothing(network: Network) -> None:
    with Publisher(network.folder / "publisher.toml", "refused positions") as publisher:
        acks = publisher.send(fills(0, 1), position="1")
        for position, cause in [("1", "comes again"), ("2" * 1025, "1025 bytes")]:
            with pytest.raises(ValueError, match=cause):
                publisher.send(fills(1, 2), position=position)
        assert sum(ack.rows for ack in acks + publisher.flush()) == 1
