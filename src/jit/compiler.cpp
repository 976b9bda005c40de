// The parts of the compiler:
// - Context (`context.h`): The type and location of each stack word at one point.
// - Samples (`samples.h`): The actual values when compilation starts, evaluated forwards. They
//   choose guards and branch layout.
// - Version (`versions.h`): A block compiled for one context. Their number per block is bounded.
// - Scope (`scope.h`): The outermost frame or an inlined call. Inlined frames have the
// interpreter's
//   layout, and are stored only when something can see the stack.
// - Frame state (`frame_state.h`): The register allocator.
// - Intrinsic (`operations.h`): Inline code for a built-in procedure, found by name. The procedure
//   handles all other cases.
// - Code cache (`code_cache.h`): Dual-mapped memory. Running code changes only by one atomic store
//   to a jump.

#include "jit/compiler.h"

#include "base/check.h"
#include "bytecode/closure.h"
#include "bytecode/named_procedure.h"
#include "jit/operations.h"
#include "jit/perf_map.h"
#include "jit/versions.h"
#include "loops/site_table.h"
#include "vm/machine_layout.h"

namespace alate::jit {

using namespace x86::regs;

namespace {

/// The steady state of nested loops is the last context to arrive, after those of first iterations.
constexpr size_t kPreciseVersionCount = 8;
constexpr uint32_t kLoopAlignment = 64;

}  // namespace

Compiler::Compiler(CodeCache& code_cache, const Context& context, Samples initial_samples)
    : cache(code_cache),
      code(cache.get_hot_code()),
      state(cache, context.slots),
      samples(std::move(initial_samples)),
      scope_(context.scope),
      index_(context.index),
      start_(code.get_address()) {
  state.get_slots().resize(count_slots(*scope_));
  release_dead_slots(index_);
}

const uint8_t* Compiler::compile_entry() { return compile_path(); }

const uint8_t* Compiler::compile_procedure() {
  code.align(asmjit::AlignMode::kCode, 16);
  start_ = code.get_address();
  code.pop(address_return_link());
  ALATE_CHECK(code.get_address() == start_ + kCallPrologueSize);
  // A procedure that calls no other cannot recurse.
  if (scope_->info->has_calls) {
    code.cmp(kFrame, address_machine_field(MachineLayout::kStackLimit));
    emit_poll(Condition::kA);
    code.dec(kFuel);
    emit_poll(Condition::kL);
  }
  return compile_path();
}

const uint8_t* Compiler::compile_stub(const Stub& stub) {
  if (stub.kind == Stub::Kind::kExit) exit_native_code(stub.exit);
  if (stub.kind == Stub::Kind::kBranch) continue_at(index_);
  attempt_ = stub.attempt;
  dispatch_depth_ = stub.dispatch_depth;
  has_actual_samples_ = true;
  return compile_path();
}

const uint8_t* Compiler::compile_path() {
  const uint8_t* const limit = code.get_address() + CodeCache::kMaxFragmentSize;
  PerfMapWriter perf_map(start_);
  while (!is_finished_) {
    perf_map.set_procedure(code.get_address(), scope_->get_code());
    if (needs_merge_ && !is_trivial_instruction()) {
      merge_paths(scope_->blocks[index_], false);
    }
    if (is_finished_) break;
    if (code.get_address() > limit) {
      emit_stub(Stub::Kind::kRetry, std::nullopt, index_);
      break;
    }
    // Without a merge after it, n polymorphic instructions in sequence could have 2^n paths.
    if (attempt_ > 0) request_merge();
    state.unpin_registers();
    compile_instruction(*this);
  }
  perf_map.finish(code.get_address());
  return start_;
}

/// Whether `slot` may be read at or after instruction `index` of the current scope.
bool Compiler::is_slot_live(int slot, int index) const {
  if (slot < scope_->base) return true;
  const Code& source = scope_->get_code();
  const size_t register_index = slot - scope_->base;
  return register_index < source.register_count && source.is_register_live(index, register_index);
}

void Compiler::release_dead_slots(int index) {
  for (int slot = scope_->base; slot < state.get_slot_count(); ++slot) {
    if (!is_slot_live(slot, index)) state[slot] = {};
  }
}

bool Compiler::is_last_xmm_use(int slot, int result) {
  if (!state[slot].has_xmm() || !can_fall_through(get_instruction().get_opcode())) return false;
  for (int other = 0; other < state.get_slot_count(); ++other) {
    if (state[other].xmm == state[slot].xmm && other != result && is_slot_live(other, index_ + 1)) {
      return false;
    }
  }
  return true;
}

int Compiler::append_slots(int count) {
  const int first = state.get_slot_count();
  state.get_slots().resize(first + count);
  samples.resize(first + count);
  return first;
}

void Compiler::release_operands() {
  if (can_fall_through(get_instruction().get_opcode())) release_dead_slots(index_ + 1);
}

void Compiler::continue_at(int index) {
  state.get_slots().resize(count_slots(*scope_));
  samples.resize(count_slots(*scope_));
  has_advanced_ = index > index_;
  index_ = index;
  attempt_ = dispatch_depth_ = 0;
  has_actual_samples_ = false;
  needs_merge_ |= scope_->info->merge_points[index];
  release_dead_slots(index);
}

void Compiler::continue_in(Scope& scope, int index) {
  scope_ = &scope;
  continue_at(index);
}

/// Whether the instruction emits less code than a merge would, so that any merge can follow it.
bool Compiler::is_trivial_instruction() {
  const Instruction instruction = get_instruction();
  switch (instruction.get_opcode()) {
    case Opcode::kJump:
    case Opcode::kLoop:
    case Opcode::kReturn:
      return true;
    case Opcode::kJumpIfFalse:
    case Opcode::kJumpIfTrue:
      return get_truth(state[get_slot(instruction.get_a())]).has_value();
    case Opcode::kNot:
      return get_truth(state[get_slot(instruction.get_b())]).has_value();
    case Opcode::kAdd:
    case Opcode::kAddInteger:
    case Opcode::kMultiply:
    case Opcode::kCons:
      return (&get_instruction())[1].get_opcode() == Opcode::kReturn;
    default:
      return false;
  }
}

void Compiler::merge_paths(Block& block, bool is_loop_head) {
  needs_merge_ = false;
  const auto [version, is_new] = select_version(block, state, kPreciseVersionCount);
  if (is_new) {
    cache.account_metadata(sizeof(Block) + sizeof(Version) + version.slots.size() * sizeof(Slot));
    if (is_loop_head) code.align(asmjit::AlignMode::kCode, kLoopAlignment);
    version.address = code.get_address();
    return;
  }
  state.emit_transition(version.slots);
  const bool is_empty = code.get_address() == start_;
  // The jump is needed even in an empty fragment, because a new version may start at it.
  code.jmp(version.address);
  if (is_empty) start_ = version.address;
  finish_fragment();
}

void Compiler::compile_loop_head() {
  // The first iteration is not a version. The loop then starts in the state at the end of an
  // iteration, in which its variables have known types and are in registers.
  needs_merge_ = false;
  loops::LoopSite* loop = loops::find_site(scope_->get_code(), index_);
  if (loop != nullptr && has_advanced_) loop->record_entry();
  Block& block = scope_->loop_heads[index_];
  const bool is_peeled = std::exchange(block.is_peeled, true);
  if (is_peeled) merge_paths(block, true);
  if (is_finished_) return;
  code.dec(kFuel);
  emit_poll(Condition::kL, loop);
  if (!is_peeled && loop != nullptr && loop->is_armed() &&
      get_instruction().get_opcode() == Opcode::kLoop) {
    // A vectorized loop may never need its scalar body.
    emit_stub(Stub::Kind::kBranch, std::nullopt, index_ + 1);
    finish_fragment();
  }
}

Stub& Compiler::emit_stub(Stub::Kind kind, std::optional<Condition> condition, int index,
                          int attempt) {
  return cache.emit_stub({kind, attempt, {scope_, index, state.get_slots()}}, condition);
}

Stub& Compiler::emit_poll(Condition condition, loops::LoopSite* loop) {
  Stub& stub = cache.emit_stub(
      {.kind = Stub::Kind::kPoll, .context = {scope_, index_, state.get_slots()}, .loop = loop},
      condition);
  stub.target = stub.jump_end;
  return stub;
}

void Compiler::retry_if(Condition condition) {
  emit_stub(Stub::Kind::kRetry, condition, index_, attempt_ + 1).dispatch_depth = dispatch_depth_;
}

std::optional<int> Compiler::add_dispatch_level() {
  constexpr int kMaxDispatchDepth = 14;
  if (attempt_ == 0 || dispatch_depth_ == kMaxDispatchDepth) return std::nullopt;
  --attempt_;
  return dispatch_depth_++;
}

void Compiler::generalize_if(Condition condition) {
  emit_stub(Stub::Kind::kRetry, condition, index_, kGeneralAttempt);
}

void Compiler::exit_if(Condition condition, NativeTier::Exit exit) {
  emit_stub(Stub::Kind::kExit, condition, index_).exit = exit;
}

bool Compiler::require_sample(int slot) {
  if (samples[slot] != kAbsent) return true;
  // A retry has only the samples of the instruction's operands. If this compilation had those too,
  // counting an attempt guarantees progress.
  emit_stub(Stub::Kind::kRetry, std::nullopt, index_, attempt_ + has_actual_samples_)
      .dispatch_depth = dispatch_depth_;
  finish_fragment();
  return false;
}

void Compiler::branch_to(int target, Condition condition, std::optional<bool> sample) {
  if (sample.value_or(false)) {
    emit_stub(Stub::Kind::kBranch, x86::negateCond(condition), index_ + 1);
    return continue_at(target);
  }
  emit_stub(Stub::Kind::kBranch, condition, target);
  if (sample) return continue_at(index_ + 1);
  emit_stub(Stub::Kind::kBranch, std::nullopt, index_ + 1);
  finish_fragment();
}

void Compiler::define_boolean(int slot, Condition condition, std::optional<bool> sample,
                              const std::function<void()>& learn_facts) {
  const Instruction* instruction = &get_instruction();
  const Opcode next =
      can_fall_through(instruction->get_opcode()) ? instruction[1].get_opcode() : Opcode::kMove;
  const bool is_tested = next == Opcode::kJumpIfFalse || next == Opcode::kJumpIfTrue ||
                         next == Opcode::kNot || next == Opcode::kJump ||
                         (next == Opcode::kReturn && scope_->parent != nullptr);
  if (!is_tested) {
    code.mov(eax, kFalse.get_bits());
    code.mov(ecx, kTrue.get_bits());
    code.cmov(condition, eax, ecx);
    return define_gpr(slot, rax, Type::kBoolean, sample ? Value::from_boolean(*sample) : kAbsent);
  }
  // Each outcome continues with a constant, on which the later test needs no code.
  const bool expected = sample.value_or(true);
  const auto assume_outcome = [&](bool outcome) {
    if (outcome && learn_facts) learn_facts();
    define_constant(slot, Value::from_boolean(outcome));
  };
  std::vector<Slot> original_slots = state.get_slots();
  assume_outcome(!expected);
  emit_stub(Stub::Kind::kBranch, expected ? x86::negateCond(condition) : condition, index_ + 1);
  state.get_slots() = std::move(original_slots);
  assume_outcome(expected);
  if (sample) return;
  emit_stub(Stub::Kind::kBranch, std::nullopt, index_ + 1);
  finish_fragment();
}

void Compiler::define_gpr(int slot, const x86::Gp& source, Type type, Value sample) {
  state[slot] = {};
  // Allocation stores only registers, so it does not overwrite rax.
  const x86::Gp gpr = source == rax ? state.allocate_gpr() : source;
  if (source == rax) code.mov(gpr, rax);
  state[slot] = {.type = type, .gpr = static_cast<int8_t>(gpr.id())};
  samples[slot] = sample;
}

void Compiler::define_xmm(int slot, const x86::Xmm& source, std::optional<double> sample) {
  state[slot] = {.type = Type::kFloat, .xmm = static_cast<int8_t>(source.id())};
  samples[slot] = sample ? samples.make_float(*sample) : kAbsent;
}

void Compiler::define_constant(int slot, Value value) {
  const Type type = classify_value(value);
  // Versions outlive the Code that they came from, so a constant in a slot must mean the same
  // even if its address has been reused.
  if (!value.is_pointer() || type == Type::kSymbol || is_named_procedure(value)) {
    state[slot] = {.constant = value, .type = type};
    if (type == Type::kClosure) {
      state[slot].detail =
          reinterpret_cast<uint64_t>(&cache.ensure_info(ClosureRef(value).get_code()));
    }
    samples[slot] = value;
    if (state[slot].is_constant()) return;
  }
  const x86::Gp gpr = state.allocate_gpr();
  code.load_bits(gpr, value.get_bits());
  define_gpr(slot, gpr, type, value);
}

void Compiler::define_copy(int destination, int source) {
  state.copy_slot(destination, source);
  samples[destination] = samples[source];
}

void Compiler::publish_frames() {
  state.flush_slots(count_slots(*scope_) - kTemporaryCount);
  code.lea(rax, address_slot(scope_->base));
  code.mov(address_machine_field(MachineLayout::kFrame), rax);
  code.load_address(rax, &get_instruction());
  code.mov(address_machine_field(MachineLayout::kPc), rax);
}

void Compiler::exit_native_code(NativeTier::Exit exit) {
  state.flush_slots(count_slots(*scope_) - kTemporaryCount);
  if (scope_->base != 0) code.add(kFrame, scope_->base * kWordSize);
  code.load_address(rax, &get_instruction());
  code.mov(ecx, exit);
  code.jmp(cache.get_routines().exit);
  finish_fragment();
}

}  // namespace alate::jit
