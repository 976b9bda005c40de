#include "simd/ir.h"

#include <gtest/gtest.h>

#include <bit>
#include <cmath>

#include "math/random_generator.h"
#include "simd/condition_propagation.h"

namespace alate::simd {
namespace {

using enum Opcode;

int64_t evaluate_integers(Opcode opcode, int64_t a, int64_t b = 0) {
  return static_cast<int64_t>(evaluate_arithmetic(opcode, a, b, 0, 0));
}

int64_t get_bits(double number) { return std::bit_cast<int64_t>(number); }

TEST(IrTest, PrintsUniformAndVaryingValues) {
  Program program;
  const ValueId half = program.append({.opcode = kConstant, .immediate = get_bits(0.5)});
  const ValueId array = program.append(kArgument);
  program.append(kBody);
  const ValueId element = program.append(kLoadConsecutive, array);
  program.append(kLoop);
  const ValueId product = program.append(kPhi, half);
  const ValueId next = program.append(kFloatMultiply, product, element);
  program.instructions[product].operands[1] = next;
  const ValueId is_less = program.append(kFloatLess, half, next);
  program.append(kEndLoop, is_less);
  program.append({kReduce, {next, kNoValue, kNoValue}, is_less, 1, kFloatAdd});
  EXPECT_EQ(find_violation(program), "");
  EXPECT_EQ(print_program(program), R"(u0 = constant 0.5
u1 = argument 0
body
v0 = load_consecutive u1
loop
  v1 = phi u0 v2
  v2 = float_multiply v1 v0
  v3 = float_less u0 v2
end_loop v3
reduce float_add v2 1 where v3
)");
}

TEST(IrTest, PropagatesConditionOnlyInsideItsRegion) {
  Program program;
  const ValueId mask = program.append(kArgument);
  program.append(kBody);
  program.append(kIf, mask);
  program.append({kLoadConsecutive, {mask, kNoValue, kNoValue}, mask});
  program.append(kEndIf);
  program.append({kLoadConsecutive, {mask, kNoValue, kNoValue}, mask});
  EXPECT_EQ(print_program(propagate_conditions(program)), R"(u0 = argument 0
body
if u0
  v0 = load_consecutive u2
end_if
v1 = load_consecutive u0 where u0
u1 = constant 0
u2 = constant -1
)");
}

TEST(IrTest, FindsViolations) {
  const Instruction reduction = {kReduce, {0, kNoValue, kNoValue}};
  EXPECT_EQ(find_violation({{{kIteration}, {kBody}}}),
            "instruction 0 (iteration) is varying before the body");
  EXPECT_EQ(find_violation({{{kBody}, reduction}}),
            "instruction 1 (reduce) has an undefined input");
  EXPECT_EQ(find_violation({{{kConstant}, {kBody}, reduction, {kIteration}}}),
            "instruction 3 (iteration) follows an effect");
  EXPECT_EQ(find_violation({{{kConstant}, {kBody}, {kLoop}, reduction}}),
            "instruction 3 (reduce) is an effect in a region");
  EXPECT_EQ(find_violation({{{kBody}, {kLoop}}}), "the program has no body, or an unclosed region");
}

TEST(IrTest, DefinesIntegerArithmeticForAllInputs) {
  EXPECT_EQ(evaluate_integers(kMultiply, int64_t{1} << 32, int64_t{1} << 32), INT64_MIN);
  EXPECT_EQ(evaluate_integers(kQuotient, INT64_MIN, -1), INT64_MIN);
  EXPECT_EQ(evaluate_integers(kQuotient, 7, 0), 0);
  EXPECT_EQ(evaluate_integers(kQuotient, -7, 2), -3);
  EXPECT_EQ(evaluate_integers(kRemainder, -7, 2), -1);
  EXPECT_EQ(evaluate_integers(kModulo, -7, 2), 1);
  EXPECT_EQ(evaluate_integers(kModulo, 7, -2), -1);
  EXPECT_EQ(evaluate_integers(kFitsFixnum, -(int64_t{1} << 62)), -1);
  EXPECT_EQ(evaluate_integers(kFitsFixnum, int64_t{1} << 62), 0);
  EXPECT_EQ(evaluate_integers(kFloatToInteger, get_bits(NAN)), INT64_MIN);
}

TEST(IrTest, ExtremaPropagateNanAndKeepFirstZero) {
  for (const Opcode opcode : {kFloatMinimum, kFloatMaximum}) {
    EXPECT_EQ(evaluate_integers(opcode, get_bits(-0.0), get_bits(0.0)), get_bits(-0.0));
    EXPECT_EQ(evaluate_integers(opcode, get_bits(1), get_bits(NAN)), get_bits(NAN));
    EXPECT_EQ(evaluate_integers(opcode, get_bits(NAN), get_bits(1)), get_bits(NAN));
  }
}

TEST(IrTest, RandomWordFollowsGenerator) {
  math::RandomGenerator generator(42, 7);
  for (uint64_t position = 0; position < 10; ++position) {
    EXPECT_EQ(evaluate_arithmetic(kRandomWord, 42, 7, position, 0), generator.draw_word());
  }
}

}  // namespace
}  // namespace alate::simd
