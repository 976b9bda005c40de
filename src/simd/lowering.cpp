#include <algorithm>
#include <bit>

#include "simd/math_calls.h"
#include "simd/pass_support.h"

namespace alate::simd {
namespace {

using enum Opcode;

class Lowering {
 public:
  explicit Lowering(const Program& program)
      : instructions_(program.instructions),
        is_live_(find_live_instructions(program)),
        may_be_skipped_(instructions_.size()),
        last_uses_(instructions_.size()) {
    for (const bool is_varying : find_varying_values(program)) add_value(is_varying);
    for (ValueId id = 0; id < std::ssize(instructions_); ++id) {
      if (is_live_[id]) record_uses(id);
    }
  }

  Plan build_plan() && {
    plan_.steps.reserve(instructions_.size() + 8);
    plan_.zero = add_value(false);
    plan_.true_mask = add_value(false);
    add_step({.opcode = kConstant}, plan_.zero, false);
    add_step({.opcode = kConstant, .immediate = -1}, plan_.true_mask, false);
    for (const bool is_leading : {true, false}) {
      for (ValueId id = 0; id < std::ssize(instructions_); ++id) {
        if (is_live_[id] && (instructions_[id].opcode <= kArgument) == is_leading) {
          lower_instruction(id);
        }
      }
    }
    return std::move(plan_);
  }

 private:
  struct Copy {
    ValueId destination;
    ValueId source;
  };
  /// The uniform `any` is true if `mask` is true in any lane. It is kNoValue if that is known.
  struct MaskSummary {
    ValueId mask;
    ValueId any;
    bool is_branch = false;  ///< A kIf or kWhile has tested `mask`.
  };
  struct Region {
    ValueId start;
    size_t summary_count;
    std::vector<Copy> back_edge_copies;
  };

  void record_uses(ValueId id) {
    const Instruction& instruction = instructions_[id];
    for (const ValueId input : instruction.get_inputs()) {
      if (input != kNoValue) last_uses_[input] = std::max(last_uses_[input], id);
    }
    if (instruction.opcode == kPhi) last_uses_[instruction.operands[1]] = INT32_MAX;
  }

  bool is_varying(ValueId id) const { return plan_.locations[id].is_varying; }

  ValueId add_value(bool is_varying) {
    plan_.locations.push_back({.is_varying = is_varying});
    return static_cast<ValueId>(plan_.locations.size() - 1);
  }

  void add_step(const Instruction& instruction, ValueId result, bool is_varying) {
    plan_.steps.push_back({instruction, result, is_varying});
  }

  /// The varying copies come first, so that they are fused with the steps before them.
  void add_copies(const std::vector<Copy>& copies) {
    for (const bool varies : {true, false}) {
      for (const auto [destination, source] : copies) {
        if (is_varying(destination) != varies) continue;
        add_step({kCopy, {source, kNoValue, kNoValue}}, destination, varies);
      }
    }
  }

  bool is_always_true(ValueId mask) const {
    return mask == kNoValue ||
           (instructions_[mask].opcode == kConstant && instructions_[mask].immediate == -1);
  }

  bool has_true_lane(ValueId mask) const {
    return is_always_true(mask) || std::ranges::any_of(summaries_, [&](MaskSummary summary) {
             return summary.mask == mask && summary.any == kNoValue;
           });
  }

  /// Returns MaskSummary::any.
  ValueId summarize_mask(ValueId mask) {
    if (has_true_lane(mask)) return kNoValue;
    if (!is_varying(mask)) return mask;
    const auto summary = std::ranges::find(summaries_, mask, &MaskSummary::mask);
    if (summary != summaries_.end()) return summary->any;
    const ValueId any = add_summary(mask);
    summaries_.push_back({mask, any});
    return any;
  }

  /// A uniform conjunct of `mask` needs no pass over the lanes.
  ValueId add_summary(ValueId mask) {
    const auto [a, b, c] = instructions_[mask].operands;
    const ValueId any = add_value(false);
    if (instructions_[mask].opcode != kAnd || (is_varying(a) && is_varying(b)) ||
        may_be_skipped_[mask]) {
      add_step({kAny, {mask, kNoValue, kNoValue}}, any, true);
      return any;
    }
    const ValueId left = summarize_mask(a);
    const ValueId right = summarize_mask(b);
    if (left == kNoValue || right == kNoValue) return std::max(left, right);
    add_step({kAnd, {left, right, kNoValue}}, any, false);
    return any;
  }

  void add_branch(Instruction instruction) {
    const ValueId any = summarize_mask(instruction.operands[0]);
    instruction.operands[0] = any == kNoValue ? plan_.true_mask : any;
    if (instruction.opcode == kEndLoop) add_copies(regions_.back().back_edge_copies);
    add_step(instruction, kNoValue, false);
  }

  ValueId find_loop_end(ValueId id) const {
    for (int depth = 0;; ++id) {
      if (instructions_[id].opcode == kLoop) ++depth;
      if (instructions_[id].opcode == kEndLoop && --depth == 0) return id;
    }
  }

