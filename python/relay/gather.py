"""Looks keys up at their owners: ask, finish the phase, and take the answers."""

from typing import Any, NamedTuple, Union

import numpy as np
from numpy.typing import ArrayLike

from relay import _arguments
from relay._containers import Container, view
from relay.counters import Updates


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
        self._native.ask(self.source._keys_to_send(keys))

    def take_answers(self) -> Union[Answers, ListAnswers]:
        """After finish(): an answer for each key that was asked since the last call of this."""
        table = self._native.take_answers()
        values, found = self.source._values_of(table), view(table.found, np.bool_)
        if self.source.operation == "append":
            return ListAnswers(view(table.offsets, np.int64), values, found)
        return Answers(values, found)
