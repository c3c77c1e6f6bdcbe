"""The checker passes a sound history, and fails it for each planted violation."""

import tempfile
import unittest
from collections.abc import Callable
from pathlib import Path
from unittest import mock

from audit.check.verdict import Promise, Verdict
from audit.folder import MILLISECOND, SECOND, Place, Settings
from audit.tests.story import Restart, Story, amended, result

Plant = Callable[[Story], object]


def delay(story: Story, index: int, ms: int) -> None:
    story.desk[index] = (story.desk[index][0] + ms, story.desk[index][1])


def acknowledge_early(story: Story) -> None:
    story.acks[1] = (290, story.acks[1][1])


def fall_silent(story: Story) -> None:
    story.stop_ms = 3200


def publish_unseen(story: Story) -> None:
    story.market += b"TIN,1,1,buy,\n"


def keep_twice(story: Story) -> None:
    added = story.census[7][1]["added"]
    added.append(added[0] | {"seq": 6})


def restarted(restart: Restart, repeat: int | None = None, reset: bool = True) -> Plant:
    """The desk restarts after epoch 2, and then prints its `repeat`th result again."""

    def plant(story: Story) -> None:
        story.restart = restart
        if reset:
            story.desk[5][1].update(reset=True, expired=0)
        if repeat is not None:
            story.desk.append((360, story.desk[repeat][1]))

    return plant


def reordered(story: Story) -> None:
    restarted(Restart(asked=(1, 0)))(story)
    for ms, fields in story.desk:
        if ms >= 350:
            fields["query"] = 1 - fields["query"]


def skip_when_reordered(story: Story) -> None:
    reordered(story)
    story.desk.pop(2)


def census_resets(repeated: int) -> Plant:
    """Epoch 3 brings its whole window, whose one trade the result before had too."""

    def plant(story: Story) -> None:
        added = story.census[7][1]["added"]
        story.census[8][1].update(reset=True, expired=0, added=added, repeated=repeated)
        story.events.remove(story.event("verify"))

    return plant


def unheard(story: Story) -> None:
    """A library's publisher is killed before it hears that its first row is a trade."""
    story.event("published").update(library=True)
    story.acks.pop(0)


def lose_unheard(story: Story) -> None:
    unheard(story)
    story.census[6][1]["added"].pop()


def repeat_unheard(story: Story) -> None:
    unheard(story)
    story.census[7][1]["added"].append(story.census[6][1]["added"][0] | {"seq": 6})


def lose_heads(**loss: object) -> Plant:
    """Two heads for one epoch, and a loss that excuses neither."""

    def plant(story: Story) -> None:
        story.events[5].update(head="01ff")
        lost = {"kind": "lost heads", "first": 1, "before": 300 * MILLISECOND, "nodes": ["one"]}
        story.events.append(lost | loss)

    return plant


def forgotten(said: str) -> Plant:
    return lambda s: s.event("published").update(exit_code=1, in_disaster=True, said=said)


def lose_in_a_restore(story: Story) -> None:
    forgotten("the exchange was restored")(story)
    story.census[7][1]["added"].pop()


def never_traded(symbol: str) -> Plant:
    return lambda s: s.desk.append((1, {"event": "never_traded", "query": 1, "symbols": [symbol]}))


def rewritten(epoch: int | None) -> Plant:
    return lambda s: s.desk.append((1, {"event": "rewritten", "query": 1, "epoch": epoch}))


def heard_at(ms: int) -> Plant:
    """The head of epoch 2, whose trade is acknowledged at 310 ms."""

    def plant(story: Story) -> None:
        story.event("owed").update(first=2)
        story.events.append({"kind": "head", "node": "one", "head": "02", "at": ms * MILLISECOND})

    return plant


def wrong_receipt(story: Story) -> None:
    for suffix in "answer", "proven":
        story.receipt[suffix][0]["rows"] = [{"volume": "2"}]


def skip_at_restart(story: Story) -> None:
    restarted(Restart(Place.PIPE))(story)
    story.desk.pop(2)


def stay(story: Story, feed_ms: int = 20) -> None:
    """The desk ignores a refuge, whose results come so long after their windows' ends."""
    story.event("departure").update(refuge="refuge")
    for epoch in range(5, 70):
        ms, fields = result(0, epoch, rows=[{"count": 0}])
        story.census.append((ms - 20 + feed_ms, fields))


def move_late(story: Story, ms: int = 5100, backoff_s: int = 0) -> None:
    stay(story)
    story.event("departure").update(backoff_s=backoff_s)
    story.desk[3] = (ms, story.desk[3][1] | {"relay": "refuge"})


