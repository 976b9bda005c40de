#include "simd/primitives.h"

#include <cstring>
#include <utility>

#include "simd/arithmetic.h"
#include "simd/chunks.h"
#include "simd/division.h"
#include "simd/formula.h"
#include "simd/math_calls.h"
#include "simd/random_words.h"
#include "value/header.h"

namespace alate::simd {
namespace {

using enum Opcode;
using Inputs = std::array<uint64_t, 4>;

/// Reads the inputs of a step, one lane at a time.
class LaneReader {
 public:
  [[gnu::always_inline]] LaneReader(const Step& step, const Frame& frame) {
#pragma GCC unroll 4
    for (size_t index = 0; index < step.sources.size(); ++index) {
      words_[index] = frame.words + step.sources[index].index;
      lane_masks_[index] = step.sources[index].is_varying ? -1 : 0;
    }
  }

  uint64_t read_input(size_t index, int64_t lane) const {
    return words_[index][lane & lane_masks_[index]];
  }
  [[gnu::always_inline]] Inputs read_lane(int64_t lane) const {
    return {read_input(0, lane), read_input(1, lane), read_input(2, lane), read_input(3, lane)};
  }

 private:
  std::array<const uint64_t*, 4> words_;
  std::array<int64_t, 4> lane_masks_;
};

uint64_t& get_word(uint64_t address, uint64_t index, int64_t offset) {
  return *reinterpret_cast<uint64_t*>(address + 8 * index + offset);
}

uint64_t load_unaligned_word(uint64_t address) {
  uint64_t word;
  std::memcpy(&word, reinterpret_cast<const void*>(address), sizeof(word));
  return word;
}

uint64_t decode_float(Value value) {
  if (value.is_immediate_float()) return std::bit_cast<uint64_t>(value.get_immediate_float());
  return has_type(value, ObjectType::kFloat) ? value.get_address()[1].get_bits() : kNoFloat;
}

/// Runs a step that accesses memory, in one lane whose mask is true.
[[gnu::always_inline]] inline uint64_t access_memory(Opcode opcode, int64_t immediate,
                                                     const Frame& frame, const Inputs& inputs,
                                                     int64_t lane) {
  const auto [a, b, c, mask] = inputs;
  const Invocation& invocation = *frame.invocation;
  switch (opcode) {
    // clang-format off
    case kArgument: return invocation.arguments[immediate];
    case kDecodeFloat: return decode_float(Value::from_bits(a));
    case kLoad: return load_unaligned_word(a + 8 * b + immediate);
    case kLoadConsecutive: return get_word(a, invocation.begin + lane, immediate);
    case kLoadDescending: return get_word(a, -invocation.begin - lane, immediate);
    case kLoadPrivate: return invocation.private_memory[a * immediate + lane];
    case kStorePrivate: return invocation.private_memory[a * immediate + lane] = b;
    case kCallCached:
    case kCallFormula:
    case kCall: return reinterpret_cast<Callback>(immediate)(invocation.context, a, b, c);
    case kStoreOwned:
    case kStore: return get_word(a, b, immediate) = c;
    case kStoreConsecutive: return get_word(a, invocation.begin + lane, immediate) = b;
    case kStoreDescending: return get_word(a, -invocation.begin - lane, immediate) = b;
    default: return invocation.begin + lane;
      // clang-format on
  }
}

template <Opcode kOpcode>
bool run_varying_access(const Step& step, Frame& frame) {
  const LaneReader reader(step, frame);
  const int64_t count = frame.lane_count;
  uint64_t* results = frame.words + step.destination.index;
  // Machine code loads the private memory of the padding lanes too.
  const int64_t end = kOpcode == kStorePrivate ? pad_lane_count(count) : count;
  for (int64_t lane = 0; lane < end; ++lane) {
    const Inputs inputs = reader.read_lane(std::min(lane, count - 1));
    const uint64_t result =
        inputs.back() == 0 ? 0 : access_memory(kOpcode, step.immediate, frame, inputs, lane);
    if (has_result(kOpcode)) results[lane] = result;
  }
  if (has_result(kOpcode)) fill_padding(results, count);
  return true;
}

bool run_cached_call(const Step& step, Frame& frame) {
  CachedCall::Key key{&step, frame.run_count, frame.invocation->begin, {}};
  uint64_t hash = reinterpret_cast<uint64_t>(&step);
  for (size_t index = 0; index < step.sources.size(); ++index) {
    if (!step.sources[index].is_varying) key.inputs[index] = frame.words[step.sources[index].index];
    hash = (hash + key.inputs[index]) * 0x9E37'79B9'7F4A'7C15;
  }
  const int64_t count = pad_lane_count(frame.lane_count);
  const uint64_t* masks = frame.words + step.sources.back().index;
  const int64_t mask_count = step.sources.back().is_varying ? count : 0;
  uint64_t* results = frame.words + step.destination.index;
  // An entry is in one of two neighbors. A miss replaces a stale one if possible.
  const size_t first = (hash >> 32) % frame.cached_keys.size();
  for (const size_t index : {first, first ^ 1}) {
    const CachedCall& entry = frame.cached_calls[index];
    if (frame.cached_keys[index] != key || !std::equal(masks, masks + mask_count, entry.masks))
      continue;
    std::copy_n(entry.results, count, results);
    return true;
  }
  const CachedCall::Key& previous = frame.cached_keys[first];
  const size_t index =
      first ^ size_t { previous.run_count == key.run_count&& previous.begin == key.begin };
  std::copy_n(masks, mask_count, frame.cached_calls[index].masks);
  run_varying_access<kCall>(step, frame);
  frame.cached_keys[index] = key;
  std::copy_n(results, count, frame.cached_calls[index].results);
  return true;
}

/// A consecutive load or a store of a varying value, without a mask.
bool copy_consecutive_words(const Step& step, Frame& frame) {
  const int64_t count = frame.lane_count;
  uint64_t* memory =
      &get_word(frame.words[step.sources[0].index], frame.invocation->begin, step.immediate);
  if (step.opcode == kStoreConsecutive) {
    std::copy_n(frame.words + step.sources[1].index, count, memory);
  } else {
    std::copy_n(memory, count, frame.words + step.destination.index);
    fill_padding(frame.words + step.destination.index, count);
  }
  return true;
}

/// A store of a varying value at a varying index of one array, without a mask.
bool scatter_words(const Step& step, Frame& frame) {
  uint64_t* array = &get_word(frame.words[step.sources[0].index], 0, step.immediate);
  const uint64_t* indexes = frame.words + step.sources[1].index;
  const uint64_t* values = frame.words + step.sources[2].index;
  for (int64_t lane = 0, count = frame.lane_count; lane < count; lane += 4) {
    // Loading ahead of the stores matters if speculative store bypass is disabled. The padding
    // lanes repeat the last store.
    const uint64_t words[] = {indexes[lane], indexes[lane + 1], indexes[lane + 2],
                              indexes[lane + 3]};
#pragma GCC unroll 4
    for (int index = 0; index < 4; ++index)
      array[static_cast<int64_t>(words[index])] = values[lane + index];
  }
  return true;
}

template <Opcode kOpcode>
bool run_uniform(const Step& step, Frame& frame) {
  const Inputs inputs = LaneReader(step, frame).read_lane(0);
  uint64_t result = 0;
  if (kOpcode == kConstant || is_arithmetic(kOpcode)) {
    result = compute_lane(kOpcode, inputs[0], inputs[1], inputs[2], step.immediate);
  } else if (inputs.back() != 0) {
    result = access_memory(kOpcode, step.immediate, frame, inputs, 0);
  }
  if (has_result(kOpcode)) frame.words[step.destination.index] = result;
  return true;
}

bool run_check(const Step& step, Frame& frame) {
  const LaneReader reader(step, frame);
  if (!step.is_varying && (reader.read_input(3, 0) & ~reader.read_input(0, 0)) == 0) return true;
  const size_t mask_index = step.operands[1] == kNoValue ? 3 : 1;
  for (int64_t lane = 0; lane < frame.lane_count; ++lane) {
    if ((reader.read_input(mask_index, lane) & ~reader.read_input(0, lane)) != 0) {
      frame.invocation->failed_iteration = frame.invocation->begin + lane;
      return false;
    }
  }
  return true;
}

bool run_any(const Step& step, Frame& frame) {
  const uint64_t* masks = frame.words + step.sources[0].index;
  frame.words[step.destination.index] = make_mask(!are_all_zero(masks, frame.lane_count));
  return true;
}

bool clear_skipped_values(const Step& step, Frame& frame) {
  for (const Location& value : step.skipped_values) {
    std::fill_n(frame.words + value.index, value.is_varying ? pad_lane_count(frame.lane_count) : 1,
                0);
  }
  return true;
}

template <Opcode kReducer>
bool run_reduction(const Step& step, Frame& frame) {
  // The type keeps the dependency chain in one register file.
  using Total = std::conditional_t<(kReducer >= kFloatAdd), double, uint64_t>;
  const LaneReader reader(step, frame);
  uint64_t& argument = frame.invocation->arguments[step.immediate];
  auto total = std::bit_cast<Total>(argument);
  for (int64_t lane = 0; lane < frame.lane_count; ++lane) {
    if (reader.read_input(3, lane) == 0) continue;
    const uint64_t term = reader.read_input(0, lane);
    total = std::bit_cast<Total>(
        kReducer == kCopy ? term
                          : compute_lane(kReducer, std::bit_cast<uint64_t>(total), term, 0, 0));
  }
  argument = std::bit_cast<uint64_t>(total);
  return true;
}

template <Opcode kOpcode>
[[gnu::always_inline]] inline bool run_arithmetic(const Step& step, Frame& frame) {
  visit_lanes(step, frame,
              [results = frame.words + step.destination.index, immediate = step.immediate](
                  int64_t lane, uint64_t a, uint64_t b, uint64_t c) {
                results[lane] = compute_lane(kOpcode, a, b, c, immediate);
              });
  return true;
}

Primitive select_reduction(Opcode reducer) {
  switch (reducer) {
    // clang-format off
    case kAdd: return run_reduction<kAdd>;
    case kFloatAdd: return run_reduction<kFloatAdd>;
    case kFloatSubtract: return run_reduction<kFloatSubtract>;
    case kFloatMultiply: return run_reduction<kFloatMultiply>;
    case kFloatMinimum: return run_reduction<kFloatMinimum>;
    case kFloatMaximum: return run_reduction<kFloatMaximum>;
    default: return run_reduction<kCopy>;
      // clang-format on
  }
}

template <Opcode kOpcode>
Primitive select_variant(const Step& step) {
  if constexpr (kOpcode == kCheck) {
    return run_check;
  } else if constexpr (kOpcode == kReduce) {
    return select_reduction(step.reducer);
  } else if constexpr (kOpcode >= kBody) {
    return kOpcode == kAny ? run_any : clear_skipped_values;
  } else if (!step.is_varying) {
    return run_uniform<kOpcode>;
  } else if constexpr (is_math_function(kOpcode)) {
    return select_math_primitive(kOpcode);
  } else if constexpr (kOpcode >= kQuotient && kOpcode <= kModulo) {
    return select_division_primitive(step);
  } else if constexpr (kOpcode == kCallCached) {
    return run_cached_call;
  } else if constexpr (kOpcode == kCallFormula) {
    return Formula::run_call;
  } else if constexpr (kOpcode == kRandomWord) {
    return select_random_primitive(step.instruction_set);
  } else if constexpr (is_arithmetic(kOpcode)) {
    return select_target<run_arithmetic<kOpcode>>(step.instruction_set);
  } else {
    if (kOpcode == kStore && step.mask == kNoValue && !step.sources[0].is_varying &&
        step.sources[1].is_varying && step.sources[2].is_varying) {
      return scatter_words;
    }
    const bool is_copy =
        kOpcode == kLoadConsecutive || (kOpcode == kStoreConsecutive && step.sources[1].is_varying);
    return is_copy && step.mask == kNoValue ? copy_consecutive_words : run_varying_access<kOpcode>;
  }
}

}  // namespace

Primitive select_primitive(const Step& step) {
  static constexpr auto kSelectors = []<size_t... kIndexes>(std::index_sequence<kIndexes...>) {
    return std::array{&select_variant<static_cast<Opcode>(kIndexes)>...};
  }
  (std::make_index_sequence<kOpcodeCount>());
  return kSelectors[static_cast<size_t>(step.opcode)](step);
}

}  // namespace alate::simd
