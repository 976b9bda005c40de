#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "base/ids.h"

namespace alate {

enum class FailureKind : uint8_t {
  kInvalidName,  ///< Unknown, dropped, bound to another value, or owned by another user.
  kHoldersLost,  ///< The name exists, and no node that holds its value is reachable.
  kNodeDownNotApplied,
  kNodeDownUnknown,  ///< An effect may have been applied.
  kCancelled,
  kMemoryLimit,
};

/// Why an operation on a task, dataset or job failed. `message` is for the user.
struct Failure {
  FailureKind kind = FailureKind::kInvalidName;
  std::string message;
  NodeId node = kNoNode;
};

/// Gets nothing on success.
using CompletionCallback = std::function<void(const std::optional<Failure>&)>;

}  // namespace alate
