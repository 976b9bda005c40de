#include "simd/kernel.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include "simd/float_layout.h"
#include "simd/formula.h"
#include "simd/search_caching.h"
#include "unit/simd/program_generator.h"
#include "unit/simd/reference_evaluator.h"

namespace alate::simd {
namespace {

using enum Opcode;
using math::InstructionSet;

/// A kernel for each executor and each instruction set of this CPU.
std::vector<std::unique_ptr<Kernel>> create_kernels(const Program& program,
                                                    int max_lane_count = kMaxLaneCount) {
  std::vector<std::unique_ptr<Kernel>> kernels;
  for (const InstructionSet set :
       {InstructionSet::kBaseline, InstructionSet::kAvx2, InstructionSet::kAvx512}) {
    if (set > math::detect_instruction_set()) break;
    for (const Executor executor : {Executor::kInterpreter, Executor::kFusedCode}) {
      kernels.push_back(Kernel::create(program, executor, set, max_lane_count));
    }
  }
  return kernels;
}

/// The memory of a generated program.
struct Memory {
  std::array<std::vector<uint64_t>, kArrayCount> arrays;
  std::array<uint64_t, kArgumentCount> arguments{};

  explicit Memory(ProgramGenerator& generator) {
    for (int array = 0; array < kArrayCount; ++array) {
      const bool has_floats = array == kFloatInput || array == kFloatOutput;
      for (int index = 0; index < ProgramGenerator::kArrayLength; ++index) {
        arrays[array].push_back(has_floats ? generator.draw_float() : generator.draw_integer());
      }
    }
    arguments[kIntegerScalar] = generator.draw_integer();
    arguments[kFloatScalar] = generator.draw_float();
    arguments[kFloatTotal] = generator.draw_float();
    arguments[kFailingIteration] = generator.draw_index(400);
  }

  Invocation make_invocation(int64_t begin, int64_t end) {
    for (int array = 0; array < kArrayCount; ++array) {
      arguments[array] = reinterpret_cast<uint64_t>(arrays[array].data());
    }
    return {.arguments = arguments.data(),
            .begin = begin,
            .end = end,
            .context = &arguments[kIntegerScalar]};
  }

