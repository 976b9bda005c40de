#pragma once

#include <map>

#include "loops/nest/linear_code.h"

namespace alate::loops {

/// Registers are numbered as in x86, with the xmm registers from here on.
inline constexpr int kFirstXmmNumber = 16;
/// All but rsp, rbp, which holds the workspace, and the scratch registers of simd::ScalarEmitter.
inline constexpr uint32_t kAssignableRegisters = 0xFFF0'FFC8;

/// Each value has one home for its whole life.
struct RegisterAssignment {
  struct Home {
    int register_number = -1;
    int word_index = 0;  ///< In the workspace. With a register, it is used only during calls.
  };

  std::vector<Home> homes;  ///< By NodeId.
  /// For each call, the values that it must save and restore.
  std::map<NodeId, std::vector<NodeId>> saved_values;
  int lowest_word_index = 0;
};

/// Gives registers to the values in the order of their frequency of use.
RegisterAssignment assign_registers(const FlowGraph& graph, const LinearCode& code);

}  // namespace alate::loops
