#include "loops/derivatives/lane_activity.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "heap/tape.h"

namespace alate::loops {

using Kind = RowOperation::Kind;

LaneActivity::LaneActivity(const BatchLog& log)
    : log_(log), mask_count_((log.count + kMaskWidth - 1) / kMaskWidth) {
  thread_local std::vector<uint64_t> buffer;
  buffer.assign(log.get_register_count() * mask_count_, 0);
  masks_ = buffer.data();
  for (size_t index = log.body.size(); index-- > 0;)
    run_operations(log.body[index].operations, log.body[index].record);
  run_operations(log.plan->parallel_tail, log.batch_record);
  run_recurrences();
}

void LaneActivity::set_lane(size_t register_index, size_t lane, bool is_set) const {
  uint64_t& mask = get_masks(register_index)[lane / kMaskWidth];
  mask ^= uint64_t{is_set != is_active(register_index, lane)} << lane % kMaskWidth;
}

uint64_t LaneActivity::get_used_lanes(size_t index) const {
  return ~uint64_t{0} >> (kMaskWidth - std::min(kMaskWidth, log_.count - index * kMaskWidth));
}

uint64_t LaneActivity::find_nonzero_lanes(BatchLog::Lanes lanes, size_t index) const {
  if (lanes.stride == 0) return lanes.get_float(0) != 0 ? ~uint64_t{0} : 0;
  const size_t first_lane = index * kMaskWidth;
  return get_row_kernels().find_nonzero_words(
      lanes.words + first_lane, std::min(kMaskWidth, log_.get_padded_count() - first_lane));
}

void LaneActivity::run_private_access(const RowOperation& operation,
                                      BatchLog::Offsets record) const {
  const BatchLog::Lanes indexes = log_.resolve_operand(operation.address, record);
  const BatchLog::Lanes masks = log_.resolve_operand(operation.partial, record);
  const bool is_load = operation.kind == Kind::kLoad;
  const size_t first_word = log_.plan->register_count;
  if (indexes.stride == 0 && indexes[0] < log_.private_word_count && mask_count_ == 1) {
    uint64_t selection = masks.stride == 0 && masks[0] != 0 ? ~uint64_t{0} : 0;
    for (size_t lane = 0; lane < masks.stride * log_.count; ++lane)
      selection |= masks.words[lane] & uint64_t{1} << lane;
    uint64_t* const word = get_masks(first_word + indexes[0]);
    uint64_t* const target = get_masks(operation.target);
    *(is_load ? target : word) = (*word & ~selection) | (*(is_load ? word : target) & selection);
    return;
  }
  for (size_t lane = 0; lane < log_.count; ++lane) {
    if (masks[lane] == 0 || indexes[lane] >= log_.private_word_count) continue;
    const size_t word = first_word + indexes[lane];
    set_lane(is_load ? operation.target : word, lane,
             is_active(is_load ? word : operation.target, lane));
  }
}

void LaneActivity::run_operations(std::span<const RowOperation> operations,
                                  BatchLog::Offsets record) const {
  for (const RowOperation& operation : operations) {
    uint64_t* const target = get_masks(operation.target);
    if (operation.clears_target) std::fill_n(target, mask_count_, 0);
    if (operation.kind == Kind::kLoad || operation.kind == Kind::kStore)
      run_private_access(operation, record);
    if (operation.kind != Kind::kAddRegister && operation.kind != Kind::kAddNode) continue;
    for (size_t index = 0; index < mask_count_; ++index) {
      uint64_t candidates = ~target[index] & get_used_lanes(index);
      if (candidates == 0) continue;
      // As a double, a TapeNode is a subnormal number.
      candidates &=
          operation.kind == Kind::kAddRegister
              ? get_masks(operation.source)[index]
              : find_nonzero_lanes(log_.resolve_operand(operation.address, record), index);
      if (candidates == 0) continue;
      target[index] |=
          candidates & find_nonzero_lanes(log_.resolve_operand(operation.partial, record), index);
    }
  }
}

bool LaneActivity::has_nonzero_partials(const RowOperation& operation) const {
  const BatchLog::Lanes partials = log_.resolve_operand(operation.partial, log_.batch_record);
  for (size_t index = 0; index < mask_count_; ++index) {
    if ((get_used_lanes(index) & ~find_nonzero_lanes(partials, index)) != 0) return false;
  }
  return true;
}

bool LaneActivity::stays_active() const {
  const DerivativePlan& plan = *log_.plan;
  boost::container::small_vector<bool, 256> is_reached(plan.register_count);
  for (const auto& recurrence : plan.recurrences) is_reached[recurrence.current] = true;
  for (const RowOperation& operation : plan.sequential_tail) {
    if (is_reached[operation.source] && !is_reached[operation.target])
      is_reached[operation.target] = has_nonzero_partials(operation);
  }
  const auto test_register = [&](uint32_t index) { return is_reached[index]; };
  return std::ranges::all_of(plan.sequential_tail, test_register, &RowOperation::target) &&
         std::ranges::all_of(plan.recurrences, test_register, &DerivativePlan::Recurrence::next);
}

void LaneActivity::fill_lanes(size_t register_index, size_t first_lane) const {
  uint64_t* const masks = get_masks(register_index);
  masks[first_lane / kMaskWidth] |= ~uint64_t{0} << first_lane % kMaskWidth;
  std::fill(masks + first_lane / kMaskWidth + 1, masks + mask_count_, ~uint64_t{0});
}

void LaneActivity::run_recurrences() const {
  const DerivativePlan& plan = *log_.plan;
  const bool may_fill = stays_active();
  for (size_t lane = 0; lane < log_.count; ++lane) {
    bool are_all_active = true;
    for (const auto& [current, next, initial_node] : plan.recurrences) {
      const bool has_node =
          lane == 0 ? log_.resolve_operand(initial_node, log_.batch_record)[0] != kPlainNode
                    : is_active(next, lane - 1);
      set_lane(current, lane, has_node);
      are_all_active &= has_node;
    }
    if (may_fill && are_all_active) {
      for (const auto& recurrence : plan.recurrences) fill_lanes(recurrence.current, lane);
      for (const RowOperation& operation : plan.sequential_tail) fill_lanes(operation.target, lane);
      return;
    }
    for (const RowOperation& operation : plan.sequential_tail) {
      if (!is_active(operation.source, lane)) continue;
      const BatchLog::Lanes partials = log_.resolve_operand(operation.partial, log_.batch_record);
      if (partials.get_float(lane) != 0) set_lane(operation.target, lane, true);
    }
  }
}

}  // namespace alate::loops
