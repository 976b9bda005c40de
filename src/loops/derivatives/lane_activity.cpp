#include "loops/derivatives/lane_activity.h"

#include <algorithm>
#include <cmath>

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
  if (!try_fill_recurrences()) run_recurrences();
}

void LaneActivity::set_lane(size_t register_index, size_t lane, bool is_set) const {
  uint64_t& mask = get_masks(register_index)[lane / kMaskWidth];
  mask ^= uint64_t{is_set != is_active(register_index, lane)} << lane % kMaskWidth;
}

uint64_t LaneActivity::find_nonzero_lanes(BatchLog::Lanes lanes, size_t index) const {
  if (lanes.stride == 0) return std::islessgreater(lanes.get_float(0), 0.0) ? ~uint64_t{0} : 0;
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
      const size_t lane_count = std::min(kMaskWidth, log_.count - index * kMaskWidth);
      uint64_t candidates = ~target[index] & ~uint64_t{0} >> (kMaskWidth - lane_count);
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

bool LaneActivity::try_fill_recurrences() const {
  const DerivativePlan& plan = *log_.plan;
  const auto has_constant_partial = [](const RowOperation& operation) {
    return operation.partial.kind == RowOperand::Kind::kConstant;
  };
  const auto starts_active = [&](const DerivativePlan::Recurrence& recurrence) {
    return log_.resolve_operand(recurrence.initial_node, log_.batch_record)[0] != kPlainNode;
  };
  if (!plan.are_recurrences_linear ||
      !std::ranges::all_of(plan.sequential_tail, has_constant_partial) ||
      !std::ranges::all_of(plan.recurrences, starts_active))
    return false;
  for (const auto& recurrence : plan.recurrences) {
    for (const uint32_t register_index : {recurrence.current, recurrence.next})
      std::fill_n(get_masks(register_index), mask_count_, ~uint64_t{0});
  }
  return true;
}

void LaneActivity::run_recurrences() const {
  const DerivativePlan& plan = *log_.plan;
  for (size_t lane = 0; lane < log_.count; ++lane) {
    for (const auto& recurrence : plan.recurrences) {
      set_lane(recurrence.current, lane,
               lane == 0 ? log_.resolve_operand(recurrence.initial_node, log_.batch_record)[0] !=
                               kPlainNode
                         : is_active(recurrence.next, lane - 1));
    }
    for (const RowOperation& operation : plan.sequential_tail) {
      if (!is_active(operation.source, lane)) continue;
      const BatchLog::Lanes partials = log_.resolve_operand(operation.partial, log_.batch_record);
      if (std::islessgreater(partials.get_float(lane), 0.0)) set_lane(operation.target, lane, true);
    }
  }
}

}  // namespace alate::loops