  /// The copies of the back edge precede kEndLoop, and so also run in the last pass, unless a
  /// kWhile ends it. A phi that is read from then on is a copy of the variable that they assign.
  void begin_loop(ValueId loop) {
    const ValueId end = find_loop_end(loop);
    const bool is_while_loop = is_always_true(instructions_[end].operands[0]);
    Region region = {loop, summaries_.size()};
    std::vector<Copy> entry_copies;
    std::vector<Copy> head_copies;
    for (ValueId phi = loop + 1; instructions_[phi].opcode == kPhi; ++phi) {
      if (!is_live_[phi]) continue;
      const ValueId initial = instructions_[phi].operands[0];
      const ValueId next = instructions_[phi].operands[1];
      const ValueId variable =
          last_uses_[phi] < (is_while_loop ? INT32_MAX : end) ? phi : add_value(is_varying(phi));
      if (variable != phi) head_copies.push_back({phi, variable});
      entry_copies.push_back({variable, initial});
      region.back_edge_copies.push_back({variable, next});
      if (next == instructions_[end].operands[0] && has_true_lane(initial)) {
        summaries_.push_back({phi, kNoValue});
      }
    }
    add_copies(entry_copies);
    add_step({kLoop}, kNoValue, false);
    add_copies(head_copies);
    regions_.push_back(std::move(region));
  }

  void end_region() {
    summaries_.resize(regions_.back().summary_count);
    regions_.pop_back();
  }

  /// The immediate of kRandomWord numbers its generator, and selects the RandomBlocks.
  int64_t get_generator_number(const Instruction& instruction) {
    const std::pair generator(instruction.operands[0], instruction.operands[1]);
    const int64_t number = std::ranges::find(generators_, generator) - generators_.begin();
    if (number == std::ssize(generators_)) generators_.push_back(generator);
    return number;
  }

  /// The innermost varying mask that the current instruction needs a true lane of. The other lanes
  /// cannot use its result, because a batch of only those would not have computed it.
  ValueId find_region_mask() const {
    const auto summary =
        std::find_if(summaries_.rbegin(), summaries_.rend(),
                     [&](MaskSummary entry) { return entry.is_branch && is_varying(entry.mask); });
    return summary == summaries_.rend() ? kNoValue : summary->mask;
  }

  /// Turns a varying division by a constant power of two into shifts, which can be fused.
  bool lower_division(ValueId id) {
    const Opcode opcode = instructions_[id].opcode;
    const ValueId dividend = instructions_[id].operands[0];
    const Instruction& divisor = instructions_[instructions_[id].operands[1]];
    if (!is_varying(id) || divisor.opcode != kConstant || divisor.immediate < 2 ||
        !std::has_single_bit<uint64_t>(divisor.immediate)) {
      return false;
    }
    const auto add_operation = [&](Opcode operation, ValueId a, ValueId b, int64_t immediate) {
      add_step({operation, {a, b, kNoValue}, kNoValue, immediate}, add_value(true), true);
      return plan_.steps.back().result;
    };
    const int exponent = std::countr_zero<uint64_t>(divisor.immediate);
    ValueId value = dividend;
    if (opcode != kModulo) {
      const ValueId sign = add_operation(kShiftRightArithmetic, value, kNoValue, 63);
      value =
          add_operation(kAdd, value, add_operation(kShiftRight, sign, kNoValue, 64 - exponent), 0);
    }
    value = add_operation(kShiftRightArithmetic, value, kNoValue, exponent);
    if (opcode != kQuotient)
      add_operation(kSubtract, dividend, add_operation(kShiftLeft, value, kNoValue, exponent), 0);
    plan_.steps.back().result = id;
    return true;
  }

  void lower_operation(ValueId id) {
    Instruction instruction = instructions_[id];
    if (instruction.opcode >= kQuotient && instruction.opcode <= kModulo && lower_division(id))
      return;
    const ValueId mask = instruction.mask;
    if (mask != kNoValue && !(is_varying(id) && is_varying(mask))) {
      instruction.mask = summarize_mask(mask);
      if (instruction.opcode == kCheck && is_varying(mask)) instruction.operands[1] = mask;
    }
    if (is_math_function(instruction.opcode) && is_varying(id))
      instruction.mask = find_region_mask();
    if (instruction.opcode == kRandomWord)
      instruction.immediate = get_generator_number(instruction);
    add_step(instruction, has_result(instruction.opcode) ? id : kNoValue, is_varying(id));
  }

  void lower_instruction(ValueId id) {
    const Instruction& instruction = instructions_[id];
    switch (instruction.opcode) {
      case kIf:
        add_branch(instruction);
        regions_.push_back({id, summaries_.size()});
        return summaries_.push_back({instruction.operands[0], kNoValue, true});
      case kWhile:
        add_branch(instruction);
        return summaries_.push_back({instruction.operands[0], kNoValue, true});
      case kEndIf:
        std::fill(may_be_skipped_.begin() + regions_.back().start, may_be_skipped_.begin() + id,
                  true);
        add_step(instruction, kNoValue, false);
        return end_region();
      case kLoop:
        return begin_loop(id);
      case kPhi:
        return;
      case kEndLoop:
        add_branch(instruction);
        return end_region();
      default:
        return lower_operation(id);
    }
  }

  const std::vector<Instruction>& instructions_;
  const std::vector<bool> is_live_;
  std::vector<bool> may_be_skipped_;  // Whether a kIf around the instruction has ended.
  std::vector<ValueId> last_uses_;
  std::vector<MaskSummary> summaries_;  // Those that hold at the current instruction.
  std::vector<Region> regions_;
  std::vector<std::pair<ValueId, ValueId>> generators_;
  Plan plan_;
};

}  // namespace

Plan lower_program(const Program& program) { return Lowering(program).build_plan(); }

}  // namespace alate::simd
