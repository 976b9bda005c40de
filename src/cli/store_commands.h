#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "cli/cluster_directory.h"
#include "cluster/catalog/catalog_status.h"

namespace alate {

/// Tells the operator why the store in `state_directory` has no catalog yet, or is empty.
std::string describe_catalog_wait(const CatalogStatus& catalog,
                                  const std::filesystem::path& state_directory);

// The parts of `alate cluster` that concern a directory's stored data.

/// Adds the fields `catalog` and `storage` to `status`, and returns the same as text.
std::string describe_store(const ClusterDirectory& directory, nlohmann::ordered_json& status);

/// Prints which machines the restarted members wait for, if any.
void warn_of_awaited_members(const ClusterDirectory& directory);
/// Lets the restarted members vote without an answer from `machines`, and waits for a quorum.
void resume_catalog(const ClusterDirectory& directory, const std::vector<std::string>& machines);
void reset_store(const ClusterDirectory& directory);
void defragment_store(const ClusterDirectory& directory);
void recover_store(const ClusterDirectory& directory, bool follows_recovery);

}  // namespace alate
