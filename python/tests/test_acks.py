"""When a publisher's acknowledgements come."""

import threading
import time

from network import Network

from tickproof import Ack, Publisher


def seqs(acks: list[Ack]) -> dict[int, int]:
    return {ack.first_row + n: ack.first_seq + n for ack in acks for n in range(ack.rows)}


def test_flush_returns_while_another_thread_sends(network: Network) -> None:
    flushed, deadline = threading.Event(), time.monotonic() + 30
    with Publisher(network.folder / "publisher.toml", "two threads") as publisher:

        def keep_sending() -> None:
            while not flushed.wait(0.001) and time.monotonic() < deadline:
                publisher.send([("AK1", 1, 1)])

        sender = threading.Thread(target=keep_sending)
        sender.start()
        for _ in range(10):
            publisher.send([("AK1", 2, 1)])
            publisher.flush()
        was_sending = time.monotonic() < deadline
        flushed.set()
        sender.join()
    assert was_sending


def test_a_resumed_run_gets_the_acknowledgements_that_a_killed_one_missed(network: Network) -> None:
    to, rows = network.folder / "publisher.toml", [("AK2", n, 1) for n in range(10)]
    with Publisher(to, "missed") as publisher:
        first = seqs(publisher.send(rows[:6]) + publisher.flush())
    with Publisher(to, "missed", resume=True) as publisher:
        assert publisher.send(rows[:3]) + publisher.flush() == []
        second = seqs(publisher.send(rows[3:]) + publisher.flush())
    assert list(second) == list(range(1, 11))
    assert first.items() <= second.items()
    with Publisher(to, "missed", resume=True) as publisher:
        assert publisher.skip_published() == 10
        assert seqs(publisher.flush()) == second


def test_a_stream_whose_first_acknowledgements_are_gone_gives_the_rest(network: Network) -> None:
    to, batches = network.folder / "publisher.toml", 0
    with Publisher(to, "long") as publisher:
        while batches <= 2100:
            batches += len(publisher.send([("AK3", 1, 1)]))
            time.sleep(0.002)
    with Publisher(to, "long", resume=True) as publisher:
        last, rows = publisher.skip_published(), list(seqs(publisher.flush()))
    assert rows[0] > 1
    assert rows == list(range(rows[0], last + 1))
