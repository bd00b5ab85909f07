"""What the conformance suite cannot say in its protocol: bad tags, and the chunks of a read with tags."""

import pytest

import switchyard
from switchyard import errors


@pytest.mark.parametrize("tags", [[-1], [1 << 64], [1.0], ["7"], "7", b"\x07", 7, [1, 2]])
def test_bad_tags_are_refused_before_they_reach_a_shared_request(log: switchyard.Log, tags: list[int]) -> None:
    with pytest.raises(errors.Invalid):
        log.append(b"a", tags=tags)
    assert log.append(b"a", tags=[7]) == 0


def test_a_read_with_no_tags_is_not_a_read_of_everything(log: switchyard.Log) -> None:
    with pytest.raises(errors.Invalid):
        list(log.read(tags=[]))


def test_chunks_say_how_far_a_shard_has_got(log: switchyard.Log) -> None:
    log.append(b"a", b"b", b"c", tags=[8, 7, 8])
    chunks = list(log.read_chunks(tags=iter([7])))
    assert (chunks[0], chunks[0].next, chunks[-1].next) == ([], 0, 3)
    assert [(e.position, e.data, e.tag, e.batch) for chunk in chunks for e in chunk] == [(1, b"b", 7, range(3))]
    assert [e.position for e in log.read(tags=[7])] == [1]
