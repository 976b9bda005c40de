#include "cli/host_environment.h"

#include <arpa/inet.h>
#include <pwd.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <climits>

#include "base/log.h"
#include "net/file_descriptor.h"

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

bool is_loopback_host(const std::string& host) {
  in_addr address{};
  if (::inet_pton(AF_INET, host.c_str(), &address) == 1)
    return ntohl(address.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  return host == "localhost" || host == "::1";
}

std::string get_default_advertised_host(const std::string& listen_host) {
  return listen_host == "0.0.0.0" || listen_host == "::" ? get_host_name() : listen_host;
}

// libsystemd has no static archive, and the executable may need only glibc.
void report_ready_to_systemd() {
  const char* const path = std::getenv("NOTIFY_SOCKET");
  if (path == nullptr) return;
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t path_size = std::string_view(path).copy(address.sun_path, sizeof(address.sun_path));
  if (*path == '@') address.sun_path[0] = '\0';  // The abstract namespace.
  constexpr std::string_view kMessage = "READY=1";
  const FileDescriptor socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (::sendto(socket.get(), kMessage.data(), kMessage.size(), 0,
               reinterpret_cast<const sockaddr*>(&address),
               offsetof(sockaddr_un, sun_path) + path_size) < 0) {
    log_warning("notify_failed", {{"reason", std::generic_category().message(errno)}});
  }
}

}  // namespace alate
