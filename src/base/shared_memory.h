#pragma once

#include <string>

namespace alate {

/// Returns `size` bytes that all processes with the same `path` share, or null on failure. They are
/// zero at first, and are freed with their last user. The file only names them: a page of a mapped
/// file would block its user, or kill it with SIGBUS, if the disk failed.
void* attach_shared_memory(const std::string& path, size_t size);
void detach_shared_memory(void* memory);

}  // namespace alate
