#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>

namespace alate {

/// The tasks of one account (a client, a job, or a user's daemons) at one depth of nesting. Each
/// level has its own queues, so a task never waits behind those of its parent or of another
/// account.
struct TaskLevel {
  uint64_t account = 0;
  uint32_t depth = 0;

  friend auto operator<=>(const TaskLevel&, const TaskLevel&) = default;  // NOLINT(*-use-nullptr)
  friend size_t hash_value(const TaskLevel& level) { return level.account + level.depth; }
};

}  // namespace alate
