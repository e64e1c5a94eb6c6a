"""Reads and writes POSIX ACLs in the text form of setfacl, such as "u::rw-,u:7:r--,g::---,m::r--,o::---"."""

import os
import struct
from pathlib import Path

ACCESS_ACL, DEFAULT_ACL = "system.posix_acl_access", "system.posix_acl_default"
ACL_HEADER = struct.pack("<I", 2)
ENTRY_FORMAT = "<HHI"
NO_ID = 0xFFFFFFFF
# By the letter of an entry and whether it has an id.
TAGS = {("u", False): 0x01, ("u", True): 0x02, ("g", False): 0x04, ("g", True): 0x08, ("m", False): 0x10,
        ("o", False): 0x20}
PERMISSION_TEXTS = ["---", "--x", "-w-", "-wx", "r--", "r-x", "rw-", "rwx"]


def encode_acl(text: str) -> bytes:
    return ACL_HEADER + b"".join(
        struct.pack(ENTRY_FORMAT, TAGS[letter, bool(entry_id)], PERMISSION_TEXTS.index(permissions),
                    int(entry_id or NO_ID))
        for letter, entry_id, permissions in (entry.split(":") for entry in text.split(",")))


def set_acl(path: Path | int, text: str, name: str = ACCESS_ACL) -> None:
    os.setxattr(path, name, encode_acl(text))


def get_acl(path: Path | int, name: str = ACCESS_ACL) -> str | None:
    if name not in os.listxattr(path):
        return None
    letters = {tag: letter for (letter, _), tag in TAGS.items()}
    entries = struct.iter_unpack(ENTRY_FORMAT, os.getxattr(path, name).removeprefix(ACL_HEADER))
    return ",".join(f"{letters[tag]}:{'' if entry_id == NO_ID else entry_id}:{PERMISSION_TEXTS[permissions]}"
                    for tag, permissions, entry_id in entries)


def make_large_acl(entry_count: int) -> str:
    user_entries = [f"u:{10000 + index}:rw-" for index in range(entry_count - 4)]
    return ",".join(["u::rw-", *user_entries, "g::---", "m::rw-", "o::---"])
