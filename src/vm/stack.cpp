#include "vm/stack.h"

#include <sys/mman.h>

#include "bytecode/procedure_stub.h"
#include "value/error.h"

#include "vm/procedure_call.h"

namespace alate {
namespace {

constexpr size_t kExtendedWords = size_t{1} << 23;
/// The part of the buffer that stays resident.
constexpr size_t kRetainedSize = 2 * Stack::kCapacityWords * sizeof(Value);
constexpr size_t kReservedSize = kRetainedSize + kExtendedWords * sizeof(Value);
constexpr size_t kMaxRestoredWords = 1024;

void advise_extension(Value* bottom, int advice) {
  madvise(bottom - kLinkWords + kRetainedSize / sizeof(Value), kReservedSize - kRetainedSize,
          advice);
}

Value* reserve_stack() {
  Value* bottom = static_cast<Value*>(reserve_address_space(kReservedSize)) + kLinkWords;
  advise_extension(bottom, MADV_HUGEPAGE);
  return bottom;
}

/// Calls `visit(index)` on each register below `count` that is live before `instruction`.
template <typename Visitor>
void visit_live_registers(const Value* registers, const Instruction* instruction, size_t count,
                          Visitor&& visit) {
  const Code& code = Stack::get_code(registers);
  size_t first_index = 0;
  for (uint64_t bits : code.get_live_registers(instruction - code.instructions)) {
    for (; bits != 0; bits &= bits - 1) {
      const size_t index = first_index + std::countr_zero(bits);
      if (index >= count) return;
      visit(index);
    }
    first_index += 64;
  }
}

/// One more than the highest register that is live before instruction `index`.
size_t count_used_registers(const Code& code, size_t index) {
  const std::span<const uint64_t> words = code.get_live_registers(index);
  size_t word = words.size() - 1;
  while (words[word] == 0) --word;
  return word * 64 + std::bit_width(words[word]);
}

/// Writes the `size` words of the heap form of a frame.
[[gnu::always_inline]] inline void save_frame(const Value* registers,
                                              const Instruction* instruction, size_t size,
                                              Value* __restrict words) {
  const Code& code = Stack::get_code(registers);
  const size_t instruction_index = instruction - code.instructions;
  const uint64_t* live = code.get_live_registers(instruction_index).data();
  uint64_t live_bits = 0;
  for (size_t index = 0; index < size - kLinkWords; ++index, live_bits >>= 1) {
    if (index % 64 == 0) live_bits = *live++;
    words[index] = Value::from_bits(registers[index].get_bits() & -(live_bits & 1));
  }
  words[size - 2] = Value::from_fixnum(instruction_index);
  words[size - 1] = Value::from_fixnum(size);
}

// The first send of a cell redirects each reference to a closure in it to a stub, also those of the
// frames that are running that closure. They continue with the stub's target. A stub itself makes
// only a tail call, so it is never the closure of a caller.

/// `registers` belong to a frame on the stack that is at `instruction`.
void undo_redirection(Value* registers, const Instruction* instruction) {
  if (!StubRef::matches(registers[0])) [[likely]]
    return;
  const Code& code = Stack::get_code(registers);
  if (instruction < code.instructions ||
      instruction >= code.instructions + code.get_definition().instructions.size())
    registers[0] = skip_stub(registers[0]);
}

/// The heap form of the frame that ends just before `end`.
struct SavedFrame {
  explicit SavedFrame(const Value* end, bool is_caller = true)
      : size(end[-1].get_fixnum()),
        instruction_index(end[-2].get_fixnum()),
        registers(end - size),
        closure(is_caller ? skip_stub(registers[0]) : registers[0]) {}

  const Code& get_code() const { return ClosureRef(closure).get_code(); }
  const Instruction* get_instruction() const { return get_code().instructions + instruction_index; }

