"""Lists that are spread over the job: append to any of them from any process, and then finish."""

import operator
from typing import Any, NamedTuple, Optional

import numpy as np
from numpy.typing import ArrayLike, DTypeLike

from relay._containers import Container, Keyed, view
from relay.counters import Updates


class ListEntries(NamedTuple):
    """The list of keys[i] is elements[offsets[i]:offsets[i + 1]]."""

    keys: np.ndarray
    offsets: np.ndarray
    elements: np.ndarray


class _Lists(Container):
    HAS_LISTS = True

    def append(self, keys: ArrayLike, elements: ArrayLike) -> None:
        """Appends elements[i], or one element, to the list of each keys[i]. Raises JobFailed.

        What one process appends to a list keeps its order.
        """
        self._send(keys, self._as_values(elements), "elements")

    def local_entries(self) -> ListEntries:
        """A copy of this process's lists. Integer keys are uint64."""
        table = self._native.local_entries()
        return ListEntries(self._keys_of(table), view(table.offsets, np.int64),
                           self._values_of(table))


class Lists(_Lists):
    """`size` lists that start empty, and are placed as an Array is. The options are HashMap's."""

    def __init__(self, updates: Updates, size: int, dtype: DTypeLike = np.int64, *,
                 is_scratch: bool = False, buffer_bytes: Optional[int] = None,
                 **options: Any) -> None:
        super().__init__(updates, dtype, "append", options, is_scratch=is_scratch,
                         buffer_bytes=buffer_bytes, size=operator.index(size))


class KeyedLists(_Lists, Keyed):
    """A list for each key that has been appended to. The options are HashMap's."""

    def __init__(self, updates: Updates, dtype: DTypeLike = np.int64, *, key_bits: int = 64,
                 is_scratch: bool = False, buffer_bytes: Optional[int] = None,
                 key_dtype: Optional[DTypeLike] = None, **options: Any) -> None:
        super().__init__(updates, dtype, "append", options, is_scratch=is_scratch,
                         buffer_bytes=buffer_bytes, key_bits=key_bits, key_dtype=key_dtype,
                         is_erasable=True)