SOUND: dict[str, Plant] = {
    "into a file": restarted(Restart()),
    "into a pipe, which repeats the last result": restarted(Restart(Place.PIPE), repeat=1),
    "into a pipe, amid a line": restarted(Restart(Place.READER, torn='{"ev\n')),
    "with its queries in another order": reordered,
    "a whole window that says what it repeats": census_resets(1),
    "an acknowledgement that a library missed": unheard,
    "a stream that a restore ends": forgotten("the exchange was restored"),
    "a symbol that has never traded": never_traded("TIN"),
    "a head heard just in time": heard_at(810),
    "a refusal before a cut": lambda s: s.desk.append((290, {"event": "refused"})),
    "with its stale marks lost": restarted(Restart(at_ms=9000, lost_bytes=50)),
}


def amend(again: bool = False, **run: object) -> Plant:
    def plant(story: Story) -> None:
        amended(story)
        story.event("amended").update(run)
        story.events += [story.event("amended")] * again

    return plant


PLANTS: dict[str, tuple[Promise, Plant]] = {
    "a row that does not match is applied": (Promise.AMENDED, amend(spoilt=True)),
    "a row that matches is refused": (Promise.AMENDED, amend(exit_code=2)),
    "an amendment is acknowledged early": (Promise.AMENDED, amend(at=390 * MILLISECOND)),
    "a repeated amendment is taken for new": (Promise.AMENDED, amend(again=True)),
    "a billionth off": (
        Promise.EXACT,
        lambda s: s.desk[1][1]["rows"][0].update(vwap="-0.749999998"),
    ),
    "a group dropped": (Promise.EXACT, lambda s: s.desk[1][1]["rows"].pop()),
    "groups out of order": (Promise.EXACT, lambda s: s.desk[1][1]["rows"].reverse()),
    "a trade dropped": (Promise.EXACT, lambda s: s.desk[5][1]["added"].pop()),
    "a trade altered": (Promise.EXACT, lambda s: s.desk[5][1]["added"][0].update(side="buy")),
    "a trade moved": (Promise.EXACT, lambda s: s.desk[5][1]["added"][0].update(time_ns="1")),
    "a trade not expired": (Promise.EXACT, lambda s: s.desk[5][1].update(expired=0)),
    "a wrong size": (Promise.EXACT, lambda s: s.desk[5][1].update(size=2)),
    "a wrong end": (Promise.EXACT, lambda s: s.desk[0][1].update(end_ns="1")),
    "our trade lost": (Promise.KEPT, lambda s: s.census[7][1]["added"].pop()),
    "our trade made twice": (Promise.KEPT, keep_twice),
    "a generated trade lost": (Promise.KEPT, publish_unseen),
    "a row unacknowledged": (Promise.KEPT, lambda s: s.acks.pop()),
    "one number given twice": (Promise.KEPT, lambda s: s.acks[1][1].update(seq=2)),
    "acknowledged in an open epoch": (Promise.SIGNED_FIRST, acknowledge_early),
    "signed before its end": (
        Promise.SIGNED_FIRST,
        lambda s: s.event("head").update(at=199 * MILLISECOND),
    ),
    "acknowledged unsigned": (
        Promise.SIGNED_FIRST,
        lambda s: s.events[3]["nodes"][0].update(epoch=1),
    ),
    "two heads before a branch": (Promise.ONE_HEAD, lose_heads(first=2)),
    "two heads after a loss": (Promise.ONE_HEAD, lose_heads(before=0)),
    "two heads at nodes that lost none": (Promise.ONE_HEAD, lose_heads(nodes=[])),
    "two heads announced": (Promise.ONE_HEAD, lambda s: s.events[5].update(head="01ff")),
    "a result skipped": (Promise.IN_ORDER, lambda s: s.desk.pop(1)),
    "a result repeated": (Promise.IN_ORDER, lambda s: s.desk.append(s.desk[1])),
    "results swapped": (Promise.IN_ORDER, lambda s: delay(s, 1, 150)),
    "the tail missing": (Promise.IN_ORDER, lambda s: s.desk.pop(5)),
    "repeated into a file after a kill": (Promise.IN_ORDER, restarted(Restart(), repeat=1)),
    "repeated in spite of --after": (Promise.IN_ORDER, restarted(Restart(Place.READER), repeat=1)),
    "repeated into a pipe after SIGTERM": (
        Promise.IN_ORDER,
        restarted(Restart(Place.PIPE, killed=False), repeat=1),
    ),
    "repeated into a pipe, and not the last": (
        Promise.IN_ORDER,
        restarted(Restart(Place.PIPE), repeat=4),
    ),
    "skipped at a restart": (Promise.IN_ORDER, skip_at_restart),
    "a torn line left in a file": (Promise.IN_ORDER, restarted(Restart(torn='{"ev\n'))),
    "resumed without its window": (Promise.IN_ORDER, restarted(Restart(), reset=False)),
    "silent before a kill": (Promise.STALE, restarted(Restart(at_ms=9000))),
    "a retired key accepted": (Promise.RETIRED, lambda s: s.desk[1][1].update(relay="cut off")),
    "a replaced member signs": (Promise.SHUT_OUT, lambda s: s.event("replaced").update(at=0)),
    "a revoked publisher served": (
        Promise.SHUT_OUT,
        lambda s: s.event("revoked").update(exit_code=0),
    ),
    "a backup fails for nothing": (
        Promise.BACKED_UP,
        lambda s: s.event("backup").update(at=399 * MILLISECOND),
    ),
    "no move": (Promise.LEAVES, stay),
    "a late move": (Promise.LEAVES, move_late),
    "a late move after a halt": (Promise.LEAVES, lambda s: move_late(s, 6100, backoff_s=1)),
    "a drain cut short": (Promise.LEAVES, lambda s: s.event("drained").update(at=9 * SECOND)),
    "a drain drawn out": (Promise.LEAVES, lambda s: s.event("drained").update(at=16 * SECOND)),
    "a drain that fails": (Promise.LEAVES, lambda s: s.event("drained").update(exit_code=1)),
    "a new query in a drain": (
        Promise.LEAVES,
        lambda s: s.event("drained").update(latecomer="desk"),
    ),
    "a recording that proves less": (Promise.RECORDED, lambda s: s.proven.pop()),
    "a recording that proves another": (Promise.RECORDED, lambda s: s.proven[0].update(rows=[])),
    "a recording called fresh": (Promise.RECORDED, lambda s: s.proven[0].update(fresh=True)),
    "a recording refused": (Promise.RECORDED, lambda s: s.events[9].update(exit_code=1)),
    "damage left": (Promise.MENDED, lambda s: s.stored["digests"]["1.trades"].update(two="bc")),
    "a damaged page lost": (Promise.MENDED, lambda s: s.stored["digests"]["0.page"].pop("one")),
    "falsely fresh": (Promise.FRESH, lambda s: delay(s, 3, 1990)),
    "stale and silent": (Promise.STALE, fall_silent),
    "an honest relay rejected": (Promise.HONEST, lambda s: s.desk[6][1].update(relay="honest")),
    "a query ended": (
        Promise.PROGRESS,
        lambda s: s.desk.append((590, {"event": "ended", "query": 0, "reason": "gone"})),
    ),
    "a node stuck": (
        Promise.PROGRESS,
        lambda s: s.events.append({"kind": "stuck", "at": 0, "what": "a node"}),
    ),
    "a node that will not stop": (
        Promise.PROGRESS,
        lambda s: s.events.append(
            {
                "kind": "fault",
                "what": "terminate",
                "exit_code": None,
                "name": "relay-0",
                "hit": False,
            }
        ),
    ),
    "a trade given twice by a resume": (Promise.EXACT, census_resets(0)),
    "a rewrite by a restore that lost nothing": (Promise.ONE_HISTORY, rewritten(3)),
    "a rewrite from no known epoch": (Promise.ONE_HISTORY, rewritten(None)),
    "a symbol denied": (Promise.EXACT, never_traded("COPPER")),
    "places mixed up": (Promise.IN_ORDER, skip_when_reordered),
    "a library's row lost": (Promise.KEPT, lose_unheard),
    "a library's row made twice": (Promise.KEPT, repeat_unheard),
    "a trade lost in a restore": (Promise.KEPT, lose_in_a_restore),
    "a stream ended with no reason": (Promise.KEPT, forgotten("timed out")),
    "a wrong result with its receipt": (Promise.EXACT, wrong_receipt),
    "a receipt refused": (
        Promise.RECEIPT,
        lambda s: s.event("receipt").update(exit_codes=[0, 1, 1]),
    ),
    "a receipt for another result": (
        Promise.RECEIPT,
        lambda s: s.receipt["proven"][0].update(rows=[]),
    ),
    "a receipt from another time": (
        Promise.RECEIPT,
        lambda s: s.receipt["proven"][0].update(start_ns="0"),
    ),
    "a receipt to another time": (Promise.RECEIPT, lambda s: s.event("receipt").update(epoch=4)),
    "a receipt for another query": (
        Promise.RECEIPT,
        lambda s: s.receipt["proven"][0].update(text=""),
    ),
    "an altered receipt believed": (
        Promise.RECEIPT,
        lambda s: s.receipt["forged"].append(s.receipt["proven"][0] | {"rows": []}),
    ),
    "late after a cut": (Promise.ON_TIME, lambda s: delay(s, 3, 1990)),
    "nothing after a cut": (Promise.ON_TIME, lambda s: s.event("owed").update(last=6)),
    "a client that met no lie": (Promise.TESTED, lambda s: s.clients.update(census="python")),
    "a head heard late": (Promise.SIGNED_FIRST, heard_at(820)),
    "a trade backdated": (Promise.NOT_BACKDATED, lambda s: s.event("publisher").update(at=SECOND)),
    "refused after a cut": (Promise.ON_TIME, lambda s: s.desk.append((590, {"event": "refused"}))),
    "no lie": (Promise.TESTED, lambda s: s.desk.pop(6)),
    "no fault": (Promise.TESTED, lambda s: s.events.pop(4)),
    "a library with no result": (Promise.TESTED, lambda s: s.clients.update(latecomer="js")),
    "one witness": (Promise.TESTED, lambda s: s.events.pop(5)),
}


