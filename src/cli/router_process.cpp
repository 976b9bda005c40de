#include "cli/router_process.h"

#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <future>
#include <thread>

#include "base/log.h"
#include "base/machine_cores.h"
#include "base/resource_usage.h"
#include "base/system_allocator.h"
#include "cli/catalog_stopper.h"
#include "cli/child_process.h"
#include "cli/cluster_secret.h"
#include "cli/termination_watcher.h"
#include "etcd/store_directory.h"
#include "etcd/supervisor.h"
#include "net/attached_transport.h"
#include "net/node_id.h"
#include "net/router_server.h"
#include "process/workers/core_tokens.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr const char* kReadyReport = "ready";
constexpr Duration kStartTimeout = 30s;
constexpr Duration kAttachRetryInterval = 20ms;
constexpr Duration kUseCheckInterval = 2s;
/// A router that is not stopped by a signal may only be waiting for a core.
constexpr Duration kMaxStallTime = 1500ms;
constexpr Duration kLastFramesTimeout = 1s;
constexpr int kRouterNiceness = -10;

RouterServerOptions make_server_options(const ClusterDirectory& directory,
                                        const ClusterConfiguration& configuration) {
  RouterServerOptions options{
      .router = {.id = configuration.router_id},
      .socket_path = directory.get_router_socket_path(),
      .slot_count = configuration.node_count + size_t{1},
      .max_batch_interval = std::chrono::microseconds(configuration.batch_microseconds),
      .core_count = count_available_cores()};
  const bool uses_tcp = configuration.client_pid == 0;
  if (uses_tcp) options.router.secret = load_cluster_secret(directory.get_secret_path());
  for (int index = 0; index < configuration.node_count; ++index) {
    options.router.advertised_addresses.push_back(configuration.get_node_address(index));
    if (!uses_tcp) continue;
    options.router.listen_addresses.push_back(
        format_host_port(configuration.listen_host, configuration.base_port + index));
  }
  return options;
}

bool is_cluster_in_use(const ClusterDirectory& directory,
                       const ClusterConfiguration& configuration) {
  if (configuration.client_pid != 0) {
    const char client_state = read_process_state(configuration.client_pid);
    return client_state != '\0' && client_state != 'Z';
  }
  return directory.find_running_process(ClusterDirectory::kLauncherName) != 0 ||
         !directory.find_running_nodes(configuration).empty();
}

/// False if a node has crashed since its latest start.
bool are_all_nodes_stopped(const ClusterDirectory& directory,
                           const ClusterConfiguration& configuration) {
  for (int index = 0; index < configuration.node_count; ++index) {
    if (!directory.read_start_record(configuration.get_node_name(index)).is_stopped) return false;
  }
  return true;
}

void stop_when_unused(RouterServer& server, const std::function<bool()>& is_in_use) {
  server.get_reactor().start_timer(kUseCheckInterval, [&server, is_in_use] {
    if (!server.has_attached_nodes() && !is_in_use()) return server.stop();
    release_free_pages(kMaxRetainedFreeSize);
    stop_when_unused(server, is_in_use);
  });
}

/// Whether nodes are running, and an earlier router has started etcd since they began.
bool is_replacement(const ClusterDirectory& directory, const ClusterConfiguration& configuration) {
  const std::vector<MemberRun> runs =
      StoreDirectory(directory.get_path()).read_optional_member().runs;
  const size_t run_count = runs.empty() ? 0 : runs.back().start_count;
  try {
    if (!directory.find_running_nodes(configuration).empty()) {
      const auto record = directory.read_start_record(ClusterDirectory::kCatalogName);
      return record.pid != 0 && run_count > record.start_count;
    }
    directory.write_start_record(ClusterDirectory::kCatalogName, {::getpid(), run_count});
  } catch (const std::system_error& error) {  // A router also starts on a full disk.
    log_error("catalog_state_not_saved", {{"reason", error.what()}});
  }
  return false;
}

