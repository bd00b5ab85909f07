"""Names that cannot be sent."""

from typing import Any

import pytest

import switchyard
from switchyard import errors


@pytest.mark.parametrize("name", ["caf\udce9", 7, b"orders"])
def test_a_name_that_is_not_text_is_invalid(name: Any) -> None:
    with switchyard.Client("127.0.0.1:1", timeout=1) as client:
        with pytest.raises(errors.Invalid):
            client.log(name)
        with pytest.raises(errors.Invalid):
            client.log("orders").writer(name)