def judged(plant: Plant) -> Verdict:
    story = Story()
    plant(story)
    with tempfile.TemporaryDirectory() as folder:
        return story.judge(Path(folder))


class Planted(unittest.TestCase):
    def test_the_sound_history_passes(self) -> None:
        verdict = judged(lambda _: None)
        self.assertFalse(verdict.violations, verdict.report())
        self.assertEqual(verdict.counts["results checked in full"], 17)

    def test_a_promise_that_was_not_put_to_the_test_has_not_passed(self) -> None:
        self.assertIn("20 passed, 0 failed", judged(lambda _: None).report())
        self.assertIn(
            "19 passed, 0 failed", judged(lambda s: s.events.remove(s.event("barred"))).report()
        )

    def test_sound_variations_pass(self) -> None:
        for name, plant in SOUND.items():
            with self.subTest(name):
                verdict = judged(plant)
                self.assertFalse(verdict.violations, verdict.report())

    def test_each_violation_is_caught(self) -> None:
        for name, (promise, plant) in PLANTS.items():
            with self.subTest(name):
                self.assertIn(promise, judged(plant).violations)

    def test_each_promise_has_a_planted_violation(self) -> None:
        self.assertEqual({promise for promise, _ in PLANTS.values()}, set(Promise))

    def test_a_late_result_that_is_marked_passes(self) -> None:
        def late(story: Story) -> None:
            story.desk[3] = (2400, result(0, 4, rows=story.desk[3][1]["rows"], fresh=False)[1])

        self.assertFalse(judged(late).violations)

    def test_no_move_is_owed_while_the_refuge_is_late_too(self) -> None:
        verdict = judged(lambda s: stay(s, feed_ms=1100))
        self.assertNotIn(Promise.LEAVES, verdict.violations)

    def test_a_move_after_a_halt_may_wait_out_its_backoff(self) -> None:
        verdict = judged(lambda s: move_late(s, 5900, backoff_s=1))
        self.assertNotIn(Promise.LEAVES, verdict.violations)

    def test_only_probes_amid_a_replacement_may_miss_the_leader(self) -> None:
        def replaced_until(ms: int) -> Verdict:
            def plant(story: Story) -> None:
                story.events[3]["nodes"][0].update(epoch=1)
                fault = {"kind": "fault", "what": "replace member", "role": "leader", "hit": True}
                story.events.append(fault | {"started": 0, "at": ms * MILLISECOND})

            return judged(plant)

        self.assertFalse(replaced_until(400).violations)
        self.assertIn(Promise.SIGNED_FIRST, replaced_until(300).violations)

    def test_known_symbols_are_checked_where_the_market_is_not_read_whole(self) -> None:
        with mock.patch.object(Settings, "whole_spans", return_value=[]):
            sound = judged(lambda _: None)
            spoiled = judged(lambda s: s.desk[1][1]["rows"][1].update(high="9101"))
        self.assertFalse(sound.violations)
        self.assertEqual(sound.counts["results checked in part"], 7)
        self.assertIn(Promise.EXACT, spoiled.violations)
