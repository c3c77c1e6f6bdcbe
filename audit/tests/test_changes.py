"""With `ON CHANGE`, the checker fails a change that is left out, and a result that is none."""

import tempfile
import unittest
from dataclasses import replace
from pathlib import Path
from unittest import mock

from audit.check.verdict import Promise
from audit.tests.story import QUERIES, Story


def broken(story: Story) -> set[Promise]:
    with tempfile.TemporaryDirectory() as folder:
        return set(story.judge(Path(folder)).violations)


@mock.patch.dict(QUERIES, desk=[replace(query, on_change=True) for query in QUERIES["desk"]])
class Changes(unittest.TestCase):
    def test_results_that_all_differ_pass(self) -> None:
        self.assertEqual(broken(Story()), set())

    def test_a_change_that_is_left_out_is_inexact(self) -> None:
        story = Story()
        story.desk.pop(1)
        self.assertEqual(broken(story), {Promise.EXACT})

    def test_a_result_that_equals_the_last_is_a_repeat(self) -> None:
        story = Story()
        story.desk[3][1]["rows"] = story.desk[2][1]["rows"]
        self.assertIn(Promise.IN_ORDER, broken(story))

    def test_silence_until_the_end_claims_that_nothing_changed(self) -> None:
        story = Story(stop_ms=5000)
        del story.desk[2:4]
        self.assertIn(Promise.EXACT, broken(story))

    def test_a_query_that_stays_stale_has_not_reached_the_end(self) -> None:
        story = Story(stop_ms=20_000)
        story.desk[2:4] = [(2300, {"event": "stale", "query": 0})]
        self.assertEqual(broken(story) & {Promise.EXACT, Promise.IN_ORDER}, {Promise.IN_ORDER})
