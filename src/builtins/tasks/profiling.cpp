// The primitives under `time`, `profile` and `trace-tasks`.

#include <fmt/format.h>

#include "base/format_count.h"
#include "builtins/tasks/task_support.h"
#include "node/profiling/profile_component.h"
#include "value/identity.h"

namespace alate {
namespace {

using Report = ProfileComponent::Report;

GlobalId convert_measurement_id(Value ref) {
  if (!ref.is_ref()) throw_type_error("a ref", ref);
  return get_global_id(ref);
}

Value start_measurement(CallContext& call, Value ref, Value detail) {
  using enum MeasurementKind;
  const MeasurementKind kind = detail.is_false() ? kTime : detail == kTrue ? kProfile : kTrace;
  if (is_in_critical_section()) return Value::from_fixnum(0);
  const auto report = await_result<Report>([&](auto on_done) {
    get_node().get_component<ProfileComponent>().start_measurement(
        convert_measurement_id(ref), get_global_id(get_current_pid()), get_current_owner().get_id(),
        kind, on_done);
  });
  return report ? Value::from_fixnum(report->node_count) : call.suspend();
}

Value stop_measurement(CallContext& call, Value ref, size_t start_node_count) {
  if (is_in_critical_section()) return call.get_heap().make_string("\n");
  const OwnerId& owner = get_current_owner().get_id();
  const auto report = await_result<Report>([&](auto on_done) {
    get_node().get_component<ProfileComponent>().stop_measurement(convert_measurement_id(ref),
                                                                  owner, on_done);
  });
  if (!report) return call.suspend();
  std::string text = fmt::format(
      ", {:.3f} ms of CPU on {}",
      std::chrono::duration<double, std::milli>(report->profile.cpu_time).count(),
      ProfileComponent::is_cluster_wide(owner) ? format_count(report->active_node_count, "node")
                                               : "this node");
  const size_t silent_count =
      std::max(start_node_count, report->node_count) - report->reported_node_count;
  if (silent_count != 0)
    text += fmt::format("; {} did not report", format_count(silent_count, "node"));
  return call.get_heap().make_string(text + "\n" + report->profile.format_sections());
}

constexpr Builtin kProfilingBuiltins[] = {
    {"(%start-measurement ref detail)",
     "Returns the number of nodes that it measures. `detail` is #f, #t or `trace`.",
     invoke_builtin<start_measurement>},
    {"(%stop-measurement ref node-count)", "Returns the text that follows the elapsed time.",
     invoke_builtin<stop_measurement>},
};
const BuiltinTopic kTopic("Evaluation", kProfilingBuiltins);

}  // namespace
}  // namespace alate
