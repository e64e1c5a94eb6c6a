"""The status page in headless Chromium, the metrics and the example alert rules."""

import http.server
import json
import mimetypes
import os
import re
import shutil
import subprocess
import threading
import urllib.error
from contextlib import contextmanager

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from frames import publish_frames
from local_cluster import REPOSITORY, run_command, run_mendfs, wait_until
from operator_support import expect_failure, fetch_url, run_monitor, run_on_cluster

ALERT_RULES = REPOSITORY / "packaging/alerts.yml"


@contextmanager
def open_browser(url, profile_directory):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in ["headless", "disable-gpu", "disable-quic", "no-first-run", "disable-background-networking",
                 "disable-component-update", "disable-sync", "window-size=1280,1000",
                 f"user-data-dir={profile_directory}", *["no-sandbox"] * (os.geteuid() == 0)]:
        options.add_argument(f"--{flag}")
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as browser:
        browser.get(url)
        yield browser


def get_texts(browser, selector):
    """Reads in one step, because the page replaces its elements at each refresh."""
    return browser.execute_script(
        "return [...document.querySelectorAll(arguments[0])].map((element) => element.textContent)", selector)


def check_metrics(metrics):
    subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)
    for name in re.findall(r"# TYPE (\w+)", metrics):
        assert f"`{name}`" in (REPOSITORY / "docs/monitoring.md").read_text()


def test_page_follows_the_cluster(start_cluster, work_directory):
    cluster = start_cluster(2, 1)
    hostile_text = "<img src=x onerror=alert(1)>"
    cluster.config.write_text(cluster.config.read_text().replace(
        'directory = "servers/4"', f'directory = "servers/4", failure_domain = "{hostile_text}"'))
    with open_browser("about:blank", work_directory / "profile") as browser:
        with run_monitor(cluster.config, work_directory / "monitor.log") as url:
            browser.get(url)
            wait_until(lambda: get_texts(browser, "#health") == ["healthy"], "a healthy page")
            cluster.control_server("kill", 4)
            publish_frames(cluster.mounts[0], "frame", 100)
            wait_until(lambda: int(get_texts(browser, "#pending")[0].replace(",", "")) > 50, "a backlog")
            assert get_texts(browser, "#sets .degraded") == ["1"]
            assert "server 4 is unreachable" in get_texts(browser, "#problems")[0]
            assert hostile_text in get_texts(browser, "#members td") and get_texts(browser, "img") == []
            wait_until(lambda: get_texts(browser, "#latency path[d^=M]"), "a latency curve")
            assert get_texts(browser, "#backlog path[d^=M]")
            browser.find_element("css selector", "#sets button").click()
            assert get_texts(browser, "#selection") == ["Set 0: healthy, 8,192 slots"]
            assert browser.get_log("browser") == []
            resources = browser.execute_script("return performance.getEntriesByType('resource')")
            assert all(resource["name"].startswith(url) for resource in resources)
        wait_until(browser.find_element("id", "connection-error").is_displayed, "a warning about old figures")
        assert (browser.title, get_texts(browser, "#health")) == ("mendfs: unknown", ["unknown"])
        assert re.search(r"are \d+ s old", get_texts(browser, "#connection-error")[0])
        browser.set_window_size(500, 400)
        browser.execute_script("scrollTo(0, 600)")
        banner = browser.find_element("id", "connection-error")
        assert banner.rect["y"] >= browser.execute_script("return scrollY") > 0


