#include <sys/prctl.h>

#include <algorithm>
#include <csignal>

#include "base/log.h"
#include "base/machine_cores.h"
#include "cli/child_process.h"
#include "cli/cluster_launcher.h"
#include "cli/cluster_secret.h"
#include "cli/commands.h"
#include "cli/host_environment.h"
#include "cli/router_process.h"
#include "cli/shared_options.h"
#include "cli/startup_program.h"
#include "cli/store_commands.h"
#include "cluster/catalog/store_registry.h"
#include "cluster/membership/membership.h"
#include "compiler/syntax/source_files.h"
#include "etcd/supervisor.h"
#include "net/node_id.h"
#include "net/socket.h"
#include "net/standalone_transport.h"
#include "node/components/catalog_component.h"
#include "node/components/drain_component.h"
#include "node/node.h"
#include "node/storage/storage_component.h"
#include "process/workers/core_tokens.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kJoinTimeout = 30s;
constexpr Duration kJoinTimeoutPerNode = 200ms;
/// Both count from the last change of the catalog's members.
constexpr Duration kCatalogSettleTimeout = 10s;
constexpr Duration kLearnerCatchUpTimeout = 60s;
constexpr Duration kDefaultDrainTimeout = 20s;
constexpr timespec kRefusalCheckInterval = {.tv_sec = 5};

struct NodeCommandOptions {
  std::string name;
  std::string listen_address;
  std::string advertised_address;
  std::string secret_file;
  std::string state_directory;
  ServerOptions server;
  // Set by `alate cluster`.
  std::string cluster_directory;
  int cluster_size = 1;
};

sigset_t get_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  return signals;
}

bool is_stop_signal_pending() {
  sigset_t pending;
  ::sigpending(&pending);
  return sigismember(&pending, SIGINT) == 1 || sigismember(&pending, SIGTERM) == 1;
}

/// The kernel does not apply the default action of a signal to process 1 of a container.
void emulate_default_stop_action() {
  if (::getpid() != 1) return;
  for (const int signal_number : {SIGINT, SIGTERM})
    std::signal(signal_number, [](int received) { ::_exit(128 + received); });
}

NodeOptions make_node_options(const std::string& name, const ServerOptions& server) {
  for (const std::string& address : server.join_addresses) parse_host_port(address);
  // Once this node has joined, its store changes the catalog's voters.
  if (!server.load_file.empty()) read_source_text(server.load_file);
  const int thread_count = server.thread_count > 0 ? server.thread_count : count_available_cores();
  return {.name = name,
          .machine = server.get_machine_label(),
          .user = get_login_name(),
          .is_ephemeral = server.is_ephemeral,
          .thread_count = static_cast<size_t>(thread_count),
          .max_memory_bytes = server.max_memory_bytes,
          .join_addresses = server.join_addresses,
          .http_address = server.http_address};
}

/// Starts the node's threads with the stop signals blocked. This thread still takes their default
/// action, so that a node can be interrupted while it joins.
std::unique_ptr<Node> start_node(NodeOptions options, std::unique_ptr<Transport> transport) {
  emulate_default_stop_action();
  const sigset_t signals = get_stop_signals();
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  auto node = std::make_unique<Node>(std::move(options), std::move(transport));
  node->start();
  ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  return node;
}

void drain_before_exit(Node& node, const ServerOptions& server) {
  const Duration timeout = server.drain_timeout_seconds * 1s;
  const DrainStatus status =
      server.drain_timeout_seconds < 0
          ? drain_node_and_await_jobs(node, kDefaultDrainTimeout, Instant::max())
          : drain_node_and_await_jobs(node, timeout, Clock::now() + timeout);
  for (const auto* items : {&status.remaining, &status.notices}) {
    for (const std::string& item : *items) log_warning("not_drained", {{"item", item}});
  }
}

[[noreturn]] void throw_superseded_error(const CatalogStatus& status) {
  throw std::runtime_error("a peer belongs to a recovery of this data directory's cluster id " +
                           format_id(status.cluster_id) +
                           "; run `alate cluster recover --follow` on this machine");
}

/// A machine that fails right after this start must find the voters at their target.
void await_voter_target(Node& node) {
  const CatalogStatus& status = node.get_component<CatalogComponent>().get_status();
  std::vector<CatalogStatus::Member> members;
  Instant change_time = Clock::now();
  const auto has_wait_ended = [&] {
    if (status.is_superseded) throw_superseded_error(status);
    if (status.is_settled || is_stop_signal_pending()) return true;
    if (!std::ranges::equal(std::exchange(members, status.members), status.members, {},
                            &CatalogStatus::Member::store_id, &CatalogStatus::Member::store_id)) {
      change_time = Clock::now();
    }
    const bool is_catching_up = status.has_quorum && status.count_voters() < members.size();
    return Clock::now() - change_time >
           (is_catching_up ? kLearnerCatchUpTimeout : kCatalogSettleTimeout);
  };
  wait_until(has_wait_ended, kCatalogSettleTimeout + 2 * kLearnerCatchUpTimeout);
  CatalogStatus last_status;
  {
    const NodeLock lock;
    last_status = status;
  }
  const std::string notice = describe_catalog_wait(last_status, node.get_options().state_directory);
  if (!notice.empty()) log_warning("catalog_waiting", {{"reason", notice}});
}

