#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

namespace alate {

/// Marks every entry of etcd's log as committed, by appending to the last of its sorted `segments`.
/// Returns the new commit index, or nothing if the log is corrupt or has no segment. No member may
/// use the log afterwards. Throws if a file cannot be read or written.
std::optional<uint64_t> commit_log_tail(const std::vector<std::filesystem::path>& segments);

}  // namespace alate
