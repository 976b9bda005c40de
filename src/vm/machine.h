#pragma once

#include <atomic>
#include <cstring>
#include <vector>

#include "vm/call_context.h"
#include "vm/fiber.h"
#include "vm/stack.h"

namespace alate {

enum class RunStatus : uint8_t {
  kFinished,           ///< The first procedure returned Machine::get_result().
  kFailed,             ///< No handler caught Machine::get_result().
  kSuspended,          ///< A built-in procedure called CallContext::suspend.
  kYielded,            ///< The process is still runnable.
  kNeedsConfirmation,  ///< Only while CallContext::is_speculating.
};

/// Runs one Fiber at a time. Each worker owns one; not thread-safe. An activation is:
///
///   attach(fiber); [start(thunk);] run(); then detach(), or discard() if the process has ended.
///
/// While a fiber is attached, the owner may also allocate in get_heap() and call run again.
class Machine final : public CallContext, private RootScanner {
 public:
  explicit Machine(MachineHost& host);

  /// Applies to Machines that are created afterwards. `native_tier` must outlive them.
  static void set_native_tier(NativeTier* native_tier);
  /// If set, it is called at each poll of any Machine, with the frames in the stack.
  static inline std::atomic<void (*)(Machine&)> poll_listener = nullptr;

  void attach(Fiber& fiber) {
    fiber_ = &fiber;
    heap_.attach(fiber.heap_);
    heap_.registers.fuel = kFuelPerPoll;
    operand_ = kFalse;
    if (fiber.is_packed_) {
      std::memcpy(dynamic_, fiber.words_, sizeof(dynamic_));
      stack_.unpack_frames(fiber.words_ + kDynamicRegisterCount);
    } else {
      load_state();
    }
    heap_.resume_segment_use(*this);
  }
  /// Saves the state in the fiber, and empties the nursery. `has_young_root` may be false only if
  /// no root of the host points into the nursery.
  void detach(bool has_young_root = true) {
    if (++fiber_->detach_count_ == 0) [[unlikely]]
      tune_busy_fiber();
    operand_ = kFalse;
    // A process that has handled a message usually keeps nothing of it, and needs no collection.
    if (has_young_root || !(try_repack_state() || try_pack_state()) ||
        !heap_.try_detach_without_survivors()) [[unlikely]] {
      collect_and_detach();
    }
    stack_.release_extension();
    fiber_ = nullptr;
  }
  bool is_attached() const { return fiber_ != nullptr; }
  /// Frees the fiber's heap and frames, and detaches.
  void discard();
  /// As discard, but the empty fiber stays attached.
  void clear_fiber();

  /// Makes the next run call `procedure` with the list `arguments`, in place of any frames that the
  /// fiber has. The heap and the dynamic registers are kept.
  void start(Value procedure, Value arguments = kNull);
  RunStatus run() {
    const void* entry = find_native_entry();
    if (entry == nullptr || native_tier_ == nullptr) return run_steps({NativeTier::Exit::kResume});
    const NativeTier::Result result = native_tier_->enter(*this, entry, kFalse);
    if (result.exit == NativeTier::Exit::kSignal && request_ == Request::kSuspend) [[likely]]
      return RunStatus::kSuspended;
    return run_steps(result);
  }
  /// Valid from kFinished or kFailed until the next start, detach or discard.
  Value get_result() const { return operand_; }

  /// Makes the next run raise `object` in place of the instruction where the fiber stopped.
  void inject_raise(Value object);

  /// Since the last attach or poll.
  int64_t get_used_fuel() const { return kFuelPerPoll - heap_.registers.fuel; }

  /// Only between runs.
  void collect(CollectionKind kind) { heap_.collect(kind, *this); }
  void make_segment_writable(const Segment& segment) {
    heap_.make_segment_writable(segment, *this);
  }

  /// Only between runs. Calls Heap::remove_tape, and returns the new form of the root `value`.
  Value end_gradient(Value value);

