"""Refuses a slice's function that keeps a result in a variable, which a loss would take."""

import dis
import functools
import inspect
import types
from typing import Any, Iterator

from relay.errors import MisuseError


def require_no_outer_assignment(make: Any) -> None:
    """Looks at `make`, and at the functions of its own module that it can reach by name."""
    waiting = list(_functions_of(make))
    modules = {id(function.__globals__) for function in waiting}
    seen = set()
    while waiting:
        function = waiting.pop()
        if function in seen or id(function.__globals__) not in modules:
            continue
        seen.add(function)
        for name in _assigned_names(function.__code__, frozenset(function.__code__.co_freevars)):
            raise MisuseError(
                f"run_resumable: {function.__qualname__} assigns to {name}, which is outside the "
                "slice. After a loss the finished slices are not made again, so that would be "
                "short. Keep a total in a relay.Array, and pass it to run_resumable beside the "
                "other containers. For a cache, use functools.cache")
        for value in _named_values(function):
            waiting.extend(_functions_of(value, is_called=False))


def _functions_of(value: Any, is_called: bool = True) -> Iterator[types.FunctionType]:
    """What runs if `value` is called. Other objects are looked into only if that is certain."""
    kind = type(value)  # isinstance() would wake a lazy proxy.
    if issubclass(kind, types.FunctionType):
        yield value
        # A decorator's wrapper may be of another module.
        yield from _functions_of(value.__dict__.get("__wrapped__"), is_called=False)
    elif issubclass(kind, types.MethodType):
        yield from _functions_of(value.__func__)
    elif issubclass(kind, functools.partial):
        yield from _functions_of(value.func)
    elif is_called:
        yield from _functions_of(inspect.getattr_static(value, "__call__", None), is_called=False)


def _inner_code(code: types.CodeType) -> list[types.CodeType]:
    return [constant for constant in code.co_consts if isinstance(constant, types.CodeType)]


def _assigned_names(code: types.CodeType, outer: frozenset[str]) -> Iterator[str]:
    """`outer` has those of the code's free variables that outlive a slice."""
    for step in dis.get_instructions(code):
        if step.opname == "STORE_GLOBAL" or (step.opname == "STORE_DEREF" and step.argval in outer):
            yield step.argval
    for inner in _inner_code(code):
        yield from _assigned_names(inner, outer.intersection(inner.co_freevars))


def _global_names(code: types.CodeType) -> Iterator[str]:
    yield from (step.argval for step in dis.get_instructions(code) if step.opname == "LOAD_GLOBAL")
    for inner in _inner_code(code):
        yield from _global_names(inner)


def _named_values(function: types.FunctionType) -> Iterator[Any]:
    yield from map(function.__globals__.get, _global_names(function.__code__))
    for cell in function.__closure__ or ():
        try:
            yield cell.cell_contents
        except ValueError:  # Its variable has no value yet.
            continue
