#include "cli/private_files.h"

#include <fcntl.h>
#include <pwd.h>
#include <sys/stat.h>

#include <system_error>

#include "base/check.h"
#include "base/content_hash.h"
#include "base/log.h"

namespace alate {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMinSecretSize = 16;
constexpr size_t kMaxFileSize = size_t{1} << 20;

[[noreturn]] void throw_file_error(const std::string& action, const fs::path& path) {
  throw std::system_error(errno, std::generic_category(), "cannot " + action + " " + path.string());
}

void generate_secret_file(const fs::path& path) {
  create_private_directory(path.parent_path());
  ContentHash random_bytes;
  ALATE_CHECK(::getentropy(random_bytes.data(), random_bytes.size()) == 0);
  const fs::path temporary_path = path.string() + "." + std::to_string(::getpid());
  write_private_file(temporary_path, format_hex(random_bytes) + "\n");
  // link() does not replace a file, so concurrent first uses agree on one secret.
  if (::link(temporary_path.c_str(), path.c_str()) != 0 && errno != EEXIST) {
    throw_file_error("create", path);
  }
  fs::remove(temporary_path);
}

fs::path locate_secret_file(const std::string& path) {
  if (!path.empty()) return path;
  const char* const variable = std::getenv("ALATE_SECRET_FILE");
  if (variable != nullptr && *variable != '\0') return variable;
  fs::path default_path = get_user_directory("XDG_CONFIG_HOME", ".config") / "secret";
  if (!fs::exists(default_path)) generate_secret_file(default_path);
  return default_path;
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
  if ((fs::status(path).permissions() & fs::perms::others_write) != fs::perms::none) {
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

void write_private_file(const fs::path& path, ByteView content) {
  ::unlink(path.c_str());  // An existing file would keep its mode.
  const FileDescriptor file = open_private_file(path, O_WRONLY | O_CREAT | O_EXCL);
  if (::write(file.get(), content.data(), content.size()) != std::ssize(content)) {
    throw_file_error("write", path);
  }
}

fs::path get_user_directory(const char* variable, const char* default_parent) {
  const char* const parent = std::getenv(variable);
  if (parent != nullptr && *parent == '/') return fs::path(parent) / "alate";
  const char* home = std::getenv("HOME");
  if (home == nullptr) {
    const passwd* const account = ::getpwuid(::getuid());
    if (account == nullptr) throw std::runtime_error("the variable HOME is not set");
    home = account->pw_dir;
  }
  return fs::path(home) / default_parent / "alate";
}

std::string get_login_name() {
  const passwd* const account = ::getpwuid(::getuid());
  return account != nullptr ? account->pw_name : std::to_string(::getuid());
}

Bytes load_cluster_secret(const std::string& path) {
  const fs::path secret_path = locate_secret_file(path);
  Bytes secret;
  try {
    secret = read_private_file(secret_path);
  } catch (const std::exception& error) {
    throw std::runtime_error(std::string("cluster secret: ") + error.what());
  }
  if (secret.ends_with('\n')) secret.pop_back();
  if (secret.size() < kMinSecretSize) {
    throw std::runtime_error("the cluster secret in " + secret_path.string() + " has " +
                             std::to_string(secret.size()) + " bytes; it needs at least " +
                             std::to_string(kMinSecretSize));
  }
  if ((fs::status(secret_path).permissions() & fs::perms::others_all) != fs::perms::none) {
    log_warning("secret_file_not_private", {{"path", secret_path.string()}, {"fix", "chmod 600"}});
  }
  return secret;
}

}  // namespace alate
