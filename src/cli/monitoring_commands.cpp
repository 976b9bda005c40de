// `alate top` and `alate kill`.

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <future>
#include <set>
#include <sstream>
#include <thread>

#include "base/format_count.h"
#include "cli/client_session.h"
#include "cli/commands.h"
#include "cli/shared_options.h"
#include "node/components/admin_component.h"
#include "node/components/job_component.h"
#include "node/monitoring/server_query.h"
#include "node/monitoring/usage_tables.h"

namespace alate {
namespace {

constexpr std::chrono::seconds kSampleInterval{1};
constexpr std::chrono::seconds kSampleTimeout{2};
constexpr std::chrono::seconds kKillRoundTimeout{15};
constexpr std::chrono::milliseconds kKillRoundInterval{20};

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
  const UsageQuery query{.timeout = kSampleTimeout,
                         .lists_jobs = options.view == "job",
                         .max_map_count = options.view == "map" ? SIZE_MAX : 0};
  for (ClusterUsage current = fetch_cluster_usage(query);;) {
    std::this_thread::sleep_for(kSampleInterval);
    const ClusterUsage previous = std::exchange(current, fetch_cluster_usage(query));
    const auto format_usage = options.is_json ? format_usage_json : format_usage_text;
    const std::string text = format_usage(previous, current, options.view);
    if (options.is_json || isatty(STDOUT_FILENO) == 0) {
      fmt::print("{}", text);
      return 0;
    }
    redraw_terminal(text);
  }
}

/// Returns the number of processes that the servers found. Adds those that did not answer to
/// `silent_names`.
uint64_t run_kill_round(const KillOptions& options, KillRound round,
                        std::set<std::string>& silent_names) {
  const KillRequest request{round, !options.job.empty(), options.user + options.job};
  uint64_t process_count = 0;
  for (const auto& [server, reply] : query_servers(request, kKillRoundTimeout)) {
    if (reply) process_count += *reply;
    if (!reply) silent_names.insert(server.name);
  }
  return process_count;
}

/// Blocks until `start`, which runs under the NodeLock, has passed a result to its argument.
template <typename Result, typename Start>
Result wait_for_result(const Start& start) {
  const auto promise = std::make_shared<std::promise<Result>>();
  {
    const NodeLock lock;
    start([promise](const Result& result) { promise->set_value(result); });
  }
  return promise->get_future().get();
}

/// The quotes of a job that is named by a string are optional, unless a job has the bare name.
std::string resolve_job_name(const std::string& name) {
  const auto find_job = [](const std::string& written_name) {
    return wait_for_result<JobEntry>([&](const auto& on_done) {
      get_job_protocol().get_store().look_up_job(written_name, on_done);
    });
  };
  const JobEntry entry = find_job(name);
  const std::string quoted_name = '"' + name + '"';
  if (!entry.failure) return !entry.record && find_job(quoted_name).record ? quoted_name : name;
  // A job with the bare name may exist on an unreachable server.
  if (!name.starts_with('"')) {
    fmt::print(stderr, "alate: cannot look up job {}; if its name is a string, pass --job '{}'\n",
               name, quoted_name);
  }
  return name;
}

/// Cancels the matching jobs, because one that awaits a takeover has no process to kill.
std::optional<Failure> cancel_jobs(const KillOptions& options) {
  std::vector<std::string> names;
  const auto add_name = [&](const JobEntry& job) {
    if (options.job.empty() ? job.record->user == options.user : job.record->name == options.job)
      names.push_back(job.record->name);
  };
  auto failure = wait_for_result<std::optional<Failure>>([&](const auto& on_done) {
    get_job_protocol().get_store().visit_running_jobs(add_name, on_done);
  });
  for (size_t index = 0; index < names.size() && !failure; ++index) {
    failure = wait_for_result<std::optional<Failure>>([&](const auto& on_done) {
      get_job_protocol().get_client().cancel_job(names[index], on_done);
    });
    if (failure && failure->kind == FailureKind::kInvalidName) failure.reset();  // It was dropped.
  }
  return failure;
}

int run_kill(KillOptions options) {
  if (options.user.empty() == options.job.empty())
    throw UsageError("exactly one of --user and --job is required");
  using enum KillRound;
  const ClientSession session(options.client);
  if (!options.job.empty()) options.job = resolve_job_name(options.job);
  std::set<std::string> silent_names;
  // A job that saw its tasks die first would record an outcome of its own.
  std::set<std::string> unprepared_names;
  const uint64_t initial_count = run_kill_round(options, kCancelJobs, unprepared_names);
  const Instant deadline = Clock::now() + AdminComponent::kMaxKillDuration - kKillRoundTimeout;
  const uint64_t process_count =
      std::max(initial_count, run_kill_round(options, kFence, silent_names));
  // A process in transit is on no server during one round, and has arrived by the next.
  size_t empty_round_count = process_count == 0 ? 1 : 0;
  while (empty_round_count < 2 && silent_names.empty() && Clock::now() < deadline) {
    std::this_thread::sleep_for(kKillRoundInterval);
    empty_round_count =
        run_kill_round(options, kFence, silent_names) == 0 ? empty_round_count + 1 : 0;
  }
  // A job that was taken over after kRelease would see the cancellation of the others.
  const std::optional<Failure> job_failure = cancel_jobs(options);
  run_kill_round(options, kRelease, silent_names);
  silent_names.merge(unprepared_names);
  if (job_failure)
    fmt::print(stderr, "alate: matching jobs may start again: {}\n", job_failure->message);
  for (const Member& server : list_down_servers()) {
    if (server.state != MemberState::kExited) silent_names.insert(server.name);
  }
  for (const std::string& name : silent_names)
    fmt::print(stderr, "alate: node {} did not answer\n", name);
  if (silent_names.empty() && empty_round_count < 2)
    fmt::print(stderr, "alate: matching processes are still starting or exiting\n");
  fmt::print("killed {}\n", format_count(process_count, "process"));
  return silent_names.empty() && empty_round_count == 2 && !job_failure ? 0 : 1;
}

}  // namespace

void add_monitoring_commands(Command root) {
  const auto top_options = std::make_shared<TopOptions>();
  Command top = root.add_subcommand(
      "top", "Show the cluster's CPU, memory, processes, message rates, hot cells and slow maps");
  add_connection_options(top, top_options->client);
  top.add_option("--by", top_options->view, "What each row shows")
      .set_choices({"node", "user", "job", "cell", "map"});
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
