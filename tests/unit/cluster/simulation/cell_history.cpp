#include "unit/cluster/simulation/cell_history.h"

#include <algorithm>
#include <utility>

namespace alate {

using enum ProxyReply::Status;

/// The time that a client has to reach a home after the death of the node that forwarded a grant.
constexpr Duration kHomeContactTimeout = std::chrono::seconds(5);

size_t CellHistory::record_start(const SimulatedNode& caller, GlobalId cell, GlobalId target,
                                 bool is_write) {
  pending_indexes_.insert(operations_.size());
  operations_.push_back({&caller, cell, target, is_write, network_.get_now(), get_version(cell)});
  return operations_.size() - 1;
}

uint64_t CellHistory::record_write(size_t index) {
  Operation& operation = operations_.at(index);
  Cell& cell = cells_[operation.cell];
  history_.check(!operation.written_version, "P3: a write was applied twice");
  history_.check(operation.status != kNotApplied, "P3: an applied write raised not-applied");
  auto& last_indexes = cell.last_write_indexes[operation.caller->get_id()];
  for (const auto& [target, last_index] : last_indexes) {
    // Writes to different targets have separate queues, so only those that do not overlap are
    // ordered.
    history_.check(last_index < (target == operation.target ? index : operation.end_index),
                   "P3: a write was applied after a later one from the same node");
  }
  last_indexes[operation.target] = index;
  return operation.written_version.emplace(++cell.version);
}

void CellHistory::record_result(size_t index, ProxyReply::Status status, uint64_t version) {
  Operation& operation = operations_.at(index);
  history_.check(!std::exchange(operation.status, status), "P3: an operation returned twice");
  pending_indexes_.erase(index);
  operation.end_index = operations_.size();
  if (status != kApplied) {
    history_.check(status == kUnknown || !operation.written_version,
                   "P3: an applied write raised not-applied");
  } else if (operation.is_write) {
    history_.check(operation.written_version == version,
                   "P3: a write returned the result of another position in the order");
  } else {
    history_.check(version >= operation.start_version, "P3: a read returned a stale value");
  }
}

void CellHistory::record_holder(const SimulatedNode& node, GlobalId cell) {
  cells_[cell].holders[node.get_id()] = &node;
}

void CellHistory::record_collection(GlobalId cell, bool has_moved) {
  Cell& record = cells_[cell];
  record.must_be_unused = true;
  record.has_moved = has_moved;
  for (const auto& [id, holder] : record.holders) {
    if (!holder->is_crashed || network_.get_now() < holder->crash_time + kHomeContactTimeout)
      continue;
    for (const auto& other : record.holders) {
      if (other.second->endpoint.has_exited(id)) record.has_exited_holder = true;
    }
  }
  if (record.has_exited_holder)
    record.home_peers = record.holders.at(cell.node)->endpoint.list_peers();
}

void CellHistory::check_lifetime(const SimulatedNode& user, GlobalId cell,
                                 bool may_have_successor) {
  const Cell& record = cells_[cell];
  // A documented limit: a node that exits may take along the grants that it forwarded to clients
  // that have never been in contact with the home.
  if (record.has_exited_holder && user.membership.get_self().is_client &&
      std::ranges::count(record.home_peers, user.get_id()) == 0)
    return;
  history_.check(!record.must_be_unused || (record.has_moved && may_have_successor),
                 "P3: a cell was collected while it had a proxy");
}

void CellHistory::check_failure_reports(NodeId home, Instant time,
                                        const HomeResolver& find_awaited_home) {
  for (const Operation& operation : operations_) {
    if (!operation.caller->has_run_since(time)) continue;
    history_.check(operation.status || operation.target.node != home ||
                       operation.start_time > time ||
                       find_awaited_home(operation.caller->get_id(), operation.target) != home,
                   "P5: a proxy operation did not fail within 5 s");
  }
}

void CellHistory::for_each_pending_operation(
    const std::function<void(NodeId, GlobalId, Instant)>& visit) {
  for (const size_t index : pending_indexes_) {
    const Operation& operation = operations_[index];
    if (operation.caller->is_running())
      visit(operation.caller->get_id(), operation.target, operation.start_time);
  }
}

size_t CellHistory::count_failed_operations() const {
  return std::ranges::count_if(operations_, [](const Operation& operation) {
    return operation.status.value_or(kApplied) != kApplied;
  });
}

void CellHistory::check_completion() {
  for (const Operation& operation : operations_) {
    history_.check(operation.status || operation.caller->is_crashed,
                   "progress: a proxy operation got no answer");
  }
}

}  // namespace alate
