"""Tells Relay which script and modules this process runs, so that a job has one version of each.

From the import of this on, each module is read as it begins to run, whatever has found it.
"""

import ast
import contextlib
import hashlib
import os
import stat
import sys
import time
import types
from collections.abc import Iterator
from importlib.machinery import ExtensionFileLoader
from pathlib import PurePath
from typing import Any

from relay import _native

_CONSTANTS = (bool, int, float, complex, str, bytes, type(None))


def _start_of_process() -> float:
    """As a file's time. It may be that of a wrapper that has become this interpreter."""
    with contextlib.suppress(OSError), open("/proc/self/stat", "rb") as status:
        ticks = int(status.read().rpartition(b")")[2].split()[19])
        boot = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)
        return boot + ticks / os.sysconf("SC_CLK_TCK")
    return 0


_START = _start_of_process()


def _is_exempt(name: str, path: str) -> bool:
    """Installed packages may lie in a folder of the standard library."""
    library = os.path.dirname(contextlib.__file__)
    is_pythons = path.startswith(library + "/") and "-packages/" not in path.removeprefix(library)
    return (is_pythons or name.split(".")[0] in ("relay", "__main__", "__mp_main__")
            or _native.is_the_systems(os.fsencode(path)))


def _namespace_of(module: types.ModuleType) -> dict[str, Any]:
    """A plain look at any attribute would have a lazy module load itself."""
    namespace: dict[str, Any] = object.__getattribute__(module, "__dict__")
    return namespace


def _read(path: str, namespace: dict[str, Any]) -> "bytes | None":
    """Its loader can also read from an archive."""
    with contextlib.suppress(OSError, ValueError), open(path, "rb") as file:
        return file.read()
    with contextlib.suppress(Exception):
        return bytes(namespace["__loader__"].get_data(path))
    return None


def _describe(value: object) -> str:
    """The same text for the same code or constant, on any host."""
    if isinstance(value, types.CodeType):
        return _describe((value.co_code, value.co_names, value.co_consts))
    if isinstance(value, (tuple, frozenset)):
        parts = list(map(_describe, value))
        return repr(parts if isinstance(value, tuple) else sorted(parts))
    return hex(value) if type(value) is int else repr(value)


def _is_source_of(source: bytes, code: types.CodeType) -> bool:
    with contextlib.suppress(SyntaxError, ValueError):
        compiled = compile(source, code.co_filename, "exec", dont_inherit=True)
        return _describe(compiled) == _describe(code)
    return False


def _may_have_changed(path: str) -> bool:
    """Since the process began. So may the archive that it is in, or a link on the way to it."""
    for place in {os.path.realpath(path), path, *map(str, PurePath(path).parents)}:
        with contextlib.suppress(OSError):
            status = os.lstat(place)
            if not stat.S_ISDIR(status.st_mode) and status.st_ctime > _START:
                return True
    return False


def _functions_in(namespace: dict[str, Any], path: str) -> Iterator[types.CodeType]:
    for value in list(namespace.values()):
        for member in list(vars(value).values()) if issubclass(type(value), type) else [value]:
            if issubclass(type(member), types.FunctionType) and member.__code__.co_filename == path:
                yield member.__code__


def _code_within(code: types.CodeType) -> Iterator[types.CodeType]:
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield constant
            yield from _code_within(constant)


def _constants_in(tree: ast.Module) -> dict[str, object]:
    """Those that the module binds once, at its top level."""
    stores = [node.id for node in ast.walk(tree)
              if isinstance(node, ast.Name) and not isinstance(node.ctx, ast.Load)]
    constants = {}
    for statement in tree.body:
        if isinstance(statement, (ast.Assign, ast.AnnAssign)) and statement.value is not None:
            target = statement.targets[0] if isinstance(statement, ast.Assign) else statement.target
            if isinstance(target, ast.Name) and stores.count(target.id) == 1:
                with contextlib.suppress(ValueError, TypeError):
                    constants[target.id] = ast.literal_eval(statement.value)
    return {name: value for name, value in constants.items() if type(value) in _CONSTANTS}


def _could_have_made(source: bytes, path: str, namespace: dict[str, Any]) -> bool:
    """Of a module that has run, only its functions and its values are left to tell by."""
    try:
        tree = ast.parse(source)
        written = set(map(_describe, _code_within(compile(tree, path, "exec", dont_inherit=True))))
    except (SyntaxError, ValueError):
        return False
    return (written.issuperset(map(_describe, _functions_in(namespace, path)))
            and all(type(namespace.get(name)) is type(value) and namespace[name] == value
                    for name, value in _constants_in(tree).items()))


