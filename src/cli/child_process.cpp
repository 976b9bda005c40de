#include "cli/child_process.h"

#include <fcntl.h>
#include <poll.h>

#include <climits>
#include <csignal>
#include <system_error>

#include "net/private_files.h"
#include "net/process_spawn.h"

namespace alate {
namespace {

constexpr int kReportDescriptor = 3;

/// After an upgrade has replaced the file, this is the new executable.
std::string locate_executable() {
  constexpr std::string_view kDeletedSuffix = " (deleted)";
  std::string path = std::filesystem::read_symlink("/proc/self/exe");
  if (path.ends_with(kDeletedSuffix)) path.resize(path.size() - kDeletedSuffix.size());
  return ::access(path.c_str(), X_OK) == 0 ? path : "/proc/self/exe";
}

}  // namespace

ChildLauncher::ChildLauncher() {
  int ends[2];
  if (::pipe2(ends, O_CLOEXEC) != 0)
    throw std::system_error(errno, std::generic_category(), "pipe");
  read_end_ = FileDescriptor(ends[0]);
  write_end_ = FileDescriptor(ends[1]);
}

pid_t ChildLauncher::spawn_child(std::vector<std::string> arguments,
                                 const std::filesystem::path& log_path) {
  std::string executable = locate_executable();
  std::vector<char*> argument_pointers = {executable.data()};
  for (std::string& argument : arguments) argument_pointers.push_back(argument.data());
  argument_pointers.push_back(nullptr);

  FileDescriptor log;
  if (!log_path.empty()) log = open_private_file(log_path, O_WRONLY | O_CREAT | O_APPEND);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  if (log.is_open()) posix_spawn_file_actions_adddup2(&actions, log.get(), STDERR_FILENO);
  posix_spawn_file_actions_adddup2(&actions, write_end_.get(), kReportDescriptor);
  posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, STDOUT_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&actions, kReportDescriptor + 1);

  pid_t pid = 0;
  const int error =
      spawn_in_new_group(pid, executable.c_str(), actions, argument_pointers.data(), environ);
  if (error != 0)
    throw std::system_error(error, std::generic_category(), "cannot run " + executable);
  return pid;
}

std::optional<std::string> ChildLauncher::read_report(Duration timeout) {
  pollfd request{.fd = read_end_.get(), .events = POLLIN};
  if (::poll(&request, 1, timeout / std::chrono::milliseconds(1)) <= 0) return std::nullopt;
  std::string report;
  for (char byte = 0; ::read(read_end_.get(), &byte, 1) == 1 && byte != '\0';) report += byte;
  return report;
}

void write_startup_report(const std::string& report) {
  const std::string atomic_report = report.substr(0, PIPE_BUF - 1);
  // The write fails only if the launcher has exited.
  std::ignore = ::write(kReportDescriptor, atomic_report.c_str(), atomic_report.size() + 1);
}

void finish_startup_reports() {
  // Closing the descriptor instead would let a later report go to an unrelated file.
  const FileDescriptor null_device = open_private_file("/dev/null", O_WRONLY);
  ::dup3(null_device.get(), kReportDescriptor, O_CLOEXEC);
}

}  // namespace alate
