// Renders status.json. Values enter the document only as text nodes, never as HTML.
"use strict";

const POLL_INTERVAL_MILLIS = 500;
const REQUEST_TIMEOUT_MILLIS = 10000;
const LIVENESS_TIMEOUT_MILLIS = 1250;
const PLOT_WINDOW_SECONDS = 300;
const MIN_PLOT_WINDOW_SECONDS = 30;
const PLOT_HEIGHT = 170;
const STATE_STYLES = {
  active: "good", standby: "good", up: "good",
  unreachable: "bad", diverged: "bad", "disk-error": "bad",
};

const SERVICE_STYLES = { SERVED: "good", BLOCKED: "bad" };

let samples = [];
let otherServers = [];

const getElement = (id) => document.getElementById(id);
const formatCount = (count) => count.toLocaleString("en-US");
const formatMicros = (micros) => `${(micros / 1000).toFixed(1)} ms`;
const formatTime = (millis) => new Date(millis).toLocaleTimeString("en-GB");
const formatUtc = (millis) => new Date(millis).toISOString().replace("T", " ").replace(/\..*/, " UTC");

function formatBytes(bytes) {
  const unitIndex = Math.floor(Math.log2(Math.max(bytes, 1)) / 10);
  const unit = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"][unitIndex];
  return `${(bytes / 1024 ** unitIndex).toFixed(1)} ${unit}`;
}

function formatAge(ageMillis) {
  const seconds = Math.max(0, Math.floor(ageMillis / 1000));
  if (seconds >= 7200) return `${Math.floor(seconds / 3600)} h ago`;
  return seconds >= 120 ? `${Math.floor(seconds / 60)} min ago` : `${seconds} s ago`;
}

function createElement(tag, children, className = "") {
  const element = document.createElement(tag);
  element.append(...children);
  if (className) element.className = className;
  return element;
}

const createState = (state) => createElement("span", [state], STATE_STYLES[state] ?? "warning");

