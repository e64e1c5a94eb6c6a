"""Checks in a system call trace of a server that each accept is durable before it is acknowledged."""

import re
import struct
import subprocess
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

# The prefixes of the messages in src/rpc/envelope.h and src/protocol/messages.h.
REQUEST_PREFIX = struct.Struct("<16xQH")  # MessageHeader, request id, request code.
REPLY_PREFIX = struct.Struct("<16xQB")  # MessageHeader, request id, status.
FRAME_HEADER_BYTES = 8  # The size of the message and a checksum, as in src/runtime/framing.h.
KEY_SIZE = struct.Struct("<I")
ACCEPT_TYPE = 2
STATUS_OK = 0


@dataclass
class SystemCall:
    name: str
    text: str
    start_index: int  # Line numbers, which order the events of all threads.
    end_index: int
    result: int

    def get_descriptor(self) -> str:
        return re.split(r"[,)]", self.text)[0]

    def get_bytes(self) -> bytes:
        return bytes.fromhex("".join(re.findall(r'"([^"]*)"', self.text)).replace("\\x", ""))


@contextmanager
def trace_server(process_id: int, output_path: Path) -> Iterator[None]:
    """Requires that the server's connections are open and idle, so that the trace starts between messages."""
    with subprocess.Popen(["strace", "-f", "-xx", "-s", "4000000", "-o", output_path, "-p", str(process_id),
                           "-e", "trace=recvfrom,sendmsg,pwritev,fdatasync,io_submit,io_getevents"],
                          stderr=subprocess.PIPE, text=True) as tracer:
        try:
            assert tracer.stderr and "attached" in tracer.stderr.readline()
            yield
        finally:
            tracer.terminate()


def parse_calls(trace: str) -> list[SystemCall]:
    """Returns the calls that succeeded, in the order of their completion."""
    calls = []
    unfinished_by_thread: dict[str, tuple[int, str]] = {}
    for index, line in enumerate(trace.splitlines()):
        thread, text = line.split(maxsplit=1)
        start_index = index
        if text.endswith(" <unfinished ...>"):
            unfinished_by_thread[thread] = index, text.removesuffix(" <unfinished ...>")
            continue
        if text.startswith("<...") and thread in unfinished_by_thread:
            start_index, beginning = unfinished_by_thread.pop(thread)
            text = beginning + text.partition("resumed>")[2]
        if match := re.fullmatch(r"(\w+)\((.*) = (\d+)", text):
            calls.append(SystemCall(match[1], match[2], start_index, index, int(match[3])))
    return calls


def extract_messages(calls: list[SystemCall], name: str) -> Iterator[tuple[SystemCall, bytes]]:
    """Yields each message of the sockets with the call that transferred its last byte."""
    streams: defaultdict[str, bytearray] = defaultdict(bytearray)
    for call in calls:
        if call.name != name:
            continue
        stream = streams[call.get_descriptor()]
        stream += call.get_bytes()[:call.result]
        while len(stream) >= (end := FRAME_HEADER_BYTES + int.from_bytes(stream[:4], "little")):
            yield call, bytes(stream[FRAME_HEADER_BYTES:end])
            del stream[:end]


def find_durable_writes(calls: list[SystemCall]) -> Iterator[tuple[SystemCall, SystemCall]]:
    """Yields each write that became durable with the call that proved it."""
    for index, write in enumerate(calls):
        for later in calls[index + 1:] if write.name in ("pwritev", "io_submit") else []:
            if write.name == "pwritev":
                is_durable = later.name == "fdatasync" and later.get_descriptor() == write.get_descriptor()
            else:  # One submission is in flight at a time.
                is_durable = later.name == "io_getevents" and later.result == 1 and "RWF_DSYNC" in write.text
            if is_durable and later.start_index > write.end_index:
                yield write, later
                break


def classify_acknowledgments(trace: str) -> Counter[str]:
    """Counts acknowledged accepts by the call that wrote their key durably in time, or as "premature"."""
    calls = parse_calls(trace)
    writes = [(write, write.get_bytes(), completion) for write, completion in find_durable_writes(calls)]
    accepts = {}
    for call, message in extract_messages(calls, "recvfrom"):
        request_id, request_type = REQUEST_PREFIX.unpack_from(message)
        if request_type == ACCEPT_TYPE:
            key_size, = KEY_SIZE.unpack_from(message, REQUEST_PREFIX.size)
            key = message[REQUEST_PREFIX.size + KEY_SIZE.size:][:key_size]
            accepts[call.get_descriptor(), request_id] = call, key
    counts: Counter[str] = Counter()
    for reply, message in extract_messages(calls, "sendmsg"):
        request_id, status = REPLY_PREFIX.unpack_from(message)
        if status != STATUS_OK or (reply.get_descriptor(), request_id) not in accepts:
            continue
        request, key = accepts[reply.get_descriptor(), request_id]
        counts[next((write.name for write, data, completion in writes
                     if request.end_index < write.start_index and completion.end_index < reply.start_index
                     and key in data), "premature")] += 1
    return counts
