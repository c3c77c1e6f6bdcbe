"""A closed feed."""

import asyncio
import subprocess
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pytest
from network import PROGRAM, Network

import tickproof

QUERY = "SELECT count FROM trades WINDOW 1s"


def tokens(*arguments: str | Path) -> str:
    return subprocess.run([PROGRAM, "tokens", *arguments], check=True, capture_output=True, text=True).stdout


def issue(network: Network, key: str, life: str) -> str:
    operator = network.folder / "operator.toml"
    return tokens("issue", "--operator", operator, "--holder", "alice", "--key", key, "--for", life)


@pytest.fixture(scope="module")
def closed(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    with Network.up(tmp_path_factory.mktemp("closed"), "--relays", "1") as network:
        tokens("close", "--operator", network.folder / "operator.toml")
        with suppress(tickproof.SubscriptionEnded):
            while True:
                tickproof.query(network.feed, QUERY)
        yield network


def test_a_function_renews_the_token_and_no_result_is_missed(closed: Network) -> None:
    keys: list[str] = []

    def fetch(key: str) -> str:
        keys.append(key)
        return issue(closed, key, "8s")

    epochs = []
    with tickproof.Subscription(closed.feed, QUERY, token=fetch) as subscription:
        while len(keys) < 3:
            epochs.append(subscription.get(60).epoch)
    assert epochs == list(range(epochs[0], epochs[-1] + 1))
    assert len(set(keys)) == 1


def test_a_coroutine_runs_on_the_callers_loop_or_on_one_of_its_own(closed: Network) -> None:
    loops = []

    async def fetch(key: str) -> str:
        loops.append(asyncio.get_running_loop())
        return issue(closed, key, "1h")

    async def follow() -> None:
        with tickproof.Subscription(closed.feed, QUERY, token=fetch) as subscription:
            await anext(subscription)
        assert loops == [asyncio.get_running_loop()]

    asyncio.run(follow())
    assert tickproof.symbols(closed.feed, token=fetch) == []


def test_a_file_is_read_and_a_failure_says_why_without_the_token(closed: Network, tmp_path: Path) -> None:
    file, key = tmp_path / "alice.jwt", tmp_path / "alice.jwk"
    token = issue(closed, tokens("key", "--out", key).strip(), "1h")
    file.write_text(token)
    assert tickproof.query(closed.feed, QUERY, token=file, token_key=key).epoch > 0

    def fails(key: str) -> str:
        raise RuntimeError(f"cannot store {token}")

    with pytest.raises(tickproof.SubscriptionEnded, match="another key"):
        tickproof.query(closed.feed, QUERY, token=lambda _: token)
    with pytest.raises(tickproof.SubscriptionEnded, match="RuntimeError: cannot store") as ended:
        tickproof.query(closed.feed, QUERY, token=fails)
    with pytest.raises(OSError, match="the token's file") as mistaken:
        tickproof.query(closed.feed, QUERY, token=token, token_key=key)
    assert token[-30:-1] not in f"{ended.value} {mistaken.value}"
    with pytest.raises(ValueError, match="token_key"):
        tickproof.query(closed.feed, QUERY, token=file)
