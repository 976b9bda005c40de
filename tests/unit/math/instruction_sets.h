#pragma once

#include <vector>

#include "math/instruction_set.h"

namespace alate::math {

inline std::vector<InstructionSet> list_supported_instruction_sets() {
  using enum InstructionSet;
  std::vector sets = {kBaseline, kAvx2, kAvx512};
  std::erase_if(sets, [](InstructionSet set) { return set > detect_instruction_set(); });
  return sets;
}

}  // namespace alate::math
