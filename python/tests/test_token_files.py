"""Files that hold an access token, as Windows saves them."""

from pathlib import Path

import pytest

from switchyard import errors
from switchyard._credentials import Credentials


def test_a_byte_order_mark_is_no_part_of_the_token(tmp_path: Path) -> None:
    (file := tmp_path / "token").write_text("secret\r\n", "utf-8-sig")
    assert Credentials(None, None, file).metadata() == (("authorization", "Bearer secret"),)


def test_a_file_in_utf_16_is_refused_at_once_and_named(tmp_path: Path) -> None:
    (file := tmp_path / "token").write_text("secret\r\n", "utf-16")
    with pytest.raises(errors.Invalid, match=str(file)):
        Credentials(None, None, file)
