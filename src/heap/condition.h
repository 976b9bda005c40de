#pragma once

#include "heap/heap.h"
#include "value/error.h"

namespace alate {

/// An error object.
class ConditionRef : public SlotsRef<ObjectType::kCondition> {
 public:
  using SlotsRef::SlotsRef;
  enum Slot : uint8_t {
    kKind,       ///< An ErrorKind as a fixnum.
    kMessage,    ///< Normally a string.
    kIrritants,  ///< A list.
    kBacktrace,  ///< The result of CallContext::capture_backtrace, or #f.
    kNode,       ///< A symbol.
    kOutcome,    ///< `not-applied`, `unknown` or #f.
    kTaskIndex,  ///< A fixnum or #f.
    kSlotCount,
  };

  bool has_kind(ErrorKind kind) const {
    const auto actual = static_cast<ErrorKind>(load_slot(kKind).get_fixnum());
    return actual == kind || (actual == ErrorKind::kDatasetLost &&
                              (kind == ErrorKind::kDataset || kind == ErrorKind::kNodeDown));
  }
};

/// Makes an error object that was raised on this node.
ConditionRef make_condition(Heap& heap, ErrorKind kind, Value message, Value irritants,
                            Value backtrace);
ConditionRef make_condition(Heap& heap, const SchemeError& error, Value backtrace = kFalse);
/// If `raised` has the outcome `not-applied`, returns a copy with `unknown`; otherwise `raised`.
Value make_outcome_unknown(Heap& heap, Value raised);

}  // namespace alate
