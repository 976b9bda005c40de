#include "loops/compiled_formula.h"

#include <map>

#include "bytecode/closure.h"
#include "loops/intrinsics/intrinsics.h"
#include "loops/settings.h"
#include "loops/site_table.h"
#include "loops/translation/natural_loops.h"
#include "loops/translation/translator.h"
#include "vm/procedure_call.h"

namespace alate::loops {
namespace {

using Input = CompiledFormula::Input;

constexpr size_t kMaxInputCount = 32;
constexpr int kMaxTranslatedInstructionCount = 500;
/// Those that need no ObjectModel.
// clang-format off
constexpr std::string_view kFormulaIntrinsics[] = {
    "+", "-", "*", "/", "min", "max", "=", "<", ">", "<=", ">=", "zero?", "negative?", "positive?",
    "abs", "square", "sqrt", "expt", "exp", "log", "sin", "cos", "tan", "asin", "acos", "atan",
    "normal-cdf", "inexact", "exact->inexact", "floor", "ceiling", "truncate", "round", "nan?",
    "finite?"};
// clang-format on

Value read_input(Value closure, const Input& input) {
  return input.is_global ? load_slot(ClosureRef(closure).get_environment(),
                                     EnvironmentRef::kFirstGlobalSlot + input.slot_index)
                         : ClosureRef(closure).get_free_variable(input.slot_index);
}

Value get_input_key(Value value) {
  if (value.is_closure()) return ClosureRef(value).get_code().get_value();
  return value.is_fixnum() || value.is_immediate_float() ? value : kFalse;
}

/// Evaluates both sides of each branch, which is safe because it allows no check.
class FormulaTranslator {
 public:
  /// Throws Unsupported.
  simd::Program translate_closure(Value procedure, size_t argument_count) {
    input_values_ = {procedure};
    std::vector<Register> operands = {{.closure_index = 0}};
    for (size_t index = 0; index < argument_count; ++index)
      operands.push_back({Term::make_float(graph_.add_argument(index))});
    const Term result = translate_call(std::move(operands));
    require(result.is_float() && graph_.roots.empty());
    return emit_program(result.get_node());
  }

  std::vector<Input> inputs;

 private:
  struct Register {
    bool operator==(const Register&) const = default;

    Term term;
    std::optional<size_t> closure_index;  ///< If it holds a procedure.
  };
  struct Path {
    NodeId mask;
    std::vector<Register> registers;
  };

  static void require(bool condition) {
    if (!condition) throw Unsupported{"calls a procedure that is no formula"};
  }

  Register load_input(Input input) {
    require(inputs.size() < kMaxInputCount);
    const Value value = read_input(input_values_[input.closure_index], input);
    input.expected_key = get_input_key(value);
    inputs.push_back(input);
    input_values_.push_back(value);
    require(!input.expected_key.is_false());
    if (value.is_closure()) return {.closure_index = inputs.size()};
    return {make_constant_term(graph_, value)};
  }

  Term call_builtin(const Builtin& builtin, std::span<const Register> operands) {
    const Intrinsic* intrinsic = find_intrinsic(builtin);
    require(builtin.accepts(operands.size()) && intrinsic != nullptr &&
            std::ranges::count(kFormulaIntrinsics, intrinsic->name) != 0);
    std::vector<Term> arguments;
    for (const Register& operand : operands) {
      require(!operand.closure_index && operand.term.is_untagged_number());
      arguments.push_back(operand.term);
    }
    State state;
    IntrinsicCall call{graph_, translation_.model, state, builtin, arguments, site_};
    return intrinsic->translate(call);
  }

  Register merge_registers(NodeId mask, const Register& first, const Register& second) {
    if (first == second) return first;
    const Representation representation = first.term.representation;
    require(!first.closure_index && !second.closure_index &&
            representation == second.term.representation &&
            (first.term.is_float() || representation == Representation::kBoolean));
    Register result = first;
    result.term.nodes[0] = graph_.add_select(mask, first.term.get_node(), second.term.get_node());
    return result;
  }

  void add_path(const Code& code, int index, Path path, std::map<int, Path>& paths) {
    if (path.mask == Graph::kFalseNode) return;
    const auto [entry, is_new] = paths.try_emplace(index, path);
    if (is_new) return;
    Path& other = entry->second;
    for (size_t number = 0; number < path.registers.size(); ++number) {
      if (code.is_register_live(index, number))
        other.registers[number] =
            merge_registers(path.mask, path.registers[number], other.registers[number]);
    }
    other.mask = graph_.add_or(other.mask, path.mask);
  }

