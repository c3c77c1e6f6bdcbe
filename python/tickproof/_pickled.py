"""The rows of a result that has been pickled."""

from __future__ import annotations

import math
from array import array
from dataclasses import dataclass
from typing import Any


@dataclass(frozen=True)
class PickledTable:
    """The native `Table` over plain values, since only the verifier can make a real one."""

    _columns: list[str]
    _rows: list[Any]
    _sources: list[str] | None = None

    def columns(self) -> list[str]:
        return self._columns

    def sources(self) -> list[str]:
        return self._sources or self._columns

    def rows(self) -> list[Any]:
        return [row.copy() for row in self._rows]

    def cells(self, column: int) -> list[Any]:
        return [row[self._columns[column]] for row in self._rows]

    def floats(self, column: int) -> bytearray:
        return bytearray(array("d", [math.nan if cell is None else cell for cell in self.cells(column)]))
