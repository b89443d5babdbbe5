"""NumPy's dtype for a type as a commit records it: see description_of() in the C++ library."""

import re
from typing import Iterator, Optional
from urllib.parse import unquote

import numpy as np

_PLAIN = {"bool": "?", "char": "S1",
          "St7complexIfE{64 bits}": "c8", "St7complexIdE{128 bits}": "c16",
          "PFvReE{128 bits}": "g", "St7complexIeE{256 bits}": "G", "PFvRDF16_E{16 bits}": "f2",
          # Integers of 128 bits are rows of two words, the low one first, as a map's keys are.
          "PFvRoE{128 bits}": "(2,)u8", "PFvRnE{128 bits}": "(2,)i8"}
# Stands for the field without a name, in which a container of Python's has a value that it pads.
_PADDED = " "


def unpadded(dtype: np.dtype) -> np.dtype:
    """The reader drops the rest."""
    return dtype[_PADDED] if dtype.names == (_PADDED,) else dtype


def dtype_of(text: str) -> Optional[np.dtype]:
    """What NumPy has no type for becomes plain bytes. None if the text does not tell the size."""
    if text in _PLAIN:
        return np.dtype(_PLAIN[text])
    if re.fullmatch(r"(u?int|float)\d+", text):
        return np.dtype(text)
    if row := re.fullmatch(r"(.*)\[(\d+)\]", text):
        return _row_of(row[1], int(row[2]))
    if own := re.fullmatch(r"(%(?:3C|3E|7C)[^{]+)\{\d+ bits\}", text):
        return np.dtype(unquote(own[1]))  # Python has written NumPy's own name, such as "<f2".
    if struct := re.fullmatch(r"\w*\{(.*?)(\d+) bits\}", text):
        return _struct_of(struct[1], int(struct[2]) // 8)
    if enum := re.fullmatch(r"\w*\{(\w+)\}", text):
        return dtype_of(enum[1])
    return None


def sizes_of(text: str) -> set[int]:
    """In bytes. Several if that depends on a struct's alignment, and none if nothing is known."""
    dtype = dtype_of(text)
    own = set() if dtype is None else {unpadded(dtype).itemsize}
    return own | {size for size, _ in _sizes_and_alignments(text)}


def _sizes_and_alignments(text: str) -> set[tuple[int, int]]:
    if row := re.fullmatch(r"(.*)\[(\d+)\]", text):
        return {(size * int(row[2]), step) for size, step in _sizes_and_alignments(row[1])}
    if choice := re.fullmatch(r"(?:optional|variant)<(.*?)(?:; )?>", text):
        union = {(0, 1)}
        for member in _split(f"{choice[1]};"):
            union = {(max(size, other), max(step, other_step)) for size, step in union
                     for other, other_step in _sizes_and_alignments(member)}
        # One more byte says which member it holds.
        return {((size + step - 1) // step * step + step, step) for size, step in union}
    dtype = dtype_of(text)
    if dtype is None:
        return set()
    if text.startswith("PFvR"):
        return {(dtype.itemsize, dtype.itemsize)}
    if dtype.kind != "V":
        return {(dtype.itemsize, dtype.alignment)}
    return {(dtype.itemsize, 1 << bit) for bit in range(32) if dtype.itemsize % (1 << bit) == 0}


def _row_of(element: str, count: int) -> Optional[np.dtype]:
    if element == "char":
        return np.dtype(f"S{count}")
    dtype = dtype_of(element)
    return None if dtype is None else np.dtype((dtype.base, (count, *dtype.shape)))


def _struct_of(fields: str, size: int) -> np.dtype:
    plain_bytes = np.dtype(f"V{size}")
    names, formats, offsets = [], [], []
    for text in _split(fields):
        field = re.fullmatch(r"([^ :]*): (.*) @(\d+)\+(\d+)", text)
        if field is None:
            return plain_bytes
        first_bit, bits = int(field[3]), int(field[4])
        dtype = dtype_of(field[2])
        if dtype is None:
            dtype = np.dtype(f"V{bits // 8}")
        if first_bit % 8 != 0 or bits != 8 * dtype.itemsize:
            return plain_bytes  # NumPy has no bit-fields.
        names.append(unquote(field[1]) or _PADDED)
        formats.append(dtype)
        offsets.append(first_bit // 8)
    if not names:
        return plain_bytes
    return np.dtype({"names": names, "formats": formats, "offsets": offsets, "itemsize": size})


def _split(fields: str) -> Iterator[str]:
    """At each semicolon that is outside all brackets."""
    depth = start = 0
    for place, letter in enumerate(fields):
        depth += (letter in "{<") - (letter in "}>")
        if letter == ";" and depth == 0:
            yield fields[start:place].strip()
            start = place + 1
