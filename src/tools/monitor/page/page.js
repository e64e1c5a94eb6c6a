// Renders status.json. Every value enters the page as a text node or an attribute, never as markup.
const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 5000;
// The monitor's data counts as outdated once it has not changed for two of its polls and this long.
const POLL_DELAY_LIMIT_MS = 8000;
const MAX_LISTED_PROBLEM_COUNT = 8;
const MAX_LISTED_PROJECT_COUNT = 50;
const PLOT = {left: 48, rightMargin: 8, top: 8, bottom: 148};
const HEALTHS = ["unavailable", "full", "degraded", "healthy"];

let report;
let reportChangeTime;  // By the browser's clock, which may differ from the monitor's.
let hasRequestFailed = false;
let worstSetKey;
let selectedSetIndex;

const getElement = (id) => document.getElementById(id);
const formatNumber = new Intl.NumberFormat("en", {notation: "compact", maximumSignificantDigits: 3}).format;

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

const createElement = (tag, attributes, ...children) => fillElement(document.createElement(tag), attributes, children);
const createShape = (tag, attributes, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// An unchanged element is left alone, so that a text selection stays and a screen reader is silent.
function setChildren(element, ...children) {
  const update = fillElement(element.cloneNode(false), {}, children);
  if (!update.isEqualNode(element)) element.replaceChildren(...update.childNodes);
}

const setText = (id, text) => setChildren(getElement(id), text);
const setList = (id, texts) => setChildren(getElement(id), ...texts.map((text) => createElement("li", {}, text)));
const formatIfKnown = (value, format) => (value ?? null) === null ? "unknown" : format(value);

function formatBytes(byteCount) {
  const exponent = Math.floor(Math.log10(Math.max(byteCount, 1)) / 3);
  return `${(byteCount / 1000 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB", "PB", "EB"][exponent]}`;
}

const formatSeconds = (seconds) => seconds < 120 ? `${Math.ceil(seconds)} s` : `${Math.ceil(seconds / 60)} min`;
const getMembers = (setIndex) => report.servers.filter((server) => server.set === setIndex);
const formatCount = (count) => count.toLocaleString("en");

// Returns the class of the server's symbol and its text.
function describeServer(server) {
  if (server.state !== "voting") return [server.state, server.state];
  if (server.failing_client_count > 0) return ["impaired", "voting, unreachable for clients"];
  if (server.is_slow) return ["impaired", "voting, slow"];
  if (server.is_flapping) return ["impaired", "voting, flapping"];
  return server.is_behind ? ["behind", "voting, catching up"] : ["voting", "voting"];
}

const createServerSymbol = (server) => createElement("i", {class: `server ${describeServer(server)[0]}`});

function listServerCells(server) {
  const needsRepair = server.state !== "voting" || server.is_behind;
  return [
    String(server.index), describeServer(server)[1], server.address, server.failure_domain || "–",
    formatIfKnown(server.data_bytes, formatBytes), formatIfKnown(server.available_bytes, formatBytes),
    formatIfKnown(server.pending_records, (count) => formatNumber(needsRepair ? count + server.pending_files : 0)),
    needsRepair && server.state !== "unreachable" ? `${formatBytes(server.bytes_per_second)}/s` : "–",
    needsRepair ? formatIfKnown(server.remaining_seconds, formatSeconds) : "–",
  ];
}

// The rows and cells are kept, so that one changing figure does not clear a selected address.
function renderRows(id, rows) {
  const body = getElement(id);
  const labels = [...body.parentElement.querySelectorAll("th")].map((heading) => heading.textContent);
  while (body.rows.length > rows.length) body.lastChild.remove();
  rows.forEach((texts, rowIndex) => {
    const row = body.rows[rowIndex] ?? body.appendChild(
      createElement("tr", {}, ...labels.map((label) => createElement("td", {"data-label": label}))));
    texts.forEach((text, columnIndex) => setChildren(row.cells[columnIndex], text));
  });
}

function renderMembers(set) {
  setText("selection", `Set ${set.index}: ${set.health}, ${formatCount(set.slot_count)} slots${set.state === "active" ? "" : `, ${set.state}`}`);
  renderRows("members", getMembers(set.index).map(listServerCells));
}

// For a part of the report that is polled separately. It is null before its first poll.
const describePolled = (part, describe) => !part ? "Loading." : part.error ? `Unknown: ${part.error}` : describe(part);

function renderClients() {
  const {top} = report;
  setText("client-summary", describePolled(top, () =>
    `Active hosts: ${formatCount(top.active_host_count)}. Requests: ${formatNumber(top.requests_per_second)}/s.` +
    (top.sampled_server_count < top.server_count ? ` The rates cover only ${top.sampled_server_count} of ${top.server_count} servers.` : "")));
  renderRows("clients", (top?.clients ?? []).map((client) => [
    client.host, `${formatNumber(client.requests_per_second)}/s`,
    `${Math.round(100 * client.requests_per_second / (top.requests_per_second || 1))}%`, `${formatNumber(client.writes_per_second)}/s`,
    `${formatBytes(client.sent_bytes_per_second)}/s`, `${formatBytes(client.received_bytes_per_second)}/s`,
    client.versions.join(", "), client.address,
  ]));
}

const formatQuota = (usage, limit, format) => limit === null ? "–" : `${format(limit)} (${Math.floor(100 * usage / limit)}% used)`;

function renderProjects() {
  const projects = report.usage?.projects?.toSorted((first, second) => second.used_bytes - first.used_bytes) ?? [];
  setText("project-summary", describePolled(report.usage, () =>
    projects.length === 0 ? "None. The command mendfs project set creates one." :
    projects.length > MAX_LISTED_PROJECT_COUNT ? `The ${MAX_LISTED_PROJECT_COUNT} largest of ${formatCount(projects.length)}.` : ""));
  renderRows("projects", projects.slice(0, MAX_LISTED_PROJECT_COUNT).map((project) => [
    project.path + (project.is_complete ? "" : " (not fully counted)"),
    formatBytes(project.used_bytes), formatQuota(project.used_bytes, project.max_bytes, formatBytes),
    formatCount(project.file_count + project.directory_count), formatQuota(project.file_count + project.directory_count, project.max_files, formatCount),
    formatBytes(project.trash_bytes),
  ]));
}

// Lists only the sets that have something left to do.
function renderRebalance() {
  const {rebalance} = report;
  getElement("rebalance-section").hidden = !rebalance || Boolean(rebalance.is_done);
  setText("rebalance", describePolled(rebalance, () =>
    `${formatCount(rebalance.slots_to_move)} slots with about ${formatBytes(rebalance.bytes_to_move)} to move, and ` +
    `${formatCount(rebalance.slots_to_release)} to release. Remaining: ${formatIfKnown(rebalance.remaining_seconds, formatSeconds)}.`));
  setList("obstacles", rebalance?.obstacles?.slice(0, MAX_LISTED_PROBLEM_COUNT) ?? []);
  renderRows("moves", (rebalance?.sets ?? [])
    .filter((set) => set.state !== "active" || set.slot_count !== set.target_slot_count || set.slots_to_move + set.slots_to_release > 0)
    .map((set) => [
      String(set.index), set.state,
      ...[set.slot_count, set.target_slot_count, set.slots_to_move, set.moving_count, set.slots_to_release]
        .map((count) => formatIfKnown(count, formatCount)),
      formatIfKnown(set.data_bytes, formatBytes),
    ]));
}

// The buttons are kept across refreshes, so that the keyboard focus stays. A new worst set ends a selection.
function renderSets() {
  const worstSet = report.sets.find((set) => set.health === report.health);
  const key = `${worstSet.index} ${worstSet.health}`;
  if (key !== worstSetKey && worstSet.health !== "healthy") selectedSetIndex = undefined;
  worstSetKey = key;
  const shownSet = report.sets.find((set) => set.index === selectedSetIndex) ?? worstSet;
  const grid = getElement("sets");
  while (grid.children.length > report.sets.length) grid.lastChild.remove();
  for (const [buttonIndex, set] of report.sets.entries()) {
    const button = grid.children[buttonIndex] ?? grid.appendChild(createElement("button", {}));
    const title = getMembers(set.index).map((server) => `server ${server.index}, ${server.address}: ${describeServer(server)[1]}`);
    fillElement(button, {class: set.health, "aria-pressed": set === shownSet, title: title.join("\n"),
                         "aria-label": `set ${set.index}: ${set.health}`}, []);
    setChildren(button, createElement("span", {}, set.index), ...getMembers(set.index).map(createServerSymbol));
    button.onclick = () => { selectedSetIndex = set.index; renderSets(); };
  }
  renderMembers(shownSet);
}

// Returns the smallest of 1, 2 and 4 times a power of ten that is at least `value`.
function roundUpAxisLimit(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 4, 10].map((factor) => factor * magnitude).find((limit) => limit >= value);
}

