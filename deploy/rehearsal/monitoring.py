"""Waits until this machine's Prometheus has data for the exchange's alerts and for the dashboard on standard input."""

import json
import re
import sys
import time
from pathlib import Path
from urllib.parse import urlencode
from urllib.request import ProxyHandler, build_opener

PATIENCE_S = 90


def has_data(query: str) -> bool:
    url = "http://127.0.0.1:9090/api/v1/query?" + urlencode({"query": query})
    try:
        return bool(json.load(build_opener(ProxyHandler({})).open(url))["data"]["result"])
    except OSError:
        return False


panels = [target["expr"] for panel in json.load(sys.stdin)["panels"] for target in panel["targets"]]
rules = Path("/etc/prometheus/exchange-alerts.yml").read_text()
queries = [
    *(query.replace("$__rate_interval", "1m") for query in panels),
    *re.findall(r"(?:tickproof_\w+|up(?={))(?:{.*?})?", rules),
    "count(tickproof_ready == 1) == count(up)",
    'absent(ALERTS{alertstate="firing"})',
]
deadline = time.monotonic() + PATIENCE_S
while empty := [query for query in queries if not has_data(query)]:
    if time.monotonic() > deadline:
        sys.exit("Prometheus has nothing for:\n" + "\n".join(empty))
    time.sleep(1)
print(f"Prometheus answers all {len(queries)} queries")
