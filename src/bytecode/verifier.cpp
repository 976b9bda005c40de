#include "bytecode/verifier.h"

#include <algorithm>

#include "base/bytes.h"
#include "bytecode/builtin.h"
#include "bytecode/closure.h"
#include "value/record_type.h"
#include "value/symbol.h"

namespace alate {
namespace {

/// Bounds the liveness maps of one lambda to 128 MiB, and the time to compute them.
constexpr size_t kMaxLivenessWords = size_t{1} << 24;
constexpr size_t kMaxLivenessSteps = size_t{1} << 28;

void require(bool condition, const char* problem) {
  if (!condition) throw DecodeError(std::string("invalid bytecode: ") + problem);
}

bool is_index(int64_t operand, size_t size) { return static_cast<uint64_t>(operand) < size; }

void verify_tables(const CodeDefinition& code) {
  require(code.register_count <= kMaxRegisterCount, "too many registers");
  require(code.register_count > code.required_count + code.has_rest, "too few registers");
  require(code.instructions.empty() == code.is_dispatcher, "wrong instruction count");
  require(!code.is_dispatcher || !code.has_rest, "dispatcher with a rest parameter");
  require(code.lines.empty() || code.lines.size() == code.instructions.size(), "wrong line count");
  require(std::ranges::all_of(code.global_names, is_symbol), "variable name is not a symbol");
  for (const Value label : {code.name, code.file}) {
    require(label.is_false() || is_symbol(label), "name or file is not a symbol");
  }
  for (const Value constant : code.constants) {
    require(!constant.is_pointer() || is_in_shared_space(constant), "constant is not frozen");
  }
}

bool is_valid_builtin_call(const CodeDefinition& code, int64_t operand) {
  const auto [constant_index, argument_count] = BuiltinOperand::decode(operand);
  if (!is_index(constant_index, code.constants.size())) return false;
  const Value callee = code.constants[constant_index];
  if (!callee.is_closure()) return false;
  const Builtin* builtin = ClosureRef(callee).get_code().builtin;
  return builtin != nullptr && builtin->accepts(argument_count);
}

bool is_valid_operand(const CodeDefinition& code, size_t index, Operand kind, int64_t operand) {
  switch (kind) {
    case Operand::kNone:
    case Operand::kInteger:
    case Operand::kRange:
      return true;
    case Operand::kRead:
      return is_index(operand, code.register_count);
    case Operand::kWrite:
      return operand != 0 && is_index(operand, code.register_count);
    case Operand::kCount:
      return operand >= 0;
    case Operand::kOffset:
      return is_index(index + 1 + operand, code.instructions.size()) &&
             (operand >= 0 || code.instructions[index + 1 + operand].get_opcode() == Opcode::kLoop);
    case Operand::kConstant:
      return is_index(operand, code.constants.size());
    case Operand::kBuiltin:
      return is_valid_builtin_call(code, operand);
    case Operand::kFree:
      return is_index(operand, code.free_count);
    case Operand::kGlobal:
      return is_index(operand, code.global_names.size());
    case Operand::kChild:
      return is_index(operand, code.children.size());
    case Operand::kDynamic:
      return is_index(operand, kDynamicRegisterCount);
  }
  return false;
}

void verify_instruction(const CodeDefinition& code, size_t index) {
  const Instruction instruction = code.instructions[index];
  const Opcode opcode = instruction.get_opcode();
  require(static_cast<size_t>(opcode) < kOpcodeCount, "unknown opcode");
  const OpcodeInfo& info = get_opcode_info(opcode);
  for (int position = 0; position < 3; ++position) {
    require(
        is_valid_operand(code, index, info.operands[position], instruction.get_operand(position)),
        "operand is out of range");
  }
  if (opcode == Opcode::kMakeRecord || opcode == Opcode::kIsRecord) {
    require(RecordType::matches(code.constants[instruction.get_c()]), "not a record type");
  }
  if (opcode == Opcode::kCall) require(instruction.get_b() >= 3, "call overwrites the closure");
  if (info.operands[1] == Operand::kRange) {
    require(instruction.get_b() + get_range_length(code, instruction) <= code.register_count,
            "register range is outside the frame");
  }
}

/// Backward data-flow analysis over one bit set per instruction.
class LivenessAnalysis {
 public:
  explicit LivenessAnalysis(const CodeDefinition& code)
      : code_(code), word_count_((code.register_count + 63) / 64), live_(word_count_) {
    require(word_count_ * code.instructions.size() <= kMaxLivenessWords, "procedure is too large");
    maps_.resize(word_count_ * code.instructions.size());
  }

