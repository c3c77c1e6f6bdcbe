"""Rebuilds what the exchange must have sequenced, from what was sent to it.

The audit's own trades have acknowledgements. The generator's have none, but it repeats itself as
CSV, and sequence numbers are dense: its rows take, in order, the numbers that ours did not. The
census says where epochs begin. That is the one input taken from the product, and every
acknowledgement, every listed trade and the grand total must agree with it.
"""

import itertools
from bisect import bisect_left, bisect_right
from collections import defaultdict

from audit.check import amendments
from audit.check.history import History, Publication, Subscriber, trade_from_row
from audit.decimals import UNIT
from audit.folder import EXCERPT, LARGE_DIGITS, Json
from audit.query import REGULAR, Query, Trade

LARGE = 10 ** (LARGE_DIGITS - 1) * UNIT


def _only_large(query: Query) -> bool:
    return any(
        b.column == "qty" and "<" not in b.comparison and b.value >= LARGE for b in query.bounds
    )


def _only_negative(query: Query) -> bool:
    return any(b[:2] == ("price", "<") and b.value <= 0 for b in query.bounds)


class Tape:
    """Every trade that is of a known symbol, at a negative price, large, or in a *whole* epoch."""

    def __init__(self, history: History, census: Subscriber) -> None:
        counts = {result["epoch"]: result["rows"][0]["count"] for result in census.results(0)}
        epochs = range(max(counts, default=-1) + 1)
        self.edges = [0, *itertools.accumulate(counts.get(epoch, 0) for epoch in epochs)]
        """The number of trades before each epoch."""
        self.listed = [
            fields
            for result in census.results(1)
            for fields in result["added"][result.get("repeated", 0) :]
        ]
        """The audit's own trades, as the feed has them."""
        by_ref = {fields.get("ref"): fields for fields in self.listed}
        self.published = {each.name: self._placed(each, by_ref) for each in history.publications}
        """Each publisher's trades by row, from 1."""
        self.own = sorted(trade for rows in self.published.values() for trade in rows.values())
        self.amendments = amendments.read(history, self.own)
        self._generated_before = [trade.seq - 1 - n for n, trade in enumerate(self.own)]
        self.known = set(history.settings.tracked) | {trade.symbol for trade in self.own}
        spans = history.settings.whole_spans()
        self._whole = {epoch for epoch in epochs if self._lies_within(epoch, spans)}
        *rows, total = (history.folder / EXCERPT).read_text().splitlines()
        self.generated = int(total)
        self._trades = sorted([*self.own, *map(self._place, rows)])
        self._by_symbol: dict[str, list[Trade]] = defaultdict(list)
        for trade in self._trades:
            self._by_symbol[trade.symbol].append(trade)
        self._kinds: dict[str, list[int]] = defaultdict(list)
        """The epochs of the trades that are not regular, all of which are the audit's own."""
        for trade in self.own:
            if trade.kind != REGULAR:
                self._kinds[trade.kind].append(trade.epoch)
        self._large = [trade for trade in self._trades if trade.qty >= LARGE]
        self._negative = [trade for trade in self._trades if trade.price < 0]

    def epoch_of(self, seq: int) -> int:
        return bisect_left(self.edges, seq) - 1

    def count(self, epochs: range, query: Query) -> int:
        """The trades of its kinds in those epochs, less any busts that its result reflects."""
        kinds, last = query.kinds, epochs.stop - 1 if query.as_of is None else query.as_of
        busts = (
            one for one in self.amendments * query.amended if not one.now and one.epoch <= last
        )
        busted = sum(one.was.epoch in epochs and one.was.kind in kinds for one in busts)

        def before(epoch: int) -> int:
            others = (
                bisect_left(at, epoch) for kind, at in self._kinds.items() if kind not in kinds
            )
            return self.edges[min(epoch, len(self.edges) - 1)] - sum(others)

        return before(epochs.stop) - before(epochs.start) - busted

    def settles(self, query: Query, epochs: range) -> bool:
        """Whether the tape has every trade that the query could match in those epochs."""
        return (
            bool(query.symbols)  # the recorder names only its own symbols and tracked ones
            or bool(query.prefix)  # and only prefixes of its own
            or _only_large(query)
            or _only_negative(query)
            or REGULAR not in query.kinds
            or all(
                epoch in self._whole or epoch >= len(self.edges) - 1
                for epoch in range(0 if query.looks_back else epochs.start, epochs.stop)
            )
        )

    def matching(self, query: Query, epochs: range) -> list[Trade]:
        prefixed = {it for it in self._by_symbol if query.prefix and it.startswith(query.prefix)}
        sources = [self._by_symbol[symbol] for symbol in set(query.symbols) or prefixed] or [
            self._large
            if _only_large(query)
            else self._negative
            if _only_negative(query)
            else self._trades
        ]
        found: list[Trade] = []
        for trades in sources:
            start = bisect_left(
                trades, 0 if query.looks_back else epochs.start, key=lambda trade: trade.epoch
            )
            stop = bisect_left(trades, epochs.stop, key=lambda trade: trade.epoch)
            found += filter(query.matches, trades[start:stop])
        return sorted(found)

    def has_traded(self, symbol: str, kinds: tuple[str, ...], epoch: int) -> bool:
        first = next((trade for trade in self._by_symbol[symbol] if trade.kind in kinds), None)
        return first is not None and first.epoch <= epoch

    def _placed(self, publication: Publication, by_ref: dict[str | None, Json]) -> dict[int, Trade]:
        """A row whose acknowledgement nobody heard is looked for in the feed, by its ref."""
        acks = {ack.fields["row"]: ack.fields for ack in publication.acks}
        trades = {}
        for number, row in enumerate(publication.rows, 1):
            if found := acks.get(number) or by_ref.get(f"{publication.name}-{number}"):
                seq, time_ns = found["seq"], int(found["time_ns"])
                trades[number] = trade_from_row(
                    row, seq, found.get("epoch", self.epoch_of(seq)), time_ns
                )
        return trades

    def _lies_within(self, epoch: int, spans: list[range]) -> bool:
        start, stop = self._rows_before(epoch), self._rows_before(epoch + 1)
        return start == stop or any(start in span and stop - 1 in span for span in spans)

    def _rows_before(self, epoch: int) -> int:
        edge = self.edges[epoch]
        return edge - bisect_right(self.own, edge, key=lambda trade: trade.seq)

    def _place(self, line: str) -> Trade:
        number, *fields = line.split(",")
        seq = int(number) + 1 + bisect_right(self._generated_before, int(number))
        return trade_from_row(fields, seq, self.epoch_of(seq), None)
