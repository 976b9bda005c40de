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
/// Writes `content` over the start of `path`, which is created if necessary and never truncated.
void overwrite_private_file(const std::filesystem::path& path, ByteView content);

/// Makes the content of the file or directory `path` survive a power loss.
void sync_path(const std::filesystem::path& path);
/// Syncs `directory`, and each ancestor that this user may have created or added an entry to.
void sync_directory_and_ancestors(std::filesystem::path directory);
/// Atomically replaces `path`, and returns once that survives a power loss.
void replace_file_durably(const std::filesystem::path& path, ByteView content);

/// Atomically creates `path` unless it exists, so concurrent callers all read the same content.
void publish_private_file(const std::filesystem::path& path, ByteView content);

}  // namespace alate
