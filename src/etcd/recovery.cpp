#include "etcd/recovery.h"

#include <fcntl.h>

#include <cstdio>
#include <thread>

#include "base/time.h"
#include "etcd/etcd_process.h"
#include "net/private_files.h"

namespace alate {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration kPollInterval = 20ms;
/// While etcd applies entries, it commits to its database every 100 ms.
constexpr Duration kIdleDatabaseTime = 2s;

fs::path get_database_path(const StoreDirectory& directory) {
  return directory.get_etcd_path() / "member/snap/db";
}

[[noreturn]] void throw_etcd_error(const StoreDirectory& directory) {
  throw std::runtime_error("etcd cannot read this replica of the catalog; see " +
                           directory.get_etcd_log_path().string());
}

/// Runs etcd without peers until its database has the committed entries of its log.
void replay_log(const StoreDirectory& directory) {
  // etcd opens this socket after it has loaded its files, and does not wait for a quorum first.
  const std::string socket_name = "metrics:0";
  std::vector<std::string> arguments = make_server_arguments(directory);
  arguments.insert(arguments.end(), {"--initial-cluster-state=existing",
                                     "--listen-metrics-urls=unix://" + socket_name});
  fs::remove_all(directory.get_sockets_path());
  directory.create_store();
  EtcdProcess server(directory, EtcdProcess::kServerProgram, std::move(arguments));
  fs::file_time_type write_time;
  for (Instant active_time = Clock::now(); Clock::now() < active_time + kIdleDatabaseTime;) {
    std::this_thread::sleep_for(kPollInterval);
    if (server.poll_exit_status()) throw_etcd_error(directory);
    const auto previous_time =
        std::exchange(write_time, fs::last_write_time(get_database_path(directory)));
    if (write_time != previous_time || !fs::exists(directory.get_sockets_path() / socket_name))
      active_time = Clock::now();
  }
}

/// Creates at `path` a data directory with the store's database and only the member `self`.
/// etcd's --force-new-cluster would keep its cluster id, and cannot promote a learner.
void restore_database(const StoreDirectory& directory, const CatalogMember& self,
                      const fs::path& path) {
  fs::remove_all(path);
  std::vector<std::string> arguments = make_membership_arguments(self, {.members = {self}});
  arguments.insert(arguments.begin(), {"snapshot", "restore", get_database_path(directory),
                                       "--skip-hash-check", "--data-dir=" + path.string()});
  EtcdProcess restoration(directory, EtcdProcess::kControlProgram, std::move(arguments));
  while (!restoration.poll_exit_status()) std::this_thread::sleep_for(kPollInterval);
  if (restoration.poll_exit_status() != 0) throw_etcd_error(directory);
}

}  // namespace

void recover_catalog(const StoreDirectory& directory) {
  if (!fs::exists(get_database_path(directory))) {
    throw std::runtime_error(directory.get_data_path().string() +
                             " has no replica of the catalog; recover on a voter or a learner");
  }
  const CatalogMember self{.store_id = directory.read_identity().store_id,
                           .key = generate_random_id()};
  const fs::path restored_path = directory.get_etcd_path() += ".restored";
  replay_log(directory);
  restore_database(directory, self, restored_path);

  // From here on, an interrupted recovery leaves a store that does not run etcd.
  prepare_to_follow_recovery(directory);
  if (::renameat2(AT_FDCWD, restored_path.c_str(), AT_FDCWD, directory.get_etcd_path().c_str(),
                  RENAME_EXCHANGE) != 0)
    throw std::system_error(errno, std::generic_category(),
                            "cannot rename " + restored_path.string());
  const SupervisorState old_state = directory.load_state();
  SupervisorState state{.identity = old_state.identity,
                        .member = {.key = self.key,
                                   .has_log = true,
                                   .stop_digest = directory.seal_etcd_files(),
                                   .runs = {{1, generate_random_id()}},
                                   .member_list = {.members = {self}}}};
  state.identity.cluster_id = generate_random_id();
  directory.save_state(state, old_state);
  fs::remove_all(restored_path);
}

void prepare_to_follow_recovery(const StoreDirectory& directory) {
  const StoreIdentity identity = directory.read_identity();
  if (identity.cluster_id == 0) return;
  directory.save_state(
      {{.store_id = identity.store_id, .previous_cluster_id = identity.cluster_id}}, {identity});
}

}  // namespace alate
