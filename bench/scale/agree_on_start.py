#!/usr/bin/python3
"""A barrier for the machines of a benchmark: once all have arrived, each prints the same start time."""

import argparse
import socket
import time
from typing import NoReturn


def serve_start_times(address: tuple[str, int], machine_count: int, delay_seconds: float) -> NoReturn:
    with socket.create_server(address, backlog=machine_count) as listener:
        while True:
            connections = [listener.accept()[0] for _ in range(machine_count)]
            # The samples of sample_host.py are taken at whole seconds.
            start_time = round(time.time() + delay_seconds)
            for connection in connections:
                with connection:
                    connection.sendall(str(start_time).encode())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("host")
    parser.add_argument("port", type=int)
    parser.add_argument("--serve", type=int, metavar="MACHINE_COUNT", help="run the barrier on this machine")
    parser.add_argument("--delay", type=float, default=2, help="seconds until the start (default: 2)")
    arguments = parser.parse_args()
    if arguments.serve:
        serve_start_times((arguments.host, arguments.port), arguments.serve, arguments.delay)
    with socket.create_connection((arguments.host, arguments.port)) as connection:
        print(connection.makefile().read())


if __name__ == "__main__":
    main()
