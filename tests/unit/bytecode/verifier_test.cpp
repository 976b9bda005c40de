#include "bytecode/verifier.h"

#include <gmock/gmock.h>

#include "base/bytes.h"

namespace alate {
namespace {

using enum Opcode;
using I = Instruction;

std::vector<uint64_t> verify_instructions(std::vector<Instruction> instructions) {
  return verify_code(
      {.required_count = 2, .register_count = 8, .instructions = std::move(instructions)});
}

void expect_rejection(const std::vector<Instruction>& instructions, const char* problem) {
  EXPECT_THAT([&] { verify_instructions(instructions); },
              testing::ThrowsMessage<DecodeError>(testing::HasSubstr(problem)));
}

TEST(VerifierTest, ComputesLivenessAroundALoop) {
  EXPECT_THAT(verify_instructions({I(kLoop), I(kAdd, 3, 1, 2), I(kMove, 1, 3),
                                   I(kJumpIfFalse, 3, 0, -4), I(kReturn, 3)}),
              testing::ElementsAre(0b0111, 0b0111, 0b1101, 0b1111, 0b1001));
}

TEST(VerifierTest, RejectsUnsafeCode) {
  expect_rejection({I(kReturn, 3)}, "uninitialized");
  expect_rejection({I(kReturn, 8)}, "out of range");
  expect_rejection({I(kMove, 0, 1), I(kReturn, 1)}, "out of range");
  expect_rejection({I(kLoadConstant, 1), I(kReturn, 1)}, "out of range");
  expect_rejection({I(kJump, 0, 0, -1)}, "out of range");
  expect_rejection({I(kMove, 3, 1)}, "past the last");
  expect_rejection({I(kTailCall, 0, 1, 7)}, "outside the frame");
  expect_rejection({I(kCall, 1, 2), I(kReturn, 1)}, "overwrites the closure");
  expect_rejection({I(kMove, 4, 1), I(kCall, 1, 4), I(kReturn, 2)}, "overwrites a live register");
  expect_rejection({I(static_cast<Opcode>(kOpcodeCount))}, "unknown opcode");
}

}  // namespace
}  // namespace alate
