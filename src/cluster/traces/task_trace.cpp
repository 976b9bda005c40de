#include "cluster/traces/task_trace.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/format_count.h"
#include "cluster/frame_codec.h"

namespace alate {
namespace {

constexpr std::string_view kOtherProcedures = "other procedures";

double convert_to_milliseconds(Duration time) { return 1000 * Seconds(time).count(); }

std::string format_map(const MapTrace& map) {
  std::string text =
      fmt::format("; {} of {}{}: {}, {:.3f} ms\n",
                  map.map_count == 1 ? "Map" : format_count(map.map_count, "map"), map.procedure,
                  map.depth == 0 ? "" : fmt::format(" in tasks of depth {}", map.depth),
                  format_count(map.task_count, "task"), convert_to_milliseconds(map.elapsed));
  if (map.attempt_count == 0) return text;
  for (const auto& [name, phase] : kPhaseNames) {
    const double total = convert_to_milliseconds(map.phases.*phase);
    text += fmt::format(";   {:<12} {:10.3f} ms per task {:12.3f} ms in all\n", name,
                        total / static_cast<double>(map.attempt_count), total);
  }
  return text + fmt::format(";   slowest tasks: {}\n", map.format_slow_tasks());
}

}  // namespace

void MapTrace::add_map(const MapTrace& other) {
  map_count += other.map_count;
  task_count += other.task_count;
  attempt_count += other.attempt_count;
  elapsed += other.elapsed;
  phases += other.phases;
  for (const SlowTask& task : other.slow_tasks) insert_slow_task(slow_tasks, task);
}

std::string MapTrace::format_slow_tasks() const {
  std::string text;
  for (const auto& [index, node_name, run_time] : slow_tasks) {
    text += fmt::format("{}index {} on {} ({:.3f} ms)", text.empty() ? "" : ", ", index, node_name,
                        convert_to_milliseconds(run_time));
  }
  return text;
}

void TaskTrace::add_map(const MapTrace& map) {
  if (map.depth == 0 && maps.size() < kMaxSeparateCount) return maps.push_back(map);
  const auto latest = std::find_if(maps.rbegin(), maps.rend(), [&](const MapTrace& other) {
    return other.depth == map.depth && other.procedure == map.procedure;
  });
  if (latest != maps.rend()) return latest->add_map(map);
  if (maps.size() < kMaxNamedCount) return maps.push_back(map);
  if (maps.size() == kMaxNamedCount)
    maps.push_back({.procedure = std::string(kOtherProcedures), .map_count = 0});
  maps.back().add_map(map);
}

void TaskTrace::add_trace(const TaskTrace& other) {
  for (const MapTrace& map : other.maps) add_map(map);
}

void TaskTrace::sort_by_depth() { std::ranges::stable_sort(maps, {}, &MapTrace::depth); }

Bytes TaskTrace::encode() const { return encode_frame(TrailingList(maps)); }

TaskTrace TaskTrace::decode(ByteView bytes) {
  try {
    return {decode_frame<TrailingList<MapTrace>>(bytes)};
  } catch (const DecodeError&) {
    return {};
  }
}

std::string TaskTrace::format_maps() const {
  if (maps.empty()) return "; No map has ended\n";
  TaskTrace sorted = *this;
  sorted.sort_by_depth();
  std::string text;
  for (const MapTrace& map : sorted.maps) text += format_map(map);
  return text;
}

}  // namespace alate
