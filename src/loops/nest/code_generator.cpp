#include "loops/nest/code_generator.h"

#include "loops/nest/workspace.h"
#include "math/functions.h"
#include "simd/encodings.h"
#include "simd/scalar_emitter.h"

namespace alate::loops {
namespace {

namespace x86 = asmjit::x86;
using enum simd::Opcode;

x86::Mem address_workspace(int64_t index) {
  return x86::qword_ptr(x86::rbp, static_cast<int32_t>(index * 8));
}

x86::Reg make_register(int number) {
  if (number < 0) return {};
  return number < kFirstXmmNumber ? x86::Reg(x86::gpq(number))
                                  : x86::Reg(x86::xmm(number - kFirstXmmNumber));
}

int64_t get_math_function(Operation operation) {
  constexpr double (*kUnaryFunctions[])(double) = {
      math::exp,  math::log,  math::sin,  math::cos,        math::tan,
      math::asin, math::acos, math::atan, math::normal_cdf, math::normal_quantile};
  if (operation >= kPow)
    return reinterpret_cast<int64_t>(operation == kPow ? math::pow : math::atan2);
  return reinterpret_cast<int64_t>(
      kUnaryFunctions[static_cast<int>(operation) - static_cast<int>(kExp)]);
}

class NestGenerator final : simd::Assembler {
 public:
  NestGenerator(const FlowGraph& graph, const LinearCode& code,
                const RegisterAssignment& assignment)
      : graph_(graph),
        code_(code),
        assignment_(assignment),
        labels_(code.blocks.size()),
        exit_label_(newLabel()) {
    for (const RegisterAssignment::Home& home : assignment.homes)
      registers_.push_back(make_register(home.register_number));
  }

  std::unique_ptr<simd::MachineCode> generate_function() {
    mov(x86::rbp, x86::rdi);
    std::vector<PredicateId> order = code_.order;
    std::erase_if(order, [&](PredicateId block) { return is_empty_block(block); });
    for (const PredicateId block : order) labels_[block] = newLabel();
    for (size_t index = 0; index < order.size(); ++index) {
      block_ = order[index];
      next_block_ = index + 1 < order.size() ? order[index + 1] : -1;
      const std::vector<PredicateId>& predecessors = graph_.get_block(block_).predecessors;
      if (predecessors.size() == 2 && predecessors[1] >= block_)
        align(asmjit::AlignMode::kCode, 16);
      bind(labels_[block_]);
      for (const Statement& statement : code_.blocks[block_].statements) emit_statement(statement);
    }
    bind(exit_label_);
    for (uint32_t remaining = kAssignableRegisters; remaining != 0; remaining &= remaining - 1) {
      const int number = std::countr_zero(remaining);
      scalars_.move_word(address_workspace(workspace::kSavedRegisters + number),
                         make_register(number));
    }
    emit_epilogue();
    return create_machine_code();
  }

 private:
  struct Move {
    asmjit::Operand destination;
    asmjit::Operand source;
  };

  std::optional<int64_t> get_constant(NodeId id) const override {
    return id == kNoNode ? 0 : graph_.get_constant(id);
  }
  const x86::Reg& get_register(NodeId id) const override { return registers_[id]; }
  asmjit::Operand get_home(NodeId id) override {
    if (const std::optional<int64_t> constant = get_constant(id)) return intern_constant(*constant);
    if (registers_[id].isValid()) return registers_[id];
    return address_workspace(assignment_.homes[id].word_index);
  }

  // Control flow.

  /// The moves that set the phis of the only successor of `block`.
  std::vector<Move> list_phi_moves(PredicateId block) {
    const PredicateId target = graph_.get_block(block).successors[0];
    const size_t index = graph_.get_block(target).predecessors[0] != block;
    std::vector<Move> moves;
    for (const NodeId phi : code_.blocks[target].phis) {
      const Move move = {get_home(phi), get_home(graph_[phi].operands[index])};
      if (move.destination != move.source) moves.push_back(move);
    }
    return moves;
  }

  bool is_empty_block(PredicateId block) {
    return block != Graph::kInvariant && code_.blocks[block].statements[0].opcode == kEndIf &&
           list_phi_moves(block).empty();
  }

  PredicateId find_target(size_t successor_index) const {
    PredicateId target = graph_.get_block(block_).successors[successor_index];
    while (!labels_[target].isValid()) target = graph_.get_block(target).successors[0];
    return target;
  }

  void emit_parallel_moves(std::vector<Move> moves) {
    std::erase_if(moves, [](const Move& move) { return move.destination == move.source; });
    while (!moves.empty()) {
      const auto ready = std::ranges::find_if(moves, [&](const Move& move) {
        return std::ranges::count(moves, move.destination, &Move::source) == 0;
      });
      if (ready == moves.end()) {
        scalars_.move_word(x86::xmm3, std::exchange(moves[0].source, x86::xmm3));
      } else {
        scalars_.move_word(ready->destination, ready->source);
        moves.erase(ready);
      }
    }
  }

