#pragma once

#include <string>

#include "base/bytes.h"
#include "net/file_descriptor.h"

namespace alate {

// For libraries that take only paths.

/// Returns a file in memory that has `content`. Throws std::system_error.
FileDescriptor create_memory_file(ByteView content = {});
std::string get_descriptor_path(const FileDescriptor& file);
/// Returns `message` with `name` in place of the path of `file`.
std::string replace_descriptor_path(std::string message, const FileDescriptor& file,
                                    const std::string& name);

}  // namespace alate