/// Throws if this node has been cut off from a cluster that was recovered since. It would serve the
/// values of the old one. `was_superseded` is the state of the previous call.
void check_recovery(Node& node, bool& was_superseded) {
  const NodeLock lock;
  const CatalogStatus& status = node.get_component<CatalogComponent>().get_status();
  const bool is_superseded = status.is_superseded && !status.has_quorum;
  if (std::exchange(was_superseded, is_superseded) && is_superseded) throw_superseded_error(status);
}

/// As sigtimedwait() for kRefusalCheckInterval. Meanwhile starts `program` if it is waiting.
int await_signal(const sigset_t& signals, std::optional<StartupProgram>& program) {
  constexpr timespec kProgramPollInterval = {.tv_nsec = 100'000'000};
  const Instant deadline = Clock::now() + std::chrono::seconds(kRefusalCheckInterval.tv_sec);
  while (program && program->is_waiting() && !program->try_start()) {
    const int signal_number = ::sigtimedwait(&signals, nullptr, &kProgramPollInterval);
    if (signal_number >= 0 || Clock::now() >= deadline) return signal_number;
  }
  return ::sigtimedwait(&signals, nullptr, &kRefusalCheckInterval);
}

/// `supervisor` is null if the router has it, or the node is ephemeral.
int serve_until_stopped(Node& node, const std::string& address, const ServerOptions& server,
                        const std::function<void()>& report_ready, CatalogSupervisor* supervisor) {
  // The node has joined, so it may get work that a stop must drain.
  const sigset_t signals = get_stop_signals();
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  if (!server.is_ephemeral) await_voter_target(node);
  const auto stop_node = [&](bool should_drain) {
    if (should_drain) drain_before_exit(node, server);
    // It must not record files that the store no longer receives; see CatalogStopper.
    if (supervisor != nullptr)
      supervisor->stop_threads(CatalogSupervisor::StopReason::kOperatorRequest);
    node.stop();
  };
  std::optional<StartupProgram> program;
  if (!server.load_file.empty() && !is_stop_signal_pending())
    program.emplace(node, server.load_file);
  if (program && !program->await_start()) {
    stop_node(/*should_drain=*/true);  // The signals stay blocked, as a launcher sends SIGTERM.
    throw std::runtime_error("--load " + server.load_file + " failed; see the node's log");
  }
  node.get_component<StorageComponent>().finish_start();
  log_info("node_ready",
           {{"address", address}, {"os_pid", ::getpid()}, {"version", ALATE_VERSION}});
  report_ready();
  int signal_number = 0;
  bool was_superseded = false;
  while ((signal_number = await_signal(signals, program)) < 0) {
    if (program) program->report_failure();
    if (!server.is_ephemeral) check_recovery(node, was_superseded);
    if (node.is_refused()) {
      throw std::runtime_error("the name " + node.get_name() + " belongs to another live node");
    }
  }
  log_info("node_stopping", {{"signal", signal_number}});
  ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);  // A second signal ends the drain.
  stop_node(/*should_drain=*/signal_number == SIGTERM);
  return 0;
}

int run_standalone_node(const NodeCommandOptions& options) {
  if (options.listen_address.empty()) throw UsageError("--listen is required");
  configure_logging(options.name, LogLevel::kInfo);
  const HostPort listener = parse_host_port(options.listen_address);
  const std::string address =
      options.advertised_address.empty()
          ? format_host_port(get_default_advertised_host(listener.host), listener.port)
          : options.advertised_address;
  parse_host_port(address);
  const Bytes secret = load_cluster_secret(options.secret_file);
  const ClusterDirectory directory(
      options.state_directory.empty()
          ? ClusterDirectory::get_default_node_path(options.name, listener.port)
          : std::filesystem::path(options.state_directory));
  check_server_options(options.server, directory);
  std::optional<FileDescriptor> store_lock;
  if (!options.server.is_ephemeral) {
    store_lock = directory.lock_store();
    log_info("store_opened", {{"directory", directory.get_path().string()}});
  }

  NodeOptions node_options = make_node_options(options.name, options.server);
  std::unique_ptr<CatalogSupervisor> supervisor;
  if (store_lock) {
    node_options.state_directory = directory.get_path();
    supervisor = create_catalog_supervisor(
        {.state_directory = directory.get_path(),
         .secret = secret,
         .machine = node_options.machine,
         .address = address,
         .join_addresses = node_options.join_addresses,
         .is_single_machine = options.server.is_single_machine,
         .is_loopback_only =
             is_loopback_host(listener.host) && is_loopback_host(parse_host_port(address).host)});
  }
  auto transport = create_standalone_transport({.secret = secret,
                                                .listen_address = options.listen_address,
                                                .advertised_address = address,
                                                .catalog_port = supervisor.get()});
  if (supervisor) supervisor->start_threads();
  const auto node = start_node(std::move(node_options), std::move(transport));
  node->wait_until_joined(1, kJoinTimeout);
  return serve_until_stopped(*node, address, options.server, report_ready_to_systemd,
                             supervisor.get());
}

