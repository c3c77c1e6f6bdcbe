"""Reads the rows and frames of other libraries by the names of their columns."""

from __future__ import annotations

from collections.abc import Iterable, Mapping, Sequence
from functools import lru_cache
from itertools import repeat
from typing import TYPE_CHECKING, Any, TypeAlias

if TYPE_CHECKING:
    import pandas

    Rows: TypeAlias = pandas.DataFrame | Iterable[Mapping[str, Any] | Sequence[Any] | pandas.Series[Any]]


def is_frame(rows: Any) -> bool:
    # A result of SQLAlchemy's has a method of that name.
    has_columns = not callable(getattr(rows, "columns", list))
    if has_columns and not hasattr(rows, "index"):
        raise TypeError(f"a {type(rows).__name__} that is not pandas' cannot be read; send its to_pandas()")
    return has_columns


def described(rows: Any, order: tuple[str, ...]) -> Any:
    """Gives a database cursor's tuples their names, if one of those says that they are not in this order."""
    columns = getattr(rows, "description", None)
    names = tuple(str(column[0]) for column in columns) if isinstance(columns, list | tuple) else ()
    places = {_plain(part): at for at, part in enumerate(order)}
    if all(places.get(_plain(name), at) == at for at, name in enumerate(names)):
        return rows
    named = type("Row", (tuple,), {"_fields": names})
    return (named(row) if type(row) in (tuple, list) else row for row in rows)


def _plain(name: str) -> str:
    """`csv.DictReader` leaves a byte-order mark in the first name, and with it that name's quotes."""
    return (name[1:].strip('"') if name.startswith("\ufeff") else name).strip().lower()


def by_name(row: Any, names: tuple[Any, ...]) -> Any:
    named = row._asdict() if hasattr(row, "_asdict") else row
    # A row of SQLite's would look a name up in any case.
    if type(row).__module__ == "sqlite3" or (not hasattr(named, "keys") and _listed(row)):
        return dict(zip(names, row, strict=True))
    return named


def names_of(row: Any) -> tuple[Any, ...] | None:
    """The names of a row's fields, unless it has only their positions."""
    if type(row).__module__.partition(".")[0] == "pandas" and (
        isinstance(row, tuple) or getattr(row, "name", None) is not None
    ):
        raise ValueError(
            "the rows of itertuples() and iterrows() have lost their frame's index and types, which can "
            "change refs and prices; use send(frame), or send(frame.iloc[start:end]) for some rows"
        )
    if hasattr(row, "_asdict"):
        # A dict would hide a name that two fields have.
        return _listed(row) or tuple(row._asdict())
    if hasattr(row, "keys"):
        names = tuple(row.keys())
        # That is where `csv.DictReader` puts them.
        if None in names:
            raise ValueError(f"{row!r} has more fields than names; a number with a comma needs quotes")
        return (
            None if not isinstance(row, Mapping) and all(isinstance(name, int) for name in names) else names
        )
    fields: tuple[str, ...] | None = getattr(getattr(row, "dtype", None), "names", None) or _listed(row)
    if not fields and any(hasattr(row, part) for part in ("symbol", "price", "qty")):
        raise ValueError(f"the names in {row!r} cannot be listed; send dicts, or tuples in the usual order")
    return None if not fields or fields == tuple(f"f{at}" for at in range(len(fields))) else fields


def _listed(row: Any) -> tuple[str, ...]:
    """The names of a row of pyodbc, Spark or Snowflake, in the order of its values."""
    if columns := getattr(row, "cursor_description", None):
        return tuple(column[0] for column in columns)
    return tuple(getattr(row, "__fields__", None) or getattr(row, "_fields", None) or ())


def with_columns(frame: Any) -> Any:
    """The frame, with a column for each name that only its index has."""
    taken = {_plain(str(name)) for name in frame.columns}
    levels = [name for name in frame.index.names if name is not None and _plain(str(name)) not in taken]
    return frame.reset_index(levels) if levels else frame


def column_values(frame: Any, name: Any) -> Iterable[Any]:
    if name is None:
        return repeat(None, len(frame))
    column = frame[name]
    # A narrow float stays one, since widening it would hide its shortest digits.
    is_plain = column.dtype.kind != "O" and hasattr(column.dtype, "itemsize")
    held = column.dtype if is_plain else column.array[:0].to_numpy().dtype
    is_narrow = held.kind == "f" and held.itemsize < 8
    listed = list(column.to_numpy(f"f{held.itemsize}")) if is_narrow else column.tolist()
    for gap in column.isna().to_numpy().nonzero()[0]:
        listed[gap] = None
    return listed


def words(given: Any) -> tuple[Any, ...]:
    """One word or several."""
    return (given,) if isinstance(given, str) else tuple(given)


@lru_cache(maxsize=64)
def find(
    names: tuple[Any, ...],
    parts: tuple[str, ...],
    required: tuple[str, ...],
    ignore: tuple[Any, ...],
    remedy: str,
) -> tuple[Any, ...]:
    """Each part's name among `names`, or None.

    Any other column may say that a row is not what it seems, so it must be in `ignore`. `remedy` says what
    else to do with one.
    """
    kept = [name for name in names if name not in ignore]

    def name_of(part: str) -> Any:
        alike = [name for name in kept if isinstance(name, str) and _plain(name) == _plain(part)]
        found = [name for name in alike if name == part != "action"] or alike
        if len(found) > 1:
            raise ValueError(f"{part} is named twice, as {found}; drop one")
        return next(iter(found), None)

    if missing := [part for part in required if name_of(part) is None]:
        raise ValueError(f"{' and '.join(missing)} missing among {kept}; rename or add the columns")
    keys = tuple(map(name_of, parts))
    if unread := [name for name in kept if name not in keys]:
        raise ValueError(f"some columns are neither read nor ignored. {remedy} ignore={[*ignore, *unread]}")
    return keys
