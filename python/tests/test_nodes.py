import pytest

from switchyard import _nodes
from switchyard._credentials import Credentials
from switchyard._timeouts import FORGIVE_AFTER


def test_every_node_that_a_cut_off_one_said_was_gone_is_tried(monkeypatch: pytest.MonkeyPatch) -> None:
    tried: list[str] = []
    monkeypatch.setattr(_nodes, "now", lambda: len(tried) * 2 * FORGIVE_AFTER)
    nodes = _nodes.Nodes(["cut off", "silent", "serving"], Credentials(None, None, None), None)
    nodes.note_up(["cut off"])
    for _ in range(6):
        tried.append(nodes.next())
        nodes.blame(tried[-1], "silence")
    assert "serving" in tried


@pytest.mark.parametrize("gone", [True, False])
def test_every_endpoint_has_its_turn_whatever_was_said_of_it(gone: bool, monkeypatch: pytest.MonkeyPatch) -> None:
    endpoints, silent = ["n1", "n2", "n3", "n4", "n5"], ["n2", "n4"]
    tried: list[str] = []
    monkeypatch.setattr(_nodes, "now", lambda: len(tried) * 2 * FORGIVE_AFTER)
    nodes = _nodes.Nodes(endpoints, Credentials(None, None, None), None)
    for _ in range(3):
        for _ in range(2 * len(endpoints)):
            nodes.note_up(silent if gone else endpoints)
            tried.append(nodes.next(() if gone else silent))
            nodes.blame(tried[-1], "silence")
        assert set(tried[-2 * len(endpoints) :]) == set(endpoints)


def test_a_node_is_known_by_who_it_says_it_is(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_nodes, "now", lambda: 0.0)
    nodes = _nodes.Nodes(["a.svc:1", "b.svc:1", "c.svc:1"], Credentials(None, None, None), None)
    nodes.introduce("a.svc:1", "a", "a:1")
    nodes.introduce("b.svc:1", "b", "b:1")
    assert nodes.next(["b:1"]) == "b.svc:1"
    nodes.note_up(["a:1", "c:1"])
    assert nodes.gone == {"b.svc:1"}
    assert nodes.spare_for("a.svc:1", []) == "c.svc:1"
    nodes.blame("c.svc:1", "silence")
    assert nodes.spare_for("a.svc:1", []) == "b.svc:1"


def test_an_endpoint_at_which_several_nodes_answer_stands_for_none() -> None:
    nodes = _nodes.Nodes(["east:1", "west:1"], Credentials(None, None, None), None)
    for name in "aba":
        nodes.introduce("east:1", name, f"{name}:1")
    nodes.note_up(["c:1"])
    assert not nodes.gone


def test_a_second_endpoint_of_the_active_node_is_the_last_choice_for_a_spare(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_nodes, "now", lambda: 0.0)
    nodes = _nodes.Nodes(["a.svc:1", "alias:1", "b.svc:1"], Credentials(None, None, None), None)
    for endpoint in nodes.endpoints[:2]:
        nodes.introduce(endpoint, "a", "a:1")
    assert nodes.spare_for("a.svc:1", []) == "b.svc:1"
