#pragma once

#include <optional>

#include "bytecode/builtin.h"
#include "bytecode/instruction.h"
#include "heap/heap.h"
#include "value/error.h"

namespace alate {

/// What a Machine needs from the worker that owns it.
class MachineHost : public RootScanner {
 public:
  /// Called at a safepoint, after any collection that was due: every few microseconds of
  /// computation, and whenever the heap has grown by megabytes. Returning true ends Machine::run
  /// with RunStatus::kYielded.
  virtual bool should_yield() = 0;

  /// Called at the head of a compiled loop that reads shared cells, while the process is not
  /// speculating. It may start to, but leaves the frames and the heap's objects in place.
  virtual void prepare_cached_reads() {}

  /// Visits the Values in the running process's heap that the host holds, if any.
  void scan_roots(Collector& /*collector*/) override {}

 protected:
  ~MachineHost() = default;
};

/// The part of a Machine that built-in procedures use.
class CallContext {
 public:
  /// What a built-in procedure that returned kSignal asks for.
  enum class Request : uint8_t {
    kRaise,
    kRaiseError,
    kSuspend,
    kYield,
    kConfirm,
    kCollectAndRetry,
    kCollectAndReturn,
    kCopySegment,
    kDifferentiateVector,
    kEndGradient,
    kFinish,
    kFail,
  };

  Heap& get_heap() { return heap_; }
  /// src/process downcasts this to reach the running process.
  MachineHost& get_host() { return host_; }

  // A built-in procedure returns the result of one of the following at once.

  /// Raises any value, as `raise` does. To raise a new error object, throw SchemeError.
  [[nodiscard]] Value raise(Value object) { return make_request(Request::kRaise, object); }
  /// Ends Machine::run with kSuspended. The next run executes this call again.
  [[nodiscard]] Value suspend() { return make_request(Request::kSuspend); }
  /// Ends Machine::run with kYielded. The next run executes this call again.
  [[nodiscard]] Value yield_and_retry() { return make_request(Request::kYield); }
  /// Ends Machine::run with kNeedsConfirmation. The next run executes this call again.
  [[nodiscard]] Value confirm_and_retry() { return make_request(Request::kConfirm); }
  /// Collects, then executes this call again with no other process in between.
  [[nodiscard]] Value collect_and_retry(CollectionKind kind = CollectionKind::kMinor) {
    collection_kind_ = kind;
    return make_request(Request::kCollectAndRetry);
  }
  /// Collects, then completes this call with `result`.
  [[nodiscard]] Value collect_and_return(Value result,
                                         CollectionKind kind = CollectionKind::kMinor) {
    collection_kind_ = kind;
    return make_request(Request::kCollectAndReturn, result);
  }
  /// Gives the private f64vector `vector` the type ObjectType::kDifferentiatedVector, then executes
  /// this call again. Compiled code assumes that no type changes, so only the VM may do that.
  [[nodiscard]] Value differentiate_and_retry(Value vector) {
    return make_request(Request::kDifferentiateVector, vector);
  }
  /// Calls Machine::end_gradient, then completes this call with `result`.
  [[nodiscard]] Value end_gradient_and_return(Value result) {
    return make_request(Request::kEndGradient, result);
  }
  /// Ends Machine::run with kFinished or kFailed, without unwinding. `raise` in lib/ reaches fail
  /// when there is no handler.
  [[nodiscard]] Value finish(Value result) { return make_request(Request::kFinish, result); }
  [[nodiscard]] Value fail(Value raised) { return make_request(Request::kFail, raised); }

  /// Makes the next safepoint call MachineHost::should_yield.
  void request_poll() { heap_.registers.fuel = -1; }

  Value get_dynamic(DynamicRegister name) const { return dynamic_[static_cast<size_t>(name)]; }
  void set_dynamic(DynamicRegister name, Value content) {
    dynamic_[static_cast<size_t>(name)] = content;
  }

  /// State that belongs to the running process and migrates with it, found by an `eq?` key in time
  /// linear in the number of keys. The value of an unknown key is #f.
  Value get_process_local(Value key) const;
  void set_process_local(Value key, Value content);

  /// As get_process_local, but first stores the result of `create()` under an unknown `key`.
  Value ensure_process_local(Value key, auto&& create) {
    Value content = get_process_local(key);
    if (content.is_false()) set_process_local(key, content = create());
    return content;
  }

  /// A vector with three elements for each of the innermost frames that have a file: the
  /// procedure's name (a symbol or #f), the file (a symbol) and the line.
  virtual Value capture_backtrace() = 0;

  /// If the current operation is part of a procedure of lib/ that the program called, makes
  /// `message` start with the name of that procedure instead of another's, and returns true.
  virtual bool attribute_to_library_call(std::string& message) const = 0;

  /// Lets the argument at `index` be #f when this call is executed again, so that a suspended
  /// process need not keep it.
  virtual void drop_argument(size_t index) = 0;

  /// Invariant 3 of node/race_checks/cell_access_log.h.
  void record_cell_sharing();

  /// Returns kSignal for a built-in procedure with `traits` that the running process may not call
  /// now, and otherwise kUnspecified.
  [[gnu::cold]] Value check_restrictions(const BuiltinTraits& traits) noexcept;

  /// Turns the C++ exception that is being handled into a request, and returns kSignal.
  Value handle_current_exception() noexcept;

  /// Whether the running process may yet be rolled back, so that it must have no effect; see
  /// process/speculation/speculation.h.
  bool is_speculating = false;
  /// Whether the running process is a service's handler or sum, which may only compute.
  bool requires_purity = false;

 protected:
  explicit CallContext(MachineHost& host) : host_(host) {}
  ~CallContext() = default;

  Value make_request(Request request, Value operand = kFalse) {
    request_ = request;
    operand_ = operand;
    return kSignal;
  }

  Heap heap_;
  MachineHost& host_;
  Value dynamic_[kDynamicRegisterCount] = {};
  Request request_ = Request::kFinish;
  Value operand_ = kFalse;  ///< A root.
  CollectionKind collection_kind_ = CollectionKind::kMinor;
  const Segment* written_segment_ = nullptr;
  std::optional<SchemeError> error_;
};

}  // namespace alate
