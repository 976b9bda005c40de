#include "cli/cluster_launcher.h"

#include <sys/wait.h>

#include <algorithm>
#include <climits>
#include <csignal>
#include <thread>

#include "base/machine_cores.h"
#include "base/machine_memory.h"
#include "cli/catalog_stopper.h"
#include "cli/child_process.h"
#include "cli/cluster_secret.h"
#include "cli/host_environment.h"
#include "cli/router_process.h"
#include "etcd/store_directory.h"
#include "net/node_id.h"
#include "net/private_files.h"
#include "net/socket.h"
#include "node/joiner.h"

namespace alate {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration kExitCheckInterval = 100ms;
/// Since the signal, or since the store last reported progress.
constexpr Duration kStopTimeout = 3s;
/// Nodes are rarely all at their limit, so each may use this multiple of an equal share.
constexpr uint64_t kMemoryOvercommitFactor = 2;
constexpr uint64_t kMinDefaultMemoryBytes = uint64_t{2} << 30;
/// A smaller cluster has no separate executors, however few cores it has.
constexpr int kMaxUniformNodeCount = 8;
constexpr int kMaxExecutorThreadCount = 4;

void kill_children(const std::vector<pid_t>& pids, int signal_number = SIGKILL) {
  for (const pid_t pid : pids) ::kill(pid, signal_number);
  for (const pid_t pid : pids) ::waitpid(pid, nullptr, 0);
}

/// Starts node processes and collects their reports.
class NodeLauncher {
 public:
  NodeLauncher(const ClusterDirectory& directory, const ClusterConfiguration& configuration,
               size_t expected_node_count)
      : directory_(directory),
        configuration_(configuration),
        expected_node_count_(expected_node_count) {}

  /// Nodes take work while their --load programs start, so they must drain if one of those fails.
  ~NodeLauncher() {
    kill_children(pids_, configuration_.server.load_file.empty() ? SIGKILL : SIGTERM);
  }

  void spawn_node(int index, const std::vector<std::string>& join_addresses) {
    const std::string name = configuration_.get_node_name(index);
    std::vector<std::string> arguments = {"node", "--name", name};
    arguments.insert(arguments.end(), {"--cluster-dir", directory_.get_path(), "--cluster-size",
                                       std::to_string(expected_node_count_)});
    for (const std::string& address : join_addresses) {
      arguments.insert(arguments.end(), {"--join", address});
    }
    const bool is_temporary = configuration_.client_pid != 0;
    pids_.push_back(
        children_.spawn_child(arguments, is_temporary ? "" : directory_.get_log_path(name)));
  }

  /// Waits until a node has joined. Returns false instead if every node has finished starting.
  bool await_join() {
    std::optional<std::string> report;
    while (!(report = children_.read_report(kExitCheckInterval))) check_for_exits();
    if (!report->empty() && *report != kJoinedReport) throw std::runtime_error(*report);
    return !report->empty();
  }

  /// Waits for every node, and leaves them running.
  std::vector<pid_t> release_nodes() {
    children_.finish_spawning();
    while (await_join()) {
    }
    check_for_exits();
    return std::exchange(pids_, {});
  }

 private:
  void check_for_exits() const {
    for (const pid_t pid : pids_) {
      siginfo_t status{};
      ::waitid(P_PID, pid, &status, WEXITED | WNOHANG | WNOWAIT);
      if (status.si_pid == 0) continue;
      throw std::runtime_error("a node exited while it was starting; see the logs in " +
                               directory_.get_path().string());
    }
  }