void serve_cluster(const ClusterDirectory& directory) {
  const std::optional<FileDescriptor> lock = directory.try_lock(ClusterDirectory::kRouterName);
  if (!lock) return write_startup_report(kReadyReport);
  const ClusterConfiguration configuration = directory.read_configuration();
  RouterServerOptions options = make_server_options(directory, configuration);
  const FileDescriptor store_lock = directory.lock_store();
  std::unique_ptr<CatalogSupervisor> supervisor;
  std::optional<CatalogStopper> stopper;
  if (configuration.client_pid == 0 && !configuration.server.is_ephemeral) {
    supervisor = create_catalog_supervisor(
        {.state_directory = directory.get_path(),
         .secret = options.router.secret,
         .machine = configuration.server.get_machine_label(),
         .address = configuration.get_node_address(0),
         .join_addresses = configuration.server.join_addresses,
         .is_single_machine = configuration.server.is_single_machine,
         .is_loopback_only = configuration.is_loopback_only(),
         .is_replacement = is_replacement(directory, configuration),
         .on_progress = ClusterDirectory::make_progress_reporter(store_lock)});
    options.router.catalog_port = supervisor.get();
    stopper.emplace(directory, *supervisor);
  }
  RouterServer server(options);
  std::promise<void> frames_forwarded;
  const std::future<void> forwarding_end = frames_forwarded.get_future();
  std::optional<TerminationWatcher> termination_watcher;
  if (stopper) stopper->start_catalog();
  if (configuration.client_pid == 0) {
    termination_watcher.emplace([&] {
      if (stopper) stopper->stop_catalog();
      server.stop();
      forwarding_end.wait_for(kLastFramesTimeout);
    });
  }
  write_startup_report(kReadyReport);
  finish_startup_reports();
  log_info("router_ready", {{"os_pid", ::getpid()}});
  stop_when_unused(server, [&] { return is_cluster_in_use(directory, configuration); });
  server.run();
  server.forward_last_frames();
  frames_forwarded.set_value();
  if (stopper && are_all_nodes_stopped(directory, configuration)) stopper->stop_catalog();
  if (configuration.client_pid != 0) std::filesystem::remove_all(directory.get_path());
}

void replace_missing_router(const ClusterDirectory& directory) {
  try {
    start_router_process(directory);
  } catch (const std::exception& error) {
    log_error("router_start_failed", {{"reason", error.what()}});
  }
}

void kill_stalled_router(const ClusterDirectory& directory, Duration stall_time) {
  const pid_t pid = directory.find_running_process(ClusterDirectory::kRouterName);
  if (pid == 0) return;
  const char state = read_process_state(pid);
  if (state == 'R' || (state != 'T' && stall_time < kMaxStallTime)) return;
  log_warning("router_stalled", {{"os_pid", pid}});
  ::kill(pid, SIGKILL);  // This closes its sockets, which makes every peer reconnect.
}

}  // namespace

int run_router_process(const ClusterDirectory& directory) {
  if (::fork() > 0) ::_exit(0);
  ::setsid();
  // Every message of the machine waits for this process. Without the privilege, this fails.
  ::setpriority(PRIO_PROCESS, 0, kRouterNiceness);
  configure_logging(ClusterDirectory::kRouterName, LogLevel::kInfo);
  try {
    serve_cluster(directory);
  } catch (const std::exception& error) {
    write_startup_report(error.what());
    throw;
  }
  return 0;
}

void start_router_process(const ClusterDirectory& directory) {
  const std::optional<FileDescriptor> lock = directory.try_lock("router-start");
  if (!lock || directory.find_running_process(ClusterDirectory::kRouterName) != 0) return;
  ChildLauncher launcher;
  const pid_t pid = launcher.spawn_child({"cluster", "router", "--dir", directory.get_path()},
                                         directory.get_log_path(ClusterDirectory::kRouterName));
  launcher.finish_spawning();
  std::optional<std::string> report;
  for (uint64_t progress_count = 0; !(report = launcher.read_report(kStartTimeout));) {
    const uint64_t previous_count = std::exchange(progress_count, directory.read_progress_count());
    if (progress_count == previous_count) break;
  }
  ::waitpid(pid, nullptr, 0);
  if (report == kReadyReport) return;
  throw std::runtime_error(report.value_or("").empty() ? "the router did not start" : *report);
}

std::unique_ptr<Transport> attach_to_router_process(const ClusterDirectory& directory,
                                                    const ClusterConfiguration& configuration,
                                                    int index, size_t start_count) {
  if (start_count >= kMaxStartCount) {
    throw std::runtime_error("a node can be started " + std::to_string(kMaxStartCount - 1) +
                             " times; run `alate cluster stop` and `alate cluster start`");
  }
  const bool is_client = index == configuration.node_count;
  const AttachedTransportOptions options{
      .node_id = make_slot_node_id(configuration.router_id, index, start_count, is_client),
      .advertised_address = is_client ? "" : configuration.get_node_address(index),
      .router_socket_path = directory.get_router_socket_path(),
      .uses_socket_for_frames = configuration.uses_sockets_for_frames,
      .on_router_missing = std::bind_front(replace_missing_router, directory),
      .on_router_stalled = std::bind_front(kill_stalled_router, directory)};
  // The router that the launcher found may have been exiting, or not listening yet.
  for (const Instant deadline = Clock::now() + kStartTimeout;;) {
    try {
      return create_attached_transport(options);
    } catch (const NetworkError&) {
      if (Clock::now() >= deadline) throw;
    }
    start_router_process(directory);
    std::this_thread::sleep_for(kAttachRetryInterval);
  }
}

}  // namespace alate
