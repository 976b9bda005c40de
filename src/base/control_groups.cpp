#include "base/control_groups.h"

#include <fstream>

namespace alate {

std::vector<ControlGroup> list_control_groups(const std::string& controller,
                                              const std::filesystem::path& root) {
  std::vector<ControlGroup> groups;
  const std::string pattern = ',' + controller + ',';
  std::ifstream file(root / "proc/self/cgroup");
  for (std::string id, controllers, path; std::getline(file, id, ':') &&
                                          std::getline(file, controllers, ':') &&
                                          std::getline(file, path);) {
    const bool is_version_2 = controllers.empty();
    if (!is_version_2 && (',' + controllers + ',').find(pattern) == std::string::npos) continue;
    // In a container, the mount point is the group itself.
    std::filesystem::path directory = root / "sys/fs/cgroup" / (is_version_2 ? "" : controller);
    groups.push_back({directory, is_version_2});
    for (const auto& name : std::filesystem::path(path).relative_path()) {
      groups.push_back({directory /= name, is_version_2});
    }
  }
  return groups;
}

}  // namespace alate
