#pragma once

#include <span>

#include "math/instruction_set.h"

// No element of `numbers` may be NaN or -0.0. The CPU must support `instruction_set`.
namespace alate::math {

void sort_numbers(std::span<double> numbers, InstructionSet instruction_set);

/// Splits `numbers` into two parts that can be sorted separately, and returns the size of the
/// first. Each has at least an eighth of the elements, of which there must be over 128.
size_t split_numbers(std::span<double> numbers, InstructionSet instruction_set);

}  // namespace alate::math
