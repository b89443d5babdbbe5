"""Looks keys up at their owners: ask, finish the phase, and take the answers."""

from typing import Any, NamedTuple, Union

import numpy as np
from numpy.typing import ArrayLike

from relay import _arguments
from relay._containers import Container, view
from relay.counters import Updates
from relay.errors import MisuseError


class Answers(NamedTuple):
    """In the order asked. Where found[i] is false, values[i] is what the value would start as."""

    values: np.ndarray
    found: np.ndarray


class ListAnswers(NamedTuple):
    """Answer i is elements[offsets[i]:offsets[i + 1]], which is empty unless found[i]."""

    offsets: np.ndarray
    elements: np.ndarray
    found: np.ndarray


class Gather:
    """Reads any container of `updates`. Every process makes it, as it does a container.

    The options are those of Conveyor.
    """

    def __init__(self, updates: Updates, source: Container, **options: Any) -> None:
        if not isinstance(source, Container) or source.updates is not updates:
            raise ValueError("a Gather's source must be a container of the same Updates")
        self.source = source
        self._native = source._native.gather(_arguments.conveyor_options(**options))

    def ask(self, keys: ArrayLike) -> None:
        """An answer may or may not reflect updates of the same phase. Raises JobFailed."""
        column = _arguments.steady(self.source._as_keys(keys))
        size = self.source.size
        # First, so that none of a bad batch counts as asked.
        if size is not None and len(column) > 0 and int(column.view(np.uint64).max()) >= size:
            index = column[column.view(np.uint64).argmax()]
            raise MisuseError(f"rank {self.source.updates.job.rank} asked for index {index} of an "
                              f"array of {size}")
        self._native.ask(column)

    def take_answers(self) -> Union[Answers, ListAnswers]:
        """After finish(): an answer for each key that was asked since the last call of this."""
        table = self._native.take_answers()
        values, found = self.source._values_of(table), view(table.found, np.bool_)
        if self.source.operation == "append":
            return ListAnswers(view(table.offsets, np.int64), values, found)
        return Answers(values, found)
