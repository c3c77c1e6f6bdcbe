"""Exact decimals as integers of billionths."""

UNIT = 10**9


def parse(text: str) -> int:
    """Reads a plain decimal of at most 9 places."""
    whole, _, fraction = text.partition(".")
    if len(fraction) > 9:
        raise ValueError(f"{text} has more than 9 decimals")
    return int(whole + fraction.ljust(9, "0"))


def show(value: int, places: int = 9) -> str:
    """Writes `value / 10**places` with no trailing zeros."""
    whole, fraction = divmod(abs(value), 10**places)
    sign = "-" if value < 0 else ""
    return f"{sign}{whole}.{fraction:0{places}}".rstrip("0").rstrip(".")


def divide_half_even(numerator: int, denominator: int) -> int:
    """Rounds a quotient to the nearest integer, and a tie to the even one."""
    quotient, rest = divmod(numerator, denominator)
    if 2 * rest > denominator or (2 * rest == denominator and quotient % 2):
        return quotient + 1
    return quotient
