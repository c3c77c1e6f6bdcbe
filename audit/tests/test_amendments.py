"""The checker passes results that follow the acknowledged amendments, and no others."""

import tempfile
import unittest
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from unittest import mock

from audit.check.verdict import Promise
from audit.folder import MILLISECOND, SECOND
from audit.query import LASTS
from audit.tests.story import QUERIES, SETTINGS, Story, amended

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


def excuses_refusal(*files: tuple[str, int]) -> bool:
    """Whether a repeat of the first file may be refused, in a run from 5 s to 6 s.

    Each file has one correction of trade 2, as `was_price,price,id`, and the epoch that holds it.
    """
    story = Story()
    for number, (row, epoch) in enumerate(files):
        name, at = f"file-{number}", SETTINGS.end_ns(epoch) + MILLISECOND
        story.files[f"{name}.csv"] = (
            f"was_price,price,id,action,seq,was_qty,qty\n{row},correct,2,1,1\n"
        )
        story.files[f"{name}.acks"] = f'{{"epoch": {epoch}, "repeat": false}}\n'
        run = {"name": name, "exit_code": 0, "spoilt": False, "acks": f"{name}.acks"}
        story.events.append({"kind": "amended", "at": at} | run)
    refused = {"began": 5 * SECOND, "at": 6 * SECOND, "exit_code": 2}
    story.events.append(story.event("amended") | refused)
    with tempfile.TemporaryDirectory() as folder:
        return Promise.AMENDED not in story.judge(Path(folder)).violations


class Amendments(unittest.TestCase):
    def test_trades_stay_as_reported(self) -> None:
        self.assertEqual(broken(lambda _: None), set())
        self.assertEqual(broken(net), {Promise.EXACT})

    @mock.patch.dict(QUERIES, desk=NETTING)
    def test_amended_trades_reflect_just_the_amendments_signed_by_their_end(self) -> None:
        self.assertEqual(broken(net), set())
        self.assertEqual(broken(lambda _: None), {Promise.EXACT})
        self.assertEqual(broken(lambda s: [net(s, index) for index in (1, 2)]), {Promise.EXACT})  # type: ignore[func-returns-value]

    @mock.patch.dict(QUERIES, desk=[replace(NETTING[0], columns=LASTS), NETTING[1]])
    def test_last_prices_pass_over_busts_and_take_corrections(self) -> None:
        def show(story: Story, busted_close: str | None = None, last: str = "7") -> None:
            tables: list[list[tuple[str, str, str | None]]] = [
                [("A", "-1.5", None), ("COPPER", "9100", None)],
                [("A", "0.000000002", None), ("COPPER", "9100", None), ("ZINC", "3", None)],
                [("A", "7", busted_close), ("COPPER", "9101", "9100"), ("ZINC", "3", None)],
                [("A", last, last), ("COPPER", "9101", "9100"), ("ZINC", "3", "3")],
            ]
            for (_, fields), rows in zip(story.desk, tables, strict=False):
                fields["rows"] = [dict(zip(("symbol", *LASTS), it, strict=True)) for it in rows]

        self.assertEqual(broken(show), set())
        self.assertEqual(broken(lambda s: show(s, busted_close="-1.5")), {Promise.EXACT})
        self.assertEqual(broken(lambda s: show(s, last="0.000000002")), {Promise.EXACT})

    def test_a_repeat_is_refused_only_while_its_change_is_undone(self) -> None:
        up, down = ("1,2,", 10), ("2,1,x", 20)
        self.assertTrue(excuses_refusal(up, down))
        self.assertTrue(
            excuses_refusal(up, down, ("1,3,y", 55)), "it was undone when the run began"
        )
        self.assertFalse(excuses_refusal(up), "nothing has undone it")
        self.assertFalse(excuses_refusal(up, ("2,3,x", 20)), "the trade has another price")
        self.assertFalse(excuses_refusal(("1,2,z", 10), down), "the row has an id")
        self.assertFalse(excuses_refusal(up, down, ("1,3,y", 30)), "the trade has moved on since")
        self.assertFalse(excuses_refusal(up, ("2,1,x", 95)), "it was undone only after the run")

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
