#pragma once

#include <filesystem>
#include <string>

#include "base/bytes.h"
#include "net/file_descriptor.h"

namespace alate {

// Files that only their user can read. Failures throw a std::exception that names the path.

/// Opens `path` with the open() `flags`, close-on-exec. A new file gets mode 0600.
FileDescriptor open_private_file(const std::filesystem::path& path, int flags);

/// Creates `path` with mode 0700, and its parents, unless it exists.
void create_private_directory(const std::filesystem::path& path);

Bytes read_private_file(const std::filesystem::path& path);
void write_private_file(const std::filesystem::path& path, ByteView content);

/// Returns `$VARIABLE/alate`, or `~/DEFAULT_PARENT/alate` if the variable is not set.
std::filesystem::path get_user_directory(const char* variable, const char* default_parent);

std::string get_login_name();

/// Reads the cluster secret from `path`; if that is empty, from $ALATE_SECRET_FILE; and otherwise
/// from the per-user file, which is generated on first use.
Bytes load_cluster_secret(const std::string& path);

}  // namespace alate
