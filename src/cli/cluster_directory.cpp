#include "cli/cluster_directory.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <atomic>
#include <fstream>
#include <nlohmann/json.hpp>

#include "cli/host_environment.h"
#include "net/private_files.h"
#include "net/socket.h"

namespace alate {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ServerOptions, join_addresses, thread_count,
                                                max_memory_bytes, load_file, http_address, machine,
                                                drain_timeout_seconds, is_ephemeral,
                                                is_single_machine)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ClusterConfiguration, router_id, node_count,
                                                name_prefix, base_port, listen_host,
                                                advertised_host, batch_microseconds,
                                                uses_sockets_for_frames, client_pid,
                                                working_directory, secret_file, server,
                                                executor_count, executor)

namespace {

namespace fs = std::filesystem;

constexpr const char* kConfigurationFileName = "cluster.json";

fs::path get_user_state_directory() { return get_user_directory("XDG_STATE_HOME", ".local/state"); }

/// All fields are zero unless another process holds a lock on `path`.
struct flock read_lock(const fs::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct flock lock = {.l_type = F_WRLCK};
  if (::fcntl(file.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return {};
  return lock;
}

}  // namespace

std::string ServerOptions::get_machine_label() const {
  return machine.empty() ? get_host_name() : machine;
}

std::string ClusterConfiguration::get_node_address(int index) const {
  return format_host_port(advertised_host, base_port + index);
}

bool ClusterConfiguration::is_loopback_only() const {
  return is_loopback_host(listen_host) && is_loopback_host(advertised_host);
}

int ClusterConfiguration::get_node_index(const std::string& name) const {
  for (int index = 0; index < node_count; ++index) {
    if (get_node_name(index) == name) return index;
  }
  throw std::runtime_error("no node is named " + name + "; the names are " + get_node_name(0) +
                           " to " + get_node_name(node_count - 1));
}

fs::path ClusterDirectory::get_default_node_path(const std::string& name, int port) {
  return get_user_state_directory() / ("nodes/" + name + "-" + std::to_string(port));
}

ClusterDirectory::ClusterDirectory(const fs::path& path)
    : path_(path.empty() ? get_user_state_directory() / "cluster"
                         : (fs::absolute(path) / "").parent_path()) {}

fs::path ClusterDirectory::get_log_path(const std::string& name) const {
  return path_ / (name + ".log");
}

bool ClusterDirectory::has_configuration() const {
  return fs::exists(path_ / kConfigurationFileName);
}

ClusterConfiguration ClusterDirectory::read_configuration() const {
  if (!has_configuration()) {
    throw std::runtime_error("no cluster was started in " + path_.string() +
                             "; run `alate cluster start`, or pass --dir");
  }
  return nlohmann::json::parse(read_private_file(path_ / kConfigurationFileName));
}

void ClusterDirectory::write_configuration(const ClusterConfiguration& configuration) const {
  // The start after a power loss reads it, unless the cluster is temporary.
  const auto write_file = configuration.client_pid == 0 ? replace_file_durably : write_private_file;
  write_file(path_ / kConfigurationFileName, nlohmann::json(configuration).dump(2) + "\n");
}

std::optional<FileDescriptor> ClusterDirectory::try_lock(const std::string& name) const {
  FileDescriptor file = open_private_file(get_lock_path(name), O_RDWR | O_CREAT);
  const struct flock lock = {.l_type = F_WRLCK};
  if (::fcntl(file.get(), F_SETLK, &lock) != 0) return std::nullopt;
  return file;
}

FileDescriptor ClusterDirectory::lock_store() const {
  create_private_directory(path_);
  std::optional<FileDescriptor> lock = try_lock(kStoreName);
  if (lock) return std::move(*lock);
  throw std::runtime_error(path_.string() + " is in use by OS process " +
                           std::to_string(find_running_process(kStoreName)) +
                           "; stop it first, or pass another --dir");
}

bool ClusterDirectory::has_held_store() const { return fs::exists(get_lock_path(kStoreName)); }

// The count is the offset at which the lock begins.
std::function<void()> ClusterDirectory::make_progress_reporter(const FileDescriptor& store_lock) {
  return [descriptor = store_lock.get(), count = std::make_shared<std::atomic<off_t>>()] {
    const struct flock range = {.l_type = F_UNLCK, .l_len = ++*count};
    ::fcntl(descriptor, F_SETLK, &range);
  };
}

uint64_t ClusterDirectory::read_progress_count() const {
  return read_lock(get_lock_path(kStoreName)).l_start;
}

pid_t ClusterDirectory::find_running_process(const std::string& name) const {
  return std::max(read_lock(get_lock_path(name)).l_pid, 0);
}

std::vector<int> ClusterDirectory::find_running_nodes(
    const ClusterConfiguration& configuration) const {
  std::vector<int> indexes;
  for (int index = 0; index < configuration.node_count; ++index) {
    if (find_running_process(configuration.get_node_name(index)) != 0) indexes.push_back(index);
  }
  return indexes;
}

ClusterDirectory::StartRecord ClusterDirectory::read_start_record(const std::string& name) const {
  StartRecord record;
  std::ifstream(path_ / (name + ".start")) >> record.pid >> record.start_count >> record.is_stopped;
  return record;
}

void ClusterDirectory::write_start_record(const std::string& name,
                                          const StartRecord& record) const {
  // One write of a fixed size replaces it in place, which a full disk allows.
  overwrite_private_file(
      path_ / (name + ".start"),
      fmt::format("{:10} {:10} {:d}\n", record.pid, record.start_count, record.is_stopped));
}

}  // namespace alate