  /// Returns the condition under which `test` holds.
  x86::CondCode emit_test(const Test& test) {
    const auto [a, b, c] = test.operands;
    x86::CondCode condition = x86::CondCode::kE;
    if (test.opcode == kCopy) {
      emit(x86::Inst::kIdCmp, scalars_.load_operand(a, x86::rax), 0);
      condition = x86::CondCode::kNE;
    } else if (test.opcode == kAnd && c == Graph::kFalseNode) {
      emit(x86::Inst::kIdTest, scalars_.load_operand(a, x86::rax), graph_[b].immediate);
    } else if (test.opcode == kAnd) {
      lea(x86::eax, x86::ptr(scalars_.load_register(a, x86::rax),
                             -static_cast<int32_t>(graph_[c].immediate)));
      emit(x86::Inst::kIdTest, x86::eax, graph_[b].immediate);
    } else if (test.opcode == kFloatEqual && a == b) {
      const x86::Xmm number = scalars_.load_register(a, x86::xmm0);
      vucomisd(number, number);
      condition = x86::CondCode::kNP;
    } else {
      condition = scalars_.compare_operands({test});
    }
    return test.is_negated ? x86::negateCond(condition) : condition;
  }

  void jump_unless(std::span<const Test> tests, const asmjit::Label& target) {
    for (const Test& test : tests) j(x86::negateCond(emit_test(test)), target);
  }

  void emit_branch(std::span<const Test> tests, bool is_inverted) {
    const PredicateId if_true = find_target(is_inverted);
    const PredicateId if_false = find_target(!is_inverted);
    if (if_true == next_block_) return jump_unless(tests, labels_[if_false]);
    jump_unless(tests.first(tests.size() - 1), labels_[if_false]);
    j(emit_test(tests.back()), labels_[if_true]);
    if (if_false != next_block_) jmp(labels_[if_false]);
  }

  void emit_check(const Statement& check) {
    const auto emit_exit = [this, &check] {
      mov(x86::eax, check.exit_index);
      jmp(exit_label_);
    };
    check.tests.empty() ? emit_exit() : jump_unless(check.tests, defer_code(emit_exit));
  }

  // Operations.

  void emit_call(const Statement& statement) {
    const auto entry = assignment_.saved_values.find(statement.result);
    const std::span saved_values = entry == assignment_.saved_values.end()
                                       ? std::span<const NodeId>()
                                       : std::span(entry->second);
    const auto address_slot = [&](NodeId id) {
      return address_workspace(assignment_.homes[id].word_index);
    };
    for (const NodeId id : saved_values) scalars_.move_word(address_slot(id), registers_[id]);
    const bool is_callback = statement.opcode == kCall;
    const std::array<x86::Reg, 3> parameters =
        is_callback ? std::array<x86::Reg, 3>{x86::rsi, x86::rdx, x86::rcx}
                    : std::array<x86::Reg, 3>{x86::xmm0, x86::xmm1};
    std::vector<Move> moves;
    if (is_callback) moves.push_back({x86::rdi, address_workspace(workspace::kContext)});
    for (size_t index = 0; index < parameters.size(); ++index) {
      if (statement.operands[index] != kNoNode)
        moves.push_back({parameters[index], get_home(statement.operands[index])});
    }
    emit_parallel_moves(std::move(moves));
    mov(x86::rax, is_callback ? statement.immediate : get_math_function(statement.opcode));
    call(x86::rax);
    scalars_.move_word(get_home(statement.result),
                       is_callback ? x86::Reg(x86::rax) : x86::Reg(x86::xmm0));
    for (const NodeId id : saved_values) scalars_.move_word(registers_[id], address_slot(id));
  }

  void emit_load(const Statement& load) {
    const asmjit::Label done = newLabel();
    if (!load.tests.empty()) {
      jump_unless(load.tests, defer_code([this, &load, done] {
                    scalars_.move_word(get_home(load.result), intern_constant(0));
                    jmp(done);
                  }));
    }
    x86::Mem source = scalars_.address_word({load});
    if (load.byte_count == sizeof(uint64_t)) {
      scalars_.move_word(get_home(load.result), source);
    } else {
      const x86::Gpq element = scalars_.choose_register(load.result, x86::rax);
      source.setSize(load.byte_count);
      emit(load.byte_count == 4 ? x86::Inst::kIdMov : x86::Inst::kIdMovzx, element.r32(), source);
      scalars_.move_word(get_home(load.result), element);
    }
    bind(done);
  }

