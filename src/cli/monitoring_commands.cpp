// `alate top` and `alate kill`.

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <sstream>
#include <thread>

#include "base/format_count.h"
#include "cli/client_session.h"
#include "cli/commands.h"
#include "cli/shared_options.h"
#include "node/components/admin_component.h"
#include "node/monitoring/server_query.h"
#include "node/monitoring/usage_tables.h"

namespace alate {
namespace {

constexpr std::chrono::seconds kSampleInterval{1};
constexpr std::chrono::seconds kSampleTimeout{2};
constexpr std::chrono::seconds kKillTimeout{30};

struct TopOptions {
  ClientOptions client{.thread_count = 1};
  std::string view = "node";
  bool is_json = false;
};

struct KillOptions {
  ClientOptions client{.thread_count = 1};
  std::string user;
  std::string job;
};

void add_connection_options(Command command, ClientOptions& options) {
  command.add_option("--connect", options.connect_addresses, "Addresses of servers of the cluster")
      .set_value_name("HOST:PORT,...")
      .set_required();
  add_secret_option(command, options.secret_file);
}

/// Replaces the content of the terminal with as many lines of `text` as fit.
void redraw_terminal(const std::string& text) {
  winsize size{};
  ioctl(STDOUT_FILENO, TIOCGWINSZ, &size);
  std::string screen = "\x1b[H";
  std::istringstream lines(text);
  std::string line;
  for (int count = 1; count != size.ws_row && std::getline(lines, line); ++count)
    screen += line + "\x1b[K\n";
  fmt::print("{}\x1b[J", screen);
  std::fflush(stdout);
}

int run_top(const TopOptions& options) {
  const ClientSession session(options.client);
  for (ClusterUsage current = fetch_cluster_usage(kSampleTimeout);;) {
    std::this_thread::sleep_for(kSampleInterval);
    const ClusterUsage previous = std::exchange(current, fetch_cluster_usage(kSampleTimeout));
    const auto format_usage = options.is_json ? format_usage_json : format_usage_text;
    const std::string text = format_usage(previous, current, options.view);
    if (options.is_json || isatty(STDOUT_FILENO) == 0) {
      fmt::print("{}", text);
      return 0;
    }
    redraw_terminal(text);
  }
}

int run_kill(const KillOptions& options) {
  if (options.user.empty() == options.job.empty())
    throw std::runtime_error("exactly one of --user and --job is required");
  const ClientSession session(options.client);
  const auto replies =
      options.job.empty()
          ? query_servers(AdminComponent::kKillUserMethod, options.user, kKillTimeout)
          : query_servers(AdminComponent::kKillJobMethod, options.job, kKillTimeout);
  int exit_status = 0;
  uint64_t process_count = 0;
  for (const auto& [server, reply] : replies) {
    if (reply) {
      process_count += std::stoull(*reply);
    } else {
      fmt::print(stderr, "alate: node {} did not answer\n", server.name);
      exit_status = 1;
    }
  }
  fmt::print("killed {}\n", format_count(process_count, "process"));
  return exit_status;
}

}  // namespace

void add_monitoring_commands(Command root) {
  const auto top_options = std::make_shared<TopOptions>();
  Command top = root.add_subcommand(
      "top", "Show the cluster's CPU, memory, processes, message rates and hot cells");
  add_connection_options(top, top_options->client);
  top.add_option("--by", top_options->view, "What each row shows")
      .set_choices({"node", "user", "job", "cell"});
  top.add_flag("--json", top_options->is_json, "Print one sample as JSON");
  top.set_action([top_options] { return run_top(*top_options); });

  const auto kill_options = std::make_shared<KillOptions>();
  Command kill =
      root.add_subcommand("kill", "Kill the processes of a user or a job on every server");
  add_connection_options(kill, kill_options->client);
  kill.add_option("--user", kill_options->user, "The user, as `alate top --by user` shows it");
  kill.add_option("--job", kill_options->job, "The job, as `alate top --by job` shows it");
  kill.set_action([kill_options] { return run_kill(*kill_options); });
}

}  // namespace alate