  size_t size;
  size_t instruction_index;
  const Value* registers;
  Value closure;
};

bool is_fixnum_in(Value value, size_t first, size_t end) {
  return value.is_fixnum() && static_cast<size_t>(value.get_fixnum()) >= first &&
         static_cast<size_t>(value.get_fixnum()) < end;
}

/// Whether a SavedFrame can be read from the first `end` of `slots`.
bool is_frame_end(std::span<const Value> slots, size_t end, bool is_caller = true) {
  if (end > slots.size() || end <= FramesRef::kFirstFrameSlot + kLinkWords ||
      !is_fixnum_in(slots[end - 1], kLinkWords + 1, end - FramesRef::kFirstFrameSlot + 1)) {
    return false;
  }
  const SavedFrame saved(slots.data() + end, is_caller);
  return saved.closure.is_closure() &&
         is_fixnum_in(slots[end - 2], 0, saved.get_code().get_definition().instructions.size());
}

bool is_caller_end(std::span<const Value> slots, size_t end) {
  if (!is_frame_end(slots, end)) return false;
  const SavedFrame saved(slots.data() + end);
  const Instruction call = *saved.get_instruction();
  return call.get_opcode() == Opcode::kCall && call.get_b() == saved.size;
}

[[noreturn]] void throw_malformed_frames() { throw SchemeError("the continuation is malformed"); }

}  // namespace

Stack::Stack(const NativeTier* native_tier)
    : frame(reserve_stack()),
      bottom(frame),
      limit(bottom + kCapacityWords),
      interpreter_return_address(native_tier ? native_tier->interpreter_return_address : nullptr),
      native_tier_(native_tier) {
  get_link(bottom) = {nullptr, interpreter_return_address};
}

Stack::~Stack() { munmap(bottom - kLinkWords, kReservedSize); }

const Instruction* Stack::get_call(Value* registers) const {
  const FrameLink& link = get_link(registers);
  return link.return_address == interpreter_return_address
             ? link.call
             : native_tier_->get_call_instruction(link.return_address);
}

[[gnu::always_inline]] inline void Stack::save_callers(Value* slots) const {
  slots[FramesRef::kParentSlot] = parent_;
  slots[FramesRef::kParentEndSlot] = Value::from_fixnum(parent_end_);
  for (Value* registers = frame; registers != bottom;) {
    const Instruction* call = get_call(registers);
    registers -= call->get_b();
    save_frame(registers, call, call->get_b(),
               slots + FramesRef::kFirstFrameSlot + (registers - bottom));
  }
}

uint64_t Stack::prepare_callers(uint64_t live_mask) {
  for (Value* registers = frame; registers != bottom;) {
    const Instruction* call = get_call(registers);
    get_link(registers) = {call, interpreter_return_address};
    const size_t size = call->get_b();
    registers -= size;
    const Code& code = get_code(registers);
    const uint64_t link_mask = uint64_t{3} << (size - kLinkWords);
    const uint64_t register_mask = code.get_live_registers(call - code.instructions)[0];
    live_mask = live_mask << size | link_mask | (register_mask & (link_mask - 1));
  }
  return live_mask;
}

bool Stack::try_extend(size_t memory_limit) {
  // The buffer is not charged to the process, and spilling it makes two more copies.
  if (limit == bottom + kExtendedWords || memory_limit < 4 * kExtendedWords * sizeof(Value))
    return false;
  limit = bottom + kExtendedWords;
  return true;
}

void Stack::shrink_buffer() {
  limit = bottom + kCapacityWords;
  advise_extension(bottom, MADV_DONTNEED);
}

void Stack::spill_if_persistently_deep(Heap& heap) {
  constexpr int kMaxDeepCollectionCount = 3;
  deep_collection_count_ = frame > bottom + kCapacityWords ? deep_collection_count_ + 1 : 0;
  if (deep_collection_count_ <= kMaxDeepCollectionCount) return;
  deep_collection_count_ = 0;
  spill_callers(heap);
}

void Stack::spill_callers(Heap& heap) {
  if (frame == bottom) return;
  const Header header(ObjectType::kFrames, FramesRef::kFirstFrameSlot + (frame - bottom));
  const Value frames = Heap::initialize_object(heap.allocate_unchecked(header.get_word_count()),
                                               Header(header.add_flags(Header::kVerifiedFlag)));
  save_callers(frames.get_address() + 1);
  parent_ = frames;
  parent_end_ = header.get_length();
  restored_word_count_ = 0;
  copy_registers(frame, get_code(frame).register_count, bottom);
  frame = bottom;
}

size_t Stack::estimate_spilled_size() const {
  constexpr int kMaxObjectCount = 8192;
  size_t word_count = 0;
  size_t end = parent_end_;
  Value frames = parent_;
  for (int index = 0; index < kMaxObjectCount && FramesRef::matches(frames); ++index) {
    if (FramesRef(frames).get_length() < FramesRef::kFirstFrameSlot) break;
    word_count += std::exchange(end, load_slot(frames, FramesRef::kParentEndSlot).get_fixnum());
    frames = load_slot(frames, FramesRef::kParentSlot);
  }
  return word_count * sizeof(Value);
}

[[gnu::flatten]] Value Stack::capture_callers(Heap& heap) {
  spill_callers(heap);
  if (FramesRef::matches(parent_) && FramesRef(parent_).get_length() == parent_end_) return parent_;
  const Value frames = Heap::initialize_object(heap.allocate_unchecked(4),
                                               {ObjectType::kFrames, FramesRef::kFirstFrameSlot});
  save_callers(frames.get_address() + 1);
  return frames;
}

void Stack::replace_callers(FramesRef frames) {
  clear();
  parent_ = frames;
  parent_end_ = frames.get_length();
}

void Stack::link_frames(std::span<const Value> words, bool ends_with_caller) {
  copy_registers(words.data(), words.size(), bottom);
  const SavedFrame innermost(words.data() + words.size(), ends_with_caller);
  frame = bottom + words.size() - innermost.size;
  frame[0] = innermost.closure;
  pc = innermost.get_instruction();
  for (size_t end = frame - bottom; end != 0;) {
    const SavedFrame caller(words.data() + end);
    get_link(bottom + end) = {caller.get_instruction(), interpreter_return_address};
    end -= caller.size;
    bottom[end] = caller.closure;
  }
}

inline void Stack::pop_exhausted_parent() {
  if (parent_end_ != FramesRef::kFirstFrameSlot) return;
  parent_end_ = load_slot(parent_, FramesRef::kParentEndSlot).get_fixnum();
  parent_ = load_slot(parent_, FramesRef::kParentSlot);
}

bool Stack::restore_caller() {
  if (parent_.is_false()) return false;
  // The common case, after a continuation has been captured or called, is one verified frame.
  constexpr size_t kMaxSinglyRestoredWords = 64;
  const auto is_parent_verified = [this] {
    return parent_.is_object() && get_header(parent_).has_flag(Header::kVerifiedFlag);
  };
  if (is_parent_verified()) pop_exhausted_parent();
  if (!is_parent_verified() || parent_end_ == FramesRef::kFirstFrameSlot ||
      restored_word_count_ > kMaxSinglyRestoredWords) {
    return restore_callers();
  }
  const SavedFrame saved(FramesRef(parent_).get_slots().data() + parent_end_);
  Value* const registers = frame = bottom;
  pc = saved.get_instruction();
  restored_word_count_ += saved.size;
  parent_end_ -= saved.size;
  pop_exhausted_parent();
  copy_registers(saved.registers, saved.size - kLinkWords, registers);
  registers[0] = saved.closure;
  return true;
}

[[gnu::noinline]] bool Stack::restore_callers() {
  while (!parent_.is_false()) {
    if (!FramesRef::matches(parent_)) throw_malformed_frames();
    const std::span<const Value> slots = FramesRef(parent_).get_slots();
    const size_t end = parent_end_;
    if (end > slots.size()) throw_malformed_frames();
    size_t begin = end;
    const bool is_verified = get_header(parent_).has_flag(Header::kVerifiedFlag);
    const size_t budget = std::min(restored_word_count_ / 2, kMaxRestoredWords);
    while (begin != FramesRef::kFirstFrameSlot && end - begin <= budget) {
      if (!is_verified && !is_caller_end(slots, begin)) throw_malformed_frames();
      begin -= slots[begin - 1].get_fixnum();
    }
    parent_end_ = begin;
    pop_exhausted_parent();
    if (begin != end) {
      restored_word_count_ += end - begin;
      link_frames(slots.subspan(begin, end - begin), /*ends_with_caller=*/true);
      return true;
    }
  }
  return false;
}

size_t Stack::get_saved_word_count() const {
  if (pc == nullptr) return FramesRef::kFirstFrameSlot;
  const Code& code = get_code(frame);
  return FramesRef::kFirstFrameSlot + (frame - bottom) +
         count_used_registers(code, pc - code.instructions) + kLinkWords;
}

void Stack::save_frames(std::span<Value> slots) const {
  save_callers(slots.data());
  if (pc == nullptr) return;
  const size_t offset = FramesRef::kFirstFrameSlot + (frame - bottom);
  save_frame(frame, pc, slots.size() - offset, &slots[offset]);
}

[[gnu::flatten]] void Stack::load_frames(std::span<const Value> slots) {
  clear();
  parent_ = slots[FramesRef::kParentSlot];
  parent_end_ = slots[FramesRef::kParentEndSlot].get_fixnum();
  if (slots.size() > FramesRef::kFirstFrameSlot)
    link_frames(slots.subspan(FramesRef::kFirstFrameSlot), /*ends_with_caller=*/false);
}

void Stack::validate_frames(std::span<const Value> slots) {
  size_t end = slots.size();
  if (end == FramesRef::kFirstFrameSlot) return;
  if (!is_frame_end(slots, end, /*is_caller=*/false)) throw_malformed_frames();
  const SavedFrame innermost(slots.data() + end, /*is_caller=*/false);
  if (innermost.size !=
      count_used_registers(innermost.get_code(), innermost.instruction_index) + kLinkWords) {
    throw_malformed_frames();
  }
  end -= innermost.size;
  if (end > FramesRef::kFirstFrameSlot + kCapacityWords) throw_malformed_frames();
  for (; end != FramesRef::kFirstFrameSlot; end -= slots[end - 1].get_fixnum()) {
    if (!is_caller_end(slots, end)) throw_malformed_frames();
  }
}

void Stack::scan_roots(Collector& collector) {
  collector.visit(parent_);
  Value* registers = frame;
  size_t count = kMaxRegisterCount;
  for (const Instruction* instruction = pc; instruction != nullptr;
       registers -= count + kLinkWords) {
    collector.visit(registers[0]);  // First: the closure may already be overwritten by a move.
    undo_redirection(registers, instruction);
    visit_live_registers(registers, instruction, count, [&](size_t index) {
      if (index != 0) collector.visit(registers[index]);
    });
    if (registers == bottom) break;
    instruction = get_call(registers);
    count = instruction->get_b() - kLinkWords;
  }
}

void Stack::visit_frames(const std::function<bool(const Code&, size_t)>& visit) const {
  Value* registers = frame;
  for (const Instruction* instruction = pc; instruction != nullptr;
       registers -= instruction->get_b()) {
    const Code& code = get_code(registers);
    if (!visit(code, instruction - code.instructions)) return;
    if (registers == bottom) break;
    instruction = get_call(registers);
  }
  size_t end = parent_end_;
  for (Value frames = parent_; FramesRef::matches(frames);) {
    const std::span<const Value> slots = FramesRef(frames).get_slots();
    if (slots.size() < FramesRef::kFirstFrameSlot) return;
    while (is_frame_end(slots, end)) {
      const SavedFrame saved(slots.data() + end);
      if (!visit(saved.get_code(), saved.instruction_index)) return;
      end -= saved.size;
    }
    frames = slots[FramesRef::kParentSlot];
    end = slots[FramesRef::kParentEndSlot].get_fixnum();
  }
}

}  // namespace alate
