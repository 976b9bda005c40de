#pragma once

#include <exception>
#include <string>
#include <utility>
#include <vector>

#include "value/value.h"

namespace alate {

/// Selects the predicate that recognizes an error object, such as `limit-error?`.
enum class ErrorKind : uint8_t {
  kGeneral,
  kFile,
  kRead,
  kNodeDown,
  kNoProcess,
  kTimeout,
  kReadOnly,
  kLimit,
  kDataset,
  kDatasetLost,  ///< Both a dataset error and a node-down error.
};

/// What is known about an operation that raised a node-down error.
enum class ErrorOutcome : uint8_t { kNone, kNotApplied, kUnknown };

/// Thrown by any code under a built-in procedure; the VM raises it as an error object. It holds
/// unrooted Values, so it must not outlive the call.
class SchemeError : public std::exception {
 public:
  SchemeError(ErrorKind kind, std::string message, std::vector<Value> irritants = {})
      : kind(kind), message(std::move(message)), irritants(std::move(irritants)) {}
  explicit SchemeError(std::string message, std::vector<Value> irritants = {})
      : SchemeError(ErrorKind::kGeneral, std::move(message), std::move(irritants)) {}

  const char* what() const noexcept override { return message.c_str(); }

  ErrorKind kind;
  /// The VM prefixes the name of the built-in procedure, unless that starts with `%`.
  std::string message;
  std::vector<Value> irritants;
  /// The name for `error-node`. Empty means this node.
  std::string node_name;
  ErrorOutcome outcome = ErrorOutcome::kNone;
};

/// Throws "expected a pair, but got" with `actual` as the irritant.
[[noreturn]] void throw_type_error(std::string_view expected_type_name, Value actual);

/// Throws "index 5 is outside [0, 3)".
[[noreturn]] void throw_index_error(int64_t index, size_t length);

[[noreturn]] void throw_node_down_error(std::string node_name, ErrorOutcome outcome);

}  // namespace alate
