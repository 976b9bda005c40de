// Calls and returns. A call whose callee has known code is inlined, or goes to a version of the
// callee for the types of its arguments. Any other call goes through Code::native_call_entry.
#include "bytecode/closure.h"
#include "bytecode/frames.h"
#include "jit/operations.h"
#include "jit/runtime.h"
#include "jit/versions.h"
#include "vm/machine_layout.h"
#include "vm/procedure_call.h"

namespace alate::jit {

using namespace x86::regs;

namespace {

/// The number of different callees that one call site specializes on.
constexpr int kMaxKnownCalleeCount = 2;
/// The longest list that `apply` spreads with inline code.
constexpr int kMaxSpreadCount = 8;
constexpr size_t kPreciseEntryVersions = 3;

// Limits on inlining. Sizes are instruction counts.
constexpr size_t kTinySize = 16;
constexpr size_t kMaxRecursiveSize = 32;
constexpr size_t kMaxCalleeSize = 160;
constexpr size_t kMaxTotalSize = 1200;
constexpr int kMaxDepth = 8;
constexpr int kMaxRecursiveDepth = 2;
constexpr int kMaxBaseSlot = 160;

/// A tiny procedure is no larger than a call of it.
size_t get_inlining_cost(const CodeInfo& callee) {
  return callee.get_size() <= kTinySize && !callee.has_calls ? 0 : callee.get_size();
}

bool should_inline(Scope& parent, int index, CodeInfo& callee) {
  if (parent.children.contains({index, &callee})) return true;
  const size_t size = get_inlining_cost(callee);
  int depth = 0;
  int recursion_count = 0;
  for (const Scope* scope = &parent; scope != nullptr; scope = scope->parent, ++depth) {
    recursion_count += scope->info == &callee;
  }
  if (depth > kMaxDepth || parent.base > kMaxBaseSlot) return false;
  if (size == 0) return true;
  if (recursion_count > 0 &&
      (depth > kMaxRecursiveDepth || size > kMaxRecursiveSize || callee.has_loops)) {
    return false;
  }
  return size <= kMaxCalleeSize && parent.get_root().inlined_size + size <= kMaxTotalSize;
}

void emit_return(Assembler& code) {
  code.push(address_return_link());
  code.ret();
}

/// Compiles the current call instruction.
class CallCompiler {
 public:
  explicit CallCompiler(Compiler& compiler)
      : compiler_(compiler),
        code_(compiler.code),
        state_(compiler.state),
        instruction_(compiler.get_instruction()),
        is_tail_(instruction_.get_opcode() != Opcode::kCall),
        callee_(compiler.get_slot(instruction_.get_b())),
        argument_count_(static_cast<int>(instruction_.get_c())),
        base_(is_tail_ ? compiler.get_slot(0) : callee_),
        return_scope_(is_tail_ ? compiler.get_scope().parent : &compiler.get_scope()),
        return_index_(is_tail_ ? compiler.get_scope().call_index : compiler.get_index()) {}

  void compile() {
    if (instruction_.get_opcode() == Opcode::kTailApply && !spread_arguments()) {
      if (!compiler_.is_finished()) compile_general_call();
      return;
    }
    CodeInfo* info = state_[callee_].get_code_info();
    if (info == nullptr && compiler_.get_attempt() == kMaxKnownCalleeCount) extend_search_tree();
    if (info == nullptr && compiler_.get_attempt() < kMaxKnownCalleeCount) {
      if (!compiler_.require_sample(callee_)) return;
      if (argument_count_ == 0 && ParameterRef::matches(compiler_.samples[callee_]))
        return compile_parameter_read();
      info = specialize_code(compiler_, callee_);
    }
    info == nullptr ? compile_unknown_call() : compile_known_call(info);
  }

