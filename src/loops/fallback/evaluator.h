#pragma once

#include <boost/container/small_vector.hpp>

#include "bytecode/code.h"
#include "loops/fallback/builtin_access.h"
#include "loops/fallback/write_set.h"
#include "vm/call_context.h"

namespace alate::loops {

/// Runs one call speculatively, in an interpreter that cannot collect, suspend or raise.
///
/// The call may allocate, and may change the objects that it *owns*: those in the nursery from
/// `owned_begin` on. It fails, with the result kSignal, before anything else that the program could
/// observe: another store, a built-in procedure with BuiltinAccess::kUnknown, a shared cell, an
/// error, or a jump out of the call. It also fails before it reads a member of `writes`, and at the
/// limits of its fuel, stack and nursery. A failure leaves only the owned objects changed.
class Evaluator {
 public:
  /// How far the nursery may be past its soft limit, in words.
  static constexpr ptrdiff_t kMaxExcessWordCount = 3 << 17;

  /// Each instruction takes one unit of the heap's fuel, down to `min_fuel`.
  Evaluator(CallContext& call, const Value* owned_begin, const WriteSet& writes, int64_t min_fuel)
      : call_(call),
        heap_(call.get_heap()),
        owned_begin_(owned_begin),
        first_new_word_(heap_.registers.top),
        writes_(writes),
        min_fuel_(min_fuel) {}

  /// `operands` are the procedure and its arguments.
  Value call_procedure(std::span<const Value> operands, Value parameters);
  Value call_builtin(const Builtin& builtin, BuiltinAccess access,
                     std::span<const Value> arguments);

  /// Whether `value` has an identity, and the call has allocated it.
  bool is_new_object(Value value) const;
  /// Whether the call has changed an object that it has not allocated.
  bool has_changed_older_object() const { return has_changed_older_object_; }

 private:
  /// The object that stands for the callers of `frame`, while that has not returned.
  struct Capture {
    Value frames;
    Value* frame;
  };

  bool is_in_nursery_from(Value value, const Value* begin) const {
    return value.is_pointer() && value.get_address() >= begin &&
           value.get_address() < heap_.registers.top;
  }
  bool is_readable(Value object, ObjectType type) const {
    return !writes_.contains_object(object, type) || is_in_nursery_from(object, first_new_word_);
  }
  bool try_record_write(Value object);
  bool has_resources() const;
  bool are_readable(BuiltinAccess access, std::span<const Value> arguments) const;
  Value read_cell(Value cell) const;
  Value run_instruction(const Code& code, Instruction instruction, Value* frame);
  Value enter_procedure(Value* frame, size_t argument_count);
  Value run_frames(Value* bottom);

  CallContext& call_;
  Heap& heap_;
  const Value* const owned_begin_;
  const Value* const first_new_word_;
  const WriteSet& writes_;
  const int64_t min_fuel_;
  bool has_changed_older_object_ = false;
  bool has_captured_frames_ = false;
  const Value* stack_limit_ = nullptr;
  Value dynamic_[kDynamicRegisterCount];
  boost::container::small_vector<Capture, 2> captures_;  ///< From the oldest frame.
};

}  // namespace alate::loops
