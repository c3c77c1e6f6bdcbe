"""What a query's result must be, by docs/queries.md, in integers."""

from bisect import bisect_left
from collections import defaultdict
from itertools import accumulate

from audit.check.computed import ranked
from audit.decimals import divide_half_even, show
from audit.folder import Json
from audit.query import REGULAR, Query, Trade


def window(query: Query, epoch: int) -> range:
    length = (epoch + query.phase) % query.window + 1 if query.since else query.window
    return range(max(0, epoch + 1 - length), epoch + 1)


class Series:
    """Trades in sequence order, which can be cut at epochs."""

    def __init__(self, trades: list[Trade]) -> None:
        self.trades = trades
        self._epochs = [trade.epoch for trade in trades]
        self._prices = [trade.price for trade in trades]
        self._volume = [0, *accumulate(trade.qty for trade in trades)]
        self._turnover = [0, *accumulate(trade.price * trade.qty for trade in trades)]

    def span(self, epochs: range) -> tuple[int, int]:
        return bisect_left(self._epochs, epochs.start), bisect_left(self._epochs, epochs.stop)

    def value(self, column: str, start: int, stop: int) -> int | str | None:
        volume = self._volume[stop] - self._volume[start]
        turnover = self._turnover[stop] - self._turnover[start]
        match column:
            case "count":
                return stop - start
            case "volume":
                return show(volume)
            case "turnover":
                return show(turnover, 18)
            case "vwap":
                return show(divide_half_even(turnover, volume)) if volume else None
            case "last":
                return show(self._prices[stop - 1]) if stop else None
            case "prev_close":
                return show(self._prices[start - 1]) if start else None
            case _ if start == stop:
                return None
            case "open":
                return show(self._prices[start])
            case "close":
                return show(self._prices[stop - 1])
            case _:
                return show({"high": max, "low": min}[column](self._prices[start:stop]))


class Aggregate:
    def __init__(self, query: Query, matching: list[Trade]) -> None:
        self._query = query
        groups: dict[tuple[str, ...], list[Trade]] = defaultdict(list) if query.groups else {(): []}
        for trade in matching:
            groups[tuple(getattr(trade, name) for name in query.groups)].append(trade)
        ordered = sorted(groups, key=lambda key: [name.encode() for name in key])
        self._groups = {key: Series(groups[key]) for key in ordered}

    def rows(self, epoch: int, only: set[str] | None = None) -> list[Json]:
        query, rows = self._query, []
        for key, series in self._groups.items():
            if only is not None and key[0] not in only:
                continue
            start, stop = series.span(window(query, epoch))
            if key and stop == (0 if query.looks_back else start):
                continue
            row: Json = {column: series.value(column, start, stop) for column in query.columns}
            rows.append(dict(zip(query.groups, key, strict=True)) | row)
        return ranked(query.ranking, rows) if query.ranking else rows


def printed(trade: Trade) -> Json:
    """A trade as `watch --json` shows it, without its time if that is not known."""
    fields: Json = {
        "seq": trade.seq,
        "symbol": trade.symbol,
        "price": show(trade.price),
        "qty": show(trade.qty),
        "side": trade.side,
    }
    if trade.time_ns is not None:
        fields["time_ns"] = str(trade.time_ns)
    if trade.ref is not None:
        fields["ref"] = trade.ref
    if trade.kind != REGULAR:
        fields["kind"] = trade.kind
    return fields
