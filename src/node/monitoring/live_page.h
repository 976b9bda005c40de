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
    .replace("cpu_percent", "CPU %");
  return text[0].toUpperCase() + text.slice(1);
}

function formatField(column, value) {
  if (value === undefined) return "";
  if (column.includes("_bytes")) return `${(value / 2 ** 20).toFixed(1)} MiB`;
  return value.toLocaleString("en");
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
      lines[index].classList.toggle("failed", row.status === "unreachable" || row.state === "failed");
      Object.assign(lines[index].insertCell(),
                    {className, textContent: formatField(column, row[column])});
    });
  }
}

async function refreshPage() {
  const summary = document.getElementById("summary");
  try {
    const response = await fetch("cluster.json", {signal: AbortSignal.timeout(5000)});
    const tables = await response.json();
    for (const [name, rows] of Object.entries(tables)) {
      renderTable(document.getElementById(name), rows);
    }
    const formatTotal = column =>
      formatField(column, tables.nodes.reduce((total, row) => total + (row[column] ?? 0), 0));
    summary.textContent = `${tables.nodes.length} nodes, ${formatTotal("processes")} processes, ` +
      `${formatTotal("messages_per_second")} messages/s`;
    summary.className = "";
  } catch (error) {
    summary.textContent = `The node does not answer, so these figures are stale: ${error.message}`;
    summary.className = "failed";
  }
  setTimeout(refreshPage, 1000);
}
refreshPage();
</script>
</html>
)html";

}  // namespace alate
