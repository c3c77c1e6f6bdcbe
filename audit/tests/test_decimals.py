"""The arithmetic, against the standard library's."""

import unittest
from fractions import Fraction

from audit import decimals


class Decimals(unittest.TestCase):
    def test_ties_round_to_even_on_both_sides_of_zero(self) -> None:
        for numerator in range(-30, 31):
            for denominator in range(1, 9):
                expected = round(Fraction(numerator, denominator))
                self.assertEqual(decimals.divide_half_even(numerator, denominator), expected)

    def test_text_survives(self) -> None:
        for text in ["0", "100", "-0.000000001", "-37.63", "18446744073.000000001"]:
            self.assertEqual(decimals.parse(text), Fraction(text) * decimals.UNIT)
            self.assertEqual(decimals.show(decimals.parse(text)), text)