 private:
  /// An indirect call tags every live float. A site that passes floats, such as a pricer's call of
  /// a helper that many clients redefine, therefore keeps specializing, and branches on a hash of
  /// the callee's code to find its guard.
  void extend_search_tree() {
    const Value sample = compiler_.samples[callee_];
    const bool has_float =
        std::ranges::any_of(list_slots(callee_ + 1, argument_count_),
                            [&](int slot) { return is_float(compiler_.samples[slot]); });
    if (!has_float || !sample.is_closure() || state_[callee_].type != Type::kClosure) return;
    const std::optional<int> level = compiler_.add_dispatch_level();
    if (!level) return;
    constexpr uint32_t kMultiplier = 0x61C88647;
    const int bit_index = 31 - *level;
    const uint64_t hash = load_slot(sample, ClosureRef::kCodeSlot).get_bits() * kMultiplier;
    const x86::Gp closure = state_.load_gpr(callee_);
    code_.imul(rax, address_word(closure, Value::kClosureTag, 1 + ClosureRef::kCodeSlot),
               kMultiplier);
    code_.bt(eax, bit_index);
    compiler_.retry_if((hash >> bit_index & 1) != 0 ? Condition::kNC : Condition::kC);
  }

  /// Turns a kTailApply into a call with as many arguments as the sample list has.
  bool spread_arguments() {
    const int list = compiler_.get_slot(instruction_.get_b());
    if (!compiler_.can_speculate() || !compiler_.require_sample(list)) return false;
    Value tail = compiler_.samples[list];
    int count = 0;
    for (; tail.is_pair() && count < kMaxSpreadCount; ++count) tail = get_cdr(tail);
    if (tail == kAbsent) compiler_.samples[list] = kAbsent;
    if (!compiler_.require_sample(list) || !tail.is_null()) return false;

    const int callee = compiler_.append_slots(count + 2);
    const int rest = callee + count + 1;
    compiler_.define_copy(rest, list);
    for (int index = 0; index <= count; ++index) {
      state_.unpin_registers();
      emit_type_test(code_, state_.load_gpr(rest), index < count ? Type::kPair : Type::kNull);
      compiler_.retry_if(Condition::kNZ);
      if (index == count) break;
      compile_word_load(compiler_, callee + 1 + index, rest, Value::kPairTag, 0);
      compile_word_load(compiler_, rest, rest, Value::kPairTag, 1);
    }
    state_[rest] = {};
    compiler_.define_copy(callee, compiler_.get_slot(instruction_.get_a()));
    callee_ = callee;
    argument_count_ = count;
    return true;
  }

  /// Sets `clause` to the clause of the `case-lambda` callee that accepts the arguments, and
  /// returns its code, or nullptr if that is unknown.
  CodeInfo* specialize_clause(const Code& dispatcher, int clause) {
    if (const Value callee = state_[callee_].constant; callee != kAbsent) {
      compiler_.define_constant(clause, select_clause(ClosureRef(callee), argument_count_));
      return state_[clause].get_code_info();
    }
    if (!compiler_.can_speculate() || !compiler_.require_sample(callee_)) return nullptr;
    for (size_t index = 0; index < dispatcher.get_definition().free_count; ++index) {
      compile_word_load(compiler_, clause, callee_, Value::kClosureTag,
                        1 + ClosureRef::kFirstFreeSlot + index);
      CodeInfo* info = specialize_code(compiler_, clause);
      if (info == nullptr || info->code->accepts(argument_count_)) return info;
    }
    return nullptr;
  }

