#pragma once

#include <filesystem>
#include <string>

#include "base/bytes.h"

namespace alate {

/// Returns `path`; if that is empty, $ALATE_SECRET_FILE; and otherwise the per-user file, which is
/// generated on first use.
std::filesystem::path locate_secret_file(const std::string& path);

enum class SecretUser : uint8_t { kServer, kClient };

/// Reads the cluster secret from locate_secret_file(`path`). Throws a std::exception that names the
/// file if it is unreadable or too short, or for a server if other users can access it.
Bytes load_cluster_secret(const std::string& path, SecretUser user = SecretUser::kServer);

}  // namespace alate
