"""Tells Relay which script and modules this process runs, so that a job has one version of each.

From the import of this on, each module is read as it begins to run, whatever has found it. One that
`import` has found goes by its name. One that was asked for by its path has no name that means
anything, and goes by that path.
"""

import contextlib
import gc
import hashlib
import os
import stat
import struct
import sys
import time
import types
from collections.abc import Iterator
from importlib.machinery import ExtensionFileLoader
from pathlib import PurePath
from typing import Any

from relay import _native

Namespace = dict[str, Any]


def _start_of_python() -> "float | None":
    """As a file's time. None if it may be much later than the start of the process."""
    with contextlib.suppress(OSError), open("/proc/self/stat", "rb") as status:
        fields = status.read().rpartition(b")")[2].split()
        faults_of_children, ticks = int(fields[8]), int(fields[19])
        # A wrapper may have run commands that put the files in place, and then become Python.
        if faults_of_children == 0:
            boot = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)
            return boot + (ticks + 1) / os.sysconf("SC_CLK_TCK")
    return None


_START = _start_of_python()


def _is_exempt(name: str, path: str) -> bool:
    """Installed packages may lie in a folder of the standard library."""
    library = os.path.dirname(contextlib.__file__)
    is_pythons = path.startswith(library + "/") and "-packages/" not in path.removeprefix(library)
    return is_pythons or name.split(".")[0] == "relay" or _native.is_the_systems(os.fsencode(path))


def _namespace_of(module: types.ModuleType) -> Namespace:
    """A plain look at any attribute would have a lazy module load itself."""
    namespace: Namespace = object.__getattribute__(module, "__dict__")
    return namespace


def _modules_among(values: "list[Any]") -> list[types.ModuleType]:
    return [value for value in values if issubclass(type(value), types.ModuleType)]


def _frames_from(frame: "types.FrameType | None") -> Iterator[types.FrameType]:
    while frame is not None:
        yield frame
        frame = frame.f_back


def _read(path: str, namespace: Namespace) -> "bytes | None":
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


def _content_of(code: types.CodeType, path: str, namespace: Namespace,
                is_in_doubt: bool) -> "bytes | str":
    """The file, or a description of the code if the file does not stand for that."""
    source = _read(path, namespace)
    if source is None or (is_in_doubt and path.endswith(".py") and not _is_source_of(source, code)):
        return _describe(code)
    return source


def _note(name: str, path: str, content: "bytes | str") -> None:
    _native.note_module(os.fsencode(name), os.fsencode(os.path.abspath(path)),
                        os.fsencode(content), isinstance(content, bytes))


def _name_of_script(namespace: Namespace) -> str:
    """As runpy runs it: it has one only if it was found as a module."""
    return str(getattr(namespace.get("__spec__"), "name", ""))


def _is_newer_than_its_cache(path: str, namespace: Namespace) -> bool:
    """Python may still run the cache: it misses an edit that keeps the size and the second."""
    with contextlib.suppress(OSError, KeyError, TypeError):
        return os.stat(path).st_mtime_ns > os.stat(namespace["__cached__"]).st_mtime_ns
    return False


def _is_importing(caller: "types.FrameType | None") -> bool:
    """Whether the loader that has these frames works for `import` or for reload()."""
    for frame in _frames_from(caller):
        if frame.f_code.co_name in ("_load_unlocked", "_exec"):
            return True
        if frame.f_code.co_name != "exec_module" and frame.f_code.co_filename[:8] != "<frozen ":
            break
    return False


def _is_a_lazy_import(loading: types.FrameType, namespace: Namespace) -> bool:
    """LazyLoader also takes a module that was asked for by its path, so see where this one lies."""
    if not loading.f_back or loading.f_back.f_globals.get("__name__") != "importlib.util":
        return False
    stem = os.path.splitext(str(namespace.get("__file__")))[0].removesuffix("/__init__")
    package, _, name = str(namespace.get("__name__")).rpartition(".")
    folders = getattr(sys.modules.get(package), "__path__", []) if package else sys.path
    return any(os.path.abspath(f"{folder or '.'}/{name}") == os.path.abspath(stem)
               for folder in folders)


def _note_running(code: types.CodeType) -> None:
    """Whoever is about to run that code has called this. It counts for a loader, and for runpy."""
    caller = sys._getframe().f_back
    for frame in filter(None, (caller, caller and caller.f_back)):
        if frame.f_code.co_name == "_run_code" and frame.f_globals.get("__name__") == "runpy":
            namespace = frame.f_locals["run_globals"]
            _note_code(_name_of_script(namespace), code, namespace)
        elif frame.f_code.co_name in ("exec_module", "load_module"):
            for namespace in map(_namespace_of, _modules_among(list(frame.f_locals.values()))):
                has_a_name = _is_importing(frame) or _is_a_lazy_import(frame, namespace)
                _note_code(str(namespace.get("__name__")) if has_a_name else "", code, namespace)