function renderChart(id, fields, minimumLimit) {
  const points = report.history;
  if (points.length < 2) return getElement(id).replaceChildren();
  // Drawing in pixels keeps the labels readable on a narrow screen.
  const right = getElement(id).clientWidth - PLOT.rightMargin;
  const [startTime, endTime] = [points[0].time_ms, points.at(-1).time_ms];
  const limit = roundUpAxisLimit(Math.max(minimumLimit, ...points.flatMap((point) => fields.map((field) => point[field]))));
  const getX = (time) => PLOT.left + (right - PLOT.left) * (time - startTime) / (endTime - startTime || 1);
  const getY = (value) => PLOT.bottom - (PLOT.bottom - PLOT.top) * value / limit;
  const axes = [[0, "start"], [0.5, "middle"], [1, "end"]].flatMap(([fraction, anchor]) => {
    const y = getY(fraction * limit);
    const time = startTime + fraction * (endTime - startTime);
    return [
      createShape("line", {x1: PLOT.left, x2: right, y1: y, y2: y}),
      createShape("text", {x: PLOT.left - 6, y: y + 4, "text-anchor": "end"}, formatNumber(fraction * limit)),
      createShape("text", {x: getX(time), y: PLOT.bottom + 17, "text-anchor": anchor}, new Date(time).toLocaleTimeString("en-GB")),
    ];
  });
  // An interval without requests leaves a gap.
  const paths = fields.map((field, seriesIndex) => createShape("path", {
    class: `series-${seriesIndex}`,
    d: points.map((point, index) => point[field] === null ? "" :
      `${(points[index - 1]?.[field] ?? null) === null ? "M" : "L"}${getX(point.time_ms)} ${getY(point[field])}h0`).join(""),
  }));
  getElement(id).replaceChildren(...axes, ...paths);
}

