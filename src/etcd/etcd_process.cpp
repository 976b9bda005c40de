#include "etcd/etcd_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>
#include <charconv>
#include <csignal>
#include <thread>

#include "net/private_files.h"

namespace alate {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kUrlScheme = "unix://";
/// At its quota etcd refuses every transaction with a put, and each deletion comes with one.
constexpr uint64_t kDeletionReserveBytes = uint64_t{2} << 30;
constexpr uint64_t kQuotaBytes = kMaxCatalogBytes + kDeletionReserveBytes;
static_assert(kQuotaBytes <= uint64_t{8} << 30, "etcd supports no larger database");

/// Above its quota etcd also refuses reads, and release 0.3.0 let a database grow to 10 GiB.
uint64_t compute_quota_bytes(const fs::path& etcd_path) {
  const fs::path database = get_database_path(etcd_path);
  const uint64_t size = fs::exists(database) ? fs::file_size(database) : 0;
  return size > kQuotaBytes ? size + kDeletionReserveBytes : kQuotaBytes;
}

/// posix_spawn() cannot set the parent-death signal, and fork() would copy a node's page tables.
[[gnu::noinline]] pid_t spawn_dependent_process(char* const* arguments, const char* directory,
                                                int output) {
  // An ETCD_* variable would add an option. More threads only cost CPU time.
  static const char* const environment[] = {"GOMAXPROCS=4", nullptr};
  sigset_t no_signals;
  sigemptyset(&no_signals);
  const pid_t parent = ::getpid();
  // NOLINTBEGIN(clang-analyzer-*fork): the child makes only system calls.
  const pid_t pid = ::vfork();
  if (pid != 0) return pid;
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && ::getppid() == parent && ::setpgid(0, 0) == 0 &&
      ::chdir(directory) == 0 && ::dup2(output, STDOUT_FILENO) >= 0 &&
      ::dup2(output, STDERR_FILENO) >= 0 && ::sigprocmask(SIG_SETMASK, &no_signals, nullptr) == 0) {
    ::closefrom(STDERR_FILENO + 1);
    ::execve(arguments[0], arguments, const_cast<char* const*>(environment));
  }
  // NOLINTEND(clang-analyzer-*fork)
  ::_exit(EXIT_FAILURE);
}

}  // namespace

std::string format_member_socket_name(const CatalogMember& member) {
  return fmt::format("{:016x}-{:016x}:0", member.store_id, member.key);
}

std::string format_member_url(const CatalogMember& member) {
  return std::string(kUrlScheme) + format_member_socket_name(member);
}

CatalogMember parse_member_url(const std::string& url) {
  CatalogMember member;
  if (url.size() != format_member_url(member).size()) return {};
  const char* const end = url.data() + url.size();
  const char* const separator =
      std::from_chars(url.data() + kUrlScheme.size(), end - 1, member.store_id, 16).ptr;
  std::from_chars(separator + 1, end, member.key, 16);
  return url == format_member_url(member) ? member : CatalogMember{};
}

std::vector<std::string> make_membership_arguments(const CatalogMember& self,
                                                   const MemberList& member_list) {
  std::vector<std::string> members;
  members.reserve(member_list.members.size());
  for (const CatalogMember& member : member_list.members)
    members.push_back(fmt::format("{:016x}={}", member.key, format_member_url(member)));
  return {fmt::format("--name={:016x}", self.key),
          "--initial-advertise-peer-urls=" + format_member_url(self),
          fmt::format("--initial-cluster={}", fmt::join(members, ","))};
}