def _note_code(name: str, code: types.CodeType, namespace: Namespace,
               is_in_doubt: bool = False) -> None:
    path = namespace.get("__file__")
    if isinstance(path, str) and not _is_exempt(name, path):
        is_in_doubt = is_in_doubt or _is_newer_than_its_cache(path, namespace)
        _note(name, path, _content_of(code, path, namespace, is_in_doubt))


def _name_library(name: str, path: str, has_a_name: bool) -> None:
    if _is_exempt(name, path):
        _native.name_library(os.fsencode(path), b"")
    elif has_a_name:
        _native.name_library(os.fsencode(path), os.fsencode(name))


def _note_loading(name: str, path: str) -> None:
    _name_library(name, path, _is_importing(sys._getframe().f_back))


def _has_changed(path: str) -> bool:
    """Since Python began. So may the archive that it is in, or a link on the way to it."""
    for place in {os.path.realpath(path), path, *map(str, PurePath(path).parents)}:
        with contextlib.suppress(OSError):
            status = os.lstat(place)
            if _START and _START < status.st_ctime <= time.time():
                if not stat.S_ISDIR(status.st_mode):
                    return True
    return False


def _is_as_in_an_older_cache(path: str, namespace: Namespace) -> bool:
    """Then it has only got another mode or another link."""
    with contextlib.suppress(OSError, KeyError, TypeError, struct.error):
        source = os.stat(path)
        with open(namespace["__cached__"], "rb") as cache:
            header = struct.unpack("<4xIII", cache.read(16))
            return (header == (0, int(source.st_mtime), source.st_size)
                    and source.st_mtime <= os.fstat(cache.fileno()).st_mtime < (_START or 0))
    return False


def _note_finished(name: str, path: str, namespace: Namespace) -> None:
    """Nothing is left of the code that has run, so only an unchanged file can stand for it."""
    content: "bytes | str | None" = _read(path, namespace)
    if content is None:
        # One that a program has made up may claim any file.
        if not getattr(namespace.get("__spec__"), "has_location", False):
            return
        # A bundled program has no sources.
        with contextlib.suppress(Exception):
            content = _describe(namespace["__loader__"].get_code(namespace["__name__"]))
    has_run = "__builtins__" in namespace  # A lazy module has not.
    if content is None or (has_run and _has_changed(path)
                           and not _is_as_in_an_older_cache(path, namespace)):
        _native.note_unknown_module(os.fsencode(namespace["__name__"]), os.fsencode(path))
    else:
        _note(name, path, content)


def _running_modules() -> list[types.FrameType]:
    return [frame for frame in _frames_from(sys._getframe()) if frame.f_code.co_name == "<module>"
            and frame.f_code.co_filename == frame.f_globals.get("__file__")]


def _main_namespace() -> Namespace:
    return getattr(sys.modules.get("__main__"), "__dict__", {})


def _note_earlier_modules() -> None:
    running = {id(frame.f_globals): frame for frame in _running_modules()}
    running.pop(id(_main_namespace()), None)
    imported = {id(module): module for module in _modules_among(list(sys.modules.values()))}
    others = {id(module): module for module in _modules_among(gc.get_objects())}
    for module in (others | imported).values():
        namespace = _namespace_of(module)
        own_name, path = namespace.get("__name__"), namespace.get("__file__")
        if not isinstance(own_name, str) or not isinstance(path, str) or own_name == "__main__":
            continue
        name = own_name if id(module) in imported else ""
        if isinstance(namespace.get("__loader__"), ExtensionFileLoader):
            _name_library(own_name, path, bool(name))
        elif frame := running.pop(id(namespace), None):
            _note_code(name, frame.f_code, namespace, _has_changed(path))
        elif not _is_exempt(own_name, path) and not path.endswith(".so"):
            _note_finished(name, path, namespace)
    for frame in running.values():
        _note_code(_name_of_script(frame.f_globals), frame.f_code, frame.f_globals, True)


def _digest_of_the_script() -> str:
    """Empty if there is no such file, as with -c, whose code is part of the command."""
    main = _main_namespace()
    path = main.get("__file__")
    contents: "list[bytes | str | None]" = []
    if isinstance(path, str):
        codes = [frame.f_code for frame in _running_modules() if frame.f_globals is main]
        contents.append(_content_of(codes[0], path, main, True) if codes else _read(path, main))
    # Under a profiler or a debugger, the main module is that tool, and the script is in argv.
    contents += [_read(word, {}) for word in sys.argv[:1] if word != path and os.path.isfile(word)]
    return "".join(hashlib.sha256(os.fsencode(content)).hexdigest()
                   for content in contents if content)


# As early as can be, since the file may be edited while the script runs. But under `python -m`, a
# package can import Relay before its main module is known.
_DIGEST_AT_IMPORT = _digest_of_the_script()


def note_the_script() -> None:
    _native.set_own_script(_DIGEST_AT_IMPORT or _digest_of_the_script())


_native.note_program_folder(os.fsencode(os.path.abspath(sys.path[0] if sys.path else "")))
_native.watch_modules(_note_running, _note_loading)
_note_earlier_modules()