function renderProblems() {
  const {problems, notes} = report;
  const effect = {degraded: "Every set serves reads and writes.", full: "Writes fail.", unavailable: "Reads and writes fail."};
  const failingCount = report.sets.filter((set) => set.health === report.health).length;
  const scope = report.health === "degraded" ? "" : ` ${failingCount} of ${report.sets.length} sets are ${report.health}.`;
  getElement("problem-section").hidden = problems.length === 0;
  setText("problem-summary", problems.length ? `Problems: ${problems.length}. ${effect[report.health]}${scope}` : "");
  setList("problems", problems.slice(0, MAX_LISTED_PROBLEM_COUNT));
  getElement("more-problem-section").hidden = problems.length <= MAX_LISTED_PROBLEM_COUNT;
  setText("more-problem-count", `${problems.length - MAX_LISTED_PROBLEM_COUNT} more`);
  setList("more-problems", problems.slice(MAX_LISTED_PROBLEM_COUNT));
  getElement("note-section").hidden = notes.length === 0;
  setList("notes", notes);
}

function renderReport() {
  setText("cluster", `cluster ${report.cluster_id}`);
  setText("voting", `${report.voting_count} of ${report.servers.length}`);
  setText("spares", `${report.free_spare_count} of ${report.spares.length}`);
  setText("capacity", formatIfKnown(report.capacity_bytes, (capacity) =>
    `${formatBytes(report.free_bytes)} of ${formatBytes(capacity)} (${Math.floor(100 * report.free_bytes / Math.max(capacity, 1))}%)`));
  setText("pending", formatIfKnown(report.repair_count, formatCount));
  setText("single-copy", formatIfKnown(report.single_copy_bytes, formatBytes));
  renderProblems();
  renderRebalance();
  renderSets();
  renderClients();
  renderProjects();
  renderChart("backlog", ["lagging_count", "pending_count"], 10);
  renderChart("latency", ["write_p99_ms", "write_p50_ms", "read_p99_ms"], 1);
}

// A proxy may keep answering with an error or with an old copy after the monitor has gone.
function renderHealth() {
  const ageMs = Date.now() - reportChangeTime;
  const isOutdated = hasRequestFailed || ageMs > 2000 * report?.poll_interval_seconds + POLL_DELAY_LIMIT_MS;
  if (!isOutdated && !report) return;
  const health = isOutdated ? "unknown" : report.health;
  document.title = `mendfs: ${health}`;
  document.body.classList.toggle("outdated", isOutdated);
  getElement("health").className = health;
  setText("health", health);
  getElement("connection-error").hidden = !isOutdated;
  if (!isOutdated) return;
  setText("connection-error", `The monitor sends no new data.${report ? ` The figures below are ${formatSeconds(ageMs / 1000)} old.` : ""}`);
}

async function fetchReport() {
  const response = await fetch("status.json", {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)});
  const body = await response.json();
  if (!response.ok || !HEALTHS.includes(body.health) || !Number.isFinite(body.time_ms) || !Array.isArray(body.sets)) {
    throw new Error(`the response with status ${response.status} is not a report`);
  }
  return body;
}

async function refreshReport() {
  const newReport = await fetchReport().catch(() => null);
  setTimeout(refreshReport, REFRESH_INTERVAL_MS);
  hasRequestFailed = newReport === null;
  if (newReport && newReport.time_ms !== report?.time_ms) {
    report = newReport;
    reportChangeTime = Date.now();
    renderReport();
  }
  renderHealth();
}

addEventListener("resize", () => report && renderReport());
setInterval(renderHealth, 1000);
refreshReport();