std::vector<std::string> make_server_arguments(const fs::path& etcd_path) {
  return {
      "--data-dir=" + etcd_path.string(),
      fmt::format("--listen-peer-urls={}{}", kUrlScheme, kPeerSocketName),
      fmt::format("--listen-client-urls={}{}", kUrlScheme, kClientSocketName),
      fmt::format("--advertise-client-urls={}{}", kUrlScheme, kClientSocketName),
      "--enable-grpc-gateway=false",
      "--pre-vote",
      "--strict-reconfig-check=false",   // VoterPlanner checks; etcd's check adds 5 s per change.
      "--auto-compaction-retention=5m",  // A watch starts at the first page of a long listing.
      fmt::format("--quota-backend-bytes={}", compute_quota_bytes(etcd_path)),
      "--max-txn-ops=65536",
      "--max-request-bytes=4194304",
      "--snapshot-count=5000",  // An entry is a whole batch, and is in memory until a snapshot.
      "--max-wals=2",
      "--max-snapshots=2",
      "--experimental-backend-bbolt-freelist-type=map",
      "--experimental-watch-progress-notify-interval=5s",
      "--logger=zap",
      "--log-level=error"};
}

fs::path EtcdProcess::locate_program(const char* program) {
  fs::path path = fs::read_symlink("/proc/self/exe").replace_filename(program);
  if (::access(path.c_str(), X_OK) != 0) {
    throw std::runtime_error("cannot run " + path.string() + ": a server needs " + program +
                             " in the directory of alate; copy it from the build directory");
  }
  return path;
}

void EtcdProcess::check_server_version() {
  constexpr std::string_view kVersionPrefix = "etcd Version: 3.4.";
  constexpr int kMinPatchLevel = 23;
  std::string path = locate_program(kServerProgram);
  std::string option = "--version";
  const std::array<char*, 3> arguments{path.data(), option.data()};
  const FileDescriptor output(::memfd_create("etcd-version", MFD_CLOEXEC));
  const pid_t pid = spawn_dependent_process(arguments.data(), "/", output.get());
  if (pid < 0) throw std::system_error(errno, std::generic_category(), "cannot run " + path);
  TEMP_FAILURE_RETRY(::waitpid(pid, nullptr, 0));

  std::string line(100, '\0');
  line.resize(std::max<ssize_t>(::pread(output.get(), line.data(), line.size(), 0), 0));
  line = line.substr(0, line.find('\n'));
  int patch_level = 0;
  if (line.starts_with(kVersionPrefix))
    std::from_chars(line.data() + kVersionPrefix.size(), line.data() + line.size(), patch_level);
  if (patch_level < kMinPatchLevel) {
    throw std::runtime_error(
        fmt::format("{} must be etcd 3.4.{} or a later 3.4 release, but its --version prints {:?}",
                    path, kMinPatchLevel, line));
  }
}

EtcdProcess::EtcdProcess(const StoreDirectory& directory, const char* program,
                         std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), locate_program(program));
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& text) { return text.data(); });
  const FileDescriptor log =
      open_private_file(directory.get_etcd_log_path(), O_WRONLY | O_CREAT | O_APPEND);
  pid_ = spawn_dependent_process(pointers.data(), directory.get_sockets_path().c_str(), log.get());
  if (pid_ < 0)
    throw std::system_error(errno, std::generic_category(), "cannot run " + arguments[0]);
}

EtcdProcess::~EtcdProcess() {
  if (poll_exit_status()) return;
  // etcd syncs before it acknowledges, and SIGTERM would wait for its peers and clients.
  ::kill(pid_, SIGKILL);
  ::waitpid(pid_, nullptr, 0);
}

std::optional<int> EtcdProcess::poll_exit_status() {
  if (int status = 0; !exit_status_ && ::waitpid(pid_, &status, WNOHANG) != 0)
    exit_status_ = status;
  return exit_status_;
}

void throw_etcd_error(const StoreDirectory& directory) {
  throw std::runtime_error("etcd cannot read this replica of the catalog; see " +
                           directory.get_etcd_log_path().string());
}

void run_control_program(const StoreDirectory& directory, std::vector<std::string> arguments) {
  constexpr std::chrono::milliseconds kPollInterval{20};
  EtcdProcess process(directory, EtcdProcess::kControlProgram, std::move(arguments));
  while (!process.poll_exit_status()) std::this_thread::sleep_for(kPollInterval);
  if (process.poll_exit_status() != 0) throw_etcd_error(directory);
}

}  // namespace alate