  const ClusterDirectory& directory_;
  const ClusterConfiguration& configuration_;
  size_t expected_node_count_;
  ChildLauncher children_;
  std::vector<pid_t> pids_;
};

uint64_t get_default_node_memory(int node_count) {
  const uint64_t total_bytes = read_machine_memory().total_bytes;
  const uint64_t share_bytes = kMemoryOvercommitFactor * total_bytes / node_count;
  return std::min(std::max(share_bytes, kMinDefaultMemoryBytes), total_bytes / 2);
}

/// Where nodes far outnumber cores, a few of them get a thread per core and the machine's memory,
/// so that they hold the datasets and a short job does not wake every node.
void designate_executors(ClusterConfiguration& configuration) {
  const int core_count = count_available_cores();
  if (configuration.node_count <= std::max(2 * core_count, kMaxUniformNodeCount)) return;
  const int executor_count = (core_count + kMaxExecutorThreadCount - 1) / kMaxExecutorThreadCount;
  const uint64_t total_bytes = read_machine_memory().total_bytes;
  configuration.executor_count = executor_count;
  configuration.executor = configuration.server;
  configuration.executor.thread_count = (core_count + executor_count - 1) / executor_count;
  configuration.executor.max_memory_bytes =
      std::min(total_bytes, kMemoryOvercommitFactor * total_bytes / executor_count);
}

std::string make_host_prefix() {
  std::string host_prefix = get_host_name();
  // Otherwise node 10 of host1 and node 0 of host11 would have one name.
  if (std::isdigit(host_prefix.back()) != 0) host_prefix += '-';
  return host_prefix;
}

/// A machine that has stored data keeps its default names, with or without --join.
std::string select_name_prefix(const ClusterDirectory& directory, const ServerOptions& server) {
  const std::string host_prefix = make_host_prefix();
  if (directory.has_configuration() && StoreDirectory(directory.get_path()).has_joined_cluster()) {
    std::string previous_prefix = directory.read_configuration().name_prefix;
    if (previous_prefix == "n" || previous_prefix == host_prefix) return previous_prefix;
  }
  return server.join_addresses.empty() ? "n" : host_prefix;
}

void apply_defaults(const ClusterDirectory& directory, ClusterConfiguration& configuration) {
  ServerOptions& server = configuration.server;
  const int node_count = configuration.node_count;
  configuration.router_id = generate_router_id();
  configuration.working_directory = fs::current_path();
  if (configuration.name_prefix.empty())
    configuration.name_prefix = select_name_prefix(directory, server);
  if (configuration.advertised_host.empty()) {
    configuration.advertised_host = get_default_advertised_host(configuration.listen_host);
  }
  if (server.thread_count == 0 && server.max_memory_bytes == 0) designate_executors(configuration);
  if (server.thread_count == 0) {
    server.thread_count = (count_available_cores() + node_count - 1) / node_count;
  }
  if (server.max_memory_bytes == 0) server.max_memory_bytes = get_default_node_memory(node_count);
}

void validate_configuration(const ClusterConfiguration& configuration) {
  for (const std::string& address : configuration.server.join_addresses) parse_host_port(address);
  parse_host_port(configuration.get_node_address(configuration.node_count - 1));
  if (configuration.name_prefix.find('/') != std::string::npos) {
    throw std::runtime_error("--name-prefix may not contain a slash");
  }
}

FileDescriptor acquire_launcher_lock(const ClusterDirectory& directory) {
  std::optional<FileDescriptor> lock;
  while (!(lock = directory.try_lock(ClusterDirectory::kLauncherName))) {
    std::this_thread::sleep_for(10ms);
  }
  return std::move(*lock);
}

/// Sends `signal_number` to the processes that hold the locks `names`, and waits until they exit.
void stop_processes(const ClusterDirectory& directory, std::vector<std::string> names,
                    int signal_number) {
  for (const std::string& name : names) {
    const pid_t pid = directory.find_running_process(name);
    if (pid != 0 && ::kill(pid, signal_number) == 0) ::kill(pid, SIGCONT);
  }
  const auto has_exited = [&](const auto& name) {
    return directory.find_running_process(name) == 0;
  };
  uint64_t progress_count = 0;
  for (Instant deadline = Clock::now() + kStopTimeout; Clock::now() < deadline;) {
    std::erase_if(names, has_exited);
    if (names.empty()) return;
    if (const uint64_t count = directory.read_progress_count();
        std::exchange(progress_count, count) < count)
      deadline = Clock::now() + kStopTimeout;
    std::this_thread::sleep_for(2ms);
  }
  if (signal_number != SIGKILL) stop_processes(directory, std::move(names), SIGKILL);
}

void store_router_secret(const ClusterDirectory& directory, ByteView secret) {
  // The servers of --nodes have none, and do not outlive a power loss.
  if (!secret.empty()) replace_file_durably(directory.get_secret_path(), Bytes(secret) + "\n");
}

/// Prepares the start of the first node of a machine on which none is running.
void renew_stopped_cluster(const ClusterDirectory& directory, ClusterConfiguration& configuration) {
  if (!configuration.secret_file.empty()) {
    const Bytes secret = load_cluster_secret(configuration.secret_file);
    if (secret != load_cluster_secret(directory.get_secret_path())) {
      stop_cluster(directory);
      store_router_secret(directory, secret);
    }
  }
  if (directory.find_running_process(ClusterDirectory::kRouterName) != 0) return;
  // A node's id also has its start count, which a power loss may have taken back.
  configuration.router_id = generate_router_id();
  directory.write_configuration(configuration);
}

fs::path create_temporary_directory() {
  std::string path = fs::temp_directory_path() / "alate-XXXXXX";
  if (::mkdtemp(path.data()) == nullptr) {
    throw std::system_error(errno, std::generic_category(), "cannot create " + path);
  }
  return path;
}

/// Whether the store has been prepared by `cluster recover --follow`, and has not joined since.
bool is_following_recovery(const StoreDirectory& store) {
  return store.has_joined_cluster() && store.read_identity().cluster_id == 0;
}

/// Starts the router and all nodes. Needs the launcher lock.
std::vector<pid_t> launch_processes(const ClusterDirectory& directory,
                                    const ClusterConfiguration& configuration) {
  directory.write_configuration(configuration);
  try {
    start_router_process(directory);
    NodeLauncher launcher(directory, configuration, configuration.node_count);
    for (int index = 0; index < configuration.node_count; ++index) {
      directory.write_start_record(configuration.get_node_name(index), {});
      launcher.spawn_node(index, index == 0 ? configuration.server.join_addresses
                                            : std::vector{configuration.get_node_address(0)});
      if (index == 0) launcher.await_join();
    }
    return launcher.release_nodes();
  } catch (...) {
    stop_cluster(directory);
    throw;
  }
}

}  // namespace

