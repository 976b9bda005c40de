#pragma once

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
  void restore_process(GlobalId pid, const Payload& snapshot) override;
  void handle_departed_exit(GlobalId pid) override;

  GroupComponent& groups_;
  NameComponent& names_;
  StartupComponent& startup_;
  Migration migration_;
};

}  // namespace alate
