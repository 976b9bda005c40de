#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "cli/cluster_directory.h"

namespace alate {

// The parts of `alate cluster` that concern a directory's stored data.

/// Adds the fields `catalog` and `storage` to `status`, and returns the same as text.
std::string describe_store(const ClusterDirectory& directory, nlohmann::ordered_json& status);

void reset_store(const ClusterDirectory& directory);
void recover_store(const ClusterDirectory& directory, bool follows_recovery);

}  // namespace alate
