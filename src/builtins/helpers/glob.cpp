#include "builtins/helpers/glob.h"

#include <glob.h>

#include <filesystem>

#include "data/errors.h"
#include "objects/port.h"
#include "value/call_limits.h"

namespace alate {
namespace {

/// `pattern` has no `**`. A directory's path ends with a slash if `pattern` does.
std::set<std::string> call_glob(const std::string& pattern) {
  glob_t matches{};
  const std::unique_ptr<glob_t, void (*)(glob_t*)> owner(&matches, ::globfree);
  // A directory that cannot be listed would otherwise be skipped.
  const auto is_fatal = [](const char*, int error) -> int {
    return error != ENOENT && error != ENOTDIR;
  };
  const int status = ::glob(pattern.c_str(), GLOB_NOSORT, is_fatal, &matches);
  if (status == GLOB_NOMATCH) return {};
  if (status != 0) throw_file_error("open", pattern, errno);
  return {matches.gl_pathv, matches.gl_pathv + matches.gl_pathc};
}

/// Returns the patterns for each depth of the directories below those that `prefix` matches.
std::vector<std::string> list_depth_patterns(const std::string& prefix) {
  std::vector<std::string> patterns{prefix};
  std::set<std::filesystem::path> visited_directories;
  for (std::string pattern = prefix + "*/";; pattern += "*/") {
    check_cancellation();
    const std::set<std::string> directories = call_glob(pattern);
    if (directories.empty()) return patterns;
    for (const std::string& directory : directories) {
      std::error_code error;
      if (!visited_directories.insert(std::filesystem::canonical(directory, error)).second)
        throw_error("** reaches the directory {} twice, through a symbolic link", directory);
    }
    patterns.push_back(pattern);
  }
}

}  // namespace

std::set<std::string> list_matching_paths(const std::string& pattern) {
  std::set<std::string> paths;
  if (const size_t index = pattern.find("**"); index == std::string::npos) {
    paths = call_glob(pattern);
  } else {
    const std::string prefix = pattern.substr(0, index);
    const std::string suffix = pattern.substr(index + 2);
    if (!(prefix.empty() || prefix.ends_with('/')) || !suffix.starts_with('/') ||
        suffix.find("**") != std::string::npos)
      throw_error("{}: ** may appear once, in place of a directory, as in data/**/*.parquet",
                  pattern);
    for (const std::string& directory : list_depth_patterns(prefix))
      paths.merge(call_glob(directory + suffix.substr(1)));
  }
  if (paths.empty()) throw_file_error("open", pattern, ENOENT);
  return paths;
}

}  // namespace alate
