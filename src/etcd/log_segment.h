#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

#include "cluster/catalog/restart_barrier.h"

namespace alate {

// Reads and extends the log of a stopped etcd. `segments` are its files, oldest first.

/// Also stores the last few megabytes of entries in `tail`. Throws if the log is missing, corrupt
/// or unreadable.
LogState read_log_state(const std::vector<std::filesystem::path>& segments, LogTail& tail);

/// Durably appends what the log lacks of `repair`. Throws like read_log_state(), and if a write
/// fails.
void repair_log(const std::vector<std::filesystem::path>& segments, const LogRepair& repair);

/// Marks every entry of etcd's log as committed, by appending to the last of `segments`.
/// Returns the new commit index, or nothing if the log is corrupt or has no segment. No member may
/// use the log afterwards. Throws if a file cannot be read or written.
std::optional<uint64_t> commit_log_tail(const std::vector<std::filesystem::path>& segments);

}  // namespace alate
