"""Whether a named writer's forgotten batches are the ones that landed."""

import dataclasses

from switchyard import errors
from switchyard.v1 import log_pb2


@dataclasses.dataclass(slots=True)
class Replay:
    """Sums up the batches that were `AlreadyLanded`. The log can compare those only all together."""

    count: int = 0
    sum: int = 0

    def add(self, answer: errors.AlreadyLanded, forgotten: log_pb2.Error.Forgotten) -> errors.Error | None:
        """Counts such an answer. It returns None if all those batches are now known to be the ones that landed."""
        self.count, self.sum = self.count + 1, (self.sum + forgotten.part) % (1 << 64)
        if self.count != forgotten.count:
            return answer
        if self.sum == forgotten.sum:
            return None
        return errors.TokenReused(
            f"some of the {self.count} batches that have no position are not in the log, "
            "since an earlier run used their tokens for others",
            answer.value,
        )