  void compile_known_call(CodeInfo* info) {
    int closure = callee_;
    if (info->code->get_definition().is_dispatcher) {
      closure = compiler_.get_temporary();
      info = specialize_clause(*info->code, closure);
      if (compiler_.is_finished()) return;
      if (info == nullptr) return compile_general_call();
    }
    const Code& code = *info->code;
    if (!code.accepts(argument_count_)) return compile_general_call();
    if (code.builtin != nullptr) return compile_builtin_call(*code.builtin);
    if (!is_compilable(code)) return compile_general_call();

    const bool is_inlined = return_scope_ && should_inline(*return_scope_, return_index_, *info);
    if (!is_inlined && state_[closure].is_constant()) specialize_procedure_arguments();
    compiler_.define_copy(callee_, closure);
    if (code.get_definition().has_rest) collect_rest(code.get_definition().required_count);
    build_frame();
    if (is_inlined) {
      enter_inlined_scope(
          return_scope_->ensure_child(return_index_, *info, get_inlining_cost(*info)));
    } else if (return_scope_ == nullptr) {
      enter_scope(info->ensure_root(get_signature()));
    } else {
      emit_direct_call(info->ensure_root(get_signature()));
    }
  }

  int get_result_slot() const {
    return is_tail_ ? callee_ : compiler_.get_slot(instruction_.get_a());
  }

  /// Continues after a call that needed no frame, and has set get_result_slot().
  void complete_inline_call() {
    is_tail_ ? compile_return(compiler_, get_result_slot())
             : compiler_.continue_at(return_index_ + 1);
  }

  void compile_builtin_call(const Builtin& builtin) {
    compile_builtin(compiler_, builtin,
                    {list_slots(callee_ + 1, argument_count_), get_result_slot()});
    if (!compiler_.is_finished()) complete_inline_call();
  }

  /// The inline form of get_parameter_value.
  void compile_parameter_read() {
    const x86::Gp parameter = state_.load_gpr(callee_);
    emit_object_test(code_, parameter, ObjectType::kParameter);
    compiler_.retry_if(Condition::kNZ);
    const asmjit::Label next_binding = code_.newLabel();
    const asmjit::Label done = code_.newLabel();
    code_.mov(rdx,
              address_machine_field(MachineLayout::kDynamicRegisters +
                                    static_cast<size_t>(DynamicRegister::kParameters) * kWordSize));
    code_.bind(next_binding);
    emit_type_test(code_, rdx, Type::kPair);
    code_.mov(rax, address_word(parameter, Value::kObjectTag, 2));  // The default value.
    code_.jnz(done);
    code_.mov(rcx, address_word(rdx, Value::kPairTag, 0));
    code_.mov(rdx, address_word(rdx, Value::kPairTag, 1));
    emit_type_test(code_, rcx, Type::kPair);
    code_.jnz(next_binding);
    code_.mov(rax, address_word(rcx, Value::kPairTag, 0));
    code_.cmp(rax, address_word(parameter, Value::kObjectTag, 1));
    code_.jne(next_binding);
    code_.mov(rax, address_word(rcx, Value::kPairTag, 1));
    code_.bind(done);
    state_.unpin_registers();
    compiler_.define_gpr(get_result_slot(), rax, Type::kUnknown);
    complete_inline_call();
  }

  /// Lets a library procedure such as `sort` be specialized for the procedures passed to it.
  void specialize_procedure_arguments() {
    if (compiler_.get_attempt() >= kMaxKnownCalleeCount) return;
    for (const int slot : list_slots(callee_ + 1, argument_count_)) {
      state_.unpin_registers();
      specialize_code(compiler_, slot);
    }
  }

  CodeInfo::Signature get_signature() {
    CodeInfo::Signature signature;
    for (int index = 0; index < argument_count_; ++index) {
      if (CodeInfo* info = state_[base_ + 1 + index].get_code_info()) {
        signature.resize(index);
        signature.push_back(info);
      }
    }
    return signature;
  }

  void collect_rest(int required_count) {
    const int rest = callee_ + 1 + required_count;
    compile_list_allocation(compiler_, rest, list_slots(rest, argument_count_ - required_count));
    argument_count_ = required_count + 1;
  }

