#include "net/private_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <system_error>

#include "base/log.h"

namespace alate {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxFileSize = size_t{1} << 20;

[[noreturn]] void throw_file_error(const std::string& action, const fs::path& path) {
  throw std::system_error(errno, std::generic_category(), "cannot " + action + " " + path.string());
}

FileDescriptor create_private_file(const fs::path& path) {
  ::unlink(path.c_str());  // An existing file would keep its mode.
  return open_private_file(path, O_WRONLY | O_CREAT | O_EXCL);
}

void write_content(const FileDescriptor& file, const fs::path& path, ByteView content) {
  if (::write(file.get(), content.data(), content.size()) != std::ssize(content)) {
    throw_file_error("write", path);
  }
}

}  // namespace

FileDescriptor open_private_file(const fs::path& path, int flags) {
  FileDescriptor file(::open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file.is_open()) throw_file_error("open", path);
  return file;
}

void create_private_directory(const fs::path& path) {
  fs::create_directories(path.parent_path());
  if (::mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST) throw_file_error("create", path);
  constexpr fs::perms kSharedWrite = fs::perms::group_write | fs::perms::others_write;
  if ((fs::status(path).permissions() & kSharedWrite) != fs::perms::none) {
    log_warning("directory_not_private", {{"path", path.string()}, {"fix", "chmod 700"}});
  }
}

Bytes read_private_file(const fs::path& path) {
  const FileDescriptor file = open_private_file(path, O_RDONLY);
  Bytes content;
  char buffer[4096];
  while (const ssize_t size = ::read(file.get(), buffer, sizeof(buffer))) {
    if (size < 0) throw_file_error("read", path);
    content.append(buffer, size);
    if (content.size() > kMaxFileSize) throw std::runtime_error(path.string() + " exceeds 1 MiB");
  }
  return content;
}

void sync_path(const fs::path& path) {
  if (::fsync(open_private_file(path, O_RDONLY).get()) != 0) throw_file_error("sync", path);
}

void sync_directory_and_ancestors(fs::path directory) {
  for (; directory.has_relative_path() && ::access(directory.c_str(), R_OK | W_OK) == 0;
       directory = directory.parent_path())
    sync_path(directory);
}

void replace_file_durably(const fs::path& path, ByteView content) {
  const fs::path temporary_path = path.string() + ".new";
  write_private_file(temporary_path, content);
  sync_path(temporary_path);
  fs::rename(temporary_path, path);
  sync_path(path.parent_path());
}

void publish_private_file(const fs::path& path, ByteView content) {
  const fs::path temporary_path = path.string() + "." + std::to_string(::getpid());
  write_private_file(temporary_path, content);
  sync_path(temporary_path);
  // Unlike rename(), link() does not replace a file.
  if (::link(temporary_path.c_str(), path.c_str()) != 0 && errno != EEXIST) {
    throw_file_error("create", path);
  }
  fs::remove(temporary_path);
  sync_path(path.parent_path());
}

void write_private_file(const fs::path& path, ByteView content) {
  write_content(create_private_file(path), path, content);
}

void overwrite_private_file(const fs::path& path, ByteView content) {
  write_content(open_private_file(path, O_WRONLY | O_CREAT), path, content);
}

}  // namespace alate
