#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace alate {

struct ControlGroup {
  std::filesystem::path directory;  ///< May not exist.
  bool is_version_2 = false;
};

/// This OS process's control groups for `controller`, such as "memory", and their ancestors, whose
/// limits all apply. `root` is the directory that contains `proc` and `sys`.
std::vector<ControlGroup> list_control_groups(const std::string& controller,
                                              const std::filesystem::path& root);

}  // namespace alate
