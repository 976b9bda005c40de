#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/router_id.h"
#include "net/file_descriptor.h"

namespace alate {

/// The options that `alate node` and `alate cluster start` share. Limits are per node.
struct ServerOptions {
  std::vector<std::string> join_addresses;
  int thread_count = 0;
  uint64_t max_memory_bytes = 0;
  std::string load_file;
  std::string http_address;
  std::string machine;
  int drain_timeout_seconds = -1;  ///< Negative if it was not given.
  bool is_ephemeral = false;
  bool is_single_machine = false;

  std::string get_machine_label() const;
};

/// The nodes of one `alate cluster start`. A node's index is its slot in the router.
struct ClusterConfiguration {
  RouterId router_id = 0;
  int node_count = 0;
  std::string name_prefix;
  int base_port = 0;
  std::string listen_host = "127.0.0.1";
  std::string advertised_host;
  int batch_microseconds = 4000;
  bool uses_sockets_for_frames = false;
  /// Nonzero for the servers of --nodes: the client, which has the slot after the last server.
  /// Such a cluster has no TCP listener.
  pid_t client_pid = 0;
  std::string working_directory;
  std::string secret_file;  ///< Absolute. Empty for the servers of --nodes.
  ServerOptions server;
  /// The first `executor_count` nodes have these options instead. See ServerView::list_executors.
  int executor_count = 0;
  ServerOptions executor;

  std::string get_node_name(int index) const { return name_prefix + std::to_string(index); }
  std::string get_node_address(int index) const;
  /// Whether only this host can dial the nodes.
  bool is_loopback_only() const;
  /// Throws if no node has `name`.
  int get_node_index(const std::string& name) const;
};

/// The files through which the processes of one cluster on one machine find each other.
///
/// Each process holds a POSIX lock on NAME.lock while it runs. The kernel reports the holder, so a
/// stale file or a reused pid never makes a command signal the wrong process.
class ClusterDirectory {
 public:
  static constexpr const char* kRouterName = "router";
  /// The lock of the command that is starting nodes.
  static constexpr const char* kLauncherName = "launcher";
  /// The lock of the process that uses the stored data: a router, or an `alate node`.
  static constexpr const char* kStoreName = "store";
  /// The lock of a router while its catalog member runs.
  static constexpr const char* kCatalogName = "catalog";

  /// For `alate node`. Nodes of different clusters on one host may have the same `name`.
  static std::filesystem::path get_default_node_path(const std::string& name, int port);

  /// An empty `path` selects the per-user default.
  explicit ClusterDirectory(const std::filesystem::path& path);

  const std::filesystem::path& get_path() const { return path_; }
  std::filesystem::path get_secret_path() const { return path_ / "router.key"; }
  std::filesystem::path get_router_socket_path() const { return path_ / "router.socket"; }
  std::filesystem::path get_machine_load_path() const { return path_ / "machine.load"; }
  std::filesystem::path get_log_path(const std::string& name) const;

  bool has_configuration() const;
  ClusterConfiguration read_configuration() const;
  void write_configuration(const ClusterConfiguration& configuration) const;

  /// Returns the lock, or nothing if another process holds it. While this process holds it, it
  /// must call no other method with `name`, because closing the file again would release it.
  std::optional<FileDescriptor> try_lock(const std::string& name) const;
  /// Creates the directory if necessary, and takes the lock kStoreName or throws.
  FileDescriptor lock_store() const;
  /// Returns a thread-safe function by which the holder of `store_lock` reports progress.
  static std::function<void()> make_progress_reporter(const FileDescriptor& store_lock);
  /// The number of those reports, for another process. It needs no access to the disk's data.
  uint64_t read_progress_count() const;
  /// Whether lock_store() was ever called for this directory.
  bool has_held_store() const;
  /// The process that holds the lock `name`, or zero.
  pid_t find_running_process(const std::string& name) const;

  /// The indexes of the nodes that are running.
  std::vector<int> find_running_nodes(const ClusterConfiguration& configuration) const;

  /// What a node recorded at its latest start.
  struct StartRecord {
    pid_t pid = 0;
    size_t start_count = 0;
    bool is_stopped = false;  ///< It has since stopped for SIGINT or SIGTERM.
  };
  StartRecord read_start_record(const std::string& name) const;
  void write_start_record(const std::string& name, const StartRecord& record) const;

 private:
  std::filesystem::path get_lock_path(const std::string& name) const {
    return path_ / (name + ".lock");
  }

  std::filesystem::path path_;
};

}  // namespace alate
