#include "helper/memory_file.h"

#include <sys/mman.h>

#include <boost/algorithm/string/replace.hpp>
#include <system_error>

namespace alate {

FileDescriptor create_memory_file(ByteView content) {
  FileDescriptor file(::memfd_create("alate-file", MFD_CLOEXEC));
  ssize_t size = 0;
  for (; file.is_open() && size >= 0 && !content.empty(); content.remove_prefix(std::max(size, 0L)))
    size = ::write(file.get(), content.data(), content.size());
  if (!file.is_open() || size < 0)
    throw std::system_error(errno, std::generic_category(), "cannot create a file in memory");
  return file;
}

std::string get_descriptor_path(const FileDescriptor& file) {
  return "/proc/self/fd/" + std::to_string(file.get());
}

std::string replace_descriptor_path(std::string message, const FileDescriptor& file,
                                    const std::string& name) {
  boost::replace_all(message, get_descriptor_path(file), name);
  return message;
}

}  // namespace alate
