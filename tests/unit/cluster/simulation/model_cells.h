#pragma once

#include "cluster/migration/cell_migration.h"
#include "cluster/proxy/proxy_service.h"
#include "cluster/proxy/version_reader.h"
#include "unit/cluster/simulation/model_memory.h"

namespace alate {

struct ModelWorld;

/// The production proxy and cell migration services of one node, over cells that hold dependencies.
class ModelCells final : private CellMigrationHost {
 public:
  ModelCells(ModelWorld& world, SimulatedNode& node, ModelMemory& memory, Transfer& transfer);

  /// Reads `cell`, or replaces its content. CellHistory gets the result. With `may_use_cache`, a
  /// read first asks the home to confirm the version that this node has last read.
  void start_operation(const BoundReference& cell, bool is_write, bool may_use_cache = false);
  /// Makes the next request wait for `delay` at this node.
  void delay_next_request(Duration delay) { next_delay_ = delay; }
  ProxyService& get_service() { return service_; }
  CellMigration& get_migration() { return migration_; }
  /// By "confirmed reads" and "rollbacks".
  const std::map<std::string, uint64_t>& get_confirmation_counts() const {
    return confirmation_counts_;
  }

  bool are_requests_resumable = false;  ///< Set it before the first operation.

 private:
  class Combiner;

  void snapshot_cells(std::vector<BoundReference> cells,
                      std::function<void(CellSnapshot)> on_done) override;
  void unlock_cell(const BoundReference& cell) override;
  std::vector<BoundReference> restore_cells(const Payload& payload) override;

  void continue_operation(const BoundReference& cell, size_t index, bool is_write);
  void confirm_read(const BoundReference& cell, size_t index, uint64_t cached_version);
  void apply_write(ModelCellState& state, size_t index, const Dependencies& content);
  void handle_request(ProxyRequest&& request);
  void apply_request(const ProxyRequest& request);

  ModelWorld& world_;
  SimulatedNode& node_;
  ModelMemory& memory_;
  ProxyService service_;
  VersionReader version_reader_{service_, "version"};
  CellMigration migration_;
  std::map<GlobalId, uint64_t> cached_versions_;
  std::map<std::string, uint64_t> confirmation_counts_;
  /// The locked cells, each with the writers that wait for it.
  std::map<GlobalId, std::vector<std::function<void()>>> locks_;
  Duration next_delay_{};
};

}  // namespace alate
