#include "vm/machine.h"

#include <cstring>

#include "base/check.h"
#include "bytecode/named_procedure.h"
#include "heap/condition.h"
#include "heap/differentiated.h"
#include "heap/unlimited_allocation.h"

namespace alate {
namespace {

/// A deeper stack moves to the heap on detach, so that each later activation copies only its top.
constexpr ptrdiff_t kMaxSavedCallerWords = 96;
constexpr size_t kMaxBacktraceLength = 24;
constexpr size_t kMaxBacktraceSearch = 256;

NativeTier* default_native_tier = nullptr;

/// The code of `(lambda (procedure arguments) (apply procedure arguments))`.
const Code& get_apply_code() {
  static const auto* code = new Pinned(Code::create({
      .required_count = 2,
      .register_count = 3,
      .instructions = {Instruction(Opcode::kTailApply, 1, 2)},
  }));
  return code->get_object<Code>();
}

/// Replaces the current frame of `stack` with a call of `procedure`.
void replace_frame(Stack& stack, Heap& heap, Value procedure, Value arguments) {
  if (arguments.is_null() && procedure.is_closure() &&
      ClosureRef(procedure).get_code().fixed_arity == 0) {
    stack.frame[0] = procedure;
  } else {
    stack.frame[0] = Heap::initialize_object(heap.allocate_unchecked(4),
                                             {ObjectType::kClosure, ClosureRef::kFirstFreeSlot});
    initialize_slot(stack.frame[0], ClosureRef::kCodeSlot, get_apply_code().get_value());
    initialize_slot(stack.frame[0], ClosureRef::kEnvironmentSlot, kFalse);
    stack.frame[1] = procedure;
    stack.frame[2] = arguments;
  }
  stack.pc = Stack::get_code(stack.frame).instructions;
}

/// A private builtin %NAME reports as the library procedure NAME, if there is one.
void add_procedure_name(std::string& message, std::string_view name) {
  if (name.starts_with('%')) name = find_named_procedure(name.substr(1)) ? name.substr(1) : "";
  const std::string prefix = std::string(name) + ": ";
  if (name.empty() || message.starts_with(prefix) || message.starts_with("apply: ")) return;
  message.insert(0, prefix);
}

}  // namespace

Machine::Machine(MachineHost& host)
    : CallContext(host),
      native_tier_(default_native_tier),
      native_threshold_(native_tier_ ? native_tier_->threshold : 0),
      stack_(native_tier_) {}

void Machine::set_native_tier(NativeTier* native_tier) { default_native_tier = native_tier; }

void Machine::load_state() {
  if (fiber_->word_count_ == 0) {
    std::ranges::fill(dynamic_, kNull);
    return stack_.clear();
  }
  const std::span<const Value> words(fiber_->words_, fiber_->word_count_);
  std::memcpy(dynamic_, words.data(), sizeof(dynamic_));
  stack_.load_frames(words.subspan(kDynamicRegisterCount));
}

void Machine::tune_busy_fiber() {
  // The callers of a server's loop never resume, so a spill saves copying them each time.
  stack_.spill_callers(heap_);
  // Its words must not share a cache line with those of a process on another worker.
  constexpr size_t kLineBytes = 64;
  constexpr size_t kLineWords = kLineBytes / sizeof(Value);
  if (fiber_->capacity_ % kLineWords == 0) return;
  const size_t line_count = fiber_->capacity_ / kLineWords + 1;
  fiber_->replace_words(BlockAllocator::allocate_aligned_block(line_count * kLineBytes),
                        line_count * kLineWords);
}

bool Machine::try_pack_state() {
  const uint64_t live_mask = stack_.prepare_packing();
  Fiber& fiber = *fiber_;
  if (live_mask == 0 || fiber.capacity_ == 0 || fiber.capacity_ > kMaxPackedCapacity) return false;
  const std::span words(fiber.words_, fiber.capacity_);
#pragma GCC unroll 4
  for (const Value content : dynamic_) {
    if (heap_.is_young(content)) return false;
  }
  std::memcpy(words.data(), dynamic_, sizeof(dynamic_));
  const size_t count = stack_.pack_frames(live_mask, words.subspan(kDynamicRegisterCount), heap_);
  fiber.word_count_ = kDynamicRegisterCount + count;
  fiber.is_packed_ = count != 0;
  return count != 0;
}

void Machine::collect_and_detach() {
  if (stack_.frame - stack_.bottom > kMaxSavedCallerWords) stack_.spill_callers(heap_);
  heap_.detach(*this);
  if (try_repack_state() || try_pack_state()) return;
  const uint64_t live_mask = stack_.prepare_packing();
  if (live_mask != 0) {
    reserve_state(Stack::get_packed_word_count(live_mask), kMaxPackedCapacity);
    if (try_pack_state()) return;
  }
  const size_t slot_count = stack_.get_saved_word_count();
  reserve_state(slot_count, SIZE_MAX);
  std::memcpy(fiber_->words_, dynamic_, sizeof(dynamic_));
  stack_.save_frames({fiber_->words_ + kDynamicRegisterCount, slot_count});
  fiber_->word_count_ = kDynamicRegisterCount + slot_count;
  fiber_->is_packed_ = false;
}

void Machine::reserve_state(size_t frame_word_count, size_t max_capacity) {
  const size_t word_count = kDynamicRegisterCount + frame_word_count;
  if (word_count <= fiber_->capacity_ &&
      fiber_->capacity_ <= std::min(3 * word_count, max_capacity))
    return;
  const size_t capacity = word_count | 1;  // The allocator would round it up anyway.
  fiber_->replace_words(BlockAllocator::allocate_block(capacity * sizeof(Value)), capacity);
}

void Machine::discard() {
  heap_.discard();
  stack_.release_extension();
  std::exchange(fiber_, nullptr)->clear_frames();
}

void Machine::clear_fiber() {
  Fiber& fiber = *fiber_;
  discard();
  attach(fiber);
}

void Machine::start(Value procedure, Value arguments) {
  stack_.clear();
  operand_ = kFalse;
  replace_frame(stack_, heap_, procedure, arguments);
}

void Machine::inject_raise(Value object) {
  static const std::optional<Value> raise_procedure = find_named_procedure("raise");
  ALATE_CHECK(raise_procedure.has_value());
  const UnlimitedAllocation unlimited(heap_);
  replace_frame(stack_, heap_, *raise_procedure, heap_.make_pair(object, kNull));
}

Value Machine::end_gradient(Value value) {
  const UnlimitedAllocation unlimited(heap_);
  operand_ = value;
  stack_.spill_callers(heap_);  // Native code then resumes them with no knowledge of types.
  heap_.remove_tape(*this);
  return std::exchange(operand_, kFalse);
}

Value Machine::export_state() {
  const Value state = heap_.allocate_object(ObjectType::kVector,
                                            kDynamicRegisterCount + stack_.get_saved_word_count());
  stack_.save_frames({std::copy_n(dynamic_, kDynamicRegisterCount, state.get_address() + 1),
                      stack_.get_saved_word_count()});
  return state;
}

void Machine::import_state(Value state) {
  if (!VectorRef::matches(state) || VectorRef(state).get_length() < kDynamicRegisterCount) {
    throw SchemeError("the process state is malformed");
  }
  const std::span<const Value> words = VectorRef(state).get_slots();
  Stack::validate_frames(words.subspan(kDynamicRegisterCount));
  std::copy_n(words.data(), kDynamicRegisterCount, dynamic_);
  stack_.load_frames(words.subspan(kDynamicRegisterCount));
  heap_.resume_segment_use(*this);
}

Value Machine::capture_backtrace() {
  struct {
    Value elements[3 * kMaxBacktraceLength];
    size_t element_count = 0;
    size_t frame_count = 0;
  } trace;
  stack_.visit_frames([&trace](const Code& code, size_t index) {
    const CodeDefinition& definition = code.get_definition();
    if (!definition.file.is_false()) {
      trace.elements[trace.element_count++] = definition.name;
      trace.elements[trace.element_count++] = definition.file;
      trace.elements[trace.element_count++] =
          Value::from_fixnum(definition.lines.empty() ? 0 : definition.lines[index]);
    }
    return trace.element_count < std::size(trace.elements) &&
           ++trace.frame_count < kMaxBacktraceSearch;
  });
  return heap_.make_object(ObjectType::kVector, std::span(trace.elements, trace.element_count));
}

bool Machine::attribute_to_library_call(std::string& message) const {
  // A built-in procedure that is called as a value is a callback, which keeps its own name.
  const Opcode opcode = stack_.pc->get_opcode();
  const bool is_indirect =
      opcode == Opcode::kCall || opcode == Opcode::kTailCall || opcode == Opcode::kTailApply;
  if (is_indirect && !get_current_builtin_name().empty()) return false;

  std::string_view name;
  size_t frame_count = 0;
  stack_.visit_frames([&](const Code& code, size_t index) {
    const CodeDefinition& definition = code.get_definition();
    for (const LibraryCallRange& range : definition.library_calls) {
      if (range.start <= index) name = range.procedure_name;
    }
    const bool is_library = definition.file.is_false() && definition.library_calls.empty();
    return is_library && ++frame_count < kMaxBacktraceSearch;
  });
  if (name.empty() || message.starts_with(std::string(name) + " expects ")) return false;
  const size_t prefix_length = message.find(": ");
  if (prefix_length != std::string::npos &&
      find_named_procedure(message.substr(0, prefix_length))) {
    message.erase(0, prefix_length + 2);
  }
  add_procedure_name(message, name);
  return true;
}

void Machine::drop_argument(size_t index) {
  const Instruction instruction = *stack_.pc;
  const Opcode opcode = instruction.get_opcode();
  if (opcode == Opcode::kCall || opcode == Opcode::kTailCall) {
    stack_.frame[instruction.get_b() + 1 + index] = kFalse;
  } else if (opcode == Opcode::kCallBuiltin) {
    // The register may also be that of a variable.
    const size_t register_index = instruction.get_b() + index;
    const Code& code = Stack::get_code(stack_.frame);
    if (register_index == instruction.get_a() ||
        !code.is_register_live(stack_.pc + 1 - code.instructions, register_index))
      stack_.frame[register_index] = kFalse;
  }
}

void Machine::scan_roots(Collector& collector) {
  stack_.scan_roots(collector);
  for (Value& content : dynamic_) collector.visit(content);
  collector.visit(operand_);
  host_.scan_roots(collector);
}

RunStatus Machine::run_steps(NativeTier::Result result) {
  for (Step step = convert_exit(result);;) {
    switch (step) {
      case Step::kPoll:
        if (poll()) return RunStatus::kYielded;
        [[fallthrough]];
      case Step::kResume:
        step = resume_frame();
        break;
      case Step::kInterpret:
        step = interpret();
        break;
      case Step::kSlowPath:
        step = execute_slow_path();
        break;
      case Step::kReturn:
        step = return_from_frame();
        break;
      case Step::kSignal:
        if (request_ == Request::kSuspend) return RunStatus::kSuspended;
        if (request_ == Request::kYield) return RunStatus::kYielded;
        if (request_ == Request::kConfirm) return RunStatus::kNeedsConfirmation;
        if (request_ == Request::kFinish) return RunStatus::kFinished;
        if (request_ == Request::kFail) return RunStatus::kFailed;
        step = handle_request();
        break;
    }
  }
}

void Machine::enforce_recursion_limit() {
  constexpr size_t kMaxFramesSize = size_t{2} << 30;
  // Any other instruction is being retried, and may have work in progress.
  const bool can_raise = stack_.pc == Stack::get_code(stack_.frame).instructions ||
                         stack_.pc->get_opcode() == Opcode::kLoop;
  if (!can_raise || heap_.get_size() < kMaxFramesSize ||
      stack_.estimate_spilled_size() < kMaxFramesSize)
    return;
  const UnlimitedAllocation unlimited(heap_);
  const SchemeError error(ErrorKind::kLimit,
                          "the recursion is deeper than the limit of 2 GiB of stack frames");
  inject_raise(make_condition(heap_, error, capture_backtrace()));
}

bool Machine::poll() {
  if (stack_.frame > stack_.limit && !stack_.try_extend(heap_.get_allocation_limit()))
    stack_.spill_callers(heap_);
  if (heap_.needs_collection()) {
    stack_.spill_if_persistently_deep(heap_);
    collect(CollectionKind::kMinor);
    enforce_recursion_limit();
  }
  heap_.registers.fuel = kFuelPerPoll;
  is_interrupted_.store(false, std::memory_order_relaxed);
  const bool should_yield = host_.should_yield();
  if (const auto listener = poll_listener.load(std::memory_order_relaxed)) listener(*this);
  return should_yield;
}

[[gnu::always_inline]] inline Machine::Step Machine::resume_frame() {
  if (native_tier_ == nullptr) return Step::kInterpret;
  const Code& code = Stack::get_code(stack_.frame);
  const void* entry = find_native_entry();
  if (entry == nullptr && code.entry_count.load(std::memory_order_relaxed) >= native_threshold_) {
    entry = native_tier_->compile_entry(*this, code, stack_.pc - code.instructions);
  }
  return entry == nullptr ? Step::kInterpret
                          : convert_exit(native_tier_->enter(*this, entry, kFalse));
}

[[gnu::always_inline]] inline Machine::Step Machine::convert_exit(NativeTier::Result result) {
  switch (result.exit) {
    case NativeTier::Exit::kInterpret:
      return Step::kInterpret;
    case NativeTier::Exit::kResume:
      // A procedure that is only started, resumed or returned to must also become hot.
      count_entry(Stack::get_code(stack_.frame));
      return Step::kResume;
    case NativeTier::Exit::kPoll:
      return Step::kPoll;
      [[likely]] case NativeTier::Exit::kSignal : return Step::kSignal;
    case NativeTier::Exit::kReturn:
      break;
  }
  operand_ = result.result;
  return Step::kReturn;
}

Machine::Step Machine::return_from_frame() {
  const Value result = std::exchange(operand_, kFalse);
  const FrameLink link = Stack::get_link(stack_.frame);
  if (link.return_address != stack_.interpreter_return_address) {
    return convert_exit(native_tier_->enter(*this, link.return_address, result));
  }
  if (link.call != nullptr) {
    stack_.frame -= link.call->get_b();
    stack_.pc = link.call;
    return complete_instruction(result);
  }
  try {
    if (stack_.restore_caller()) {
      // Returns consume no fuel, so a long chain of them polls here.
      complete_instruction(result);
      return (heap_.registers.fuel -= 8) < 0 ? Step::kPoll : Step::kResume;
    }
    make_request(Request::kFinish, result);
  } catch (const SchemeError& error) {
    const UnlimitedAllocation unlimited(heap_);
    make_request(Request::kFail, make_condition(heap_, error));
  }
  stack_.clear();
  return Step::kSignal;
}

Machine::Step Machine::complete_instruction(Value result) {
  if (result == kSignal) return Step::kSignal;
  if (is_interrupted_.load(std::memory_order_relaxed)) request_poll();
  const Instruction instruction = *stack_.pc;
  if (!can_fall_through(instruction.get_opcode())) {
    operand_ = result;
    return Step::kReturn;
  }
  if (get_opcode_info(instruction.get_opcode()).operands[0] == Operand::kWrite) {
    stack_.frame[instruction.get_a()] = result;
  }
  ++stack_.pc;
  return Step::kResume;
}

Machine::Step Machine::handle_request() {
  switch (request_) {
    case Request::kRaise:
      inject_raise(std::exchange(operand_, kFalse));
      break;
    case Request::kRaiseError:
      raise_error();
      break;
    case Request::kCopySegment:
      heap_.make_segment_writable(*written_segment_, *this);
      break;
    case Request::kDifferentiateVector: {
      const UnlimitedAllocation unlimited(heap_);
      stack_.spill_callers(heap_);  // As in end_gradient.
      differentiate_vector(heap_, F64VectorRef(std::exchange(operand_, kFalse)));
      return Step::kInterpret;
    }
    case Request::kEndGradient:
      return complete_instruction(end_gradient(operand_));
    case Request::kCollectAndReturn:
      collect(collection_kind_);
      request_poll();
      return complete_instruction(std::exchange(operand_, kFalse));
    default:
      collect(collection_kind_);
      request_poll();
      return Step::kInterpret;
  }
  return Step::kPoll;
}

void Machine::raise_error() {
  const UnlimitedAllocation unlimited(heap_);
  add_procedure_name(error_->message, get_current_builtin_name());
  attribute_to_library_call(error_->message);
  inject_raise(make_condition(heap_, *error_, capture_backtrace()));
  error_.reset();
}

}  // namespace alate
