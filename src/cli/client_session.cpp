#include "cli/client_session.h"

#include "base/log.h"
#include "base/machine_cores.h"
#include "cli/cluster_launcher.h"
#include "cli/cluster_secret.h"
#include "cli/host_environment.h"
#include "cli/router_process.h"
#include "cli/shared_options.h"
#include "cli/termination_watcher.h"
#include "net/socket.h"
#include "net/standalone_transport.h"
#include "node/components/admin_component.h"
#include "node/components/group_component.h"
#include "node/components/signal_component.h"
#include "node/node.h"
#include "process/workers/core_tokens.h"

namespace alate {
namespace {

constexpr Duration kConnectTimeout = std::chrono::seconds(8);
constexpr Duration kTemporaryJoinTimeout = std::chrono::seconds(60);
/// With servers, a client's own processes mostly wait.
constexpr int kMaxAttachedThreadCount = 4;

int select_thread_count(const ClientOptions& options, bool is_alone) {
  if (options.thread_count > 0) return options.thread_count;
  const int core_count = count_available_cores();
  return is_alone ? core_count : std::min(core_count, kMaxAttachedThreadCount);
}

}  // namespace

void add_client_options(Command command, ClientOptions& options) {
  command.add_option("--nodes", options.temporary_node_count, "Start N temporary server nodes")
      .set_range(0, kMaxNodesPerMachine);
  command.add_option("--connect", options.connect_addresses, "Attach to a running cluster")
      .set_value_name("HOST:PORT,...");
  add_secret_option(command, options.secret_file);
  command.add_option("--user", options.user, "User to whom work is charged (the login name)");
  add_resource_options(command, options.thread_count, options.max_memory_bytes);
}

ClientSession::ClientSession(const ClientOptions& options) {
  const int node_count = options.temporary_node_count;
  const bool is_connecting = !options.connect_addresses.empty();
  if (node_count > 0 && is_connecting) {
    throw UsageError("--nodes and --connect cannot be used together");
  }
  for (const std::string& address : options.connect_addresses) parse_host_port(address);
  configure_logging("", LogLevel::kError);

  const bool is_alone = node_count == 0 && !is_connecting;
  NodeOptions node_options{
      .machine = get_host_name(),
      .user = options.user.empty() ? get_login_name() : options.user,
      .is_client = true,
      .thread_count = static_cast<size_t>(select_thread_count(options, is_alone)),
      .max_memory_bytes = options.max_memory_bytes,
      .join_addresses = options.connect_addresses};
  std::unique_ptr<Transport> transport;
  if (node_count > 0) {
    temporary_cluster_ = std::make_unique<TemporaryCluster>(
        node_count, ServerOptions{.thread_count = options.thread_count,
                                  .max_memory_bytes = options.max_memory_bytes});
    const ClusterDirectory& directory = temporary_cluster_->get_directory();
    const ClusterConfiguration configuration = directory.read_configuration();
    node_options.join_addresses = {configuration.get_node_address(0)};
    transport = attach_to_router_process(directory, configuration, node_count, 1);
  } else {
    transport = create_standalone_transport(
        {.secret = is_alone ? "" : load_cluster_secret(options.secret_file, SecretUser::kClient)});
  }
  if (!is_connecting) node_options.catalog_host = transport->get_node_id();
  node_ = std::make_unique<Node>(std::move(node_options), std::move(transport));
  node_->start();
  if (is_connecting) node_->wait_until_joined(1, kConnectTimeout);
  if (node_count > 0) node_->wait_until_joined(node_count, kTemporaryJoinTimeout);
  if (is_connecting) {
    termination_watcher_ = std::make_unique<TerminationWatcher>([this] {
      node_->get_component<AdminComponent>().kill_own_processes();
      node_->get_component<GroupComponent>().delete_records();
      node_->get_component<SignalComponent>().finish_sends();
      node_->wait_for_acknowledgements();
      node_->announce_exit();
    });
  }
}

ClientSession::~ClientSession() {
  termination_watcher_.reset();
  node_->get_component<AdminComponent>().kill_own_processes();
  node_->stop();
}

}  // namespace alate
