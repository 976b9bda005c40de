#pragma once

#include "value/value.h"

namespace alate {

/// What can be done to a node-bound object. The numbers are part of the wire format.
enum class OperationKind : uint8_t {
  // Cells. The operands are read-only.
  kRead,
  kWrite,             ///< (content)
  kSwap,              ///< (content); returns the old content.
  kAdd,               ///< (number, whether a non-number gives #f); returns the new content.
  kCombine,           ///< (Combination::encode(), the other operand or MultipleValues of them)
  kCompareAndSwap,    ///< (expected, content)
  kWriteIfUnchanged,  ///< (content, expected version); returns whether it wrote.
  kWriteIfUnchangedOrEqual,  ///< The same, but it also writes if the cell holds an equal content.
  kUpdate,                   ///< (start of the process that runs `box-update!`); see UpdateRunner.

  // Ports.
  kIsOpen,
  kClose,
  kWriteBytes,  ///< (bytevector)
  kWriteOnce,   ///< (bytevector); see ConsoleBatch.
  kFlush,
  kGetOutput,
  kIsReady,
  kPeekElement,  ///< An element is a character or a byte.
  kReadElement,
  kReadElements,  ///< (count)
  kReadLine,
  kReadDatum,

  // Weak tables. The operands are read-only.
  kLookUp,  ///< (key); returns a list of the value, or the empty list.
  kCount,
  kInsert,  ///< (key, value)
  kRemove,  ///< (key)
  kAddToken,

  kAccept,  ///< (whether the ports are binary), for a listener; returns two values.
};

/// One atomic step on a node-bound object, at its home.
struct Operation {
  OperationKind kind;
  Value first = kFalse;
  Value second = kFalse;

  /// Whether it can change the object.
  bool has_effect() const {
    using enum OperationKind;
    return kind != kRead && kind != kIsOpen && kind != kFlush && kind != kGetOutput &&
           kind != kIsReady && kind != kPeekElement && kind != kLookUp && kind != kCount;
  }
};

}  // namespace alate
