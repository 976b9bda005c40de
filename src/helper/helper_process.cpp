#include "helper/helper_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>
#include <system_error>
#include <vector>

#include "base/descriptor_poller.h"
#include "helper/protocol.h"
#include "net/process_spawn.h"

namespace alate {
namespace {

[[noreturn]] void throw_start_error(int error = errno) {
  throw std::system_error(error, std::generic_category(), "cannot start a helper process");
}

/// `descriptors` become the HelperDescriptors, in order.
pid_t spawn_helper(const std::array<int, 3>& descriptors) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  // A source may have the number of another's target, so each first moves above all of them.
  const int first_spare = std::max<int>(std::ranges::max(descriptors), kLifetimeDescriptor) + 1;
  for (int index = 0; index < 3; ++index)
    posix_spawn_file_actions_adddup2(&actions, descriptors[index], first_spare + index);
  for (int index = 0; index < 3; ++index)
    posix_spawn_file_actions_adddup2(&actions, first_spare + index, kMemoryDescriptor + index);
  posix_spawn_file_actions_addclosefrom_np(&actions, kLifetimeDescriptor + 1);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, STDOUT_FILENO);

  std::string program = "alate";
  std::string command = "helper";
  const std::array<char*, 3> arguments{program.data(), command.data()};
  std::vector<char*> environment;
#if defined(__SANITIZE_THREAD__)
  // A helper's only other threads are those of libraries, whose synchronization it cannot see.
  std::string sanitizer_options = "TSAN_OPTIONS=report_bugs=0";
  environment.push_back(sanitizer_options.data());
#endif
  for (char** variable = environ; *variable != nullptr; ++variable)
    environment.push_back(*variable);
  environment.push_back(nullptr);
  pid_t pid = 0;
  const int error =
      spawn_in_new_group(pid, "/proc/self/exe", actions, arguments.data(), environment.data());
  if (error != 0) throw_start_error(error);
  return pid;
}

}  // namespace

HelperProcess::HelperProcess() {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) throw_start_error();
  const FileDescriptor child_pipe(ends[0]);
  lifetime_pipe_ = FileDescriptor(ends[1]);
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) throw_start_error();
  const FileDescriptor child_socket(ends[0]);
  FileDescriptor socket(ends[1]);
  FileDescriptor memory(::memfd_create("alate-helper", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  // If the file shrank, the node would get SIGBUS.
  if (!memory.is_open() || ::fcntl(memory.get(), F_ADD_SEALS, F_SEAL_SHRINK) != 0)
    throw_start_error();
  channel_ = std::make_unique<HelperChannel>(HelperChannel::End::kNode, std::move(memory),
                                             std::move(socket));
  pid_ = spawn_helper({channel_->get_memory_descriptor(), child_socket.get(), child_pipe.get()});
  // The child inherits the scheduling class that the calling worker has at this moment.
  const sched_param parameters{};
  ::sched_setscheduler(pid_, ::sched_getscheduler(::getpid()), &parameters);
}

HelperProcess::~HelperProcess() {
  kill();
  end_descriptor_waits(channel_->get_socket(), Readiness::kReadable);
  TEMP_FAILURE_RETRY(::waitpid(pid_, nullptr, 0));
}

void HelperProcess::kill() const {
  ::kill(-pid_, SIGKILL);
  ::kill(pid_, SIGKILL);  // A library may have changed the process group.
}

bool HelperProcess::has_exited() const {
  siginfo_t status{};
  return ::waitid(P_PID, pid_, &status, WEXITED | WNOHANG | WNOWAIT) != 0 || status.si_pid != 0;
}

std::string HelperProcess::describe_exit() const {
  kill();
  siginfo_t status{};
  TEMP_FAILURE_RETRY(::waitid(P_PID, pid_, &status, WEXITED | WNOWAIT));
  const char* name = status.si_code == CLD_EXITED ? nullptr : ::sigabbrev_np(status.si_status);
  return name == nullptr ? fmt::format("status {}", status.si_status)
                         : fmt::format("signal SIG{}", name);
}

size_t HelperProcess::measure_memory_bytes() const {
  std::ifstream file(fmt::format("/proc/{}/status", pid_));
  size_t kilobytes = 0;
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with("RssAnon:") || line.starts_with("RssShmem:"))
      kilobytes += std::stoull(line.substr(line.find(':') + 1));
  }
  return kilobytes << 10;
}

Duration HelperProcess::measure_cpu_time() const {
  timespec time{};
  if (clockid_t clock = 0; ::clock_getcpuclockid(pid_, &clock) == 0) ::clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace alate
