#include "jit/scope.h"

#include <algorithm>

namespace alate::jit {
namespace {

/// The time to compile an instruction is linear in the frame size.
constexpr size_t kMaxCompiledRegisterCount = 400;
constexpr size_t kMaxSpecializationCount = 6;
/// Procedures such as `map` serve the call sites of every program on the node.
constexpr size_t kMaxLibrarySpecializationCount = 512;

}  // namespace

bool is_compilable(const Code& code) {
  return !code.get_definition().instructions.empty() &&
         code.register_count <= kMaxCompiledRegisterCount;
}

Scope& Scope::ensure_child(int index, CodeInfo& callee, size_t cost) {
  std::unique_ptr<Scope>& child = children[{index, &callee}];
  if (child == nullptr) {
    child = std::make_unique<Scope>(
        Scope{&callee, this, index, base + get_code().instructions[index].get_b()});
    get_root().inlined_size += cost;
  }
  return *child;
}

CodeInfo::CodeInfo(const Code& source, const uint8_t* cell) : code(&source), guard_cell(cell) {
  const std::vector<Instruction>& instructions = source.get_definition().instructions;
  std::vector<int> predecessor_counts(instructions.size() + 1);
  for (size_t index = 0; index < instructions.size(); ++index) {
    using enum Opcode;
    const Opcode opcode = instructions[index].get_opcode();
    if (can_fall_through(opcode)) ++predecessor_counts[index + 1];
    if (get_opcode_info(opcode).operands[2] == Operand::kOffset) {
      ++predecessor_counts[index + 1 + instructions[index].get_c()];
    }
    has_calls |= opcode == kCall || opcode == kTailCall || opcode == kTailApply;
    has_loops |= opcode == kLoop;
  }
  for (size_t index = 0; index < instructions.size(); ++index) {
    merge_points.push_back(predecessor_counts[index] > 1);
  }
}

Scope& CodeInfo::ensure_root(const Signature& signature) {
  if (const auto found = roots.find(signature); found != roots.end()) return found->second;
  const size_t live_count = std::ranges::count_if(roots, [](const auto& entry) {
    return std::ranges::all_of(entry.first, [](CodeInfo* info) { return !info || info->code; });
  });
  const bool is_library = code->get_definition().file.is_false();
  const size_t limit = is_library ? kMaxLibrarySpecializationCount : kMaxSpecializationCount;
  if (!signature.empty() && live_count >= limit) return ensure_root();
  return roots.emplace(signature, Scope{.info = this}).first->second;
}

}  // namespace alate::jit