// Keeps the nodes that have not changed, and with them the user's text selection.
function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (!current) parent.append(child);
    else if (current.cloneNode().isEqualNode(child.cloneNode())) updateChildren(current, [...child.childNodes]);
    else current.replaceWith(child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

const renderText = (id, text) => updateChildren(getElement(id), [new Text(text)]);

function createLink({ id, host, httpPort }) {
  const link = createElement("a", [id]);
  link.href = `http://${host.includes(":") ? `[${host}]` : host}:${httpPort}/`;
  return link;
}

function renderList(id, lines) {
  updateChildren(getElement(id), lines.map((line) => createElement("li", [line])));
}

function renderTable(id, headings, rows) {
  const createRow = (tag, values) => {
    const cells = values.map((value) => createElement(tag, [value]));
    if (cells.length < headings.length) cells.at(-1).colSpan = headings.length - cells.length + 1;
    return createElement("tr", cells);
  };
  updateChildren(getElement(id), [createRow("th", headings), ...rows.map((row) => createRow("td", row))]);
}

function getNamespaceCells(status, timeMillis) {
  if (!status) return [createState("unreachable")];
  const state = createState(status.state.toLowerCase().replace("_", "-"));
  const { namespace, loadProgress: progress, lastCheckpoint: checkpoint } = status;
  if (progress) {
    const amount = `${formatBytes(progress.completedBytes)} of ${formatBytes(progress.totalBytes)}`;
    return [state, `${amount} from ${progress.source}, ${progress.remainingSeconds} s left`];
  }
  if (!namespace) return [state];
  const usedBytes = namespace.usedBytes;
  return [
    state,
    namespace.journal.epoch,
    formatCount(namespace.appliedTxid),
    formatCount(Math.max(0, namespace.journal.commitTxid - namespace.appliedTxid)),
    `${formatBytes(usedBytes)} of ${formatBytes(namespace.memoryLimitBytes)}`,
    checkpoint ? formatAge(timeMillis - checkpoint.createdMillis) : "none",
  ];
}

function getJournalCells(status) {
  if (!status) return [createState("unreachable")];
  if (status.diskError) return [createState("disk-error")];
  if (!status.journal) return [createState("recovering")];
  return [
    createState(status.journal.voter && !status.obstacle ? "up" : "recovering"),
    status.journal.promisedEpoch,
    formatCount(status.journal.syncedTxid),
    formatCount(status.journal.purgedTxid),
    formatMicros(status.journal.syncLatencyMicros),
    formatBytes(status.process.usableDiskBytes),
  ];
}

// The state precedes the host, so that a long name does not push it off a narrow screen.
const createServerRow = (name, host, [state, ...figures]) => [name, state, host, ...figures];

function renderTables(report) {
  renderTable(
    "namespace-servers",
    ["Server", "State", "Host", "Epoch", "Applied txid", "Lag, edits", "Memory", "Checkpoint"],
    report.namespaceServers.map((server) =>
      createServerRow(createLink(server), server.host, getNamespaceCells(server.status, report.timeMillis))));
  renderTable(
    "journal-servers",
    ["Server", "State", "Host", "Epoch", "Synced txid", "Purged txid", "Sync latency", "Free disk"],
    report.journalServers.map(({ id, host, status }) => createServerRow(id, host, getJournalCells(status))));
  renderTable(
    "failovers",
    ["Time", "New active", "Cause", "No service", "Clients back", "Epoch", "Detection", "Claim", "Recovery", "Replay"],
    report.failovers.map(getFailoverCells));
}

function getFailoverCells({ id, timeMillis, cause, outageMillis, clientDelayMillis, isUpperBound, phases }) {
  const formatDuration = (millis) => `${isUpperBound ? "at most " : ""}${formatCount(millis)} ms`;
  return [
    formatUtc(timeMillis),
    id,
    cause,
    formatDuration(outageMillis),
    clientDelayMillis === null ? "unknown" : formatDuration(outageMillis + clientDelayMillis),
    phases.epoch,
    ...[phases.detectionMicros, phases.claimMicros, phases.recoveryMicros, phases.replayMicros].map(formatMicros),
  ];
}

function renderTotals(namespace, { digestsAgree, digestsCompared }, featureLevel) {
  const agreement = digestsCompared ? "agree" : "not compared";
  const totals = [["Digests", digestsAgree ? agreement : "differ", !digestsAgree]];
  if (featureLevel.pendingServerIds.length > 0) {
    totals.push(["Feature level", featureLevel.summary]);
  }
  if (namespace) {
    const { blockCount, missingBlockCount, liveNodeCount, staleNodeCount, deadNodeCount } = namespace.blocks;
    const silentNodeCount = Math.max(namespace.silentNodeCount, staleNodeCount);
    const nodeCounts = [liveNodeCount - silentNodeCount, liveNodeCount + deadNodeCount].map(formatCount);
    totals.push(
      ["Files", formatCount(namespace.fileCount)],
      ["Directories", formatCount(namespace.directoryCount)],
      ["Blocks", formatCount(blockCount)],
      ["Missing blocks", missingBlockCount < 0 ? "not known yet" : formatCount(missingBlockCount), missingBlockCount > 0],
      ["Responsive storage nodes", nodeCounts.join(" of "), silentNodeCount + deadNodeCount > 0]);
  }
  updateChildren(getElement("totals"), totals.map(([label, value, isBad]) =>
    createElement("div", [createElement("dt", [label]), createElement("dd", [value], isBad ? "bad" : "")])));
}

function renderService({ level, summary }) {
  getElement("service").className = SERVICE_STYLES[level] ?? "warning";
  renderText("service", summary);
  document.title = `qjfs: ${summary}`;
}

function renderReadiness({ canFailOver, summary, obstacles }, hasWarnings = false) {
  const readyStyle = hasWarnings ? "warning" : "good";
  getElement("readiness").className = canFailOver ? readyStyle : "bad";
  renderText("summary", summary);
  renderList("obstacles", obstacles);
}

// Returns a function that redraws the plot. getValue selects one figure of a kind of call.
function createPlot(id, getValue) {
  const container = getElement(id);
  const gridLine = { stroke: "#8883", width: 1 };
  const axis = { stroke: "#7a8491", grid: gridLine, ticks: gridLine };
  const createSeries = (label, stroke) => ({ label, stroke, width: 2, points: { show: false } });
  const plot = new uPlot({
    width: container.clientWidth,
    height: PLOT_HEIGHT,
    cursor: { drag: { x: false } },
    legend: { live: false },
    scales: {
      x: { range: (_, min, max) => [Math.min(min, max - MIN_PLOT_WINDOW_SECONDS), max] },
      y: { range: (_, min, max) => [0, Math.max(1, max * 1.1)] },
    },
    axes: [
      { ...axis, size: 30, space: 90, values: (_, ticks) => ticks.map((tick) => formatTime(tick * 1000)) },
      { ...axis, size: 70 },
    ],
    series: [{}, createSeries("Reads", "#2f7de1"), createSeries("Changes", "#e07b1a")],
  }, [[], [], []], container);
  new ResizeObserver(() => plot.setSize({ width: container.clientWidth, height: PLOT_HEIGHT }))
    .observe(container);
  return () => plot.setData([
    samples.map((sample) => sample.timeSeconds),
    ...["reads", "changes"].map((kind) => samples.map(({ active }) => active ? getValue(active[kind]) : null)),
  ]);
}

const plotUpdaters = [
  createPlot("throughput", (calls) => calls.perSecond),
  createPlot("latency", (calls) => calls.perSecond > 0 ? calls.p99Micros / 1000 : null),
];

function renderReport(report, serverId) {
  const active = report.namespaceServers.find(({ id }) => id === report.readiness.activeId)?.status;
  renderText("cluster", `${report.clusterId}, as seen by ${serverId}`);
  renderText("updated", `Updated ${formatTime(report.timeMillis)}`);
  otherServers = report.namespaceServers.filter(({ id }) => id !== serverId);
  renderService(report.service);
  renderReadiness(report.readiness, report.warnings.length > 0);
  renderList("warnings", report.warnings);
  renderTotals(active?.namespace, report.readiness, report.featureLevel);
  renderTables(report);
  const timeSeconds = report.timeMillis / 1000;
  samples = samples.filter((sample) =>
    sample.timeSeconds < timeSeconds && sample.timeSeconds > timeSeconds - PLOT_WINDOW_SECONDS);
  samples.push({ timeSeconds, active });
  plotUpdaters.forEach((updatePlot) => updatePlot());
}

const fetchText = async (path, timeoutMillis) =>
  (await fetch(path, { signal: AbortSignal.timeout(timeoutMillis) })).text();

function renderSilence(reason) {
  document.querySelector("main").classList.add("stale");
  renderService({ level: "BLOCKED", summary: "This server does not answer" });
  renderReadiness({
    canFailOver: false,
    summary: "The figures below are old.",
    obstacles: [reason, ...otherServers.map((server) => createElement("span", ["Open ", createLink(server)]))],
  });
}

// A report takes a second while any server is silent, so separate requests show this one's silence.
// They overlap, so on a slow network their answers still arrive at this interval.
let silenceTimer = null;
let roundTripMillis = Math.round(performance.getEntriesByType("navigation")[0].responseEnd);
setInterval(() => {
  const timeoutMillis = LIVENESS_TIMEOUT_MILLIS + roundTripMillis;
  silenceTimer ??= setTimeout(renderSilence, timeoutMillis, `No answer for ${timeoutMillis} ms`);
  const startMillis = performance.now();
  fetchText(`health?time=${Date.now()}`, REQUEST_TIMEOUT_MILLIS).then(() => {
    roundTripMillis = Math.round(performance.now() - startMillis);
    clearTimeout(silenceTimer);
    silenceTimer = null;
  }, (error) => renderSilence(error.message));
}, POLL_INTERVAL_MILLIS);

async function pollStatus() {
  try {
    const [serverId, report] =
      await Promise.all(["id", "status.json"].map((path) => fetchText(path, REQUEST_TIMEOUT_MILLIS)));
    renderReport(JSON.parse(report), serverId.trim());
    document.querySelector("main").classList.remove("stale");
  } catch (error) {
    renderSilence(error.message);
  }
  setTimeout(pollStatus, POLL_INTERVAL_MILLIS);
}

pollStatus();
