#include <algorithm>
#include <queue>

#include "simd/plan.h"

namespace alate::simd {
namespace {

using enum Opcode;

/// The indexes of the first and last steps at which a value is live.
struct LiveRange {
  uint32_t first = UINT32_MAX;
  uint32_t last = 0;
};

void match_regions(std::vector<Step>& steps) {
  std::vector<uint32_t> starts;
  for (uint32_t index = 0; index < steps.size(); ++index) {
    const Opcode opcode = steps[index].opcode;
    if (opcode == kIf || opcode == kLoop) starts.push_back(index);
    if (opcode == kWhile) steps[index].partner = starts.back();
    if (opcode == kEndIf || opcode == kEndLoop) {
      steps[index].partner = starts.back();
      steps[starts.back()].partner = index;
      starts.pop_back();
    }
  }
}

/// Calls `visit(index, starts)` for each step, with the starts of the enclosing regions of the kind
/// `region_opcode`, outermost first.
void visit_steps(const std::vector<Step>& steps, Opcode region_opcode, auto visit) {
  std::vector<uint32_t> starts;
  for (uint32_t index = 0; index < steps.size(); ++index) {
    visit(index, starts);
    if (!starts.empty() && steps[starts.back()].partner == index) starts.pop_back();
    if (steps[index].opcode == region_opcode) starts.push_back(index);
  }
}

std::vector<LiveRange> find_live_ranges(const Plan& plan) {
  std::vector<LiveRange> ranges(plan.locations.size());
  visit_steps(plan.steps, kLoop, [&](uint32_t index, const std::vector<uint32_t>& loops) {
    const auto extend_range = [&](ValueId value) {
      if (value == kNoValue) return;
      LiveRange& range = ranges[value];
      range.first = std::min(range.first, index);
      const auto loop = std::ranges::upper_bound(loops, range.first);
      range.last = loop == loops.end() ? index : plan.steps[*loop].partner;
    };
    std::ranges::for_each(plan.steps[index].get_inputs(), extend_range);
    extend_range(plan.steps[index].result);
  });
  return ranges;
}

/// A result never shares a slot with an input of its step.
bool assign_slots(Plan& plan, const std::vector<LiveRange>& ranges) {
  using Expiry = std::pair<uint32_t, uint32_t>;  // LiveRange::last and the slot.
  std::priority_queue<Expiry, std::vector<Expiry>, std::greater<>> expiries;
  std::vector<uint32_t> free_slots;
  uint32_t slot_count = 0;
  for (uint32_t index = 0; index < plan.steps.size(); ++index) {
    const ValueId value = plan.steps[index].result;
    if (value == kNoValue || !plan.locations[value].is_varying || ranges[value].first != index) {
      continue;
    }
    for (; !expiries.empty() && expiries.top().first < index; expiries.pop()) {
      free_slots.push_back(expiries.top().second);
    }
    if (free_slots.empty()) free_slots.push_back(slot_count++);
    plan.locations[value].index = plan.first_slot_index + free_slots.back() * plan.lane_count;
    expiries.emplace(ranges[value].last, free_slots.back());
    free_slots.pop_back();
  }
  return slot_count <= kMaxVaryingSlotCount;
}

}  // namespace

bool assign_locations(Plan& plan) {
  match_regions(plan.steps);
  uint32_t uniform_count = 0;
  for (const Step& step : plan.steps) {
    if (step.result != kNoValue && !plan.locations[step.result].is_varying) {
      plan.locations[step.result].index = uniform_count++;
    }
  }
  plan.first_slot_index = pad_lane_count(uniform_count);
  const std::vector<LiveRange> ranges = find_live_ranges(plan);
  if (plan.steps.size() > kMaxUniformCount || !assign_slots(plan, ranges)) return false;

  visit_steps(plan.steps, kIf, [&](uint32_t index, const std::vector<uint32_t>& branches) {
    Step& step = plan.steps[index];
    std::ranges::transform(step.operands, step.sources.begin(), [&](ValueId operand) {
      return plan.locations[operand == kNoValue ? plan.zero : operand];
    });
    step.sources.back() = plan.locations[step.mask == kNoValue ? plan.true_mask : step.mask];
    if (step.result == kNoValue) return;
    step.destination = plan.locations[step.result];
    for (const uint32_t start : branches) {
      Step& branch = plan.steps[start];
      if (ranges[step.result].last > branch.partner) {
        branch.skipped_values.push_back({step.destination, step.result});
      }
    }
  });
  return true;
}

}  // namespace alate::simd
