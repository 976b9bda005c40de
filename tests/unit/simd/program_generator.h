#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <random>
#include <utility>

#include "simd/ir.h"

namespace alate::simd {

/// The arguments of a generated program: the addresses of arrays, and then scalars.
enum Argument : uint8_t {
  kIntegerInput,
  kFloatInput,
  kIntegerOutput,
  kFloatOutput,
  kScatterOutput,
  kArrayCount,
  kIntegerScalar = kArrayCount,
  kFloatScalar,
  kIntegerTotal,
  kFloatTotal,
  kFailingIteration,
  kArgumentCount
};

/// Generates a valid program whose result does not depend on the size of a batch. Floats never
/// reach an integer instruction, which would expose the payload of a NaN.
class ProgramGenerator {
 public:
  static constexpr int kArrayLength = 512;
  static constexpr int kPrivateWordCount = 4;

  explicit ProgramGenerator(uint64_t seed) : random_(seed) {}

  int draw_index(size_t bound) { return static_cast<int>(random_() % bound); }

  int64_t draw_integer() {
    constexpr int64_t kLimit = int64_t{1} << 62;
    if (draw_index(4) == 0) {
      return choose<int64_t>({0, 1, -1, kLimit, kLimit - 1, -kLimit, -kLimit - 1, INT64_MIN,
                              INT64_MAX, INT32_MAX, INT32_MIN});
    }
    const int shift = draw_index(2) == 0 ? 58 : draw_index(64);
    return static_cast<int64_t>(random_()) >> shift;
  }

  int64_t draw_float() {
    return std::bit_cast<int64_t>(
        draw_index(8) == 0
            ? choose<double>({0.0, -0.0, NAN, INFINITY, -INFINITY, 5e-324, 1e308, 2.5, 0x1p63})
            : std::normal_distribution(0.5, 3.0)(random_));
  }

  /// With `has_search`, the body has a loop like those that search_caching.h optimizes.
  Program generate_program(bool has_search = false) {
    for (int index = 0; index < kArgumentCount; ++index) {
      program_.append({.opcode = kArgument, .immediate = index});  // Its id is its index.
    }
    scope_ = {.values = {{{kIntegerScalar}, {kFloatScalar}, {add_constant(-1)}}}};
    add_statements(draw_index(choose({4, 12, 80})), 2);
    if (draw_index(2) == 0) {
      // Values that die before the body may live in scalar registers.
      const ValueId checksum = add_checksum();
      scope_.values[kInteger] = {checksum};
      scope_.values[kFloat] = {scope_.values[kFloat].back()};
    }
    program_.append(kBody);
    iteration_ = program_.append(kIteration);
    define(kInteger, iteration_);
    define(kFloat, program_.append(kLoadConsecutive, kFloatOutput));
    for (int index = 0; index < kPrivateWordCount; ++index) {
      program_.append(kStorePrivate, add_constant(index), iteration_);
    }
    add_statements(1 + draw_index(choose({8, 40, 120})), 2);
    if (has_search) add_search_loop();
    add_effects();
    return program_;
  }

 private:
  using enum Opcode;
  enum Type : uint8_t { kInteger, kFloat, kMask };
  struct Scope {
    std::array<std::vector<ValueId>, 3> values;  // By Type.
    ValueId mask = kNoValue;
  };

  static uint64_t mix_words(void* context, uint64_t a, uint64_t b, uint64_t c) {
    return *static_cast<uint64_t*>(context) + a * 3 + b * 5 + c * 7;
  }

  template <typename T>
  T choose(std::initializer_list<T> options) {
    return options.begin()[draw_index(options.size())];
  }
  ValueId choose_value(Type type) {
    const std::vector<ValueId>& values = scope_.values[type];
    const size_t window = draw_index(2) == 0 ? values.size() : std::min<size_t>(values.size(), 3);
    return values.rbegin()[draw_index(window)];
  }
  void define(Type type, ValueId value) { scope_.values[type].push_back(value); }
  ValueId add_constant(int64_t word) {
    return program_.append({.opcode = kConstant, .immediate = word});
  }
  ValueId add_index(int length) {
    const ValueId integer = choose_value(kInteger);
    return program_.append(kAnd, integer, add_constant(length - 1));
  }
  ValueId restrict_mask(ValueId mask) {
    return scope_.mask == kNoValue ? mask : program_.append(kAnd, scope_.mask, mask);
  }
  ValueId choose_mask() {
    return draw_index(2) == 0 ? scope_.mask : restrict_mask(choose_value(kMask));
  }

