"""With one server down, one wrong bit in a handshake record's length makes a mount's calls fail with EROFS.

A proxy resets the mount's connections to server 0, and damages the next handshake reply. Control: the wrong
bit is in the record's content.
"""
import contextlib
import os
import re
import socket
import threading
import time
from pathlib import Path

from gateway_cluster import (EXECUTABLE, GATEWAY_MOUNT, IS_CONTROL, publish_file, run_command, run_script,
                             start_cluster)

HANDSHAKE_HEADER = b"\x16\x03\x03"


class Proxy:
    def __init__(self, server_address):
        self.server_address = server_address
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.connections = []
        self.pending_flip_count = 0
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                client = self.listener.accept()[0]
                server = socket.create_connection(self.server_address)
                self.connections += [client, server]
                for arguments in ((client, server, False), (server, client, True)):
                    arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self.forward_bytes, args=arguments, daemon=True).start()

    def forward_bytes(self, source, destination, is_reply):
        with contextlib.suppress(OSError):
            while data := bytearray(source.recv(1 << 20)):
                if is_reply and self.pending_flip_count and data.startswith(HANDSHAKE_HEADER):
                    self.pending_flip_count -= 1
                    data[20 if IS_CONTROL else 3] ^= 0x10
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    def close_connections(self):
        for connection in list(self.connections):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def main():
    with start_cluster(set_count=1, mount_count=0) as cluster:
        text = Path(cluster.config).read_text()
        host, port = re.search(r'"(127[\d.]+):(\d+)"', text).groups()
        proxy = Proxy((host, int(port)))
        cluster.config = f"{cluster.directory}/proxy.toml"
        Path(cluster.config).write_text(
            text.replace(f"{host}:{port}", "%s:%d" % proxy.listener.getsockname()).replace(
                "encryption = false", "encryption = true"
            )
        )
        cluster.start_gateway_mount()
        run_command(EXECUTABLE, "cluster", "kill", cluster.directory, 2)
        publish_file(f"{GATEWAY_MOUNT}/frame", b"pixels")
        proxy.pending_flip_count = 1
        proxy.close_connections()
        errors = []
        start_time = time.monotonic()
        while time.monotonic() < start_time + 14:
            try:
                publish_file(f"{GATEWAY_MOUNT}/frame", b"pixels")
            except OSError as error:
                errors.append((time.monotonic() - start_time, os.strerror(error.errno)))
            time.sleep(0.1)
        assert proxy.pending_flip_count == 0
        if not errors:
            return False, "no publish failed"
        return (
            True,
            (
                f"{len(errors)} publishes failed from {errors[0][0]:.1f} s to {errors[-1][0]:.1f} s: "
                f"{sorted({message for _, message in errors})}"
            ),
        )


run_script(main)
