#include <numeric>
#include <unordered_map>

#include "bytecode/shortcut.h"
#include "jit/operations.h"
#include "vm/machine_layout.h"

namespace alate::jit {

using namespace x86::regs;

namespace {

const Intrinsic* find_intrinsic(const Builtin& builtin, int argument_count) {
  static const auto* const intrinsics = [] {
    auto* table = new std::unordered_multimap<std::string_view, const Intrinsic*>();
    for (const auto group :
         {get_arithmetic_intrinsics(), get_integer_intrinsics(), get_object_intrinsics(),
          get_sequence_intrinsics(), get_predicate_intrinsics()}) {
      for (const Intrinsic& intrinsic : group) table->emplace(intrinsic.name, &intrinsic);
    }
    return table;
  }();
  for (auto [entry, end] = intrinsics->equal_range(builtin.get_name()); entry != end; ++entry) {
    const int count = entry->second->argument_count;
    if (count == argument_count || count == Intrinsic::kAnyCount ||
        (count == Intrinsic::kFolded && argument_count >= 2)) {
      return entry->second;
    }
  }
  return nullptr;
}

bool compile_intrinsic(Compiler& compiler, const Intrinsic& intrinsic, const Operation& operation) {
  if (intrinsic.argument_count != Intrinsic::kFolded)
    return compile_operation(compiler, intrinsic, operation);
  int left = operation[0];
  for (size_t index = 1; index < operation.arguments.size(); ++index) {
    const bool is_last = index + 1 == operation.arguments.size();
    const int result = is_last ? operation.result : compiler.get_temporary();
    compiler.state.unpin_registers();
    if (!compile_operation(compiler, intrinsic, {{{left, operation[index]}}, result})) return false;
    left = result;
  }
  return true;
}

/// Leaves the result in rax.
void emit_function_call(Compiler& compiler, BuiltinFunction function,
                        std::span<const int> arguments) {
  Assembler& code = compiler.code;
  FrameState& state = compiler.state;
  const int first_argument = state.get_slot_count();
  for (int index = 0; index < std::ssize(arguments); ++index) {
    state.store_tagged(address_slot(first_argument + index), arguments[index]);
  }
  for (int index = 0; index < Compiler::kTemporaryCount; ++index) {
    state[compiler.get_temporary(index)] = {};
  }
  state.spill_caller_saved();
  emit_heap_store(code);
  code.mov(rdi, kMachine);
  code.lea(rsi, address_slot(first_argument));
  code.mov(edx, arguments.size());
  code.load_address(rax, function);
  code.call(rax);
  emit_heap_load(code);
}

/// An interrupt makes the fuel negative.
void emit_interrupt_check(Assembler& code) {
  code.movzx(ecx, x86::byte_ptr(kMachine, MachineLayout::kIsInterrupted));
  code.neg(rcx);
  code.or_(kFuel, rcx);
}

}  // namespace

void emit_builtin_call(Compiler& compiler, const BuiltinEntry& entry, const Operation& operation) {
  if (entry.uses_context) compiler.publish_frames();
  emit_function_call(compiler, entry.function, operation.arguments);
  compiler.code.cmp(rax, kSignal.get_bits());
  compiler.exit_if(Condition::kE, NativeTier::Exit::kSignal);
  emit_interrupt_check(compiler.code);
  compiler.define_gpr(operation.result, rax, Type::kUnknown);
}

bool compile_shortcut(Compiler& compiler) {
  if (compiler.get_index() != 0 || !compiler.can_speculate()) return false;
  const Code& source = compiler.get_scope().get_code();
  const Shortcut* const shortcut = find_shortcut(source);
  if (shortcut == nullptr) return false;
  const CodeDefinition& definition = source.get_definition();
  emit_function_call(
      compiler, shortcut->function,
      list_slots(compiler.get_slot(1), definition.required_count + definition.has_rest));
  emit_interrupt_check(compiler.code);
  compiler.code.cmp(rax, kAbsent.get_bits());
  compiler.generalize_if(Condition::kE);
  compiler.define_gpr(compiler.get_slot(1), rax, Type::kUnknown);
  compile_return(compiler, compiler.get_slot(1));
  return true;
}

void compile_builtin(Compiler& compiler, const Builtin& builtin, const Operation& operation) {
  const Intrinsic* intrinsic =
      find_intrinsic(builtin, static_cast<int>(operation.arguments.size()));
  if (intrinsic && compiler.can_speculate() && compile_intrinsic(compiler, *intrinsic, operation)) {
    return;
  }
  if (!compiler.is_finished()) emit_builtin_call(compiler, builtin.entry, operation);
}

std::vector<int> list_slots(int first, size_t count) {
  std::vector<int> slots(count);
  std::iota(slots.begin(), slots.end(), first);
  return slots;
}

}  // namespace alate::jit
