#pragma once

#include <span>

#include "base/bytes.h"
#include "data/hash_table.h"

// The encoding of values between the Python package and its client. python/alate/_format.py is the
// other half. A count is 8 bytes, little-endian, and a text is a count and that many UTF-8 bytes.

namespace alate {

/// The first byte of a value.
enum class PythonTag : uint8_t {
  kFalse = 'F',
  kTrue = 'T',
  kUnspecified = 'N',  ///< Only to Python, like kValues.
  kValues = 'M',       ///< A sequence.
  kInteger = 'i',      ///< 8 bytes.
  kFloat = 'f',        ///< 8 bytes.
  kRational = 'r',     ///< A text in radix 16.
  kString = 's',       ///< A text.
  kSymbol = 'y',       ///< A text.
  kList = 'l',         ///< A sequence.
  kHashTable = 'd',    ///< A sequence of keys, and one of values.
  /// An index in ALATE_NUMERIC_VECTOR_TYPES, a count of dimensions, each one, and the elements.
  kArray = 'a',
  kTable = 't',   ///< A count of columns, and for each its name as a text and a sequence.
  kHandle = 'h',  ///< Its number. To Python, then the written value as a text.
};

/// A sequence is a count of elements, one of these, and what that describes. kIntegers, kFloats and
/// kStrings end with a count of missing elements and their indexes.
enum class SequenceLayout : uint8_t {
  kValues = 'v',
  kIntegers = 'i',
  kFloats = 'f',
  kStrings = 's',  ///< One text, with a null byte between the elements.
  /// Only for a column: a sequence of strings, and for each element its 4-byte index there, or -1.
  kDictionary = 'd',
};

inline constexpr size_t kMaxPythonDepth = 200;

struct PythonContext {
  Heap& heap;
  Value table_type;      ///< The record type of tables, whose fields are the names and the columns.
  HashTableRef handles;  ///< By number.
};

/// Reads a sequence, and returns it as a list. Throws a SchemeError for malformed input.
Value read_python_values(const PythonContext& context, ByteView input);

/// Returns the number of bytes written. A value that has no Python type, a container within itself
/// and what lies below kMaxPythonDepth become handles, numbered from `next_handle`. Throws a limit
/// error if `output` is too small, and then adds no handle.
size_t write_python_value(const PythonContext& context, Value value, std::span<char> output,
                          uint64_t& next_handle);

}  // namespace alate
