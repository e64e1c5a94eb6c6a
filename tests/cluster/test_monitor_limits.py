"""Requests that would exhaust the monitor's memory or connections."""

import socket
from contextlib import ExitStack
from urllib.parse import urlsplit

import pytest

from operator_support import fetch_url, run_monitor

pytestmark = pytest.mark.sanitized

MEBIBYTE = 1 << 20


def connect_to_monitor(url):
    return socket.create_connection((urlsplit(url).hostname, urlsplit(url).port), timeout=30)


@pytest.mark.parametrize("prefix, chunk", [
    (b"", b"A"), (b"GET / HTTP/1.1\r\n", b"A: b\r\n"),
    (b"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n", b"1\r\nA\r\n")])
def test_endless_request_is_closed(start_cluster, work_directory, prefix, chunk):
    with run_monitor(start_cluster(1, 0).config, work_directory / "monitor.log") as url:
        with connect_to_monitor(url) as connection, pytest.raises(ConnectionError):
            connection.sendall(prefix + chunk * (16 * MEBIBYTE // len(chunk)))
        assert "mendfs_set_health" in fetch_url(url + "metrics")


def test_idle_connections_do_not_block_a_scrape(start_cluster, work_directory):
    with run_monitor(start_cluster(1, 0).config, work_directory / "monitor.log") as url, ExitStack() as stack:
        connections = [stack.enter_context(connect_to_monitor(url)) for _ in range(600)]
        connections[-1].sendall(b"GET /metrics HT")
        assert "mendfs_set_health" in fetch_url(url + "metrics")
        # The scrape has not waited for a timeout of the connections before it.
        connections[-1].sendall(b"TP/1.1\r\n\r\n")
        assert connections[-1].recv(15, socket.MSG_WAITALL) == b"HTTP/1.1 200 OK"
        assert connections[0].recv(1) == b""