def test_page_shows_clients_and_projects(start_cluster, work_directory):
    cluster = start_cluster(1, 1)
    names = ["<img src=x>", 'a"\n\\', os.fsdecode(b"\xff"), os.fsdecode(b"\xfe")]
    for name in names:
        (cluster.mounts[0] / name).mkdir()
    (cluster.mounts[0] / names[0] / "frame").write_bytes(bytes(250_000))
    with (run_monitor(cluster.config, work_directory / "monitor.log") as url,
          open_browser(url, work_directory / "profile") as browser):
        wait_until(lambda: get_texts(browser, "#project-summary")[0].startswith("None."), "no project")
        for name in names:
            run_on_cluster(cluster, "project", "set", f"/{name}", "--max-bytes", 1_000_000, "--max-files", 10)
        expected_cells = [f"/{names[0]}", "250.0 kB", "1.0 MB (25% used)", "1", "10 (10% used)", "0 B"]
        wait_until(lambda: len(get_texts(browser, "#projects tr")) == 4
                   and get_texts(browser, "#projects tr:first-child td") == expected_cells, "the projects")
        wait_until(lambda: get_texts(browser, "#clients td:first-child") == [os.uname().nodename], "the host")
        assert get_texts(browser, "img") == [] and browser.get_log("browser") == []
        assert not browser.find_element("id", "rebalance-section").is_displayed()
        metrics = fetch_url(url + "metrics")
        check_metrics(metrics)
        assert len(set(re.findall(r"(?m)^mendfs_project_max_files(.*) 10$", metrics))) == 4
        assert 'mendfs_set_slots{set="0"} 16384' in metrics


def test_page_follows_a_rebalance(start_cluster, work_directory):
    cluster = start_cluster(1, 0)
    with (run_monitor(cluster.config, work_directory / "monitor.log") as url,
          open_browser(url, work_directory / "profile") as browser):
        run_on_cluster(cluster, "rebalance", "pause")
        cluster.add_set()
        wait_until(lambda: get_texts(browser, "#moves td:nth-child(-n+4)") == [
            "0", "active", "16,384", "8,192", "1", "active", "0", "8,192"], "the planned moves")
        wait_until(lambda: get_texts(browser, "#rebalance")[0].startswith("8,192 slots"), "the total")
        assert "paused" in get_texts(browser, "#obstacles li")[0]
        metrics = fetch_url(url + "metrics")
        check_metrics(metrics)
        assert "mendfs_rebalance_paused 1" in metrics and 'mendfs_set_target_slots{set="1"} 8192' in metrics
        run_on_cluster(cluster, "rebalance", "resume")
        wait_until(lambda: re.search(r'mendfs_set_slots{set="1"} [1-9]', fetch_url(url + "metrics")),
                   "a move")
        assert get_texts(browser, "#sets button") == ["0", "1"] and browser.get_log("browser") == []


def test_page_lists_the_sets_after_a_removed_one(start_cluster, work_directory):
    responses = copy_monitor_responses(start_cluster(3, 0), work_directory)
    report = json.loads(responses["/status.json"][1])
    report.update(sets=report["sets"][1:], servers=report["servers"][3:])
    responses["/status.json"] = (200, json.dumps(report))
    with run_proxy(responses) as url, open_browser(url, work_directory / "profile") as browser:
        wait_until(lambda: get_texts(browser, "#sets button") == ["1", "2"], "the remaining sets")
        browser.find_element("css selector", "#sets button:last-child").click()
        assert get_texts(browser, "#members td:first-child") == ["6", "7", "8"]


@contextmanager
def run_proxy(responses):
    """Serves responses, which maps a path to a status and a body, and yields the URL."""
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            status, body = responses[self.path]
            self.send_response(status)
            self.send_header("Content-Type", mimetypes.guess_type(self.path)[0] or "text/html")
            self.end_headers()
            self.wfile.write(body.encode())

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}/"
        finally:
            server.shutdown()


def copy_monitor_responses(cluster, work_directory):
    with run_monitor(cluster.config, work_directory / "monitor.log") as url:
        paths = ["", "page.css", "page.js", "status.json"]
        return {f"/{path}": (200, fetch_url(url + path)) for path in paths}


def test_page_behind_a_proxy_that_answers_for_the_monitor(start_cluster, work_directory):
    responses = copy_monitor_responses(start_cluster(1, 0), work_directory)
    old_copy = responses["/status.json"]
    with run_proxy(responses) as url, open_browser(url, work_directory / "profile") as browser:
        for index, response in enumerate([(502, '{"error": "bad gateway"}'), (200, "{}"), old_copy]):
            responses["/status.json"] = (200, json.dumps(json.loads(old_copy[1]) | {"time_ms": index}))
            wait_until(lambda: get_texts(browser, "#health") == ["healthy"], "a healthy page")
            responses["/status.json"] = response
            wait_until(lambda: get_texts(browser, "#health") == ["unknown"], "an unknown health")


