"""Checks of names: frames, renames, exclusive names, directory moves, modes and listings."""

import math
from collections import defaultdict
from dataclasses import dataclass

from call_log import Call
from payload import EMPTY, INVALID_PREFIX
from register_check import Register, check_registers
from toggle_check import ToggleStep, find_impossible_steps
from tree_layout import ACL_DIRECTORIES, INITIAL_MODE, MOVED_DIRECTORIES, SHARED_FRAME_SUFFIX, TOGGLE_SUFFIX
from verdict import Verdict, group_by

ABSENT = None
PRESENT = "present"
MOVED_PATHS = {path + suffix: (pair[0], path == pair[1])
               for pair in MOVED_DIRECTORIES for path in pair for suffix in ["", "/anchor"]}


def check_frame_contents(calls: list[Call], verdict: Verdict) -> dict[tuple[str, float], str]:
    """Returns the token behind each descriptor, by client and time of opening."""
    last_writes = {call.arguments["token"]: call for call in calls
                   if call.operation == "write_frame" and call.arguments["is_last"]}
    temporary_paths = {call.path for call in calls if call.operation == "create"}
    tokens: dict[tuple[str, float], str] = {}
    for call in calls:
        if call.operation != "read_frame" or call.error:
            continue
        token, key = call.result, (call.client, call.arguments["opened"])
        if token == EMPTY and call.path.endswith(SHARED_FRAME_SUFFIX) and key not in tokens:
            continue  # Another client can rename the shared temporary file before its creator writes.
        if token == EMPTY or token.startswith(INVALID_PREFIX):
            write = last_writes.get(call.path)
            is_written = write and not write.error and write.deadline < call.start
            if call.path in temporary_paths and not is_written:
                continue
        write = last_writes.get(token)
        if verdict.require(write and write.may_have_applied(), "whole_frames",
                           "the content is not one whole written frame", call):
            if key in tokens:
                verdict.require(tokens[key] == token, "open_files", f"it first read {tokens[key]}", call)
            tokens.setdefault(key, token)
    return tokens


def build_name_registers(calls: list[Call]) -> dict[str, Register]:
    """The value of a frame's name is the temporary path under which its file was created."""
    registers: dict[str, Register] = {}

    def add_write(path: str, promise: str, value: str | None, call: Call) -> None:
        if path not in registers:
            registers[path] = Register(path, promise, ABSENT)
        registers[path].add_write(value, call)

    for call in calls:
        destination = call.arguments.get("destination", "")
        if destination.endswith(SHARED_FRAME_SUFFIX):
            add_write(destination, "names", PRESENT, call)
        elif call.path.endswith(TOGGLE_SUFFIX) or call.path in MOVED_PATHS:
            continue
        elif call.operation == "create":
            add_write(call.path, "rename_sources", call.path, call)
        elif call.operation == "rename":
            add_write(call.path, "rename_sources", ABSENT, call)
            add_write(destination, "names", call.path, call)
        elif call.operation == "unlink":
            add_write(call.path, "names", ABSENT, call)
    return registers


def check_frame_names(calls: list[Call], verdict: Verdict) -> None:
    tokens = check_frame_contents(calls, verdict)
    registers = build_name_registers(calls)
    sources = group_by((call for call in calls if "size" in call.arguments),
                       lambda call: (call.arguments["destination"], call.arguments["size"]))
    destinations = {destination for destination, _ in sources}
    last_opens: dict[str, Call] = {}
    for call in calls:
        if call.operation == "read_frame" and call.client in last_opens:
            # The first read directly follows the open, and shows which file the name resolved to.
            lookup = last_opens.pop(call.client)
            if token := tokens.get((call.client, call.arguments["opened"])):
                registers.setdefault(call.path, Register(call.path, "names", ABSENT)).add_read(token, lookup)
        if call.operation not in ("open", "stat") or call.path not in registers:
            continue
        register = registers[call.path]
        if call.error == "ENOENT":
            register.add_read(ABSENT, call)
        elif call.error:
            continue
        elif call.path not in destinations:
            register.add_read(PRESENT if call.path.endswith(SHARED_FRAME_SUFFIX) else call.path, call)
        elif call.operation == "open":
            last_opens[call.client] = call
        elif len(renames := sources.get((call.path, call.result), [])) <= 1:
            register.add_read(renames[0].path if renames else f"a file of {call.result} bytes", call)
    check_registers(registers.values(), verdict)


