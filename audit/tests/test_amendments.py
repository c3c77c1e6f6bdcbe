"""The checker passes results that follow the acknowledged amendments, and no others."""

import tempfile
import unittest
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from unittest import mock

from audit.check.verdict import Promise
from audit.tests.story import QUERIES, Story, amended

NETTING = [replace(query, amended=True) for query in QUERIES["desk"]]


def broken(plant: Callable[[Story], object]) -> set[Promise]:
    story = Story()
    amended(story)
    plant(story)
    with tempfile.TemporaryDirectory() as folder:
        return set(story.judge(Path(folder)).violations)


def net(story: Story, index: int = 2) -> None:
    story.desk[index][1]["rows"][0].update(vwap="7", high="7")


def told_in_epoch_4(story: Story, again: bool) -> None:
    fields = story.census[8][1]
    story.census[9][1]["amended"] = fields["amended"] if again else fields.pop("amended")


class Amendments(unittest.TestCase):
    def test_trades_stay_as_reported(self) -> None:
        self.assertEqual(broken(lambda _: None), set())
        self.assertEqual(broken(net), {Promise.EXACT})

    @mock.patch.dict(QUERIES, desk=NETTING)
    def test_amended_trades_reflect_just_the_amendments_signed_by_their_end(self) -> None:
        self.assertEqual(broken(net), set())
        self.assertEqual(broken(lambda _: None), {Promise.EXACT})
        self.assertEqual(broken(lambda s: [net(s, index) for index in (1, 2)]), {Promise.EXACT})  # type: ignore[func-returns-value]

    def test_an_amendment_is_told_once_and_in_its_place(self) -> None:
        plants: dict[str, Callable[[Story], object]] = {
            "hidden": lambda s: s.census[8][1]["amended"].pop(),
            "hidden from an aggregate": lambda s: s.desk[2][1].pop("restated"),
            "invented": lambda s: s.events.remove(s.event("amended")),
            "delayed": lambda s: told_in_epoch_4(s, again=False),
            "repeated": lambda s: told_in_epoch_4(s, again=True),
        }
        for name, plant in plants.items():
            with self.subTest(name):
                self.assertIn(Promise.EXACT, broken(plant))