  void add_operation(Type result, Opcode opcode, std::initializer_list<Type> operands,
                     int64_t immediate = 0) {
    Instruction instruction = {.opcode = opcode, .immediate = immediate};
    std::ranges::transform(operands, instruction.operands.begin(),
                           [&](Type type) { return choose_value(type); });
    define(result, program_.append(instruction));
  }

  void add_load(Type type, Instruction instruction) {
    instruction.mask = choose_mask();
    ValueId value = program_.append(instruction);
    if (instruction.mask != kNoValue) {
      value = program_.append(kSelect, instruction.mask, value, choose_value(type));
    }
    define(type, value);
  }

  void add_statements(int count, int max_depth) {
    for (int index = 0; index < count; ++index) {
      const int kind = draw_index(24);
      if (kind == 0 && max_depth > 0) {
        add_if(max_depth - 1);
      } else if (kind == 1 && max_depth > 0) {
        draw_index(2) == 0 ? add_loop(max_depth - 1) : add_while_loop(max_depth - 1);
      } else if (kind < 4 && has_calls_ && !is_in_search_) {
        add_function_call();
      } else if (kind < 9) {
        add_memory_access();
      } else {
        add_arithmetic();
      }
    }
  }

  void add_arithmetic() {
    const Type type = choose({kInteger, kFloat});
    switch (draw_index(13)) {
      case 0:
        return define(type, add_constant(type == kFloat ? draw_float() : draw_integer()));
      case 1:
        return add_operation(type, kSelect, {kMask, type, type});
      case 2:
        return add_operation(kInteger, choose({kAdd, kSubtract, kMultiply, kAndNot, kOr, kXor}),
                             {kInteger, kInteger});
      case 3: {
        const Opcode opcode = choose({kShiftLeft, kShiftRight, kShiftRightArithmetic, kRotateLeft});
        return add_operation(kInteger, opcode, {kInteger}, draw_index(64));
      }
      case 4:
        return add_operation(kMask, choose({kEqual, kLess, kLessUnsigned}), {kInteger, kInteger});
      case 5:
        return add_operation(kMask, choose({kFloatEqual, kFloatLess, kFloatLessEqual}),
                             {kFloat, kFloat});
      case 6:
        return add_operation(kMask, choose({kAnd, kAndNot, kOr, kXor}), {kMask, kMask});
      case 7:
        return add_operation(kMask, kFitsFixnum, {kInteger});
      case 8:
        return add_operation(kFloat, choose({kSqrt, kFloor, kCeiling, kTruncate, kRound, kCopy}),
                             {kFloat});
      case 9:
        return type == kFloat ? add_operation(kFloat, kIntegerToFloat, {kInteger})
                              : add_operation(kInteger, kFloatToInteger, {kFloat});
      default:
        return add_operation(kFloat,
                             choose({kFloatAdd, kFloatSubtract, kFloatMultiply, kFloatDivide,
                                     kFloatMinimum, kFloatMaximum}),
                             {kFloat, kFloat});
    }
  }

  void add_function_call() {
    switch (draw_index(6)) {
      case 0:
        return add_operation(kFloat,
                             choose({kExp, kLog, kSin, kCos, kTan, kAsin, kAcos, kAtan, kNormalCdf,
                                     kNormalQuantile}),
                             {kFloat});
      case 1:
        return add_operation(kFloat, choose({kPow, kAtan2}), {kFloat, kFloat});
      case 2:
        if (draw_index(2) == 0)
          return add_operation(kInteger, kRandomWord, {kInteger, kInteger, kInteger});
        return define(kInteger, program_.append(kRandomWord, kIntegerScalar, kFailingIteration,
                                                choose_value(kInteger)));
      case 3:
        return add_operation(kInteger, kCall, {kInteger, kInteger, kInteger},
                             reinterpret_cast<int64_t>(mix_words));
      default:
        return add_operation(kInteger, choose({kQuotient, kRemainder, kModulo}),
                             {kInteger, kInteger});
    }
  }

