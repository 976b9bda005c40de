#pragma once

#include <array>
#include <string>
#include <string_view>

#include "cluster/storage/files/file_record.h"

namespace alate {

// The keys of a job, which JobStore writes and FileIndex adopts.

enum class JobFile : uint8_t { kThunk, kResult, kLog, kOutcome };

/// By JobFile.
inline constexpr std::array<std::string_view, 4> kJobFilePrefixes{"job/thunk/", "job/result/",
                                                                  "job/log/", "job/outcome/"};
inline constexpr char kRunningJobKeyPrefix[] = "job/";

inline std::string get_job_file_key(JobFile file, const std::string& name) {
  return std::string(kJobFilePrefixes[static_cast<size_t>(file)]) + name;
}
inline std::string get_running_job_key(const std::string& name) {
  return kRunningJobKeyPrefix + name;
}
inline std::string get_dropped_job_key(const std::string& name) {
  return kTombstoneKeyPrefix + get_running_job_key(name);
}

}  // namespace alate
