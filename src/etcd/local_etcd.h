#pragma once

#include <optional>
#include <set>

#include "cluster/catalog/voter_planner.h"
#include "etcd/etcd_client.h"
#include "etcd/etcd_process.h"
#include "etcd/record_verifier.h"

namespace alate {

struct EtcdObservation {
  EtcdHealth health;
  uint64_t log_index = 0;            ///< Of the last entry that the member has applied.
  bool has_committed_entry = false;  ///< One that this operation has proposed.
  Revision revision = 0;             ///< The last one that the member has applied.
  // Only for a leader.
  MemberList member_list;
  std::set<StoreId> decommissioned_stores;
};

/// Runs, observes and reconfigures the etcd of one store. At most one operation may be in progress,
/// and its callback does not run after stop_process().
class LocalEtcd {
 public:
  using ObservationCallback = std::function<void(const EtcdObservation&)>;

  LocalEtcd(Reactor& reactor, StoreDirectory directory);

  /// Discards any files unless `member.has_log`. Throws if the process cannot be created.
  void start_process(const LocalMemberState& member);
  /// Restarts a new learner that is not ready, once, with its files. Throws like start_process().
  void restart_after_first_snapshot();
  void stop_process();
  bool is_started() const { return process_.has_value(); }
  bool has_exited() { return process_ && process_->poll_exit_status(); }
  /// Whether it has exited by itself, as after a failed sync, and not by a signal.
  bool has_reported_failure();
  bool is_busy() const { return operation_ != nullptr; }
  RecordVerifier& get_verifier() { return verifier_; }

  /// Applies `change`, if it is one, and then observes the member. A failed change is only logged.
  /// After a change, or if `must_commit`, it commits an entry that has no effect.
  void apply_and_observe(const MemberChange& change, bool must_commit,
                         ObservationCallback callback);

 private:
  struct Operation {
    ObservationCallback callback;
    EtcdObservation observation;
  };

  void spawn_process();
  void connect_to_process(const StreamConnectionPtr& connection) const;
  void send_step(std::string_view method, ByteView request, EtcdClient::Callback callback);
  void commit_empty_entry();
  void read_decommissioned_stores();
  void read_members();
  void read_status();

  StoreDirectory directory_;
  EtcdClient client_;
  RecordVerifier verifier_;
  std::vector<std::string> arguments_;
  bool awaits_first_snapshot_ = false;
  std::optional<EtcdProcess> process_;
  std::shared_ptr<Operation> operation_;
};

}  // namespace alate
