"""Runs as a program: answers each query for an IPv4 address with that of the name's first label.

Arguments: the address to bind, the delay of each answer in seconds, and LABEL=ADDRESS pairs.
"""

import socket
import struct
import sys
import threading

HEADER_BYTES = 12
IPV4_QUERY_TYPE = b"\0\1"


def make_answer(query: bytes, addresses: dict[str, str]) -> bytes:
    question = query[HEADER_BYTES:query.index(0, HEADER_BYTES) + 5]
    label = question[1:1 + question[0]].decode()
    records = []
    if question[-4:-2] == IPV4_QUERY_TYPE and label in addresses:
        records.append(b"\xc0\x0c" + struct.pack(">HHIH", 1, 1, 60, 4) + socket.inet_aton(addresses[label]))
    return query[:2] + struct.pack(">5H", 0x8180, 1, len(records), 0, 0) + question + b"".join(records)


def serve_queries(bind_address: str, delay_seconds: str, *pairs: str) -> None:
    addresses = dict(pair.split("=") for pair in pairs)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as listener:
        listener.bind((bind_address, 53))
        print("listening", flush=True)
        while True:
            query, peer = listener.recvfrom(512)
            threading.Timer(float(delay_seconds), listener.sendto,
                            (make_answer(query, addresses), peer)).start()


if __name__ == "__main__":
    serve_queries(*sys.argv[1:])