bool knows_nodes_of_router(Node& node, int node_count) {
  const std::vector<const Member*>& servers = node.get_membership().get_servers();
  const auto shares_router = [&](const Member* member) {
    return get_router_id(member->id) == get_router_id(node.get_id());
  };
  return std::ssize(servers) >= node_count &&
         std::ranges::count_if(servers, shares_router) >= node_count;
}

void join_local_cluster(Node& node, int cluster_size) {
  const Duration timeout = kJoinTimeout + cluster_size * kJoinTimeoutPerNode;
  node.wait_until_joined(1, timeout);
  write_startup_report(kJoinedReport);
  if (!wait_until([&] { return knows_nodes_of_router(node, cluster_size); }, timeout)) {
    throw std::runtime_error("not every node joined in time");
  }
}

int run_cluster_node(const NodeCommandOptions& options) {
  const ClusterDirectory directory(options.cluster_directory);
  const ClusterConfiguration configuration = directory.read_configuration();
  const bool is_temporary = configuration.client_pid != 0;
  if (is_temporary) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (::getppid() != configuration.client_pid) return 1;
  }
  configure_logging(options.name, is_temporary ? LogLevel::kError : LogLevel::kInfo);
  raise_descriptor_limit();
  std::error_code ignored;  // The directory may have been removed since the cluster started.
  std::filesystem::current_path(configuration.working_directory, ignored);

  const int index = configuration.get_node_index(options.name);
  const std::optional<FileDescriptor> lock = directory.try_lock(options.name);
  if (!lock) throw std::runtime_error("the node is already running");
  const size_t start_count = directory.read_start_record(options.name).start_count + 1;
  directory.write_start_record(options.name, {::getpid(), start_count});

  NodeOptions node_options =
      make_node_options(options.name, index < configuration.executor_count ? configuration.executor
                                                                           : configuration.server);
  node_options.join_addresses = options.server.join_addresses;
  node_options.machine_load_path = directory.get_machine_load_path();
  if (is_temporary) {
    node_options.catalog_host =
        make_slot_node_id(configuration.router_id, configuration.node_count, 1, /*is_client=*/true);
  } else if (!node_options.is_ephemeral) {
    node_options.state_directory = directory.get_path();
  }
  if (!node_options.http_address.empty()) {
    const HostPort first = parse_host_port(node_options.http_address);
    node_options.http_address = format_host_port(first.host, first.port + index);
  }
  const auto node = start_node(
      node_options, attach_to_router_process(directory, configuration, index, start_count));
  join_local_cluster(*node, options.cluster_size);
  const int exit_status =
      serve_until_stopped(*node, configuration.get_node_address(index), configuration.server,
                          finish_startup_reports, nullptr);
  try {
    if (!is_temporary)
      directory.write_start_record(options.name, {::getpid(), start_count, /*is_stopped=*/true});
  } catch (const std::exception& error) {
    log_warning("stop_not_recorded", {{"reason", error.what()}});
  }
  return exit_status;
}

int run_node(const NodeCommandOptions& options) {
  if (options.name.empty()) throw UsageError("--name may not be empty");
  if (options.cluster_directory.empty()) return run_standalone_node(options);
  try {
    return run_cluster_node(options);
  } catch (const std::exception& error) {
    write_startup_report(options.name + ": " + error.what());
    throw;
  }
}

}  // namespace

void add_node_command(Command root) {
  const auto options = std::make_shared<NodeCommandOptions>();
  Command command = root.add_subcommand("node", "Run one server node in the foreground");
  command.add_option("--name", options->name, "Name of the node").set_required();
  command.add_option("--listen", options->listen_address, "Address to listen on (required)")
      .set_value_name("HOST:PORT");
  command.add_option("--advertise", options->advertised_address, "Address that peers dial")
      .set_value_name("HOST:PORT");
  command
      .add_option("--dir", options->state_directory,
                  "Stored data (~/.local/state/alate/nodes/NAME-PORT)")
      .set_value_name("DIR");
  add_server_options(command, options->server);
  add_secret_option(command, options->secret_file);
  command.add_option("--cluster-dir", options->cluster_directory, "").set_hidden();
  command.add_option("--cluster-size", options->cluster_size, "").set_hidden();
  command.set_action([options] { return run_node(*options); });
}

}  // namespace alate
