#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <functional>
#include <map>
#include <vector>

#include "cluster/membership/membership.h"
#include "cluster/pending_requests.h"
#include "cluster/proxy/references.h"

namespace alate {

class ProxyService;
class Transfer;
struct CellNoticeFrame;
struct CellSnapshotFrame;

/// The state of some cells, whose writers wait until CellMigrationHost::unlock_cell().
struct CellSnapshot {
  std::vector<BoundReference> cells;
  Payload payload;
};

/// What cell migration needs from the owner of the cells.
class CellMigrationHost {
 public:
  virtual ~CellMigrationHost() = default;

  /// Locks and encodes some of `cells`, and possibly other movable cells that they reach.
  virtual void snapshot_cells(std::vector<BoundReference> cells,
                              std::function<void(CellSnapshot)> on_done) = 0;
  /// Resumes the writers of `cell`, at its successor if it now has one.
  virtual void unlock_cell(const BoundReference& cell) = 0;
  /// Creates a new cell for each one in a CellSnapshot::payload, in order. None if they do not fit.
  virtual std::vector<BoundReference> restore_cells(const Payload& payload) = 0;
};

/// Moves the movable cells that other nodes refer to off a draining node. A cell keeps its id, and
/// its state continues in a new cell at the destination: its successor (see BoundHandle).
///
/// 1. Writers wait from the snapshot until the decision, so the successor starts with the last
/// state.
/// 2. Only the source has a reference to the new cell. It commits by recording it as the successor.
///    After a failure it unlocks the cell instead, and the new one is garbage.
/// 3. A former home applies no request. Its refusal has the successor, where ProxyService resends
/// it.
/// 4. Every reference to a moved cell that is sent has its successor, and a node that learns of one
///    notifies each node to which it has granted the cell. So no proxy needs the former home again.
/// 5. A drain waits for those notices, and delegates those for unreachable nodes to the
/// destination.
/// 6. A node confirms a notice only once the sender has answered its requests for those cells.
/// 7. It confirms the home's notice only once each node to which it has forwarded one of them has
///    registered there, or has had kFailureTimeout to do so. The home waits that long after an
///    exit.
class CellMigration final : public Service {
 public:
  CellMigration(Endpoint& endpoint, Membership& membership, Transfer& transfer,
                ReferenceService& references, const ProxyService& proxies, CellMigrationHost& host);

  /// Starts to move some cells, unless others are moving. Call it repeatedly during a drain.
  void evict_cells(NodeId destination);
  /// Whether a move has failed since the last call.
  bool take_failure() { return std::exchange(has_failed_, false); }
  /// How many cells have arrived here.
  uint64_t get_arrival_count() const { return arrival_count_; }

  void handle_frame(NodeId source, ByteView frame) override;
  void handle_epoch_end(NodeId peer) override;
  void handle_peer_exit(NodeId peer) override { notified_cells_.erase(peer); }
  void handle_flush() override { notify_holders(); }
  void continue_drain(std::vector<std::string>& remaining) override;

 private:
  /// The snapshot that awaits its successors.
  struct Departure {
    NodeId destination;
    std::vector<BoundReference> cells;
  };
  /// Moved cells whose successors `holder` may not know.
  struct Notice {
    NodeId holder;
    std::vector<BoundReference> cells;
    Instant expiry;
  };

  std::vector<BoundReference> list_unmoved_cells() const;
  void send_snapshot(NodeId destination, CellSnapshot snapshot);
  /// Commits if there is a successor for each cell, and otherwise aborts.
  void end_departure(const std::vector<BoundReference>& successors);
  void notify_holders();
  void start_notice(NodeId holder, std::vector<BoundReference> cells);
  void send_notice(const std::shared_ptr<const Notice>& notice);
  void retry_notice(const std::shared_ptr<const Notice>& notice);
  void handle_snapshot(NodeId source, const CellSnapshotFrame& frame);
  void handle_notice(NodeId source, const CellNoticeFrame& frame);
  void confirm_notice(NodeId source, uint64_t serial, boost::unordered_flat_set<GlobalId> cells,
                      Instant registration_deadline);
  bool has_forwarded_cell(NodeId home, const boost::unordered_flat_set<GlobalId>& cells) const;
  void complete_notice(NodeId receiver, uint64_t serial, bool is_confirmed);

  Endpoint& endpoint_;
  Membership& membership_;
  Transfer& transfer_;
  ReferenceService& references_;
  const ProxyService& proxies_;
  CellMigrationHost& host_;
  NodeId destination_ = kNoNode;
  bool is_moving_ = false;
  Departure departure_{kNoNode};
  bool has_failed_ = false;
  std::map<NodeId, boost::unordered_flat_set<GlobalId>> notified_cells_;  // By holder.
  PendingRequests<std::shared_ptr<const Notice>> sent_notices_;
  size_t pending_notice_count_ = 0;  // Includes those that wait for a retry.
  uint64_t last_notice_serial_ = 0;
  uint64_t arrival_count_ = 0;
};

}  // namespace alate
