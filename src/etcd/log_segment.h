#pragma once

#include <cstdint>
#include <filesystem>

namespace alate {

/// Marks every entry of etcd's log as committed, by appending to its last segment, `path`. Returns
/// the new commit index. No member may use the log afterwards. Throws if the segment is corrupt.
uint64_t commit_log_tail(const std::filesystem::path& path);

}  // namespace alate
