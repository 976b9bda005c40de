#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/proxy/proxy_service.h"
#include "unit/cluster/simulated_network.h"
#include "unit/cluster/simulation/history.h"

namespace alate {

/// The operations on the cells of one run, and their lifetimes. Checks P3. The version of a cell is
/// the number of writes that its home has applied.
class CellHistory {
 public:
  /// The node at which the operations of a caller, the first argument, on a cell now wait.
  using HomeResolver = std::function<NodeId(NodeId, GlobalId)>;

  CellHistory(const SimulatedNetwork& network, History& history)
      : network_(network), history_(history) {}

  /// Returns the index of the new operation. `target` is `cell` or its successor as `caller` knows
  /// it.
  size_t record_start(const SimulatedNode& caller, GlobalId cell, GlobalId target, bool is_write);
  /// The home applies a write. Returns the new version.
  uint64_t record_write(size_t index);
  /// The caller gets `status`, and with kApplied also `version`.
  void record_result(size_t index, ProxyReply::Status status, uint64_t version);
  Instant get_start_time(size_t index) const { return operations_.at(index).start_time; }
  uint64_t get_version(GlobalId cell) { return cells_[cell].version; }

  /// `node` has made `cell` or a proxy of it.
  void record_holder(const SimulatedNode& node, GlobalId cell);
  /// The home has freed `cell`.
  void record_collection(GlobalId cell, bool has_moved);
  /// `user` has a proxy of `cell`. One that has a successor does not need the cell itself.
  void check_lifetime(const SimulatedNode& user, GlobalId cell, bool may_have_successor);

  /// Checks that no operation that another node began on a cell of `home` by `time` is pending.
  void check_failure_reports(NodeId home, Instant time, const HomeResolver& find_awaited_home);
  /// Passes the caller, the target and the start of each pending operation of a running node.
  void for_each_pending_operation(const std::function<void(NodeId, GlobalId, Instant)>& visit);
  /// Checks that every operation of a live caller has a result.
  void check_completion();
  size_t count_failed_operations() const;
  size_t get_operation_count() const { return operations_.size(); }

 private:
  struct Operation {
    const SimulatedNode* caller;
    GlobalId cell;
    GlobalId target;
    bool is_write;
    Instant start_time;
    uint64_t start_version;
    std::optional<uint64_t> written_version;
    std::optional<ProxyReply::Status> status;
    size_t end_index = SIZE_MAX;  ///< Of the first operation that started after this one returned.
  };
  struct Cell {
    uint64_t version = 0;
    std::map<NodeId, std::map<GlobalId, size_t>> last_write_indexes;  ///< By caller and target.
    std::map<NodeId, const SimulatedNode*> holders;
    bool must_be_unused = false;
    bool has_moved = false;
    bool has_exited_holder = false;  ///< When it was collected.
    std::vector<NodeId> home_peers;  ///< With which the home had been in contact by then.
  };

  const SimulatedNetwork& network_;
  History& history_;
  std::vector<Operation> operations_;
  std::set<size_t> pending_indexes_;
  std::map<GlobalId, Cell> cells_;
};

}  // namespace alate