  /// Puts the callee and its arguments in the slots from `base_`, and frees the later slots.
  void build_frame() {
    for (int slot = base_; slot < callee_; ++slot) state_[slot] = {};
    for (int index = 0; index <= argument_count_ && base_ != callee_; ++index) {
      state_.unpin_registers();
      compiler_.define_copy(base_ + index, callee_ + index);
      state_[callee_ + index] = {};
    }
    std::fill(state_.get_slots().begin() + base_ + argument_count_ + 1, state_.get_slots().end(),
              Slot{});
  }

  const Instruction& get_return_call() const {
    return return_scope_->get_code().instructions[return_index_];
  }

  void enter_inlined_scope(Scope& scope) {
    if (!is_tail_) {
      // The link is stored only if something can see the stack, and then as the interpreter's.
      const auto make_link_word = [](const void* address) {
        return Slot{.constant = Value::from_address(address, 0), .type = Type::kOther};
      };
      state_[base_ - 2] = make_link_word(&get_return_call());
      state_[base_ - 1] = make_link_word(compiler_.cache.get_routines().trampoline.return_address);
    }
    enter_scope(scope);
  }

  void enter_scope(Scope& scope) {
    const bool is_iteration = &scope == &compiler_.get_scope();
    compiler_.continue_in(scope, 0);
    if (is_tail_ && scope.info->has_calls) {
      scope.loop_heads[0].is_peeled |= is_iteration;
      if (compiler_.get_instruction().get_opcode() != Opcode::kLoop) compiler_.compile_loop_head();
    } else if (scope.parent == nullptr && scope.info->get_size() > kTinySize) {
      compiler_.request_merge();
    }
  }

  /// Stores the frames that the callee returns to, advances kFrame, and returns the state of the
  /// callee's frame.
  FrameState push_frame() {
    std::vector<Slot>& slots = state_.get_slots();
    state_.flush_slots(base_ - static_cast<int>(kLinkWords));
    if (base_ != 0) code_.add(kFrame, base_ * kWordSize);
    return {compiler_.cache, {slots.begin() + base_, slots.begin() + base_ + argument_count_ + 1}};
  }

  /// Must directly follow the `call` instruction.
  void pop_frame() {
    CodeCache::get_call_instruction(code_.get_address()) = &get_return_call();
    code_.sub(kFrame, base_ * kWordSize);
  }

  /// Continues after the call with its result, which is in rax.
  void complete_call(Value sample = kAbsent) {
    if (return_scope_ == nullptr) {
      emit_return(code_);
      return compiler_.finish_fragment();
    }
    for (int index = 0; index < state_.get_slot_count(); ++index) {
      Slot& slot = state_[index];
      slot.gpr = slot.xmm = kNoRegister;
      // The callee may have moved any object to the shared space, and shared any cell.
      slot.is_private = false;
      if (slot.type == Type::kVariable || slot.type == Type::kBox) slot.type = Type::kUnknown;
      if (index >= base_ - static_cast<int>(kLinkWords)) slot = {};
    }
    state_.unpin_registers();
    compiler_.define_gpr(return_scope_->base + get_return_call().get_a(), rax, Type::kUnknown,
                         sample);
    compiler_.continue_in(*return_scope_, return_index_ + 1);
    compiler_.request_merge();
  }

  void emit_direct_call(Scope& scope) {
    FrameState callee_state = push_frame();
    const Code& code = scope.get_code();
    callee_state.get_slots().resize(Compiler::count_slots(scope));
    for (int slot = 0; slot <= argument_count_; ++slot) {
      if (!code.is_register_live(0, slot)) callee_state[slot] = {};
      if (callee_state[slot].is_constant() && callee_state[slot].type != Type::kClosure) {
        callee_state.materialize_constant(slot);
      }
    }
    const auto [version, is_new] =
        select_version(scope.call_entry, callee_state, kPreciseEntryVersions);
    if (!is_new) callee_state.emit_transition(version.slots);
    if (version.address != nullptr) {
      code_.call(version.address);
    } else {
      compiler_.cache.emit_stub({Stub::Kind::kCall, 0, {&scope, 0, version.slots}, &version});
    }
    pop_frame();
    complete_call(scope.info->result_sample);
  }