def get_toggle_step(call: Call) -> ToggleStep | None:
    """The state is True if the name exists, or if a moved directory is at its second path."""
    present_state = MOVED_PATHS[call.path][1] if call.path in MOVED_PATHS else True
    if call.error in ("ENOENT", "EEXIST"):
        return ToggleStep(call, present_state == (call.error == "EEXIST"), False, call.deadline)
    if call.operation == "stat" and not call.error:
        return ToggleStep(call, present_state, False, call.deadline)
    if call.operation in ("create", "mkdir", "unlink", "rmdir", "rename") and call.may_have_applied():
        return ToggleStep(call, present_state != (call.operation in ("create", "mkdir")), True, call.deadline)
    return None


def check_toggles(calls: list[Call], verdict: Verdict) -> None:
    toggle_calls = (call for call in calls if call.path.endswith(TOGGLE_SUFFIX) or call.path in MOVED_PATHS)
    groups = group_by(toggle_calls, lambda call: MOVED_PATHS.get(call.path, [call.path])[0])
    for path, path_calls in groups.items():
        steps = [step for step in map(get_toggle_step, path_calls) if step]
        impossible_steps = set(find_impossible_steps(steps))
        for step in steps:
            verdict.require(step not in impossible_steps,
                            "directory_moves" if path in MOVED_PATHS else "exclusive_names",
                            "no order of the changes explains this result", step.call)


def check_modes(calls: list[Call], verdict: Verdict) -> None:
    mode_calls = (call for call in calls if call.operation in ("chmod", "set_acl", "get_mode", "search"))
    for path, path_calls in group_by(mode_calls, lambda call: call.path).items():
        mode = Register(f"mode of {path}", "directory_modes", INITIAL_MODE)
        permission = Register(f"search permission of {path}",
                              "acls" if path in ACL_DIRECTORIES else "directory_modes", True)
        for call in path_calls:
            if call.operation == "chmod":
                mode.add_write(call.arguments["mode"], call)
                permission.add_write(bool(call.arguments["mode"] & 1), call)
            elif call.operation == "set_acl":
                permission.add_write(call.arguments["allows_search"], call)
            elif call.operation == "get_mode" and not call.error:
                mode.add_read(call.result, call)
            elif call.operation == "search" and call.error in ("", "EACCES"):
                permission.add_read(not call.error, call)
        check_registers([mode, permission], verdict)


@dataclass(slots=True)
class Lifetime:
    """Bounds on when a name, which is added once and removed at most once, appeared and disappeared."""

    earliest_addition: float = math.inf
    latest_addition: float = math.inf
    earliest_removal: float = math.inf
    latest_removal: float = math.inf


def build_lifetimes(calls: list[Call]) -> dict[str, dict[str, Lifetime]]:
    """Indexed by directory and name."""
    lifetimes: dict[str, dict[str, Lifetime]] = defaultdict(lambda: defaultdict(Lifetime))
    for call in calls:
        if call.operation == "mkdir" and call.error == "EEXIST" or call.may_have_applied():
            if call.operation in ("create", "open_shared", "mkdir", "rename"):
                directory, name = call.arguments.get("destination", call.path).rsplit("/", 1)
                lifetime = lifetimes[directory][name]
                lifetime.earliest_addition = min(lifetime.earliest_addition, call.start)
                lifetime.latest_addition = min(lifetime.latest_addition, call.deadline)
            if call.operation in ("unlink", "rename"):
                directory, name = call.path.rsplit("/", 1)
                lifetime = lifetimes[directory][name]
                lifetime.earliest_removal, lifetime.latest_removal = call.start, call.deadline
    return lifetimes


def check_listings(calls: list[Call], verdict: Verdict) -> None:
    lifetimes = build_lifetimes(calls)
    for call in calls:
        if call.operation != "list" or call.error:
            continue
        names = [name for name in call.result if not name.endswith(TOGGLE_SUFFIX)]
        required_names, allowed_names = set(), set()
        for name, lifetime in lifetimes[call.path].items():
            if lifetime.earliest_addition <= call.deadline and call.start <= lifetime.latest_removal:
                allowed_names.add(name)
                if (lifetime.latest_addition < call.start and call.deadline < lifetime.earliest_removal
                        and not name.endswith(TOGGLE_SUFFIX)):
                    required_names.add(name)
        missing_names, extra_names = required_names.difference(names), set(names) - allowed_names
        duplicate_count = len(names) - len(set(names))
        verdict.require(not (missing_names or extra_names or duplicate_count), "listings",
                        f"missing {sorted(missing_names)[:5]}, extra {sorted(extra_names)[:5]}, "
                        f"{duplicate_count} duplicates", call)
