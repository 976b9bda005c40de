#include <fmt/format.h>
#include <sys/wait.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/format_count.h"
#include "base/log.h"
#include "cli/cluster_launcher.h"
#include "cli/cluster_secret.h"
#include "cli/commands.h"
#include "cli/router_process.h"
#include "cli/shared_options.h"
#include "cli/store_commands.h"
#include "etcd/store_directory.h"

namespace alate {
namespace {

constexpr int kDefaultBasePort = 7400;

struct ClusterCommandOptions {
  std::string directory;
  std::string secret_file;
  std::string node_name;
  std::vector<std::string> machines;
  bool prints_json = false;
  bool follows_recovery = false;
  ClusterConfiguration configuration{.base_port = kDefaultBasePort};
};

int run_cluster_start(const ClusterCommandOptions& options) {
  check_server_options(options.configuration.server, ClusterDirectory(options.directory));
  // One new session detaches the nodes from the terminal and puts them in one scheduler autogroup,
  // within which thread priorities apply. A process group leader must fork to create it.
  if (::setsid() < 0) {
    if (const pid_t child = ::fork(); child > 0) {
      int status = 0;
      ::waitpid(child, &status, 0);
      return WIFEXITED(status) ? WEXITSTATUS(status) : 1;
    }
    ::setsid();
  }
  configure_logging("", LogLevel::kWarning);
  const ClusterDirectory directory(options.directory);
  ClusterConfiguration configuration = options.configuration;
  configuration.secret_file = std::filesystem::absolute(locate_secret_file(options.secret_file));
  start_cluster(directory, configuration, load_cluster_secret(configuration.secret_file));
  const ClusterConfiguration started = directory.read_configuration();
  fmt::print("Started {}; logs are in {}\nConnect with: alate repl --connect {}\n",
             format_count(started.node_count, "node"), directory.get_path().string(),
             started.get_node_address(0));
  warn_of_awaited_members(directory);
  return 0;
}

/// An unknown pid is null, because a script that passed zero to kill() would signal itself.
nlohmann::ordered_json convert_pid(pid_t pid) {
  return pid != 0 ? nlohmann::ordered_json(pid) : nlohmann::ordered_json();
}

bool is_process_stopped(pid_t pid) {
  std::string status;
  std::getline(std::ifstream(fmt::format("/proc/{}/status", pid)), status, '\0');
  return status.find("State:\tT") != std::string::npos;
}

/// Adds the fields `nodes` and `router` to `status`, and returns the same as text.
std::string describe_processes(const ClusterDirectory& directory, nlohmann::ordered_json& status) {
  static constexpr auto kRowFormat = "{:<16} {:<24} {:>8}  {}\n";
  const ClusterConfiguration configuration = directory.read_configuration();
  std::string table = fmt::format(kRowFormat, "NAME", "ADDRESS", "OS PID", "STATE");
  const auto add_row = [&table](nlohmann::ordered_json& fields, pid_t pid, bool is_running) {
    const bool is_paused = is_running && is_process_stopped(pid);
    fields["os_pid"] = convert_pid(pid);
    fields["up"] = is_running && !is_paused;
    fields["paused"] = is_paused;
    const char* const running_state = is_paused ? "down (paused)" : "up";
    table += fmt::format(kRowFormat, fields.value("name", "(router)"), fields.value("address", ""),
                         pid, is_running ? running_state : "down");
  };
  for (int index = 0; index < configuration.node_count; ++index) {
    const std::string name = configuration.get_node_name(index);
    const pid_t pid = directory.find_running_process(name);
    status["nodes"].push_back({{"name", name}, {"address", configuration.get_node_address(index)}});
    add_row(status["nodes"].back(), pid != 0 ? pid : directory.read_start_record(name).pid,
            pid != 0);
  }
  const pid_t router_pid = directory.find_running_process(ClusterDirectory::kRouterName);
  add_row(status["router"], router_pid, router_pid != 0);
  status["ephemeral"] = configuration.server.is_ephemeral;
  if (configuration.server.is_ephemeral)
    table += "\nThis machine is ephemeral, and stores nothing.\n";
  return table;
}

/// The `alate node` that uses the directory's stored data, or zero.
pid_t find_single_node(const ClusterDirectory& directory) {
  if (directory.find_running_process(ClusterDirectory::kRouterName) != 0) return 0;
  return directory.find_running_process(ClusterDirectory::kStoreName);
}

std::optional<std::string> describe_version_conflict(const ClusterDirectory& directory) {
  if (directory.find_running_process(ClusterDirectory::kStoreName) == 0) return std::nullopt;
  return StoreDirectory(directory.get_path()).describe_version_conflict();
}

int run_cluster_status(const ClusterCommandOptions& options) {
  const ClusterDirectory directory(options.directory);
  const bool is_single_node = find_single_node(directory) != 0;
  nlohmann::ordered_json status;
  std::string text = is_single_node ? "" : describe_processes(directory, status);
  text += describe_store(directory, status);
  if (const auto conflict = describe_version_conflict(directory))
    fmt::print(stderr, "warning: {}\n", *conflict);
  fmt::print("{}", options.prints_json ? status.dump() + "\n" : text);
  return 0;
}

int run_cluster_restart(const ClusterCommandOptions& options) {
  const ClusterDirectory directory(options.directory);
  if (const auto conflict = describe_version_conflict(directory))
    throw std::runtime_error(*conflict);
  restart_cluster_node(directory, options.node_name);
  return 0;
}

int run_cluster_stop(const ClusterCommandOptions& options) {
  const ClusterDirectory directory(options.directory);
  if (const pid_t pid = find_single_node(directory); pid != 0) {
    throw std::runtime_error(
        fmt::format("{} is in use by OS process {}, which `alate cluster start` did not start; "
                    "stop it with SIGTERM or SIGINT",
                    directory.get_path().string(), pid));
  }
  stop_cluster(directory);
  return 0;
}

int run_cluster_resume(const ClusterCommandOptions& options) {
  resume_catalog(ClusterDirectory(options.directory), options.machines);
  return 0;
}

int run_cluster_reset(const ClusterCommandOptions& options) {
  reset_store(ClusterDirectory(options.directory));
  return 0;
}

int run_cluster_defragment(const ClusterCommandOptions& options) {
  defragment_store(ClusterDirectory(options.directory));
  return 0;
}

int run_cluster_recover(const ClusterCommandOptions& options) {
  recover_store(ClusterDirectory(options.directory), options.follows_recovery);
  return 0;
}

int run_cluster_router(const ClusterCommandOptions& options) {
  return run_router_process(ClusterDirectory(options.directory));
}

void add_start_options(Command command, ClusterCommandOptions& options) {
  ClusterConfiguration& configuration = options.configuration;
  command.add_option("--nodes", configuration.node_count, "Number of server nodes")
      .set_range(1, kMaxNodesPerMachine)
      .set_required();
  command.add_option("--base-port", configuration.base_port, "Port of the first node (7400)")
      .set_range(1, UINT16_MAX);
  command.add_option("--name-prefix", configuration.name_prefix,
                     "Start of each node's name (n, or the host name with --join)");
  command.add_option("--listen-host", configuration.listen_host, "Host to listen on (127.0.0.1)")
      .set_value_name("HOST");
  command.add_option("--advertise-host", configuration.advertised_host, "Host that peers dial")
      .set_value_name("HOST");
  add_server_options(command, configuration.server);
  add_secret_option(command, options.secret_file);
  command
      .add_option("--batch-microseconds", configuration.batch_microseconds,
                  "How long the router collects messages under diffuse load (4000)")
      .set_range(0, 20'000);
  command.add_flag("--router-sockets", configuration.uses_sockets_for_frames,
                   "Reach the router through Unix sockets instead of shared memory (slower)");
}

}  // namespace

void add_cluster_commands(Command root) {
  const auto options = std::make_shared<ClusterCommandOptions>();
  Command cluster = root.add_subcommand("cluster", "Manage the server nodes of this machine");
  const auto add_command = [&](const char* name, const char* description, auto run_command) {
    Command command = cluster.add_subcommand(name, description);
    command.add_option("--dir", options->directory, "Data and logs (~/.local/state/alate/cluster)")
        .set_value_name("DIR");
    command.set_action([=] { return run_command(*options); });
    return command;
  };

  add_start_options(add_command("start", "Start server nodes", run_cluster_start), *options);
  add_command("status", "Show the nodes, the catalog and the disk use", run_cluster_status)
      .add_flag("--json", options->prints_json, "Print JSON");
  add_command("restart", "Start one node again, as a new incarnation", run_cluster_restart)
      .add_option("NAME", options->node_name, "Name of the node")
      .set_required();
  add_command("stop", "Stop every node", run_cluster_stop);
  add_command("resume", "Let the restarted machines vote without those that do not return",
              run_cluster_resume)
      .add_option("MACHINE", options->machines, "Labels of the machines that they wait for")
      .set_required();
  add_command("reset", "Delete the stored data of this stopped machine", run_cluster_reset);
  add_command("defragment", "Reclaim the free space in the catalog of this stopped machine",
              run_cluster_defragment);
  add_command("recover",
              "Make a new cluster from this stopped machine after a quorum is lost for good",
              run_cluster_recover)
      .add_flag("--follow", options->follows_recovery,
                "Keep the files, and prepare to join the machine that was recovered");
  add_command("router", "", run_cluster_router);
}

}  // namespace alate