  /// For an instruction that computes a value, or returns one.
  Register translate_instruction(const Code& code, size_t closure_index, Instruction instruction,
                                 std::span<const Register> registers) {
    const Opcode opcode = instruction.get_opcode();
    const auto c = static_cast<size_t>(instruction.get_c());
    if (opcode == Opcode::kLoadGlobal || opcode == Opcode::kLoadFree)
      return load_input({closure_index, opcode == Opcode::kLoadGlobal, c});
    if (opcode == Opcode::kCall || opcode == Opcode::kTailCall) {
      const auto operands = registers.subspan(instruction.get_b(), c + 1);
      return {translate_call({operands.begin(), operands.end()})};
    }
    if (opcode == Opcode::kCallBuiltin) {
      const auto operand = BuiltinOperand::decode(instruction.get_c());
      return {call_builtin(get_called_builtin(code, operand),
                           registers.subspan(instruction.get_b(), operand.argument_count))};
    }
    std::vector<Register> operands;
    for (int position = 0; position < 3; ++position) {
      const Operand kind = get_opcode_info(opcode).operands[position];
      if (kind == Operand::kRead) operands.push_back(registers[instruction.get_operand(position)]);
      if (kind == Operand::kInteger)
        operands.push_back({Term::make_fixnum(graph_.add_constant(instruction.get_c()))});
      if (kind == Operand::kConstant)
        operands.push_back({make_constant_term(graph_, code.constants[c])});
    }
    if (opcode == Opcode::kMove || opcode == Opcode::kLoadConstant ||
        opcode == Opcode::kLoadInteger || opcode == Opcode::kReturn)
      return operands[0];
    require(!get_opcode_info(opcode).procedure.empty());
    return {call_builtin(get_primitive_builtin(opcode), operands)};
  }

  /// `operands` are the procedure and its arguments.
  Term translate_call(std::vector<Register> operands) {
    require(operands[0].closure_index.has_value());
    const size_t closure_index = operands[0].closure_index.value_or(0);
    const Code& code = ClosureRef(input_values_[closure_index]).get_code();
    if (code.builtin != nullptr) return call_builtin(*code.builtin, std::span(operands).subspan(1));
    require(std::cmp_equal(code.fixed_arity, operands.size() - 1) &&
            !code.get_definition().is_dispatcher);
    operands.resize(code.register_count);
    std::map<int, Path> paths;
    paths.emplace(0, Path{Graph::kTrueNode, std::move(operands)});
    std::optional<Register> result;
    while (!paths.empty()) {
      require(++instruction_count_ <= kMaxTranslatedInstructionCount);
      auto entry = paths.extract(paths.begin());
      const int index = entry.key();
      Path& path = entry.mapped();
      const Instruction instruction = code.instructions[index];
      const Opcode opcode = instruction.get_opcode();
      if (const int target = get_jump_target(code, index); target >= 0) {
        require(target > index);
        NodeId is_taken = Graph::kTrueNode;
        if (opcode != Opcode::kJump) {
          const Register& condition = path.registers[instruction.get_a()];
          require(!condition.closure_index);
          is_taken = test_truth(graph_, condition.term);
          if (opcode == Opcode::kJumpIfFalse) is_taken = graph_.add_not(is_taken);
        }
        add_path(code, target, {graph_.add_and(path.mask, is_taken), path.registers}, paths);
        path.mask = graph_.add_and(path.mask, graph_.add_not(is_taken));
      } else {
        const Register value =
            translate_instruction(code, closure_index, instruction, path.registers);
        if (!can_fall_through(opcode)) {
          result = result ? merge_registers(path.mask, value, *result) : value;
          continue;
        }
        path.registers[instruction.get_a()] = value;
      }
      add_path(code, index + 1, std::move(path), paths);
    }
    if (!result || result->closure_index) throw Unsupported{"returns a procedure"};
    return result->term;
  }

  simd::Program emit_program(NodeId result) {
    std::vector<bool> is_live(result + 1);
    is_live[result] = true;
    for (NodeId id = result; id >= 0; --id) {
      for (const NodeId input : graph_[id].get_inputs()) {
        if (is_live[id] && input != kNoNode) is_live[input] = true;
      }
    }
    simd::Program program;
    std::vector<simd::ValueId> values(result + 1);
    for (NodeId id = 0; id <= result; ++id) {
      if (!is_live[id]) continue;
      simd::Instruction instruction = graph_[id];
      for (NodeId& operand : instruction.operands) {
        if (operand != kNoNode) operand = values[operand];
      }
      values[id] = program.append(instruction);
    }
    return program;
  }