  void add_memory_access() {
    const Type type = choose({kInteger, kFloat});
    const ValueId array = type == kFloat ? kFloatInput : kIntegerInput;
    const int64_t offset = choose({0, 8});
    switch (is_in_search_ ? choose({0, 1, 4}) : draw_index(iteration_ == kNoValue ? 2 : 7)) {
      case 0:
        return add_load(type, {kLoad, {array, add_index(256), kNoValue}, kNoValue, offset});
      case 1: {
        const ValueId index = add_index(256);
        const ValueId size =
            program_.append({kShiftLeft, {index, kNoValue, kNoValue}, kNoValue, 3});
        const ValueId address = program_.append(kAdd, array, size);
        return add_load(
            type, {kLoad, {address, choose({kNoValue, add_index(4)}), kNoValue}, kNoValue, offset});
      }
      case 2:
        return add_load(kInteger,
                        {kLoadPrivate, {add_index(kPrivateWordCount), kNoValue, kNoValue}});
      case 3:
        program_.append({kStorePrivate,
                         {add_index(kPrivateWordCount), choose_value(kInteger), kNoValue},
                         choose_mask()});
        return;
      case 4: {
        const ValueId subject = draw_index(8) == 0 ? choose_value(kInteger) : iteration_;
        const ValueId fails = program_.append(kEqual, subject, kFailingIteration);
        const ValueId passes = program_.append(kXor, fails, add_constant(-1));
        program_.append({kCheck, {passes, kNoValue, kNoValue}, choose_mask()});
        return define(kMask, passes);
      }
      default:
        return add_load(type, {kLoadConsecutive, {array, kNoValue, kNoValue}, kNoValue, offset});
    }
  }

  void add_if(int max_depth) {
    const Scope outer = scope_;
    const ValueId condition = choose_value(kMask);
    scope_.mask = restrict_mask(condition);
    program_.append(kIf, choose({condition, scope_.mask}));
    add_statements(draw_index(10), max_depth);
    const Scope inner = std::exchange(scope_, outer);
    program_.append(kEndIf);
    for (const Type type : {kInteger, kFloat}) {
      define(type,
             program_.append(kSelect, condition, inner.values[type].back(), choose_value(type)));
    }
  }

  /// The first phis are the active lanes and the pass number. Two of the others swap their values.
  void add_loop(int max_depth) {
    constexpr std::array kTypes = {kMask, kInteger, kInteger, kInteger, kInteger, kFloat};
    const Scope outer = scope_;
    const ValueId last_pass = add_index(4);
    const ValueId one = add_constant(1);
    std::array phis = {add_constant(-1),       add_constant(0),        choose_value(kInteger),
                       choose_value(kInteger), choose_value(kInteger), choose_value(kFloat)};
    program_.append(kLoop);
    for (ValueId& phi : phis) phi = program_.append(kPhi, phi);
    for (size_t index = 1; index < phis.size(); ++index) define(kTypes[index], phis[index]);
    const ValueId active = phis[0];
    scope_.mask = restrict_mask(active);
    add_statements(draw_index(10), max_depth);
    const std::array updates = {
        program_.append(kAnd, active, program_.append(kLess, phis[1], last_pass)),
        program_.append(kAdd, phis[1], one),
        phis[3],
        phis[2],
        program_.append(kSelect, active, choose_value(kInteger), phis[4]),
        program_.append(kSelect, active, choose_value(kFloat), phis[5])};
    for (size_t index = 0; index < phis.size(); ++index) {
      program_.instructions[phis[index]].operands[1] = updates[index];
    }
    program_.append(kEndLoop, updates[0]);
    scope_ = outer;
    define(kInteger, updates[4]);
    define(kFloat, updates[5]);
    if (iteration_ == kNoValue) define(kInteger, phis[4]);
  }

  void add_while_loop(int max_depth) {
    const Scope outer = scope_;
    const std::array initial_values = {add_constant(0), choose_value(kInteger),
                                       choose_value(kFloat)};
    const ValueId pass = program_.append(kLoop) + 1;
    for (const ValueId initial : initial_values) program_.append(kPhi, initial);
    const ValueId repeats = program_.append(kLess, pass, add_constant(draw_index(4)));
    program_.append(kIf, repeats);
    for (const Type type : {kInteger, kFloat}) define(type, pass + 1 + type);
    add_statements(draw_index(10), max_depth);
    const ValueId next_pass = program_.append(kAdd, pass, add_constant(1));
    program_.instructions[pass].operands[1] = next_pass;
    for (const Type type : {kInteger, kFloat}) {
      program_.instructions[pass + 1 + type].operands[1] = choose_value(type);
    }
    program_.append(kEndIf);
    program_.append(kEndLoop, repeats);
    scope_ = outer;
    for (const Type type : {kInteger, kFloat}) define(type, pass + 1 + type);
  }

