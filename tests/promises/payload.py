"""Self-describing content: a header with a token and a size, then nonzero bytes derived from the token."""

import hashlib

EMPTY = ""
INVALID_PREFIX = "invalid: "
HOLE = "hole"
ZERO_TO_ONE = bytes.maketrans(b"\0", b"\1")


def encode_payload(token: str, size: int) -> bytes:
    header = f"{token} {size}\n".encode()
    return header + hashlib.shake_128(header).digest(size - len(header)).translate(ZERO_TO_ONE)


def decode_payload(data: bytes) -> str:
    """Returns the token, EMPTY for no bytes, or a description that starts with INVALID_PREFIX."""
    if not data:
        return EMPTY
    token = data[:200].partition(b" ")[0].decode("ascii", "replace")
    if data.startswith(f"{token} {len(data)}\n".encode()) and data == encode_payload(token, len(data)):
        return token
    return f"{INVALID_PREFIX}{len(data)} bytes, {data.count(0)} zeros, starting with {data[:80]!r}"


def decode_cells(data: bytes, cell_size: int) -> list[str]:
    """Decodes consecutive payloads of `cell_size` bytes. A cell of zeros is HOLE."""
    cells = (data[offset:offset + cell_size] for offset in range(0, len(data), cell_size))
    return [HOLE if cell == bytes(cell_size) else decode_payload(cell) for cell in cells]