  /// Everything that a program may change, with canonical NaNs.
  std::vector<uint64_t> get_outputs() const {
    std::vector<uint64_t> words = arrays[kFloatOutput];
    words.push_back(arguments[kFloatTotal]);
    std::ranges::replace_if(
        words, [](uint64_t word) { return std::isnan(std::bit_cast<double>(word)); }, kTrueMask);
    words.push_back(arguments[kIntegerTotal]);
    for (const int array : {kIntegerOutput, kScatterOutput}) {
      words.insert(words.end(), arrays[array].begin(), arrays[array].end());
    }
    return words;
  }
};

void compare_with_reference(uint64_t seed, bool has_search = false) {
  ProgramGenerator generator(seed);
  const Program program = generator.generate_program(has_search);
  const Memory initial_memory(generator);
  const int64_t begin = generator.draw_index(20);
  const int max_count = has_search ? 30 : 300;
  const int64_t end = begin + generator.draw_index(seed % 3 == 0 ? 12 : max_count);
  int kernel_index = 0;
  for (const auto& kernel :
       create_kernels(program, 1 + generator.draw_index(std::min(max_count, kMaxLaneCount)))) {
    SCOPED_TRACE(testing::Message() << "seed " << seed << ", kernel " << kernel_index++);
    alignas(64) uint64_t private_memory[ProgramGenerator::kPrivateWordCount * kMaxLaneCount];
    Memory memory = initial_memory;
    Invocation invocation = memory.make_invocation(begin, end);
    invocation.private_memory = private_memory;
    const Outcome outcome = kernel->run(invocation);

    Memory expected_memory = initial_memory;
    Invocation expected = expected_memory.make_invocation(begin, invocation.begin);
    ASSERT_EQ(ReferenceEvaluator(program, expected).run(), Outcome::kFinished);
    ASSERT_EQ(memory.get_outputs(), expected_memory.get_outputs()) << print_program(program);
    ASSERT_EQ(outcome == Outcome::kFinished, invocation.begin == end);
    expected.end = std::min(end, invocation.begin + kernel->get_lane_count());
    ASSERT_EQ(outcome, ReferenceEvaluator(program, expected).run()) << print_program(program);
    if (outcome == Outcome::kFinished) continue;
    expected.begin = invocation.failed_iteration;
    expected.end = std::min(expected.end, expected.begin + 1);
    ASSERT_EQ(ReferenceEvaluator(program, expected).run(), Outcome::kCheckFailed);
  }
}

int get_program_count(int default_count) {
  const char* setting = std::getenv("ALATE_RANDOM_PROGRAM_COUNT");
  return setting == nullptr ? default_count : std::stoi(setting);
}

TEST(KernelTest, MatchesReferenceOnRandomPrograms) {
  for (int seed = 0; seed < get_program_count(600); ++seed) {
    ASSERT_NO_FATAL_FAILURE(compare_with_reference(seed));
  }
}

TEST(KernelTest, MatchesReferenceOnRandomSearches) {
  const int program_count = get_program_count(60);
  int cached_count = 0;
  for (int seed = 0; seed < program_count; ++seed) {
    ASSERT_NO_FATAL_FAILURE(compare_with_reference(seed, /*has_search=*/true));
    const Program program = ProgramGenerator(seed).generate_program(/*has_search=*/true);
    cached_count += int{cache_searches(program).instructions != program.instructions};
  }
  EXPECT_GE(cached_count, program_count / 4);
}

TEST(KernelTest, FormulaMatchesItsScalarResultInBothTiers) {
  Program source;
  const ValueId first = source.append(kArgument);
  const ValueId second = source.append({.opcode = kArgument, .immediate = 1});
  const ValueId half =
      source.append({.opcode = kConstant, .immediate = std::bit_cast<int64_t>(0.5)});
  source.append(kSelect, source.append(kFloatLess, first, second),
                source.append(kExp, source.append(kFloatMultiply, first, half)),
                source.append(kFloatSubtract, first, second));
  const auto formula = Formula::create(source, math::detect_instruction_set());
  ASSERT_TRUE(formula);
  const auto formula_address = reinterpret_cast<uint64_t>(&*formula);
  const auto threshold = std::bit_cast<uint64_t>(9.5);

  Program program;
  const ValueId array = program.append(kArgument);
  const ValueId uniform = program.append({.opcode = kArgument, .immediate = 1});
  const ValueId callee = program.append({.opcode = kArgument, .immediate = 2});
  program.append(kBody);
  const ValueId number = program.append(kIntegerToFloat, program.append(kIteration));
  const ValueId result = program.append({kCallFormula,
                                         {number, uniform, callee},
                                         kNoValue,
                                         reinterpret_cast<int64_t>(Formula::evaluate_lane)});
  program.append(kStoreConsecutive, array, program.append(kXor, result, number));
  std::vector<uint64_t> expected;
  const auto kernels = create_kernels(program);
  for (int length = 1; length < 150; ++length) {
    const auto last_number = std::bit_cast<uint64_t>(length - 1.0);
    expected.push_back(Formula::evaluate_lane(nullptr, last_number, threshold, formula_address) ^
                       last_number);
    for (const auto& kernel : kernels) {
      std::vector<uint64_t> words(length);
      uint64_t arguments[] = {reinterpret_cast<uint64_t>(words.data()), threshold, formula_address};
      Invocation invocation = {.arguments = arguments, .end = length};
      ASSERT_EQ(kernel->run(invocation), Outcome::kFinished);
      ASSERT_EQ(words, expected);
    }
  }
}

TEST(KernelTest, AccessesNoMemoryAfterLastIteration) {
  const auto page_size = static_cast<size_t>(getpagesize());
  auto* pages = static_cast<uint64_t*>(
      mmap(nullptr, 2 * page_size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  ASSERT_EQ(mprotect(pages, page_size, PROT_READ | PROT_WRITE), 0);
  Program program;
  const ValueId array = program.append(kArgument);
  program.append(kBody);
  const ValueId gathered = program.append(kLoad, array, program.append(kIteration));
  const ValueId sum = program.append(kAdd, gathered, program.append(kLoadConsecutive, array));
  program.append(kStoreConsecutive, array, sum);
  for (const auto& kernel : create_kernels(program)) {
    for (int length = 0; length < 20; ++length) {
      uint64_t* words = pages + page_size / sizeof(uint64_t) - length;
      std::fill_n(words, length, 21);
      auto address = reinterpret_cast<uint64_t>(words);
      Invocation invocation = {.arguments = &address, .end = length};
      EXPECT_EQ(kernel->run(invocation), Outcome::kFinished);
      EXPECT_EQ(std::count(words, words + length, 42), length);
    }
  }
  munmap(pages, 2 * page_size);
}

TEST(KernelTest, AccessesOnlyTheActiveLanesInDescendingOrder) {
  constexpr int kSize = 300;
  Program program;
  const ValueId last_word = program.append(kArgument);
  const ValueId masks = program.append({.opcode = kArgument, .immediate = 1});
  program.append(kBody);
  const ValueId mask = program.append(kLoadConsecutive, masks);
  const ValueId lower =
      program.append({kLoadDescending, {last_word, kNoValue, kNoValue}, mask, -8});
  const ValueId sum = program.append(kAdd, lower, program.append(kLoadDescending, last_word));
  program.append({kStoreDescending, {last_word, sum, kNoValue}, mask});
  std::vector<uint64_t> mask_words(kSize), initial_words(kSize);
  for (uint64_t index = 0; index < kSize; ++index) {
    mask_words[index] = index % 3 == 1 ? 0 : kTrueMask;
    initial_words[index] = index * index;
  }
  for (const auto& kernel : create_kernels(program)) {
    std::vector<uint64_t> expected = initial_words;
    for (int end = 2; end < kSize - 1; ++end) {
      std::vector<uint64_t> words = initial_words;
      uint64_t arguments[] = {reinterpret_cast<uint64_t>(&words.back()),
                              reinterpret_cast<uint64_t>(mask_words.data())};
      Invocation invocation = {.arguments = arguments, .begin = 2, .end = end};
      ASSERT_EQ(kernel->run(invocation), Outcome::kFinished);
      ASSERT_EQ(words, expected);
      expected[kSize - 1 - end] += expected[kSize - 2 - end] & mask_words[end];
    }
  }
}

TEST(KernelTest, TieredKernelTakesEffectOnceInEachRun) {
  Program program;
  const ValueId step = program.append({.opcode = kConstant, .immediate = 3});
  program.append({kReduce, {step, kNoValue, kNoValue}, kNoValue, 0, kAdd});
  program.append(kBody);
  const auto kernel = Kernel::create(program, Executor::kTiered, math::detect_instruction_set());
  uint64_t total = 0;
  for (int run = 0; run < 1000; ++run) {
    Invocation invocation = {.arguments = &total};
    ASSERT_EQ(kernel->run(invocation), Outcome::kFinished);
  }
  EXPECT_EQ(total, 3000);
}

/// Appends a loop of `pass_count` passes that costs 10 units of fuel per repetition, and calls
/// `append_body` with the number of the pass.
void append_counted_loop(Program& program, int64_t pass_count, auto append_body) {
  const ValueId zero = program.append(kConstant);
  program.append(kLoop);
  const ValueId pass = program.append(kPhi, zero);
  append_body(pass);
  const ValueId next =
      program.append(kAdd, pass, program.append({.opcode = kConstant, .immediate = 1}));
  program.instructions[pass].operands[1] = next;
  const ValueId limit = program.append({.opcode = kConstant, .immediate = pass_count});
  program.append(kEndLoop, program.append(kLess, next, limit));
  program.instructions.back().immediate = 10;
}

TEST(KernelTest, StopsWhenFuelIsExhausted) {
  Program program;
  program.append(kBody);
  append_counted_loop(program, 6, [](ValueId) {});
  program.append(kReduce, program.append(kIteration));
  for (const auto& kernel : create_kernels(program, 16)) {
    uint64_t last_iteration = 0;
    Invocation invocation = {.arguments = &last_iteration, .end = 1000, .fuel = 120};
    EXPECT_EQ(kernel->run(invocation), Outcome::kAbandoned);
    EXPECT_EQ(invocation.fuel, -10);
    EXPECT_EQ(invocation.begin, 32);
    EXPECT_EQ(last_iteration, 31);
  }
}

TEST(KernelTest, RunsEffectsBeforeBodyImmediately) {
  Program program;
  const ValueId array = program.append(kArgument);
  append_counted_loop(program, 3, [&](ValueId pass) {
    const ValueId previous = program.append(kLoad, array, pass);
    const ValueId doubled = program.append(kAdd, previous, previous);
    program.append({kStore, {array, pass, doubled}, kNoValue, 8});
    program.append({kReduce, {doubled, kNoValue, kNoValue}, kNoValue, 1, kAdd});
  });
  program.append(kBody);
  for (const auto& kernel : create_kernels(program)) {
    std::vector<uint64_t> words = {3, 0, 0, 0};
    uint64_t arguments[] = {reinterpret_cast<uint64_t>(words.data()), 100};
    Invocation invocation = {.arguments = arguments};
    EXPECT_EQ(kernel->run(invocation), Outcome::kFinished);
    EXPECT_EQ(words, (std::vector<uint64_t>{3, 6, 12, 24}));
    EXPECT_EQ(arguments[1], 142);
  }
}

TEST(KernelTest, AttributesFailedUniformCheckToItsBatch) {
  Program program;
  const ValueId last_valid = program.append({.opcode = kConstant, .immediate = 40});
  program.append(kBody);
  program.append(kIf, program.append(kLess, last_valid, program.append(kIteration)));
  program.append(kCheck, program.append(kConstant));
  program.append(kEndIf);
  for (const auto& kernel : create_kernels(program, 16)) {
    Invocation invocation = {.end = 100};
    EXPECT_EQ(kernel->run(invocation), Outcome::kCheckFailed);
    EXPECT_EQ(invocation.begin, 32);
    EXPECT_EQ(invocation.failed_iteration, 32);
  }
}

/// Divides by a constant, both in scalar code and in the lanes.
void check_division(Opcode opcode, int64_t dividend, int64_t divisor) {
  Program program;
  const ValueId uniform = program.append(kArgument);
  const ValueId constant = program.append({.opcode = kConstant, .immediate = divisor});
  program.append(
      {kReduce, {program.append(opcode, uniform, constant), kNoValue, kNoValue}, kNoValue, 1});
  program.append(kBody);
  const ValueId varying = program.append(kAdd, uniform, program.append(kIteration));
  program.append(kReduce, program.append(opcode, varying, constant));
  const std::vector expected(2, evaluate_arithmetic(opcode, dividend, divisor, 0, 0));
  for (const auto& kernel : create_kernels(program)) {
    std::vector<uint64_t> arguments(2, dividend);
    Invocation invocation = {.arguments = arguments.data(), .end = 1};
    ASSERT_EQ(kernel->run(invocation), Outcome::kFinished);
    ASSERT_EQ(arguments, expected) << get_opcode_name(opcode) << " " << dividend << " " << divisor;
  }
}

TEST(KernelTest, DividesAtBoundariesOfEachMethod) {
  std::vector<int64_t> operands;
  for (const int exponent : {0, 3, 14, 50, 62, 63}) {
    for (const int offset : {-1, 0, 1}) {
      const uint64_t magnitude = (uint64_t{1} << exponent) + offset;
      operands.insert(operands.end(),
                      {static_cast<int64_t>(magnitude), static_cast<int64_t>(-magnitude)});
    }
  }
  for (const Opcode opcode : {kQuotient, kRemainder, kModulo}) {
    for (const int64_t dividend : operands) {
      for (const int64_t divisor : operands)
        ASSERT_NO_FATAL_FAILURE(check_division(opcode, dividend, divisor));
    }
  }
}

TEST(KernelTest, DecodesImmediateAndBoxedFloats) {
  alignas(16) const uint64_t boxed[] = {kFloatHeader, std::bit_cast<uint64_t>(1e-300)};
  alignas(16) const uint64_t box[] = {Header(ObjectType::kBox, 1).get_word().get_bits(), 0};
  const std::pair<uint64_t, uint64_t> cases[] = {
      {std::bit_cast<uint64_t>(&boxed[0]) + Value::kObjectTag, boxed[1]},
      {std::bit_cast<uint64_t>(&box[0]) + Value::kObjectTag, kNoFloat},
      {Value::encode_float(-2.5).get_bits(), std::bit_cast<uint64_t>(-2.5)},
      {Value::encode_float(1.5).get_bits(), std::bit_cast<uint64_t>(1.5)},
      {Value::from_fixnum(7).get_bits(), kNoFloat}};
  std::vector<uint64_t> inputs;
  std::vector<uint64_t> expected;
  for (size_t index = 0; index < 99; ++index) {
    const auto [input, output] = cases[index < 40 ? 2 : index % std::size(cases)];
    inputs.push_back(input);
    expected.push_back(output);
  }
  std::vector<uint64_t> outputs(inputs.size());
  Program program;
  const ValueId source = program.append({.opcode = kArgument, .immediate = 0});
  const ValueId destination = program.append({.opcode = kArgument, .immediate = 1});
  program.append(kBody);
  program.append(kStoreConsecutive, destination,
                 program.append(kDecodeFloat, program.append(kLoadConsecutive, source)));
  for (const auto& kernel : create_kernels(program)) {
    std::ranges::fill(outputs, 1);
    uint64_t arguments[] = {std::bit_cast<uint64_t>(inputs.data()),
                            std::bit_cast<uint64_t>(outputs.data())};
    Invocation invocation{.arguments = arguments, .end = std::ssize(inputs)};
    ASSERT_EQ(kernel->run(invocation), Outcome::kFinished);
    EXPECT_EQ(outputs, expected);
  }
}

TEST(KernelTest, RejectsOversizedProgram) {
  Program program;
  program.append(kBody);
  ValueId value = program.append(kIteration);
  for (int index = 0; index < 20000; ++index) value = program.append(kAdd, value, value);
  program.append(kReduce, value);
  for (const auto& kernel : create_kernels(program)) EXPECT_EQ(kernel, nullptr);
}

}  // namespace
}  // namespace alate::simd