  /// Each pass loads a key, and computes from it and from earlier values. Some programs also use
  /// the total of the earlier passes or an unrestricted statement, which must not be cached.
  void add_search_loop() {
    const Scope outer = scope_;
    const ValueId zero = add_constant(0);
    const ValueId pass = program_.append(kLoop) + 1;
    program_.append(kPhi, zero);
    const ValueId total = program_.append(kPhi, iteration_);
    ValueId next_total = total;
    for (int search_count = 1 + draw_index(2); search_count > 0; --search_count) {
      const ValueId index = program_.append(kAnd, pass, add_constant(choose({1, 7, 255})));
      const ValueId key = program_.append(kLoad, kIntegerInput, index);
      const ValueId mixed = program_.append(kXor, key, iteration_);
      scope_ = {.values = {{{iteration_, mixed},
                            {program_.append(kIntegerToFloat, mixed)},
                            {program_.append(kLess, key, iteration_)}}}};
      if (draw_index(8) == 0) define(kInteger, choose({pass, total}));
      is_in_search_ = draw_index(8) != 0;
      add_if(1);
      add_statements(draw_index(30), 2);
      is_in_search_ = false;
      std::vector results = {add_checksum()};
      for (int count = draw_index(3); count > 0; --count) results.push_back(choose_value(kInteger));
      for (const ValueId result : results) {
        const ValueId rotated =
            program_.append({kRotateLeft, {next_total, kNoValue, kNoValue}, kNoValue, 7});
        next_total = program_.append(kAdd, rotated, result);
      }
    }
    const ValueId next_pass = program_.append(kAdd, pass, add_constant(1));
    program_.instructions[pass].operands[1] = next_pass;
    program_.instructions[total].operands[1] = next_total;
    program_.append(kEndLoop, program_.append(kLess, next_pass, add_constant(choose({3, 12, 70}))));
    scope_ = outer;
    define(kInteger, next_total);
  }

  /// It keeps all values live at once, which forces spills.
  ValueId add_checksum() {
    ValueId checksum = kIntegerScalar;
    for (const ValueId value : scope_.values[kInteger]) {
      checksum = program_.append(kAdd, checksum, value);
    }
    for (const ValueId value : scope_.values[kFloat]) {
      const ValueId is_less = program_.append(kFloatLess, value, choose_value(kFloat));
      checksum = program_.append(kAdd, checksum, is_less);
    }
    return checksum;
  }

  void add_effects() {
    const ValueId checksum = add_checksum();
    const Opcode float_reducer =
        choose({kFloatAdd, kFloatSubtract, kFloatMultiply, kFloatMinimum, kFloatMaximum});
    const Instruction effects[] = {
        {kStoreConsecutive, {kIntegerOutput, checksum, kNoValue}, choose_mask(), 8},
        {kStore, {kScatterOutput, add_index(16), checksum}, choose_mask(), 8},
        {kReduce,
         {checksum, kNoValue, kNoValue},
         choose_mask(),
         kIntegerTotal,
         choose({kAdd, kCopy})},
        {kStoreConsecutive, {kFloatOutput, choose_value(kFloat), kNoValue}, choose_mask()},
        {kReduce,
         {choose_value(kFloat), kNoValue, kNoValue},
         choose_mask(),
         kFloatTotal,
         float_reducer}};
    for (const Instruction& effect : effects) {
      if (effect.opcode == kStoreConsecutive || draw_index(4) == 0) program_.append(effect);
    }
  }

  std::mt19937_64 random_;
  bool has_calls_ = draw_index(2) == 0;  // Without calls, long runs of instructions are fused.
  bool is_in_search_ = false;
  Program program_;
  Scope scope_;
  ValueId iteration_ = kNoValue;
};

}  // namespace alate::simd
