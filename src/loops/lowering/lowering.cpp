#include "loops/lowering/lowering.h"

#include <fmt/format.h>

#include "loops/derivatives/batch_planner.h"
#include "loops/lowering/exports.h"
#include "loops/object_block.h"
#include "loops/translation/instruction_translator.h"
#include "simd/invocation.h"

namespace alate::loops {
namespace {

/// Per iteration, beyond what the scalar tier spends on allocation and write barriers.
double estimate_commit_cost(const CommitPlan& plan) {
  const double field_cost = ObjectBlock::supports_plan(plan) ? 0.2 : 1;
  auto cost = static_cast<double>(plan.stores.size());
  for (const CommitPlan::Object& object : plan.objects)
    cost += field_cost * static_cast<double>(object.fields.size());
  return cost;
}

LoweredLoop run_passes(const Profile& profile, int head, int vector_width,
                       Translation& translation) {
  translation.model.allows_scratch_arrays = translation.model.lanes.allows_claims = true;
  if (profile.is_differentiated) translation.graph.tape_nodes.emplace();
  InstructionTranslator instructions(profile, translation.graph, translation.model);
  const auto make_registers = [&](State& state) {
    instructions.load_frame(head, state);
    translation.graph.add_check(
        instructions.test_scope(state, state.registers[0], profile.scopes[0]));
  };
  translate_loop(profile, {0, head}, make_registers, translation);
  Schedule schedule = schedule_loop(translation);
  assign_stages(translation, schedule);
  if (profile.is_differentiated)
    return emit_differentiated_loop(translation, schedule, profile.register_types.size(),
                                    vector_width);
  Exports exports(translation.graph, schedule, profile.register_types.size());
  return emit_loop(translation, schedule, exports, vector_width);
}

}  // namespace

Schedule schedule_loop(Translation& translation) {
  Schedule schedule;
  if (translation.graph.tape_nodes) constrain_active_floats(translation, schedule);
  std::ranges::copy(translation.model.lanes.get_table_accesses(),
                    std::back_inserter(schedule.sequential_nodes));
  find_inductions(translation, schedule);
  bound_integer_sums(translation.graph, schedule);
  resolve_aliases(translation, schedule);
  convert_checks_to_limit(translation.graph, schedule);
  return schedule;
}

LoweredLoop lower_loop(const Profile& profile, int head, int vector_width) {
  FallbackSites fallback_sites;
  LoweredLoop loop = fallback_sites.repeat_translation([&] {
    Translation translation;
    translation.model.fallback_sites = &fallback_sites;
    try {
      return run_passes(profile, head, vector_width, translation);
    } catch (const Unsupported& failure) {
      fallback_sites.add_blamed_sites(translation.model, failure);
      throw;
    } catch (const std::length_error& error) {
      throw Unsupported{error.what()};
    }
  });
  loop.fallback_reason = fallback_sites.get_first_reason();
  loop.costs.scalar_iteration += estimate_scalar_iteration(profile);
  loop.costs.entry += kEntryCost;
  return loop;
}

LoweredLoop emit_loop(const Translation& translation, const Schedule& schedule, Exports& exports,
                      int vector_width) {
  LoweredLoop loop;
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
  loop.costs.lane += estimate_commit_cost(loop.commit);
  for (const CommitPlan::Object& object : loop.commit.objects) {
    if (object.expected_length >= LoweredLoop::kMinLongFrequency)
      loop.owned_store_count += object.expected_length;
  }
  constexpr double kLogEntryCost = 2;
  for (const Access& access : translation.model.accesses) {
    if (access.kind == Access::Kind::kAccumulation)
      loop.costs.lane +=
          kLogEntryCost * translation.graph.get_predicate(access.predicate).frequency;
  }
  loop.costs.lane_count = loop.private_word_count ? kMinLaneCount : simd::kMaxLaneCount;
  loop.workspace_size = exports.get_workspace_size();
  loop.has_claims = translation.model.lanes.has_claims();
  loop.prefers_inner_loops = loop.has_claims && !translation.model.lanes.are_claims_profitable();
  loop.updates_tables = !translation.model.lanes.get_table_accesses().empty();
  loop.has_memory_recurrence = !schedule.observed_stores.empty();
  loop.has_columns = exports.has_columns;
  loop.uses_lane_heap = translation.model.lanes.is_used();
  const auto has_stage = [&](Stage stage) {
    return !loop.programs[static_cast<size_t>(stage)].instructions.empty();
  };
  loop.has_only_body = has_stage(Stage::kBody) && !has_stage(Stage::kHead) &&
                       !has_stage(Stage::kTail) && loop.commit.stores.empty() &&
                       loop.commit.variables.empty() && !loop.has_inner_loops &&
                       !loop.private_word_count && !loop.uses_lane_heap;
  return loop;
}

std::string print_stages(const LoweredLoop& loop) {
  constexpr std::string_view kStageNames[] = {"setup", "head", "body", "tail"};
  std::string text;
  for (size_t stage = 0; stage < kProgramCount; ++stage) {
    if (loop.programs[stage].instructions.empty()) continue;
    text +=
        fmt::format("\n[{}]\n{}", kStageNames[stage], simd::print_program(loop.programs[stage]));
  }
  return text;
}

std::string describe_loop(const LoweredLoop& loop) {
  return fmt::format(
             "vectorized: about {:.1f} ns per iteration instead of {:.1f}",
             loop.costs.lane + loop.costs.lane_group / static_cast<double>(loop.costs.lane_count),
             loop.costs.scalar_iteration) +
         print_stages(loop);
}

}  // namespace alate::loops
