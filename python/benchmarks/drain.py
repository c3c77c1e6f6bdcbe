"""Takes results and does nothing with them, for `clients.py` to time.

`drain.py USE FEED FIRST_EPOCH RESULTS QUERY...` makes each result into `objects` or a `frame`, and prints how
many rows and trades they had.
"""

import sys

import tickproof


def main() -> None:
    use, feed, first, count, *queries = sys.argv[1:]
    owed, rows = [int(count)] * len(queries), 0
    with tickproof.Client(feed, *queries, start=int(first)) as client:
        for event in client:
            if not isinstance(event, (tickproof.Aggregate, tickproof.Trades)):
                continue
            if use == "frame":
                rows += len(event.to_pandas(floats=True))
            else:
                rows += len(event.rows if isinstance(event, tickproof.Aggregate) else event.added)
            owed[event.query] -= 1
            if owed[event.query] == 0:
                client.unsubscribe(event.query)
    print(rows)


if __name__ == "__main__":
    main()
