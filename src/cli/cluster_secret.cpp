#include "cli/cluster_secret.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/check.h"
#include "base/content_hash.h"
#include "base/log.h"
#include "cli/host_environment.h"
#include "net/private_files.h"

namespace alate {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMinSecretSize = 16;

void generate_secret_file(const fs::path& path) {
  create_private_directory(path.parent_path());
  ContentHash random_bytes;
  ALATE_CHECK(::getentropy(random_bytes.data(), random_bytes.size()) == 0);
  publish_private_file(path, format_hex(random_bytes) + "\n");
}

/// Root may grant reading to a group, as systemd and Kubernetes do for a service.
bool is_secret_private(const fs::path& path) {
  struct stat status = {};
  if (::stat(path.c_str(), &status) != 0) return false;
  const mode_t granted_mode = status.st_uid == 0 ? S_IRGRP : 0;
  return (status.st_mode & (S_IRWXG | S_IRWXO) & ~granted_mode) == 0;
}

}  // namespace

fs::path locate_secret_file(const std::string& path) {
  if (!path.empty()) return path;
  const char* const variable = std::getenv("ALATE_SECRET_FILE");
  if (variable != nullptr && *variable != '\0') return variable;
  fs::path default_path = get_user_directory("XDG_CONFIG_HOME", ".config") / "secret";
  if (!fs::exists(default_path)) generate_secret_file(default_path);
  return default_path;
}

Bytes load_cluster_secret(const std::string& path, SecretUser user) {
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
  if (is_secret_private(secret_path)) return secret;
  if (user == SecretUser::kServer) {
    throw std::runtime_error(fmt::format(
        "other users can access the cluster secret; run: chmod 600 {}", secret_path.string()));
  }
  log_warning("secret_file_not_private", {{"path", secret_path.string()}, {"fix", "chmod 600"}});
  return secret;
}

}  // namespace alate
