"""Real local clusters, run by the `tickproof` executable that $TICKPROOF names."""

import signal
from collections.abc import Iterator

import pytest
from network import Network

# A shell starts a background job with Ctrl-C ignored, which the tests and their children would inherit.
signal.signal(signal.SIGINT, signal.default_int_handler)


@pytest.fixture(scope="session")
def network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    """Relay 0 is honest, and relay 1 drops trades. Tests keep to their own symbols."""
    with Network.up(tmp_path_factory.mktemp("network"), "--relays", "2", "--lie", "1=drop") as running:
        yield running