def _remains_of(path: str, namespace: dict[str, Any]) -> str:
    values = [(name, value) for name, value in list(namespace.items())
              if type(value) in _CONSTANTS and not name.startswith("__")]
    return _describe((*_functions_in(namespace, path), *values))


def _note(name: str, path: str, content: "bytes | str") -> None:
    """A text describes a module that its file does not stand for."""
    is_as_its_file = isinstance(content, bytes)
    _native.note_module(os.fsencode(name), os.fsencode(path), os.fsencode(content), is_as_its_file)


def _note_library(name: str, path: str) -> None:
    _native.name_library(os.fsencode(path), b"" if _is_exempt(name, path) else os.fsencode(name))


def _note_earlier_module(name: str, path: str, namespace: dict[str, Any]) -> None:
    is_in_doubt = _may_have_changed(path)
    if code := _running_code(namespace):
        return _note(name, path, _content_of(code, path, namespace, is_in_doubt))
    source = _read(path, namespace)
    has_run = "__builtins__" in namespace  # A lazy module has not.
    if source is not None and not (is_in_doubt and has_run and path.endswith(".py")
                                   and not _could_have_made(source, path, namespace)):
        _note(name, path, source)
    # One that a program has made up may claim any file.
    elif getattr(namespace.get("__spec__"), "has_location", False):
        _note(name, path, _remains_of(path, namespace))


def _running_code(namespace: dict[str, Any]) -> "types.CodeType | None":
    frame: "types.FrameType | None" = sys._getframe()
    while frame is not None:
        if frame.f_globals is namespace and frame.f_code.co_name == "<module>":
            return frame.f_code
        frame = frame.f_back
    return None


def _content_of(code: types.CodeType, path: str, namespace: dict[str, Any],
                is_in_doubt: bool) -> "bytes | str":
    source = _read(path, namespace)
    if source is None or (is_in_doubt and path.endswith(".py") and not _is_source_of(source, code)):
        return _describe(code)
    return source


def _is_newer_than_its_cache(path: str, namespace: dict[str, Any]) -> bool:
    """Python may still run the cache: it misses an edit that keeps the size and the second."""
    with contextlib.suppress(OSError, KeyError, TypeError):
        return os.stat(path).st_mtime_ns > os.stat(namespace["__cached__"]).st_mtime_ns
    return False


def _note_running(code: types.CodeType) -> None:
    """Whoever is about to run that code has called this. It counts if that is a module's loader."""
    caller = sys._getframe().f_back
    for frame in filter(None, (caller, caller and caller.f_back)):
        if frame.f_code.co_name not in ("exec_module", "load_module"):
            continue
        for module in [value for value in frame.f_locals.values()
                       if issubclass(type(value), types.ModuleType)]:
            namespace = _namespace_of(module)
            name, path = namespace.get("__name__"), namespace.get("__file__")
            if isinstance(name, str) and isinstance(path, str) and not _is_exempt(name, path):
                # A loader of plugins may give all of them one name.
                if sys.modules.get(name) is not module:
                    name = f"{name} ({os.path.basename(path)})"
                is_in_doubt = _is_newer_than_its_cache(path, namespace)
                _note(name, path, _content_of(code, path, namespace, is_in_doubt))


def _digest_of_the_script() -> str:
    """Empty if there is no such file, as with -c, whose code is part of the command."""
    main = getattr(sys.modules.get("__main__"), "__dict__", {})
    path, code = main.get("__file__"), _running_code(main)
    contents: "list[bytes | str | None]" = []
    if isinstance(path, str):
        contents.append(_read(path, main) if code is None
                        else _content_of(code, path, main, _may_have_changed(path)))
    # Under a profiler or a debugger, the main module is that tool, and the script is in argv.
    contents += [_read(word, {}) for word in sys.argv[:1] if word != path and os.path.isfile(word)]
    return "".join(hashlib.sha256(os.fsencode(content)).hexdigest()
                   for content in contents if content)


# As early as can be, since the file may be edited while the script runs. But under `python -m`, a
# package can import Relay before its main module is known.
_DIGEST_AT_IMPORT = _digest_of_the_script()


def note_the_script() -> None:
    _native.set_own_script(_DIGEST_AT_IMPORT or _digest_of_the_script())


def _watch_modules() -> None:
    _native.watch_modules(_note_running, _note_library)
    for module in list(sys.modules.values()):
        namespace = _namespace_of(module) if issubclass(type(module), types.ModuleType) else {}
        name, path = namespace.get("__name__"), namespace.get("__file__")
        if not isinstance(name, str) or not isinstance(path, str):
            continue
        if isinstance(namespace.get("__loader__"), ExtensionFileLoader):
            _note_library(name, path)
        elif not _is_exempt(name, path) and not path.endswith(".so"):
            _note_earlier_module(name, path, namespace)


_watch_modules()
