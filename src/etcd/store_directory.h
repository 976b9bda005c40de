#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <set>
#include <string>

#include "cluster/catalog/supervisor_status.h"

namespace alate {

/// The durable data of one `--dir`, and the sockets of its supervisor. Failures throw.
///
///   data/identity.json    StoreIdentity
///   data/member.json      LocalMemberState, with a checksum
///   data/etcd/            etcd's data directory, if the store is a member
///   data/etcd.former/     that of its previous membership, until the new member has caught up
///   data/files/           stored values
///   former_identity.json  StoreIdentity before the last `cluster reset`
///   decommissioned        exists if that store had been decommissioned
///   join_addresses        those of the last start, or after a reset those of the former store
///   sockets/              etcd's working directory
class StoreDirectory {
 public:
  /// `on_progress` runs for each block that a pass over etcd's files has processed.
  explicit StoreDirectory(
      std::filesystem::path state_directory, std::function<void()> on_progress = [] {})
      : root_(std::move(state_directory)), on_progress_(std::move(on_progress)) {}

  std::filesystem::path get_data_path() const { return root_ / "data"; }
  std::filesystem::path get_etcd_path() const { return get_data_path() / "etcd"; }
  std::filesystem::path get_files_path() const { return get_data_path() / "files"; }
  std::filesystem::path get_etcd_log_path() const { return root_ / "etcd.log"; }
  std::filesystem::path get_sockets_path() const { return root_ / "sockets"; }
  std::filesystem::path get_resume_socket_path() const { return get_sockets_path() / "resume"; }
  /// It has the wire version in its name, because the gateway's messages have none.
  std::filesystem::path get_gateway_socket_path() const;
  /// If the last supervisor here had another wire version, describes that for the user.
  std::optional<std::string> describe_version_conflict() const;

  /// Creates the directories and a store id, unless they exist.
  void create_store() const;
  bool has_identity() const;
  bool has_store() const;
  /// Whether the store has a cluster id, or has had one.
  bool has_joined_cluster() const;
  StoreIdentity read_identity() const;
  void delete_data() const;
  /// The id of the last store with a cluster id that delete_data() deleted, or zero.
  StoreId read_former_store_id() const;
  /// Whether the store has no cluster, and the last one that it had did not decommission it.
  bool awaits_recovery() const;
  /// Records the --join `addresses` of a start. If the store had the same before its
  /// reset, they do not state that a new cluster is meant. Only then is the result true.
  bool record_join_addresses(const std::set<std::string>& addresses) const;
  /// Sets LocalMemberState::is_damaged if etcd's files are missing or have changed since a clean
  /// stop. Throws after an
  /// I/O error on the member file, which may be intact and must not be overwritten.
  SupervisorState load_state() const;
  /// The saved addresses of the cluster's other members, if there is a readable record. That of a
  /// decommissioned one is empty.
  std::vector<std::string> list_peer_addresses() const;
  /// The member file without the checks of load_state(). Empty if it is missing or corrupt.
  LocalMemberState read_optional_member() const;
  /// Durably writes the parts of `state` that differ from `saved_state`.
  void save_state(const SupervisorState& state, const SupervisorState& saved_state) const;

  /// Frees etcd's path for a new member. The last complete replica is kept for a recovery, until
  /// save_state() records LocalMemberState::has_log. It gives way to the new one on a full disk
  /// only if `member` lists voters on two machines.
  void retire_etcd_files(const LocalMemberState& member) const;
  /// Replaces the files of a member that has not caught up with those that were kept, if any.
  void restore_former_etcd_files() const;
  /// Includes those that were kept. Ignores failures.
  void delete_etcd_files() const;
  /// Sorted, and without temporary files.
  std::vector<std::filesystem::path> list_etcd_files() const;
  /// The files of etcd's log, oldest first.
  std::vector<std::filesystem::path> list_log_segments() const;
  /// Whether etcd could not allocate another segment of its log, or create a snapshot.
  bool is_disk_full() const;
  /// Makes the names of etcd's files durable. etcd does not do so for its first log segment, its
  /// snapshots, a database that it has received, or the directories of a recovery.
  void sync_etcd_directories() const;
  /// Writes and syncs again whatever a stopped etcd may have failed to sync. After such a failure
  /// Linux keeps the pages in its cache and never writes them, so etcd would append after a gap.
  void rewrite_etcd_files() const;
  /// Syncs the files of a stopped etcd, and returns a nonzero digest of their content.
  uint64_t seal_etcd_files() const;

 private:
  std::filesystem::path get_identity_path() const { return get_data_path() / "identity.json"; }
  std::filesystem::path get_former_identity_path() const { return root_ / "former_identity.json"; }
  std::filesystem::path get_decommissioned_path() const { return root_ / "decommissioned"; }
  std::filesystem::path get_former_etcd_path() const { return get_data_path() / "etcd.former"; }
  std::filesystem::path get_member_path() const { return get_data_path() / "member.json"; }
  /// Throws if they are damaged. After an I/O error, the last stop of `member` counts as a crash.
  void check_etcd_files(LocalMemberState& member) const;
  bool are_etcd_files_intact(const LocalMemberState& member) const;

  std::filesystem::path root_;
  std::function<void()> on_progress_;
};

/// A nonzero number from the operating system's generator.
uint64_t generate_random_id();

}  // namespace alate
