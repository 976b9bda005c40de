#include "loops/lowering.h"

#include <fmt/format.h>

#include "loops/exports.h"

namespace alate::loops {
namespace {

void add_log_cost(const Translation& translation, Costs& costs) {
  constexpr double kReplayCost = 1;
  double cost = 0;
  for (const Access& access : translation.model.accesses) {
    cost += kReplayCost * access.log_entry_count *
            translation.graph.get_predicate(access.predicate).frequency;
  }
  // If the replay dominates, the inner loop had better be vectorized.
  costs.lane = cost > costs.lane / 2 ? costs.scalar_iteration : costs.lane + cost;
}

}  // namespace

LoweredLoop lower_loop(const Profile& profile, int head, int vector_width) {
  Translation translation;
  Schedule schedule;
  try {
    translate_loop(profile, head, translation);
    find_inductions(translation, schedule);
    resolve_aliases(translation, schedule);
    convert_checks_to_limit(translation.graph, schedule);
    assign_stages(translation, schedule);
  } catch (const std::length_error& error) {
    throw Unsupported{error.what()};
  }

  LoweredLoop loop;

  loop.costs = {.scalar_iteration = estimate_scalar_iteration(profile), .entry = kEntryCost};
  Exports exports(translation.graph, schedule, profile.register_types.size());
  loop.commit = plan_commit(translation, schedule, exports);
  for (const NodeId count : schedule.draw_counts)
    loop.draw_counts.push_back(exports.locate_node(count));
  if (translation.model.private_word_count != Graph::kFalseNode) {
    loop.private_word_count = exports.locate_node(translation.model.private_word_count);
  }
  if (translation.pass_count != Graph::kFalseNode)
    loop.pass_count = exports.locate_node(translation.pass_count);
  loop.profiled_pass_count = translation.profiled_pass_count;
  loop.iteration_limit = exports.locate_node(schedule.iteration_limit);
  for (const Stage stage : {Stage::kTail, Stage::kBody, Stage::kHead, Stage::kSetup}) {
    emit_stage(translation, schedule, exports, stage, loop, vector_width);
  }
  add_log_cost(translation, loop.costs);
  loop.workspace_size = exports.get_workspace_size();
  loop.has_columns = exports.has_columns;
  return loop;
}

std::string describe_loop(const LoweredLoop& loop) {
  constexpr std::string_view kStageNames[] = {"setup", "head", "body", "tail"};
  std::string text = fmt::format(
      "vectorized: about {:.1f} ns per iteration instead of {:.1f}",
      loop.costs.lane + loop.costs.lane_group / static_cast<double>(loop.costs.lane_count),
      loop.costs.scalar_iteration);
  for (size_t stage = 0; stage < kProgramCount; ++stage) {
    if (loop.programs[stage].instructions.empty()) continue;
    text +=
        fmt::format("\n[{}]\n{}", kStageNames[stage], simd::print_program(loop.programs[stage]));
  }
  return text;
}

}  // namespace alate::loops
