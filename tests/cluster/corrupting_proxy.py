"""A TCP proxy that changes the bytes that it forwards, as a faulty network interface or switch does."""

import socket
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from local_cluster import Cluster

# Receives the bytes of one read, and whether they travel towards the server.
Mutator = Callable[[bytes, bool], bytes]


def forward_bytes(source: socket.socket, destination: socket.socket, mutate: Mutator,
                  is_request: bool) -> None:
    with suppress(OSError):
        while data := source.recv(1 << 20):
            destination.sendall(mutate(data, is_request))
    for connection in (source, destination):
        with suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)


def serve_connection(client: socket.socket, server_address: tuple[str, int], mutate: Mutator) -> None:
    with client, suppress(OSError), socket.create_connection(server_address) as server:
        for connection in (client, server):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        replies = threading.Thread(target=forward_bytes, args=(server, client, mutate, False), daemon=True)
        replies.start()
        forward_bytes(client, server, mutate, True)
        replies.join()


def accept_connections(listener: socket.socket, server_address: tuple[str, int], mutate: Mutator) -> None:
    with suppress(OSError):
        while True:
            threading.Thread(target=serve_connection, args=(listener.accept()[0], server_address, mutate),
                             daemon=True).start()


@contextmanager
def run_proxy(server_address: tuple[str, int], mutate: Mutator) -> Iterator[str]:
    """Yields the proxy's HOST:PORT."""
    with socket.create_server((server_address[0], 0)) as listener:
        threading.Thread(target=accept_connections, args=(listener, server_address, mutate),
                         daemon=True).start()
        try:
            yield "%s:%d" % listener.getsockname()
        finally:
            listener.shutdown(socket.SHUT_RDWR)


@contextmanager
def run_proxies(cluster: Cluster, server_indexes: Sequence[int], mutate: Mutator) -> Iterator[Path]:
    """Yields the path of a configuration that reaches those servers through proxies."""
    text = cluster.config.read_text()
    with ExitStack() as stack:
        for server_index in server_indexes:
            host, port = cluster.get_server_address(server_index)
            proxy_address = stack.enter_context(run_proxy((host, port), mutate))
            text = text.replace(f'"{host}:{port}"', f'"{proxy_address}"')
        config = cluster.config.with_name("proxy.toml")
        config.write_text(text)
        yield config