  std::vector<uint64_t> compute_maps() {
    size_t step_count = 0;
    for (bool changed = true; changed;) {
      step_count += maps_.size();
      require(step_count <= kMaxLivenessSteps, "loops are nested too deeply");
      changed = false;
      for (size_t index = code_.instructions.size(); index-- > 0;) {
        // Only a loop head has predecessors that this pass has already visited.
        changed |= update_map(index) && code_.instructions[index].get_opcode() == Opcode::kLoop;
      }
    }
    require(!has_live_from(1 + code_.required_count + code_.has_rest), "uninitialized register");
    return std::move(maps_);
  }

 private:
  bool update_map(size_t index) {
    const Instruction instruction = code_.instructions[index];
    const OpcodeInfo& info = get_opcode_info(instruction.get_opcode());
    std::ranges::fill(live_, 0);
    if (can_fall_through(instruction.get_opcode())) add_successor(index + 1);
    if (info.operands[2] == Operand::kOffset) add_successor(index + 1 + instruction.get_c());
    if (info.operands[0] == Operand::kWrite) {
      live_[instruction.get_a() / 64] &= ~(uint64_t{1} << instruction.get_a() % 64);
    }
    if (instruction.get_opcode() == Opcode::kCall) {
      require(!has_live_from(instruction.get_b() - 2), "call overwrites a live register");
    }
    add_registers(0, 1);
    for (int position = 0; position < 3; ++position) {
      const size_t operand = instruction.get_operand(position);
      if (info.operands[position] == Operand::kRead) add_registers(operand, 1);
      if (info.operands[position] == Operand::kRange) {
        add_registers(operand, get_range_length(code_, instruction));
      }
    }
    uint64_t* map = &maps_[index * word_count_];
    const bool changed = !std::equal(live_.begin(), live_.end(), map);
    std::ranges::copy(live_, map);
    return changed;
  }

  void add_successor(size_t index) {
    require(index < code_.instructions.size(), "control runs past the last instruction");
    for (size_t word = 0; word < word_count_; ++word)
      live_[word] |= maps_[index * word_count_ + word];
  }

  void add_registers(size_t first, size_t count) {
    for (size_t index = first; index < first + count; ++index) {
      live_[index / 64] |= uint64_t{1} << index % 64;
    }
  }

  bool has_live_from(size_t first) const {
    for (size_t word = first / 64; word < word_count_; ++word) {
      if (live_[word] >> (word == first / 64 ? first % 64 : 0) != 0) return true;
    }
    return false;
  }

  const CodeDefinition& code_;
  size_t word_count_;
  std::vector<uint64_t> live_;  ///< The set under construction; finally that of instruction 0.
  std::vector<uint64_t> maps_;
};

}  // namespace

size_t get_range_length(const CodeDefinition& definition, Instruction instruction) {
  const size_t c = instruction.get_c();
  switch (instruction.get_opcode()) {
    case Opcode::kMakeClosure:
      return definition.children[c]->get_definition().free_count;
    case Opcode::kMakeRecord:
      return RecordType::from_value(definition.constants[c]).get_field_names().size();
    case Opcode::kCallBuiltin:
      return BuiltinOperand::decode(c).argument_count;
    default:
      return c + 1;
  }
}

std::vector<uint64_t> verify_code(const CodeDefinition& definition) {
  verify_tables(definition);
  for (size_t index = 0; index < definition.instructions.size(); ++index) {
    verify_instruction(definition, index);
  }
  return LivenessAnalysis(definition).compute_maps();
}

}  // namespace alate
