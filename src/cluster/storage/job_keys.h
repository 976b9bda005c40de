#pragma once

#include <array>
#include <string>
#include <string_view>

#include "cluster/storage/files/file_record.h"

namespace alate {

// The keys of a job, which JobStore writes and FileIndex adopts.

enum class JobFile : uint8_t { kThunk, kResult, kLog, kOutcome, kCheckpoint };

/// By JobFile.
inline constexpr std::array<std::string_view, 5> kJobFilePrefixes{
    "job/thunk/", "job/result/", "job/log/", "job/outcome/", "job/checkpoint/"};
inline constexpr char kRunningJobKeyPrefix[] = "job/";

inline std::string get_job_file_key(JobFile file, const std::string& name) {
  return std::string(kJobFilePrefixes[static_cast<size_t>(file)]) + name;
}
/// Each checkpoint has its own key, because a commit marker may be that of an earlier file.
inline std::string get_checkpoint_file_key(const std::string& name, uint64_t checkpoint_number) {
  return get_job_file_key(JobFile::kCheckpoint, name + "/" + std::to_string(checkpoint_number));
}
inline std::string get_running_job_key(const std::string& name) {
  return kRunningJobKeyPrefix + name;
}
inline std::string get_dropped_job_key(const std::string& name) {
  return kTombstoneKeyPrefix + get_running_job_key(name);
}

}  // namespace alate
