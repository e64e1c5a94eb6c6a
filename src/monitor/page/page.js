// Renders status.json. Every value enters the page as a text node or an attribute, never as markup.
const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 5000;
const PLOT = {left: 48, right: 552, top: 8, bottom: 148};

let report;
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

function formatBytes(byteCount) {
  if (byteCount === undefined) return "–";
  const exponent = Math.floor(Math.log10(Math.max(byteCount, 1)) / 3);
  return `${(byteCount / 1000 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB", "PB", "EB"][exponent]}`;
}

function formatSeconds(seconds) {
  if (seconds === null) return "–";
  return seconds < 120 ? `${Math.ceil(seconds)} s` : `${Math.ceil(seconds / 60)} min`;
}

const getMembers = (setIndex) => report.servers.slice(3 * setIndex, 3 * setIndex + 3);
const isCatchingUp = (server) => server.state === "voting" && server.is_behind;

function createServerSymbol(server) {
  const state = isCatchingUp(server) ? "behind" : server.state;
  return createElement("i", {class: `server ${state}`, title: `server ${server.index}, ${server.address}: ${state}`});
}

// The buttons are kept across refreshes, so that the keyboard focus stays.
function renderSets() {
  const grid = getElement("sets");
  const findSet = (health) => report.sets.find((set) => set.health === health)?.index;
  const shownIndex = selectedSetIndex ?? findSet("unavailable") ?? findSet("degraded") ?? 0;
  for (const set of report.sets) {
    const button = grid.children[set.index] ?? grid.appendChild(createElement("button", {}));
    fillElement(button, {class: set.health, "aria-pressed": set.index === shownIndex,
                         "aria-label": `set ${set.index}: ${set.health}`}, []);
    button.replaceChildren(createElement("span", {}, set.index), ...getMembers(set.index).map(createServerSymbol));
    button.onclick = () => { selectedSetIndex = set.index; renderSets(); };
  }
  getElement("selection").textContent = `Set ${shownIndex}: ${report.sets[shownIndex].health}`;
  getElement("members").replaceChildren(...getMembers(shownIndex).map((server) => createElement("tr", {}, ...[
    server.index, isCatchingUp(server) ? "voting, catching up" : server.state, server.address,
    server.failure_domain || "–", formatBytes(server.data_bytes), formatBytes(server.free_bytes),
    formatNumber(server.pending_records + server.pending_files), `${formatBytes(server.bytes_per_second)}/s`,
    formatSeconds(server.remaining_seconds),
  ].map((text) => createElement("td", {}, text)))));
}

// Returns the smallest of 1, 2 and 4 times a power of ten that is at least `value`.
function roundUpAxisLimit(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 4, 10].map((factor) => factor * magnitude).find((limit) => limit >= value);
}

function renderChart(id, fields, minimumLimit) {
  const points = report.history;
  if (points.length < 2) return;
  const [startTime, endTime] = [points[0].time_ms, points.at(-1).time_ms];
  const limit = roundUpAxisLimit(Math.max(minimumLimit, ...points.flatMap((point) => fields.map((field) => point[field]))));
  const getX = (time) => PLOT.left + (PLOT.right - PLOT.left) * (time - startTime) / (endTime - startTime);
  const getY = (value) => PLOT.bottom - (PLOT.bottom - PLOT.top) * value / limit;
  const axes = [[0, "start"], [0.5, "middle"], [1, "end"]].flatMap(([fraction, anchor]) => {
    const y = getY(fraction * limit);
    const time = startTime + fraction * (endTime - startTime);
    return [
      createShape("line", {x1: PLOT.left, x2: PLOT.right, y1: y, y2: y}),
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

function renderReport() {
  document.title = `mendfs: ${report.health}`;
  getElement("health").className = report.health;
  const texts = {
    "health": report.health,
    "cluster": `cluster ${report.cluster_id}`,
    "voting": `${report.voting_count} of ${report.servers.length}`,
    "capacity": `${formatBytes(report.free_bytes)} of ${formatBytes(report.capacity_bytes)}`,
    "pending": report.pending_count.toLocaleString("en"),
    "single-copy": formatBytes(report.single_copy_bytes),
  };
  for (const [id, text] of Object.entries(texts)) getElement(id).textContent = text;
  getElement("problem-section").hidden = report.problems.length === 0;
  getElement("problems").replaceChildren(...report.problems.map((text) => createElement("li", {}, text)));
  renderSets();
  renderChart("backlog", ["lagging_count", "pending_count"], 10);
  renderChart("latency", ["write_p99_ms", "write_p50_ms", "read_p99_ms"], 1);
}

async function refreshReport() {
  setTimeout(refreshReport, REFRESH_INTERVAL_MS);
  const request = fetch("status.json", {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)});
  const newReport = await request.then((response) => response.json()).catch(() => null);
  getElement("connection-error").hidden = newReport !== null;
  if (newReport === null) return;
  report = newReport;
  renderReport();
}

refreshReport();
