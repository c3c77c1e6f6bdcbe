"""Verified sliding-window trade feeds through untrusted relays.

    import tickproof

    query = "SELECT symbol, vwap FROM trades GROUP BY symbol WINDOW 60s EVERY 1s"
    with tickproof.subscribe("feed.toml", query) as results:
        for result in results:
            print(result.end, result.fresh, result.to_pandas())

`subscribe` gives one query's results. `Client` carries many queries and reports every event.
`query` gives one result, and `verify` checks its receipt.
`Publisher` sends trades to the exchange, and `amend` busts and corrects them.
"""

from ._amend import AmendAck, amend
from ._client import Client, Closed, Event, Subscription, SubscriptionEnded, SubscriptionStale, subscribe
from ._native import PublishError, QueryError, RecordingError
from ._notices import (
    CaughtUp,
    Ended,
    NeverTraded,
    Refused,
    Rejected,
    Rewritten,
    Skipped,
    SourcesBehind,
    SourcesCaughtUp,
    Stale,
    Started,
    Switched,
    Unchanged,
    Unreachable,
)
from ._once import IncompleteError, Recorded, query, query_parts, symbols, verify
from ._publisher import Ack, Publisher
from ._results import Aggregate, Amended, Restated, Result, Row, Trade, Trades
from ._stats import Shunned, Stats

__all__ = [
    "Ack",
    "Aggregate",
    "AmendAck",
    "Amended",
    "CaughtUp",
    "Client",
    "Closed",
    "Ended",
    "Event",
    "IncompleteError",
    "NeverTraded",
    "PublishError",
    "Publisher",
    "QueryError",
    "Recorded",
    "RecordingError",
    "Refused",
    "Rejected",
    "Restated",
    "Result",
    "Rewritten",
    "Row",
    "Shunned",
    "Skipped",
    "SourcesBehind",
    "SourcesCaughtUp",
    "Stale",
    "Started",
    "Stats",
    "Subscription",
    "SubscriptionEnded",
    "SubscriptionStale",
    "Switched",
    "Trade",
    "Trades",
    "Unchanged",
    "Unreachable",
    "amend",
    "query",
    "query_parts",
    "subscribe",
    "symbols",
    "verify",
]
