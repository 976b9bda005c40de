#pragma once

#include <atomic>
#include <vector>

#include "vm/call_context.h"
#include "vm/fiber.h"
#include "vm/stack.h"

namespace alate {

enum class RunStatus : uint8_t {
  kFinished,   ///< The first procedure returned Machine::get_result().
  kFailed,     ///< No handler caught Machine::get_result().
  kSuspended,  ///< A built-in procedure called CallContext::suspend.
  kYielded,    ///< The process is still runnable.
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

  void attach(Fiber& fiber);
  /// Saves the state in the fiber, and empties the nursery.
  void detach();
  /// Frees the fiber's heap and frames, and detaches.
  void discard();

  /// Makes the next run call `procedure` with the list `arguments`, in place of any frames that the
  /// fiber has. The heap and the dynamic registers are kept.
  void start(Value procedure, Value arguments = kNull);
  RunStatus run();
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

  /// Returns the frames and dynamic registers as one Value, for migration.
  Value export_state();
  /// Continues from a copy of export_state() in this heap. Throws SchemeError if it is malformed.
  void import_state(Value state);

  Value capture_backtrace() override;

  /// Makes the Machine poll soon after the current built-in call. A watchdog uses it against calls
  /// that take longer than their fuel. Thread-safe.
  void interrupt() { is_interrupted_.store(true, std::memory_order_relaxed); }

  // For the native tier.
  Stack& get_stack() { return stack_; }
  /// The work of a safepoint: collects if due, and refills the fuel. Returns whether to yield.
  bool poll();
  const std::atomic<bool>& get_interrupt_flag() const { return is_interrupted_; }

 private:
  /// Roughly 10 to 50 microseconds.
  static constexpr int64_t kFuelPerPoll = 4096;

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

  // machine.cpp
  void scan_roots(Collector& collector) override;
  /// Writes the fiber's words, and returns whether one of them may point into the nursery.
  bool save_state();
  bool try_save_small_state();
  /// May discard the fiber's words, so call it only before they are saved.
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
};

}  // namespace alate
