#pragma once

#include "cluster/migration/cell_migration.h"
#include "node/node.h"

namespace alate {

/// Connects the cell migration protocol to this node's shared cells. Guarded by the NodeLock.
class CellMigrationComponent final : private CellMigrationHost {
 public:
  explicit CellMigrationComponent(Node& node);

  CellMigration& get_migration() { return migration_; }

 private:
  void snapshot_cells(std::vector<BoundReference> cells,
                      std::function<void(CellSnapshot)> on_done) override;
  void unlock_cell(const BoundReference& cell) override;
  std::vector<BoundReference> restore_cells(const Payload& payload) override;

  CellMigration migration_;
};

}  // namespace alate