  /// Returns the frames and dynamic registers as one Value, for migration.
  Value export_state();
  /// Continues from a copy of export_state() in this heap. Throws SchemeError if it is malformed.
  void import_state(Value state);

  /// See Stack::visit_frames.
  void visit_frames(const auto& visit) { stack_.visit_frames(visit); }
  Value capture_backtrace() override;
  bool attribute_to_library_call(std::string& message) const override;
  void drop_argument(size_t index) override;

  /// Makes the Machine poll soon after the current built-in call. A watchdog uses it against calls
  /// that take longer than their fuel. Thread-safe.
  void interrupt() { is_interrupted_.store(true, std::memory_order_relaxed); }

  // For the native tier.
  Stack& get_stack() { return stack_; }
  LoopCountdown& get_loop_countdown() { return loop_countdown_; }
  /// The work of a safepoint: collects if due, and refills the fuel. Returns whether to yield.
  bool poll();
  const std::atomic<bool>& get_interrupt_flag() const { return is_interrupted_; }

 private:
  /// Roughly 10 to 50 microseconds.
  static constexpr int64_t kFuelPerPoll = 4096;
  /// A larger buffer is not reused for a packed state, so that an idle process stays small.
  static constexpr size_t kMaxPackedCapacity = 72;

  friend struct MachineLayout;

  /// What to do next with the current frame.
  enum class Step : uint8_t {
    kResume,     ///< Continue at pc, in native code if there is any.
    kInterpret,  ///< Continue at pc in the interpreter.
    kPoll,
    kSlowPath,  ///< Execute the instruction at pc by its general definition.
    kSignal,    ///< Carry out request_.
    kReturn,    ///< Return operand_.
  };

  /// Counts a call or a loop iteration of `code`, and returns whether it is due for native code.
  bool count_entry(const Code& code) const {
    if (native_tier_ == nullptr) return false;
    const uint32_t count = code.entry_count.load(std::memory_order_relaxed);
    if (count < native_threshold_) code.entry_count.store(count + 1, std::memory_order_relaxed);
    return count >= native_threshold_;
  }

  bool try_repack_state() {
    Value* const words = fiber_->words_;
    return fiber_->is_packed_ && std::memcmp(words, dynamic_, sizeof(dynamic_)) == 0 &&
           stack_.try_repack_frame(words + kDynamicRegisterCount, heap_);
  }

  const void* find_native_entry() const {
    const Code& code = Stack::get_code(stack_.frame);
    const std::atomic<const void*>* entries = code.native_entries.load(std::memory_order_acquire);
    return entries == nullptr
               ? nullptr
               : entries[stack_.pc - code.instructions].load(std::memory_order_acquire);
  }

  // machine.cpp
  void scan_roots(Collector& collector) override;
  RunStatus run_steps(NativeTier::Result result);
  void load_state();
  /// Fails if the fiber's buffer has the wrong size, or a word may point into the nursery.
  bool try_pack_state();
  void collect_and_detach();
  /// Gives the fiber room for its dynamic registers and `frame_word_count` more words.
  void reserve_state(size_t frame_word_count, size_t max_capacity);
  /// For every 256th detach. May discard the fiber's words, so call it only before they are saved.
  void tune_busy_fiber();
  Step resume_frame();
  Step convert_exit(NativeTier::Result result);
  Step return_from_frame();
  Step complete_instruction(Value result);
  Step handle_request();
  void raise_error();
  void enforce_recursion_limit();

  // interpreter.cpp
  Step interpret();

  // slow_paths.cpp
  Step execute_slow_path();
  Value execute_primitive(Instruction instruction);
  Value load_global(Instruction instruction);
  Step call_procedure(Value callee, std::span<const Value> arguments);
  Step apply_procedure(Value callee, Value argument_list);
  std::string_view get_current_builtin_name() const;

  NativeTier* const native_tier_;
  const uint32_t native_threshold_;
  Stack stack_;
  Fiber* fiber_ = nullptr;
  std::atomic<bool> is_interrupted_ = false;
  std::vector<Value> spread_arguments_;
  LoopCountdown loop_countdown_;
};

}  // namespace alate