  void emit_store(const Statement& store) {
    x86::Mem destination = scalars_.address_word({store});
    const NodeId content = store.operands[2];
    if (store.byte_count == sizeof(uint64_t))
      return scalars_.move_word(destination, get_home(content));
    const x86::Gpq word = scalars_.load_register(content, x86::rax);
    destination.setSize(store.byte_count);
    if (store.byte_count == 1) {
      mov(destination, word.r8());
    } else if (store.byte_count == 2) {
      mov(destination, word.r16());
    } else {
      mov(destination, word.r32());
    }
  }

  void emit_predicted_select(const simd::Step& step, const Test& test) {
    const asmjit::Label done = newLabel();
    jump_unless({&test, 1},
                defer_code([this, result = step.result, other = step.operands[2], done] {
                  scalars_.move_word(get_home(result), get_home(other));
                  jmp(done);
                }));
    scalars_.move_word(get_home(step.result), get_home(step.operands[1]));
    bind(done);
  }

  void emit_select(const simd::Step& step, const Test& test) {
    if (step.immediate == kPredictedSelect) return emit_predicted_select(step, test);
    const x86::Reg& result = registers_[step.result];
    if (!result.isXmm() || !simd::has_float_operands(test.opcode))
      return scalars_.emit_select(step, emit_test(test));
    // The flags would add about six cycles to a recurrence.
    const x86::VCmpImm relation = test.opcode == kFloatEqual  ? x86::VCmpImm::kEQ_OQ
                                  : test.opcode == kFloatLess ? x86::VCmpImm::kLT_OQ
                                                              : x86::VCmpImm::kLE_OQ;
    const x86::Xmm left = scalars_.load_register(test.operands[0], x86::xmm0);
    vcmpsd(x86::xmm0, left, scalars_.load_register(test.operands[1], x86::xmm1), relation);
    const x86::Xmm if_true = scalars_.load_register(step.operands[1 + test.is_negated], x86::xmm1);
    const x86::Xmm if_false = scalars_.load_register(step.operands[2 - test.is_negated], x86::xmm2);
    vblendvpd(result.as<x86::Xmm>(), if_false, if_true, x86::xmm0);
  }

  void emit_arithmetic(const Statement& statement) {
    const simd::Step step{statement, statement.result};
    const x86::Reg& result = registers_[step.result];
    if (simd::is_comparison(step.opcode)) {
      scalars_.store_mask(step.result, scalars_.compare_operands(step));
    } else if (step.opcode == kSelect) {
      emit_select(step, statement.tests[0]);
    } else if (result.isXmm() && (step.opcode == kAnd || step.opcode == kXor)) {
      emit(simd::get_encoding(step.opcode).vector, result,
           scalars_.load_register(step.operands[0], x86::xmm1),
           scalars_.load_register(step.operands[1], x86::xmm2));
    } else if (const int64_t addend = get_constant(step.operands[1]).value_or(INT64_MAX);
               step.opcode == kAdd && result.isGpq() && simd::fits_int32(addend)) {
      lea(result.as<x86::Gp>(), x86::ptr(scalars_.load_register(step.operands[0], x86::rax),
                                         static_cast<int32_t>(addend)));
    } else {
      scalars_.emit_arithmetic(step);
    }
  }

  void emit_statement(const Statement& statement) {
    switch (statement.opcode) {
      case kArgument:
        return scalars_.move_word(get_home(statement.result),
                                  address_workspace(statement.immediate));
      case kReduce:
        if (statement.immediate == workspace::kHeadCount) {
          add(address_workspace(workspace::kHeadCount), 1);
          return;
        }
        return scalars_.move_word(address_workspace(statement.immediate),
                                  get_home(statement.operands[0]));
      case kLoad:
        return emit_load(statement);
      case kStore:
        return emit_store(statement);
      case kCheck:
        return emit_check(statement);
      case kIf:
        return emit_branch(statement.tests, statement.is_inverted);
      case kEndIf:
        emit_parallel_moves(list_phi_moves(block_));
        if (find_target(0) != next_block_) jmp(labels_[find_target(0)]);
        return;
      default:
        return statement.is_call() ? emit_call(statement) : emit_arithmetic(statement);
    }
  }

  const FlowGraph& graph_;
  const LinearCode& code_;
  const RegisterAssignment& assignment_;
  simd::ScalarEmitter scalars_{*this};
  std::vector<x86::Reg> registers_;    ///< By NodeId.
  std::vector<asmjit::Label> labels_;  ///< By block; invalid for one without code.
  const asmjit::Label exit_label_;
  PredicateId block_ = 0;
  PredicateId next_block_ = 0;
};

}  // namespace

std::unique_ptr<simd::MachineCode> generate_nest(const FlowGraph& graph, const LinearCode& code,
                                                 const RegisterAssignment& assignment) {
  return NestGenerator(graph, code, assignment).generate_function();
}

}  // namespace alate::loops
