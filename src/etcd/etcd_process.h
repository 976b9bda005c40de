#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "etcd/store_directory.h"

namespace alate {

// etcd requires HOST:PORT in every URL, and uses it as the name of a Unix socket in its working
// directory. It listens on these, and its supervisor listens on the name of each other member.
inline constexpr const char* kPeerSocketName = "peer:0";
inline constexpr const char* kClientSocketName = "client:0";

/// From this size of its database on, the catalog accepts only transactions that delete a key.
inline constexpr uint64_t kMaxCatalogBytes = uint64_t{6} << 30;

std::string format_member_socket_name(const CatalogMember& member);
std::string format_member_url(const CatalogMember& member);
/// The store id and key in a URL from format_member_url(). They are zero for any other URL.
CatalogMember parse_member_url(const std::string& url);

/// The options with which etcd or etcdctl creates the data directory of `self`.
std::vector<std::string> make_membership_arguments(const CatalogMember& self,
                                                   const MemberList& member_list);

/// A child process that runs one of the programs that are installed beside `alate`. It is killed by
/// the destructor, and when the thread that created it exits, so it never outlives its supervisor.
class EtcdProcess {
 public:
  static constexpr const char* kServerProgram = "alate-etcd";
  static constexpr const char* kControlProgram = "alate-etcdctl";

  /// Throws if `program` is not installed.
  static std::filesystem::path locate_program(const char* program);

  /// Throws unless kServerProgram is installed, and is a release of etcd 3.4 from 3.4.23 on.
  /// Another series would convert the store's files, or ignore options that the guarantees depend
  /// on.
  static void check_server_version();

  /// Appends the output to the store's etcd log. Throws if the process cannot be created.
  EtcdProcess(const StoreDirectory& directory, const char* program,
              std::vector<std::string> arguments);
  EtcdProcess(const EtcdProcess&) = delete;
  EtcdProcess& operator=(const EtcdProcess&) = delete;
  ~EtcdProcess();

  /// The status from waitpid(), once the process has exited.
  std::optional<int> poll_exit_status();

 private:
  pid_t pid_;
  std::optional<int> exit_status_;
};

/// Reports that one of etcd's programs has failed on the files of the stopped store `directory`.
[[noreturn]] void throw_etcd_error(const StoreDirectory& directory);
/// Runs EtcdProcess::kControlProgram to its end, and calls throw_etcd_error() if it fails.
void run_control_program(const StoreDirectory& directory, std::vector<std::string> arguments);

inline std::filesystem::path get_database_path(const std::filesystem::path& etcd_path) {
  return etcd_path / "member/snap/db";
}

/// The options of every etcd server, without those of make_membership_arguments().
std::vector<std::string> make_server_arguments(const std::filesystem::path& etcd_path);

}  // namespace alate
