#pragma once

#include <string_view>

namespace alate {

/// Shows the tables of /cluster.json, and reloads them every second.
inline constexpr std::string_view kLivePage = R"html(<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>Alate</title>
<link rel="icon" href="data:,">
<style>
  :root { color-scheme: light dark; font: 15px system-ui, sans-serif; }
  body { max-width: 96rem; margin: 2rem auto; padding: 0 1rem; }
  h2 { font-size: 1.1rem; margin: 2rem 0 0.5rem; }
  section { max-height: 60vh; overflow: auto; }
  table { border-collapse: collapse; width: 100%; font-variant-numeric: tabular-nums; }
  th, td { padding: 0.3rem 0.7rem; text-align: left; border-bottom: 1px solid #8884; }
  th { position: sticky; top: 0; background: Canvas; }
  td.string { overflow-wrap: anywhere; min-width: 4.5rem; max-width: 24rem; }
  :is(#job_traces, #maps) td:last-child { min-width: 16rem; }
  .number { text-align: right; }
  td.time { white-space: nowrap; }
  header { position: sticky; top: 0; z-index: 1; padding: 0.5rem 0; background: Canvas; }
  header p { margin: 0; }
  #notice { font-weight: bold; user-select: none; }
  .failed { color: #d33; }
</style>
<h1>Alate</h1>
<header><p id="summary">Loading</p><p id="notice" role="status"></p></header>
<h2>Nodes</h2><section><table id="nodes"></table></section>
<h2>Jobs</h2><section><table id="jobs"></table></section>
<h2>Running and recent jobs</h2><section><table id="job_states"></table></section>
<h2>Maps of those jobs (phases per task)</h2><section><table id="job_traces"></table></section>
<h2>Maps of over a second (phases per task)</h2><section><table id="maps"></table></section>
<h2>Users</h2><section><table id="users"></table></section>
<h2>Hot cells</h2><section><table id="cells"></table></section>
<script>
function formatHeading(column) {
  const text = column.replace("_bytes", "").replace("_per_second", "/s")
    .replace("cpu_percent", "CPU %").replaceAll("_", " ");
  return text[0].toUpperCase() + text.slice(1);
}

function formatSize(size) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  let unitIndex = 0;
  for (; size >= 1024 && unitIndex + 1 < units.length; ++unitIndex) size /= 1024;
  return `${size.toFixed(unitIndex === 0 ? 0 : 1)} ${units[unitIndex]}`;
}

function formatField(column, value) {
  if (value === undefined || value === null) return "";
  // The Swedish format is that of ISO 8601, in the browser's time zone.
  if (column.endsWith("_time")) return new Date(value * 1000).toLocaleString("sv");
  return column.includes("_bytes") ? formatSize(value) : value.toLocaleString("en");
}

const hasFailed = row => ["down", "unreachable"].includes(row.status) || row.state === "failed";

function hasSelection(element) {
  const selection = getSelection();
  return !selection.isCollapsed && selection.containsNode(element, true);
}

function renderTable(table, rows) {
  table.replaceChildren();
  const header = table.insertRow();
  if (rows.length === 0) header.insertCell().textContent = "None";
  const lines = rows.map(() => table.insertRow());
  for (const [column, sample] of Object.entries(Object.assign({}, ...rows))) {
    const className = column.endsWith("_time") ? "time" : typeof sample;
    header.append(Object.assign(document.createElement("th"),
                                {className, textContent: formatHeading(column)}));
    rows.forEach((row, index) => {
      lines[index].classList.toggle("failed", hasFailed(row));
      Object.assign(lines[index].insertCell(),
                    {className, textContent: formatField(column, row[column])});
    });
  }
}

function formatSummary(nodes) {
  const formatTotal = column =>
    formatField(column, nodes.reduce((total, row) => total + (row[column] ?? 0), 0));
  const downCount = nodes.filter(hasFailed).length;
  return `${nodes.length} nodes${downCount ? ` (${downCount} down)` : ""}, ` +
    `${formatTotal("processes")} processes, ${formatTotal("messages_per_second")} messages/s`;
}

let sampleTime = Date.now();
let failureNotice = "";

// The notice cannot be selected, so it is always current.
function updateNotice() {
  const isFrozen = [...document.querySelectorAll("#summary, table")].some(hasSelection);
  const notice = document.getElementById("notice");
  notice.textContent =
    failureNotice + (isFrozen ? "The figures that contain selected text are not refreshed." : "");
  notice.classList.toggle("failed", failureNotice !== "");
}

async function refreshPage() {
  try {
    const response = await fetch("cluster.json", {signal: AbortSignal.timeout(5000)});
    const sample = await response.json();
    sampleTime = Date.now();
    for (const table of document.querySelectorAll("table")) {
      if (!hasSelection(table)) renderTable(table, sample[table.id]);
    }
    const summary = document.getElementById("summary");
    if (!hasSelection(summary)) summary.textContent = formatSummary(sample.nodes);
    summary.classList.toggle("failed", sample.nodes.some(hasFailed));
    failureNotice = sample.are_jobs_complete ? "" :
      "The node cannot read the catalog, so jobs may be missing or stale. ";
  } catch (error) {
    const age = Math.round((Date.now() - sampleTime) / 1000);
    failureNotice =
      `The node does not answer, so these figures are stale by ${age} s: ${error.message}. `;
  }
  updateNotice();
  setTimeout(refreshPage, 1000);
}
document.addEventListener("selectionchange", updateNotice);
refreshPage();
</script>
</html>
)html";

}  // namespace alate
