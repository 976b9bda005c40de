#include "cli/shared_options.h"

#include "etcd/store_directory.h"

namespace alate {

void add_secret_option(Command command, std::string& secret_file) {
  command
      .add_option("--secret-file", secret_file,
                  "Cluster secret ($ALATE_SECRET_FILE, or ~/.config/alate/secret)")
      .set_value_name("FILE");
}

void add_resource_options(Command command, int& thread_count, uint64_t& max_memory_bytes) {
  command.add_option("--threads", thread_count, "Worker threads per node").set_range(1, 1024);
  command.add_size_option("--max-memory", max_memory_bytes, "Memory per node, such as 512M or 4G");
}

void add_server_options(Command command, ServerOptions& options) {
  command.add_option("--join", options.join_addresses, "Nodes of the cluster to join")
      .set_value_name("HOST:PORT,...");
  add_resource_options(command, options.thread_count, options.max_memory_bytes);
  command.add_option("--load", options.load_file, "Program that each node runs after it joins")
      .set_value_name("FILE");
  command
      .add_option("--http", options.http_address,
                  "Serve metrics, health and a status page; further nodes use the next ports")
      .set_value_name("HOST:PORT");
  command.add_option("--machine", options.machine, "Failure domain (the host name)")
      .set_value_name("LABEL");
  command
      .add_option("--drain-timeout", options.drain_timeout_seconds,
                  "How long SIGTERM may drain a node (20, and until jobs that cannot be rerun end)")
      .set_range(0, 86'400)
      .set_value_name("SECONDS");
  command.add_flag("--ephemeral", options.is_ephemeral,
                   "Only run tasks and cache data, so that the machine may vanish at any time");
  command.add_flag("--single-machine", options.is_single_machine,
                   "No other machine has joined or may join, so a restart waits for none");
}

void check_server_options(const ServerOptions& options, const ClusterDirectory& directory) {
  if (options.is_single_machine && !options.join_addresses.empty())
    throw UsageError("--single-machine excludes --join");
  if (!options.is_ephemeral) return;
  if (options.join_addresses.empty()) throw UsageError("--ephemeral requires --join");
  if (!options.load_file.empty())
    throw UsageError("--ephemeral excludes --load, because such a node hosts no daemon");
  if (StoreDirectory(directory.get_path()).has_joined_cluster()) {
    throw std::runtime_error(
        directory.get_path().string() +
        " has stored data, which an ephemeral node would not serve; pass another --dir, or "
        "decommission the machine and run `alate cluster reset`");
  }
}

}  // namespace alate
