#include "cli/host_environment.h"

#include <pwd.h>
#include <unistd.h>

#include <climits>

namespace alate {

namespace fs = std::filesystem;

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

std::string get_host_name() {
  char name[HOST_NAME_MAX + 1] = {};
  ::gethostname(name, HOST_NAME_MAX);
  return name[0] != '\0' ? name : "localhost";
}

std::string get_default_advertised_host(const std::string& listen_host) {
  return listen_host == "0.0.0.0" || listen_host == "::" ? get_host_name() : listen_host;
}

}  // namespace alate
