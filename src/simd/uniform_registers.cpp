#include "simd/uniform_registers.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "simd/lane_loop.h"

namespace alate::simd {
namespace {

using enum Opcode;

/// One bit for each general-purpose register, and then one for each xmm register.
using RegisterSet = uint32_t;
constexpr int kFirstXmmBit = 16;
constexpr RegisterSet kAllRegisters = ~RegisterSet{0};

constexpr RegisterSet make_set(const auto& registers) {
  RegisterSet set = 0;
  for (const x86::Gpq& gpr : registers) set |= RegisterSet{1} << gpr.id();
  return set;
}

constexpr RegisterSet kBatchRegisters =
    make_set(std::array{kLaneOffsetRegister, kBeginRegister, kBatchSizeRegister});
constexpr RegisterSet kGprs = make_set(kAllocatableGprs) | kBatchRegisters;
constexpr RegisterSet kXmms = kAllRegisters << (kFirstXmmBit + kScratchXmmCount);

/// The life of a value, in indexes of blocks.
struct Interval {
  ValueId value = kNoValue;
  size_t first = SIZE_MAX;
  size_t last = 0;
  float weight = 0;  ///< The estimated number of accesses.
  bool is_float = false;

  float get_priority() const { return weight / static_cast<float>(last - first + 1); }
};

class IntervalFinder {
 public:
  IntervalFinder(const Plan& plan, const Schedule& schedule)
      : plan_(plan), intervals_(plan.locations.size()) {
    for (const Block& block : schedule.blocks) {
      if (block.step != nullptr) record_step(*block.step);
      for (const Step* step : block.fused_steps) record_step(*step);
      ++position_;
    }
    end_loop(position_ - 1);  // The loop over the batches.
  }

  std::vector<Interval> take_intervals() {
    std::erase_if(intervals_, [](const Interval& interval) { return interval.value == kNoValue; });
    return std::move(intervals_);
  }

 private:
  struct Loop {
    size_t start;
    std::vector<ValueId> outer_values;
  };

  void record_access(ValueId value, bool is_float) {
    if (value == kNoValue || plan_.locations[value].is_varying) return;
    Interval& interval = intervals_[value];
    interval.first = std::min(interval.first, position_);
    interval.last = position_;
    interval.weight += static_cast<float>(1 << 3 * std::min<size_t>(loops_.size(), 8));
    interval.is_float |= is_float;
    const auto loop = std::ranges::upper_bound(loops_, interval.first, {}, &Loop::start);
    if (loop != loops_.end()) loop->outer_values.push_back(value);
  }

  void record_step(const Step& step) {
    for (const ValueId input : step.get_inputs())
      record_access(input, has_float_operands(step.opcode));
    const bool copies_float = (step.opcode == kCopy || step.opcode == kSelect) &&
                              std::ranges::any_of(step.operands, [&](ValueId operand) {
                                return operand != kNoValue &&
                                       intervals_[operand].value != kNoValue &&
                                       intervals_[operand].is_float;
                              });
    record_access(step.result, copies_float || has_float_result(step.opcode));
    if (step.result != kNoValue && !step.is_varying && step.opcode != kConstant) {
      Interval& interval = intervals_[step.result];
      // A phi in memory would lengthen the dependency chain of its loop.
      constexpr float kPhiFactor = 100;
      if (std::exchange(interval.value, step.result) != kNoValue) interval.weight *= kPhiFactor;
    }
    if (step.opcode == kLoop || step.opcode == kBody) loops_.push_back({position_});
    if (step.opcode == kEndLoop) end_loop(position_);
  }

  void end_loop(size_t last_position) {
    for (const ValueId value : loops_.back().outer_values) intervals_[value].last = last_position;
    loops_.pop_back();
  }

  const Plan& plan_;
  std::vector<Interval> intervals_;
  std::vector<Loop> loops_;
  size_t position_ = 0;
};

/// For each block, the registers that it overwrites or needs for other purposes.
std::vector<RegisterSet> find_reserved_registers(const Schedule& schedule) {
  std::vector<RegisterSet> reserved;
  bool is_in_body = false;
  for (const Block& block : schedule.blocks) {
    RegisterSet overwritten = 0;
    if (block.kind == Block::Kind::kLaneLoop) {
      overwritten = kXmms | make_set(list_pointer_registers(block));
    } else if (block.kind == Block::Kind::kPrimitive) {
      overwritten = kAllRegisters;
    } else {
      is_in_body |= block.step->opcode == kBody;
    }
    reserved.push_back(overwritten | (is_in_body ? kBatchRegisters : 0));
  }
  return reserved;
}

}  // namespace

std::vector<x86::Reg> assign_uniform_registers(const Plan& plan, const Schedule& schedule) {
  std::vector<Interval> intervals = IntervalFinder(plan, schedule).take_intervals();
  std::ranges::sort(intervals, std::greater(), &Interval::get_priority);
  std::vector<RegisterSet> occupied = find_reserved_registers(schedule);
  std::vector<x86::Reg> registers(plan.locations.size());
  for (const Interval& interval : intervals) {
    RegisterSet available = interval.is_float ? kXmms : kGprs;
    for (size_t block = interval.first; block <= interval.last && available != 0; ++block) {
      available &= ~occupied[block];
    }
    if (available == 0) continue;
    const int bit = std::countr_zero(available);
    for (size_t block = interval.first; block <= interval.last; ++block) {
      occupied[block] |= RegisterSet{1} << bit;
    }
    registers[interval.value] =
        interval.is_float ? x86::Reg(x86::xmm(bit - kFirstXmmBit)) : x86::Reg(x86::gpq(bit));
  }
  return registers;
}

}  // namespace alate::simd
