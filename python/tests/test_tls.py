"""The wheel is built apart from the command, so it must ask for each version of TLS itself."""

import asyncio
import ssl
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest
from network import Network

import tickproof

CERTIFY = (
    "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=front "
    "-keyout key -out cert "
    "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE"
)


async def copy(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
    with suppress(OSError):
        while chunk := await source.read(65536):
            sink.write(chunk)
    sink.close()


@pytest.mark.parametrize("version", ["TLSv1_2", "TLSv1_3"])
def test_a_front_that_speaks_one_version_of_tls(network: Network, tmp_path: Path, version: str) -> None:
    subprocess.run(CERTIFY.split(), cwd=tmp_path, capture_output=True, check=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "cert", tmp_path / "key")
    context.minimum_version = context.maximum_version = ssl.TLSVersion[version]
    host, _, port = network.relays[0].rpartition(":")

    async def forward(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        from_relay, to_relay = await asyncio.open_connection(host, port)
        await asyncio.gather(copy(reader, to_relay), copy(from_relay, writer))

    async def subscribe() -> None:
        front = await asyncio.start_server(forward, "127.0.0.1", ssl=context, port=0)
        address = f"tls://127.0.0.1:{front.sockets[0].getsockname()[1]}"
        query = "SELECT count FROM trades WINDOW 1s"
        with tickproof.subscribe(network.feed, query, relays=address, tls_ca=tmp_path / "cert") as results:
            assert (await asyncio.wait_for(anext(results), 20)).relay == address
        front.close()

    asyncio.run(subscribe())