  Translation translation_;
  Graph& graph_ = translation_.graph;
  const Profile::Site site_;
  std::vector<Value> input_values_;
  int instruction_count_ = 0;
};

}  // namespace

CompiledFormula::CompiledFormula(std::vector<Input> inputs, std::optional<simd::Formula> formula)
    : NodeObject(ObjectType::kHandle), inputs_(std::move(inputs)), formula_(std::move(formula)) {
  constexpr size_t kTypicalSize = 8192;
  count_external_allocation(kTypicalSize);
  CompiledFormula::trace();
}

const CompiledFormula* CompiledFormula::obtain(Value procedure, size_t argument_count) {
  if (!procedure.is_closure() || argument_count == 0 || argument_count > kMaxArgumentCount)
    return nullptr;
  const Code& code = ClosureRef(procedure).get_code();
  if (code.builtin != nullptr || std::cmp_not_equal(code.fixed_arity, argument_count))
    return nullptr;
  std::atomic<const CompiledFormula*>& slot = get_formula_slot(code);
  const CompiledFormula* compiled = slot.load(std::memory_order_acquire);
  if (compiled == nullptr || !compiled->has_inputs_of(procedure)) {
    FormulaTranslator translator;
    std::optional<simd::Formula> formula;
    try {
      formula = simd::Formula::create(translator.translate_closure(procedure, argument_count),
                                      get_settings().instruction_set);
    } catch (const Unsupported&) {  // NOLINT(bugprone-empty-catch): the failure is cached too.
    }
    // A closure whose variables differ in each call must be inlined soon.
    constexpr int64_t kRetranslationCost = 100'000;
    const int64_t run_time = compiled != nullptr ? compiled->run_time + kRetranslationCost : 0;
    compiled = new CompiledFormula(std::move(translator.inputs), std::move(formula));
    compiled->run_time = run_time;
    compiled->mark();  // The collector may have passed `code`.
    slot.store(compiled, std::memory_order_release);
  }
  return compiled->formula_ ? compiled : nullptr;
}

bool CompiledFormula::has_inputs_of(Value procedure) const {
  std::array<Value, 1 + kMaxInputCount> values;
  values[0] = procedure;
  for (size_t index = 0; const Input& input : inputs_) {
    values[++index] = read_input(values[input.closure_index], input);
    if (get_input_key(values[index]) != input.expected_key) return false;
  }
  return true;
}

Term CompiledFormula::add_call(Graph& graph, NodeId procedure, std::span<const NodeId> arguments) {
  constexpr simd::Callback kFindFormula = [](void* /*context*/, uint64_t bits, uint64_t count,
                                             uint64_t /*unused*/) -> uint64_t {
    try {
      const CompiledFormula* compiled = obtain(Value::from_bits(bits), count);
      if (compiled == nullptr || !compiled->formula_) return 0;
      last_called = compiled;
      return reinterpret_cast<uint64_t>(&*compiled->formula_);
    } catch (...) {  // For lack of memory. The scalar tier needs none.
      return 0;
    }
  };
  const auto add_callback_node = [&](simd::Callback callback, std::array<NodeId, 3> operands) {
    return graph.add_node(
        {Operation::kCall, operands, kNoNode, reinterpret_cast<int64_t>(callback)});
  };
  const NodeId formula = add_callback_node(
      kFindFormula, {procedure, graph.add_constant(std::ssize(arguments)), Graph::kFalseNode});
  graph.add_check(graph.add_not(graph.add_with_constant(Operation::kEqual, formula, 0)));
  return Term::make_float(add_callback_node(simd::Formula::evaluate_lane,
                                            {arguments.front(), arguments.back(), formula}));
}

bool CompiledFormula::is_call(const simd::Instruction& instruction) {
  return instruction.opcode == Operation::kCall &&
         instruction.immediate == reinterpret_cast<int64_t>(simd::Formula::evaluate_lane);
}

double CompiledFormula::evaluate(double first, double second) const {
  return std::bit_cast<double>(simd::Formula::evaluate_lane(
      nullptr, std::bit_cast<uint64_t>(first), std::bit_cast<uint64_t>(second),
      formula_ ? reinterpret_cast<uint64_t>(&*formula_) : 0));
}

void CompiledFormula::trace() const {
  for (const Input& input : inputs_) {
    if (Code::matches(input.expected_key)) Code::from_value(input.expected_key).mark();
  }
}

}  // namespace alate::loops