std::vector<pid_t> start_cluster(const ClusterDirectory& directory,
                                 ClusterConfiguration configuration, ByteView secret) {
  const bool may_change_prefix = configuration.name_prefix.empty() &&
                                 is_following_recovery(StoreDirectory(directory.get_path()));
  apply_defaults(directory, configuration);
  validate_configuration(configuration);
  create_private_directory(directory.get_path());
  const FileDescriptor lock = acquire_launcher_lock(directory);
  if (directory.has_configuration()) {
    if (!directory.find_running_nodes(directory.read_configuration()).empty()) {
      throw std::runtime_error("a cluster is already running in " + directory.get_path().string() +
                               "; run `alate cluster stop`, or pass another --dir");
    }
    stop_cluster(directory);
  }
  fs::remove(directory.get_machine_load_path());
  store_router_secret(directory, secret);
  try {
    return launch_processes(directory, configuration);
  } catch (const std::runtime_error& error) {
    // A backup that was recovered in a new directory has the first machine's default names.
    const std::string conflict = describe_name_conflict(configuration.get_node_name(0));
    if (!may_change_prefix || configuration.name_prefix != "n" ||
        std::string_view(error.what()).find(conflict) == std::string_view::npos)
      throw;
  }
  configuration.name_prefix = make_host_prefix();
  configuration.router_id = generate_router_id();
  return launch_processes(directory, configuration);
}

void restart_cluster_node(const ClusterDirectory& directory, const std::string& name) {
  const int index = directory.read_configuration().get_node_index(name);
  const FileDescriptor lock = acquire_launcher_lock(directory);
  ClusterConfiguration configuration = directory.read_configuration();
  stop_processes(directory, {name}, SIGINT);
  std::vector<std::string> join_addresses = configuration.server.join_addresses;
  constexpr size_t kMaxLocalSeedCount = 4;
  std::vector<int> seed_indexes = directory.find_running_nodes(configuration);
  if (seed_indexes.empty()) renew_stopped_cluster(directory, configuration);
  seed_indexes.resize(std::min(seed_indexes.size(), kMaxLocalSeedCount));
  for (const int seed : seed_indexes)
    join_addresses.push_back(configuration.get_node_address(seed));
  start_router_process(directory);
  NodeLauncher launcher(directory, configuration, 1);
  launcher.spawn_node(index, join_addresses);
  launcher.release_nodes();
}

void stop_cluster(const ClusterDirectory& directory) {
  const ClusterConfiguration configuration = directory.read_configuration();
  std::vector<std::string> names;
  for (const int index : directory.find_running_nodes(configuration)) {
    names.push_back(configuration.get_node_name(index));
  }
  stop_processes(directory, {ClusterDirectory::kCatalogName}, CatalogStopper::kStopSignal);
  stop_processes(directory, names, SIGINT);
  stop_processes(directory, {ClusterDirectory::kRouterName}, SIGTERM);
}

TemporaryCluster::TemporaryCluster(int node_count, const ServerOptions& options)
    : directory_(create_temporary_directory()) {
  const ClusterConfiguration configuration{.node_count = node_count,
                                           .base_port = 1,
                                           .advertised_host = "temporary",
                                           .client_pid = ::getpid(),
                                           .server = options};
  try {
    node_pids_ = start_cluster(directory_, configuration, {});
  } catch (...) {
    fs::remove_all(directory_.get_path());
    throw;
  }
}

TemporaryCluster::~TemporaryCluster() {
  kill_children(node_pids_);
  stop_processes(directory_, {ClusterDirectory::kRouterName}, SIGKILL);
  std::error_code ignored;
  fs::remove_all(directory_.get_path(), ignored);
}

}  // namespace alate
