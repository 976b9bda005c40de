#pragma once

#include <deque>
#include <map>

#include "cluster/migration/migration.h"
#include "node/node.h"

namespace alate {

class GroupComponent;
class NameComponent;
class StartupComponent;

/// Connects the migration protocol to the scheduler's snapshots.
class MigrationComponent final : private MigrationHost {
 public:
  explicit MigrationComponent(Node& node);

  /// The result needs the NodeLock.
  Migration& get_migration() { return migration_; }

 private:
  void pause_process(GlobalId pid) override;
  void snapshot_process(GlobalId pid) override;
  void resume_process(GlobalId pid) override;
  void remove_process(GlobalId pid, Route route) override;
  std::shared_ptr<void> reserve_memory(const Payload& snapshot) override;
  void reserve_groups(const Payload& snapshot,
                      std::function<void(std::shared_ptr<void>)> on_done) override;
  void restore_process(GlobalId pid, const Payload& snapshot) override;
  void handle_departed_exit(GlobalId pid) override;

  /// Returns false if the snapshot must wait for memory. snapshot_process() is then called again.
  bool admit_snapshot(GlobalId pid, size_t byte_count);
  bool admit_encoding(GlobalId pid, size_t byte_count);
  bool try_reserve_snapshot(GlobalId pid, size_t byte_count);
  void release_snapshot(GlobalId pid);

  GroupComponent& groups_;
  NameComponent& names_;
  StartupComponent& startup_;
  Migration migration_;
  /// The estimated sizes of the large snapshots in transit, their sum, and those that wait.
  std::map<GlobalId, size_t> snapshot_sizes_;
  size_t snapshot_byte_count_ = 0;
  std::deque<std::pair<GlobalId, size_t>> waiting_snapshots_;
};

}  // namespace alate
