"""The scenes' runner fails whenever a scene goes otherwise than its folder says."""

import unittest
from pathlib import Path

from audit.scenes.__main__ import Play

RIGHT, SHOWN = (0, "OK: the system was right"), (1, "BUG: a trade is lost")
ENDINGS = [RIGHT, SHOWN, (1, "ImportError: rig"), (2, "BUG: "), (-9, ""), (0, "")]


class Expectations(unittest.TestCase):
    def test_each_kind_of_play_has_one_expected_ending(self) -> None:
        for play, ending in [
            (Play(Path("passing/a.py")), RIGHT),
            (Play(Path("failing/a.py")), SHOWN),
            (Play(Path("failing/a.py"), control=True), RIGHT),
        ]:
            self.assertEqual([end for end in ENDINGS if play.went_as_expected(*end)], [ending])