def test_page_hides_no_problem_on_a_phone(start_cluster, work_directory):
    def publish_report(**changes):
        report.update(changes, time_ms=report["time_ms"] + 1)
        responses["/status.json"] = (200, json.dumps(report))

    cluster = start_cluster(4, 0)
    with cluster.kill_temporarily(*range(3, 12)):
        responses = copy_monitor_responses(cluster, work_directory)
    report = json.loads(responses["/status.json"][1])
    with run_proxy(responses) as url, open_browser("about:blank", work_directory / "profile") as browser:
        browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                                {"width": 375, "height": 667, "deviceScaleFactor": 1, "mobile": True})
        browser.get(url)
        wait_until(lambda: get_texts(browser, "#problem-section li") == report["problems"], "all problems")
        assert get_texts(browser, "#problem-summary")[0].startswith("Problems: 12.")
        assert get_texts(browser, "#capacity, #pending, #single-copy") == ["unknown"] * 3
        assert browser.execute_script("return [...document.querySelectorAll('html, section, ul')]"
                                      ".every((box) => box.scrollWidth <= Math.min(box.clientWidth, 375))")
        browser.find_element("css selector", "#sets button:last-child").click()
        publish_report(sets=report["sets"][:2], servers=report["servers"][:6], notes=["9 damaged blobs"])
        wait_until(lambda: get_texts(browser, "#selection") == ["Set 1: unavailable, 4,096 slots"],
                   "an existing set")
        assert get_texts(browser, "#notes li") == ["9 damaged blobs"]
        browser.find_element("css selector", "#sets button").click()
        report["sets"][1]["health"] = "full"
        publish_report(health="full")
        wait_until(lambda: get_texts(browser, "#selection") == ["Set 1: full, 4,096 slots"],
                   "the table follows a fault")
        assert browser.get_log("browser") == []


def test_grid_of_240_servers_fits_the_window(start_cluster, work_directory):
    host = start_cluster(1, 0).get_server_address(0)[0]
    run_mendfs("format", "cluster", work_directory / "large",
               *[f"{host}:{21000 + index}=rack{index % 12}" for index in range(240)])
    with (run_monitor(work_directory / "large/cluster.toml", work_directory / "monitor.log") as url,
          open_browser(url, work_directory / "profile") as browser):
        wait_until(lambda: len(get_texts(browser, "#sets .server")) == 240, "240 servers")
        assert browser.execute_script(
            "return document.getElementById('sets').getBoundingClientRect().bottom < innerHeight"
            " && document.documentElement.scrollWidth <= innerWidth")


@pytest.mark.sanitized
def test_metrics(start_cluster, work_directory):
    def get_value(series):
        return float(re.search(f"^{re.escape(series)} (.*)$", fetch_url(url + "metrics"), re.MULTILINE)[1])

    cluster = start_cluster(1, 1)
    host, port = cluster.get_server_address(2)
    with cluster.config.open("a") as config:
        config.write(f'\n[[spares]]\naddress = "{host}:{port + 1000}"\ndirectory = "servers/3"\n')
    with run_monitor(cluster.config, work_directory / "monitor.log") as url:
        cluster.control_server("kill", 2)
        publish_frames(cluster.mounts[0], "frame", 20)
        series = 'mendfs_request_duration_seconds_count{set="0",server="0",request="write"}'
        wait_until(lambda: get_value(series) >= 60, "the writes are counted")
        assert get_value('mendfs_server_up{set="0",server="2"}') == 0
        assert get_value('mendfs_set_voting_servers{set="0"}') == 2
        metrics = fetch_url(url + "metrics")
        check_metrics(metrics)
        for name in re.findall(r"mendfs_\w+", ALERT_RULES.read_text()):
            assert re.search(f"^{name}[{{ ]", metrics, re.MULTILINE)
        for path, body, expected_status in [("../cluster.toml", None, "404"), ("", b"", "405")]:
            with pytest.raises(urllib.error.HTTPError, match=expected_status):
                fetch_url(url + path, body)
        expect_failure(cluster, "already in use", "monitor", "--listen", url.split("/")[2])


def test_alert_rules():
    run_command("promtool", "check", "rules", ALERT_RULES)
    run_command("promtool", "test", "rules", REPOSITORY / "tests/cluster/alert_rules_test.yml")
