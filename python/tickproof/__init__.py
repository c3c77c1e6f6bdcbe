"""Verified sliding-window trade feeds through untrusted relays.

    import tickproof

    query = "SELECT symbol, vwap FROM trades GROUP BY symbol WINDOW 60s EVERY 1s"
    with tickproof.subscribe("feed.toml", query) as results:
        for result in results:
            print(result.end, result.fresh, result.to_pandas())

`subscribe` gives one query's results. `Client` carries many queries and reports every event.
`Publisher` sends trades to the exchange.
"""

from ._client import Client, Closed, Event, Subscription, SubscriptionEnded, subscribe
from ._native import PublishError, QueryError
from ._notices import Ended, Refused, Rejected, Stale, Started, Switched, Unreachable
from ._publisher import Ack, Publisher
from ._results import Aggregate, Result, Row, Trade, Trades
from ._stats import Shunned, Stats

__all__ = [
    "Ack",
    "Aggregate",
    "Client",
    "Closed",
    "Ended",
    "Event",
    "PublishError",
    "Publisher",
    "QueryError",
    "Refused",
    "Rejected",
    "Result",
    "Row",
    "Shunned",
    "Stale",
    "Started",
    "Stats",
    "Subscription",
    "SubscriptionEnded",
    "Switched",
    "Trade",
    "Trades",
    "Unreachable",
    "subscribe",
]
