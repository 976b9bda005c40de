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
  body { max-width: 72rem; margin: 2rem auto; padding: 0 1rem; }
  h2 { font-size: 1.1rem; margin: 2rem 0 0.5rem; }
  section { max-height: 60vh; overflow: auto; }
  table { border-collapse: collapse; width: 100%; font-variant-numeric: tabular-nums; }
  th, td { padding: 0.3rem 0.7rem; text-align: left; border-bottom: 1px solid #8884; }
  th { position: sticky; top: 0; background: Canvas; }
  .number { text-align: right; }
  #summary { position: sticky; top: 0; z-index: 1; padding: 0.5rem 0; background: Canvas; }
  .failed { color: #d33; }
</style>
<h1>Alate</h1>
<p id="summary">Loading</p>
<h2>Nodes</h2><section><table id="nodes"></table></section>
<h2>Jobs</h2><section><table id="jobs"></table></section>
<h2>Running and recent jobs</h2><section><table id="job_states"></table></section>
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
  if (value === undefined) return "";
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
  if (rows.length === 0) header.insertCell().textContent = "None active";
  const lines = rows.map(() => table.insertRow());
  for (const [column, sample] of Object.entries(Object.assign({}, ...rows))) {
    const className = typeof sample;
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

async function refreshPage() {
  const summary = document.getElementById("summary");
  try {
    const response = await fetch("cluster.json", {signal: AbortSignal.timeout(5000)});
    const tables = await response.json();
    sampleTime = Date.now();
    let text = formatSummary(tables.nodes);
    let isPaused = false;
    for (const [name, rows] of Object.entries(tables)) {
      const table = document.getElementById(name);
      if (hasSelection(table)) isPaused = true; else renderTable(table, rows);
    }
    if (isPaused) text += ". A table with selected text is not refreshed.";
    if (!hasSelection(summary)) summary.textContent = text;
    summary.classList.toggle("failed", tables.nodes.some(hasFailed));
  } catch (error) {
    const age = Math.round((Date.now() - sampleTime) / 1000);
    summary.textContent =
      `The node does not answer, so these figures are stale by ${age} s: ${error.message}`;
    summary.className = "failed";
  }
  setTimeout(refreshPage, 1000);
}
refreshPage();
</script>
</html>
)html";

}  // namespace alate