  void compile_unknown_call() {
    if (!compiler_.can_speculate() || !expect_type(compiler_, callee_, Type::kClosure)) {
      return compile_general_call();
    }
    const x86::Gp closure = state_.load_gpr(callee_);
    code_.mov(rax, address_word(closure, Value::kClosureTag, 1 + ClosureRef::kCodeSlot));
    code_.cmp(x86::dword_ptr(rax, CodeLayout::kFixedArity), argument_count_);
    compiler_.generalize_if(Condition::kNE);
    code_.mov(rdx, x86::qword_ptr(rax, CodeLayout::kNativeCallEntry));
    code_.test(rdx, rdx);
    compiler_.generalize_if(Condition::kZ);

    build_frame();
    std::vector<Slot> parameters(argument_count_ + 1, Slot::make_stored(Type::kUnknown));
    for (int index = 0; index <= argument_count_ && index < kRegisterArgumentCount; ++index) {
      parameters[index] = {.type = Type::kUnknown, .gpr = kSlotGprs[index]};
    }
    push_frame().emit_transition(parameters);
    emit_indirect_call();
    return_scope_ == nullptr ? compiler_.finish_fragment() : complete_call();
  }

  /// Transfers control to the call entry in rdx, after kFrame has advanced.
  void emit_indirect_call() {
    if (return_scope_ == nullptr) {
      code_.add(rdx, Compiler::kCallPrologueSize);
      code_.jmp(rdx);
    } else {
      code_.call(rdx);
      pop_frame();
    }
  }

  void compile_general_call() {
    compiler_.publish_frames();
    for (Slot& slot : state_.get_slots()) slot.gpr = slot.xmm = kNoRegister;
    emit_heap_store(code_);
    code_.mov(rdi, kMachine);
    code_.load_address(rax, prepare_call);
    code_.call(rax);
    emit_heap_load(code_);
    code_.cmp(rax, kSignal.get_bits());
    compiler_.exit_if(Condition::kE, NativeTier::Exit::kSignal);
    code_.cmp(rax, kAbsent.get_bits());
    compiler_.exit_if(Condition::kE, NativeTier::Exit::kInterpret);

    const asmjit::Label has_result = code_.newLabel();
    code_.test(rdx, rdx);
    code_.jz(has_result);
    code_.add(kFrame, base_ * kWordSize);
    for (int index = 0; index < kRegisterArgumentCount; ++index) {
      code_.mov(x86::gpq(kSlotGprs[index]), address_slot(index));
    }
    emit_indirect_call();
    code_.bind(has_result);
    complete_call();
  }

  Compiler& compiler_;
  Assembler& code_;
  FrameState& state_;
  const Instruction instruction_;
  const bool is_tail_;
  int callee_;
  int argument_count_;
  const int base_;  ///< The slot that becomes the callee's R[0].
  /// The scope and the kCall that receive the result. Null for a tail call in the outermost frame.
  Scope* const return_scope_;
  const int return_index_;
};

}  // namespace

void compile_call(Compiler& compiler) { CallCompiler(compiler).compile(); }

void compile_return(Compiler& compiler, int slot) {
  const Scope& scope = compiler.get_scope();
  const Value sample = compiler.samples[slot];
  scope.info->result_sample = sample.is_fixnum() || sample.is_immediate_float() ? sample : kAbsent;
  if (scope.parent == nullptr) {
    compiler.state.load_result(slot);
    emit_return(compiler.code);
    return compiler.finish_fragment();
  }
  const Instruction call = scope.parent->get_code().instructions[scope.call_index];
  compiler.define_copy(scope.parent->base + call.get_a(), slot);
  compiler.continue_in(*scope.parent, scope.call_index + 1);
  compiler.request_merge();
}

}  // namespace alate::jit
