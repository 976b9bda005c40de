#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "etcd/store_directory.h"

namespace alate {

/// Runs etcd on `etcd_path`, whose only member is `self`, and durably removes each record whose
/// checksum does not match. Returns their keys. The store's supervisor must be stopped. Failures
/// throw.
std::vector<std::string> remove_corrupt_records(const StoreDirectory& directory,
                                                const CatalogMember& self,
                                                const std::filesystem::path& etcd_path);

}  // namespace alate
