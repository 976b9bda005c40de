#include "etcd/recovery.h"

#include <fcntl.h>

#include <cstdio>
#include <thread>

#include "base/time.h"
#include "etcd/corrupt_records.h"
#include "etcd/etcd_process.h"
#include "etcd/log_segment.h"
#include "net/private_files.h"
#include "net/stream_connection.h"

namespace alate {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration kPollInterval = 20ms;
constexpr const char* kMetricsSocketName = "metrics:0";

/// Copies etcd's files to `path`, and commits the whole log there. Returns commit_log_tail().
/// A member learns that an entry has committed only after the writer has got its confirmation.
std::optional<uint64_t> copy_with_committed_log(const StoreDirectory& directory,
                                                const fs::path& path) {
  fs::remove_all(path);
  create_private_directory(path);
  std::vector<fs::path> segments;
  for (const fs::path& file : directory.list_etcd_files()) {
    const fs::path copy = path / file.lexically_relative(directory.get_etcd_path());
    create_private_directory(copy.parent_path());
    fs::copy_file(file, copy);
    if (copy.extension() == ".wal") segments.push_back(copy);
  }
  return commit_log_tail(segments);
}

/// Zero unless etcd answers. It serves metrics once it has loaded its files, also with no quorum.
double fetch_applied_index(const StoreDirectory& directory) {
  constexpr ByteView kMetricPrefix = "\netcd_server_proposals_applied_total ";
  Reactor reactor;
  Bytes response;
  const auto connection = std::make_shared<StreamConnection>(reactor);
  connection->on_input = [&](ByteQueue& input) { response = input.get_content(); };
  connection->send_bytes("GET /metrics HTTP/1.0\r\n\r\n");
  connection->connect_to_path(directory.get_sockets_path() / kMetricsSocketName);
  while (!connection->is_closed()) {
    reactor.wait_for_events(reactor.prepare_wait(kPollInterval));
    reactor.dispatch_events();
  }
  const size_t offset = response.find(kMetricPrefix);
  return offset == Bytes::npos ? 0 : std::strtod(&response[offset + kMetricPrefix.size()], nullptr);
}

/// Creates at `path` a copy of etcd's files whose database has every entry of the log. Returns
/// false, and leaves the database as it is, if the log is corrupt or missing.
bool replay_log(const StoreDirectory& directory, const fs::path& path) {
  const std::optional<uint64_t> commit_index = copy_with_committed_log(directory, path);
  fs::remove_all(directory.get_sockets_path());
  directory.create_store();
  if (!commit_index) return false;
  std::vector<std::string> arguments = make_server_arguments(path);
  // With a batch limit of 1, an entry is in the database once it counts as applied.
  arguments.insert(arguments.end(),
                   {"--initial-cluster-state=existing", "--backend-batch-limit=1",
                    std::string("--listen-metrics-urls=unix://") + kMetricsSocketName});
  EtcdProcess server(directory, EtcdProcess::kServerProgram, std::move(arguments));
  while (fetch_applied_index(directory) < static_cast<double>(*commit_index)) {
    if (server.poll_exit_status()) throw_etcd_error(directory);
    std::this_thread::sleep_for(kPollInterval);
  }
  return true;
}

/// Creates at `path` a data directory with `database` and only the member `self`.
/// etcd's --force-new-cluster would keep its cluster id, and cannot promote a learner.
void restore_database(const StoreDirectory& directory, const CatalogMember& self,
                      const fs::path& database, const fs::path& path) {
  fs::remove_all(path);
  std::vector<std::string> arguments = make_membership_arguments(self, {.members = {self}});
  arguments.insert(arguments.begin(), {"snapshot", "restore", database, "--skip-hash-check",
                                       "--data-dir=" + path.string()});
  run_control_program(directory, std::move(arguments));
}

/// The saved address of each store that is or was a member, including this one.
std::map<StoreId, std::string> read_member_addresses(const StoreDirectory& directory) {
  const LocalMemberState member = directory.read_optional_member();
  std::map<StoreId, std::string> addresses = member.former_addresses;
  for (const auto& [store_id, record] : member.records) addresses[store_id] = record.address;
  addresses.try_emplace(directory.read_identity().store_id, member.address);
  std::erase_if(addresses, [](const auto& entry) { return entry.second.empty(); });
  return addresses;
}

}  // namespace

RecoveryReport recover_catalog(const StoreDirectory& directory) {
  directory.restore_former_etcd_files();
  if (!fs::exists(directory.get_etcd_path() / "member")) {
    throw std::runtime_error(directory.get_data_path().string() +
                             " has no replica of the catalog; recover on a voter or a learner");
  }
  const CatalogMember self{.store_id = directory.read_identity().store_id,
                           .key = generate_random_id()};
  const fs::path restored_path = directory.get_etcd_path() += ".restored";
  const fs::path replayed_path = directory.get_etcd_path() += ".replayed";
  RecoveryReport report;
  try {
    report.is_log_replayed = replay_log(directory, replayed_path);
    restore_database(directory, self, get_database_path(replayed_path), restored_path);
    fs::remove_all(replayed_path);
    report.corrupt_keys = remove_corrupt_records(directory, self, restored_path);
  } catch (const std::exception&) {
    for (const fs::path& path : {replayed_path, restored_path}) fs::remove_all(path);
    throw;
  }
  const std::map<StoreId, std::string> former_addresses = read_member_addresses(directory);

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
                                   .member_list = {.members = {self}},
                                   .former_addresses = former_addresses}};
  state.identity.cluster_id = generate_random_id();
  directory.save_state(state, old_state);
  fs::remove_all(restored_path);
  return report;
}

bool try_renew_recovered_cluster(const StoreDirectory& directory, SupervisorState& state) {
  const LocalMemberState& member = state.member;
  if (state.identity.previous_cluster_id == 0 || member.stop_digest == 0 ||
      member.runs.size() != 1 || member.member_list.term != 0 || !member.address.empty())
    return false;
  const SupervisorState saved_state = state;
  state.identity.cluster_id = generate_random_id();
  directory.save_state(state, saved_state);
  return true;
}

void prepare_to_follow_recovery(const StoreDirectory& directory) {
  const StoreIdentity identity = directory.read_identity();
  if (identity.cluster_id == 0) return;
  directory.save_state({{.store_id = identity.store_id,
                         .previous_cluster_id = identity.cluster_id,
                         .earlier_cluster_ids = identity.get_lineage().ancestor_ids}},
                       {identity});
}

}  // namespace alate
