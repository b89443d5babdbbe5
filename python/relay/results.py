"""Reads one container of a commit on disk, without a job and without knowing the others."""

import operator
import os
from typing import Any, Iterator, NamedTuple, Optional, Union

import numpy as np
from numpy.typing import DTypeLike

from relay import _native  # type: ignore[attr-defined]
from relay._stored_types import dtype_of, sizes_of, unpadded
from relay.counters import Entries
from relay.errors import MisuseError
from relay.lists import ListEntries

_INDEX = np.dtype(np.uint64)


class ContainerInfo(NamedTuple):
    """`type` is such as "a map from uint64 to int32". `bytes` is what it takes on disk."""

    number: int
    name: str
    type: str
    operation: str
    bytes: int


class _Layout(NamedTuple):
    is_array: bool
    key: np.dtype
    element: np.dtype
    has_lists: bool

    def sizes(self) -> tuple[bool, int, int, bool]:
        return self.is_array, self.key.itemsize, self.element.itemsize, self.has_lists


class SavedContainer:
    """A sequence of parts, one for each process of the job that made the commit. No key is in two.

    A part is Entries, or ListEntries for lists, in no particular order. An array's keys are its
    indices. A part is read when it is asked for, and raises Error if a file is damaged or gone.
    """

    def __init__(self, commit: Any, number: int, layout: _Layout) -> None:
        self._commit = commit
        self._number = number
        self._layout = layout

    def __len__(self) -> int:
        return self._commit.parts()

    def __getitem__(self, part: int) -> Union[Entries, ListEntries]:
        layout = self._layout
        table = self._commit.read(self._number, range(len(self))[operator.index(part)],
                                  *layout.sizes())
        keys = np.frombuffer(table.keys, layout.key)
        values = np.frombuffer(table.values, layout.element)
        if layout.has_lists:
            return ListEntries(keys, np.frombuffer(table.offsets, np.int64), values)
        return Entries(keys, values)

    def __iter__(self) -> Iterator[Union[Entries, ListEntries]]:
        return (self[part] for part in range(len(self)))


class Results:
    """The last commit of a directory. It changes nothing there, and disturbs no job.

    If the directory has the commits of several Checkpoints, give the folder of one, such as
    "saved/commit-of-NAME", or the str "saved/." for the first without a name. A commit in the
    middle of a resumable phase is refused, unless `allows_half_a_phase`.
    """

    # allows_half_a_phase: see ResultOptions in include/relay/results.hpp.
    def __init__(self, directory: Union[str, "os.PathLike[str]"], *,
                 allows_half_a_phase: bool = False) -> None:
        self._commit = _native.CommitReader(os.fsencode(directory), allows_half_a_phase)
        self.phases: int = self._commit.phases()
        self.has_half_a_phase: bool = self._commit.has_half_a_phase()
        self.containers = [ContainerInfo(*fields) for fields in self._commit.containers()]

    def open(self, name_or_number: Union[str, int]) -> SavedContainer:
        """With the dtypes that the commit records. A struct becomes a structured dtype."""
        container = self._find(name_or_number)
        layout = _layout_of(container.type)
        if layout is None:
            what = container.type or "of format 1 or 2"
            raise MisuseError(f"the container {name_or_number!r} is {what}, which does not tell "
                              "its dtypes. If you are sure of them, call open_as()")
        return SavedContainer(self._commit, container.number, layout)

    def open_as(self, name_or_number: Union[str, int], dtype: DTypeLike, *,
                key_dtype: Optional[DTypeLike] = None, has_lists: bool = False) -> SavedContainer:
        """With dtypes that you vouch for. Without `key_dtype` it is an array.

        Only their sizes are checked, and only if the commit records those.
        """
        container = self._find(name_or_number)
        key = _INDEX if key_dtype is None else np.dtype(key_dtype)
        layout = _Layout(key_dtype is None, key, np.dtype(dtype), has_lists)
        if any(one.hasobject or one.itemsize == 0 for one in (layout.key, layout.element)):
            raise TypeError("a commit has only dtypes of a fixed size, and no objects")
        if not _may_have(container.type, layout):
            raise MisuseError(f"the container {name_or_number!r} is {container.type}, which does "
                              "not fit these arguments")
        return SavedContainer(self._commit, container.number, layout)

    def _find(self, name_or_number: Union[str, int]) -> ContainerInfo:
        if not isinstance(name_or_number, str):
            name_or_number = operator.index(name_or_number)
        return ContainerInfo(*self._commit.find(name_or_number))


class _Types(NamedTuple):
    is_array: bool
    key: str
    element: str
    has_lists: bool


def _types_of(description: str) -> Optional[_Types]:
    parsed = _native.parse_container_type(description)
    if parsed is None:
        return None
    is_array, key, value = parsed
    if value.startswith("list<list<"):
        raise MisuseError(f"NumPy has no form for {description}. Read it in C++")
    has_lists = value.startswith("list<")
    return _Types(is_array, key, value[5:-1] if has_lists else value, has_lists)


def _layout_of(description: str) -> Optional[_Layout]:
    types = _types_of(description)
    if types is None:
        return None
    key, element = dtype_of(types.key), dtype_of(types.element)
    if key is None or element is None:
        return None
    return _Layout(types.is_array, unpadded(key), unpadded(element), types.has_lists)


def _may_have(description: str, layout: _Layout) -> bool:
    types = _types_of(description)
    if types is None:
        return True
    known = [(sizes_of(types.key), layout.key), (sizes_of(types.element), layout.element)]
    return ((types.is_array, types.has_lists) == (layout.is_array, layout.has_lists)
            and all(not sizes or dtype.itemsize in sizes for sizes, dtype in known))
