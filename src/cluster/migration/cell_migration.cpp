// A reference that is sent carries the successor and its number of moves, which orders successors,
// and a node that learns of one notifies the nodes to which it has granted the cell. The drain
// waits for those notices, and passes those for unreachable nodes to the destination. The former
// home refuses requests, and the caller resends them to the successor. A node confirms a notice
// only once the former home has answered its requests for those cells. It also waits, for up to 3.5
// s, until each node to which it has forwarded one has registered at that home. If it has exited,
// the drain waits that long instead.

#include "cluster/migration/cell_migration.h"

#include <algorithm>
#include <utility>

#include "base/format_count.h"
#include "cluster/migration/migration_frames.h"
#include "cluster/proxy/proxy_service.h"
#include "cluster/transfer/transfer.h"

namespace alate {
namespace {

constexpr std::chrono::milliseconds kNoticeRetryDelay{100};
constexpr std::chrono::milliseconds kRequestPollInterval{20};
/// Differs from that of snapshots, which Transfer may hold, so that a notice is sent at once.
constexpr uint64_t kNoticeOrderKey = 1;

}  // namespace

CellMigration::CellMigration(Endpoint& endpoint, Membership& membership, Transfer& transfer,
                             ReferenceService& references, const ProxyService& proxies,
                             CellMigrationHost& host)
    : endpoint_(endpoint),
      membership_(membership),
      transfer_(transfer),
      references_(references),
      proxies_(proxies),
      host_(host) {
  endpoint.register_service(ServiceId::kCellMigration, *this);
  references.set_successor_listener([this] {
    if (is_enabled(Safeguard::kSuccessorRelay)) endpoint_.request_flush(ServiceId::kCellMigration);
  });
}

std::vector<BoundReference> CellMigration::list_unmoved_cells() const {
  std::vector<BoundReference> cells = references_.list_exports();
  std::erase_if(cells, [](const BoundReference& cell) {
    return !cell || !get_handle(cell).is_movable() || get_handle(cell).get_successor();
  });
  return cells;
}

void CellMigration::evict_cells(NodeId destination) {
  destination_ = destination;
  if (is_moving_ || membership_.is_down(destination)) return;
  std::vector<BoundReference> cells = list_unmoved_cells();
  if (cells.empty()) return;
  is_moving_ = true;
  host_.snapshot_cells(std::move(cells),
                       std::bind_front(&CellMigration::send_snapshot, this, destination));
}

void CellMigration::send_snapshot(NodeId destination, CellSnapshot snapshot) {
  departure_ = {destination, std::move(snapshot.cells)};
  endpoint_.watch_peer(destination);
  if (departure_.cells.empty() || membership_.is_down(destination)) return end_departure({});
  if (!is_enabled(Safeguard::kCellLock)) {
    for (const BoundReference& cell : departure_.cells) host_.unlock_cell(cell);
  }
  std::vector<uint64_t> move_counts;
  move_counts.reserve(departure_.cells.size());
  for (const BoundReference& cell : departure_.cells)
    move_counts.push_back(get_handle(cell).get_move_count() + 1);
  Bytes header = CellMigrationFrames::encode(CellSnapshotFrame{std::move(move_counts)});
  transfer_.send_payload_frame(destination, ServiceId::kCellMigration, std::move(header),
                               {&snapshot.payload, 1});
}

void CellMigration::end_departure(const std::vector<BoundReference>& successors) {
  const auto [destination, cells] = std::exchange(departure_, {kNoNode});
  endpoint_.unwatch_peer(destination);
  is_moving_ = false;
  if (successors.size() == cells.size()) {
    for (size_t index = 0; index < cells.size(); ++index) {
      get_handle(successors[index]).set_move_count(get_handle(cells[index]).get_move_count() + 1);
      get_handle(cells[index]).set_successor(successors[index]);
    }
    notify_holders();
  } else {
    has_failed_ = true;
  }
  for (const BoundReference& cell : cells) host_.unlock_cell(cell);
}

void CellMigration::notify_holders() {
  if (!is_enabled(Safeguard::kSuccessorNotice)) return;
  auto previously_notified = std::exchange(notified_cells_, {});
  std::map<NodeId, std::vector<BoundReference>> cells_by_holder;
  references_.for_each_grant([&](NodeId holder, const BoundReference& cell) {
    if (!cell || !get_handle(cell).get_successor()) return;
    const GlobalId id = get_handle(cell).get_id();
    notified_cells_[holder].insert(id);
    if (!previously_notified[holder].contains(id)) cells_by_holder[holder].push_back(cell);
  });
  for (auto& [holder, cells] : cells_by_holder) start_notice(holder, std::move(cells));
}

void CellMigration::start_notice(NodeId holder, std::vector<BoundReference> cells) {
  ++pending_notice_count_;
  send_notice(std::make_shared<Notice>(
      Notice{holder, std::move(cells), endpoint_.get_now() + ReferenceService::kHolderTimeout}));
}

void CellMigration::send_notice(const std::shared_ptr<const Notice>& notice) {
  if (endpoint_.has_exited(notice->holder) || endpoint_.get_now() > notice->expiry) {
    --pending_notice_count_;
    return;
  }
  // A draining destination could delegate the notice back.
  const bool is_delegated =
      membership_.get_self().is_draining && endpoint_.is_unreachable(notice->holder) &&
      !membership_.is_down(destination_) && !membership_.is_draining(destination_);
  const NodeId receiver = is_delegated ? destination_ : notice->holder;
  // Each attempt grants the successors again, which would outlast the notice.
  if (endpoint_.is_unreachable(receiver)) return retry_notice(notice);
  const NodeId holder = is_enabled(Safeguard::kNoticeDelegation) ? notice->holder : receiver;
  const Payload payload{.dependencies = {.references = notice->cells}};
  const uint64_t serial = ++last_notice_serial_;
  sent_notices_.emplace(std::pair(receiver, serial), notice);
  endpoint_.watch_peer(receiver);
  Bytes header = CellMigrationFrames::encode(CellNoticeFrame{serial, holder});
  transfer_.send_payload_frame(receiver, ServiceId::kCellMigration, std::move(header),
                               {&payload, 1}, kNoticeOrderKey);
}

void CellMigration::retry_notice(const std::shared_ptr<const Notice>& notice) {
  endpoint_.start_timer(kNoticeRetryDelay, [this, notice] { send_notice(notice); });
}

/// A forwarder's grant is released when its holder has one from `home`.
bool CellMigration::has_forwarded_cell(NodeId home,
                                       const boost::unordered_flat_set<GlobalId>& cells) const {
  bool is_found = false;
  references_.for_each_grant([&](NodeId holder, const BoundReference& cell) {
    if (!cell || endpoint_.has_exited(holder)) return;
    const GlobalId id = get_handle(cell).get_id();
    is_found |= id.node == home && cells.contains(id);
  });
  return is_found;
}

/// The channel's acknowledgement cannot replace this, because it can overtake an earlier request.
void CellMigration::confirm_notice(NodeId source, uint64_t serial,
                                   boost::unordered_flat_set<GlobalId> cells,
                                   Instant registration_deadline) {
  if (std::ranges::any_of(proxies_.list_requested_objects(source),
                          [&](GlobalId object) { return cells.contains(object); }) ||
      (endpoint_.get_now() < registration_deadline && has_forwarded_cell(source, cells))) {
    endpoint_.start_timer(kRequestPollInterval, [this, source, serial, registration_deadline,
                                                 cells = std::move(cells)]() mutable {
      confirm_notice(source, serial, std::move(cells), registration_deadline);
    });
  } else if (!endpoint_.has_exited(source)) {
    CellMigrationFrames::send(endpoint_, source, CellNoticeConfirmationFrame{serial});
  }
}

void CellMigration::complete_notice(NodeId receiver, uint64_t serial, bool is_confirmed) {
  const auto notice = sent_notices_.extract({receiver, serial});
  if (notice.empty()) return;
  endpoint_.unwatch_peer(receiver);
  if (!is_confirmed) return retry_notice(notice.mapped());
  --pending_notice_count_;
}

void CellMigration::handle_notice(NodeId source, const CellNoticeFrame& frame) {
  std::vector<BoundReference> cells =
      transfer_.decode_payload(frame.payload, source).dependencies.references;
  boost::unordered_flat_set<GlobalId> ids;
  for (const BoundReference& cell : cells) ids.insert(get_handle(cell).get_id());
  if (frame.holder != endpoint_.get_node_id()) start_notice(frame.holder, std::move(cells));
  confirm_notice(source, frame.serial, std::move(ids), endpoint_.get_now() + kFailureTimeout);
}

void CellMigration::handle_snapshot(NodeId source, const CellSnapshotFrame& frame) {
  const Payload payload = transfer_.decode_payload(frame.payload, source);
  Payload reply;
  if (!membership_.get_self().is_draining && !payload.dependencies.is_refused)
    reply.dependencies.references = host_.restore_cells(payload);
  const std::vector<BoundReference>& cells = reply.dependencies.references;
  for (size_t index = 0; index < std::min(cells.size(), frame.move_counts.size()); ++index)
    get_handle(cells[index]).set_move_count(frame.move_counts[index]);
  arrival_count_ += cells.size();
  transfer_.send_payload_frame(source, ServiceId::kCellMigration,
                               CellMigrationFrames::encode(CellSuccessorsFrame()), {&reply, 1});
}

void CellMigration::handle_frame(NodeId source, ByteView frame) {
  CellMigrationFrames::dispatch(
      frame, [&](const CellSnapshotFrame& snapshot) { handle_snapshot(source, snapshot); },
      [&](CellSuccessorsFrame successors) {
        const Payload payload = transfer_.decode_payload(successors.payload, source);
        if (source == departure_.destination) end_departure(payload.dependencies.references);
      },
      [&](const CellNoticeFrame& notice) { handle_notice(source, notice); },
      [&](CellNoticeConfirmationFrame confirmation) {
        complete_notice(source, confirmation.serial, /*is_confirmed=*/true);
      });
}

void CellMigration::handle_epoch_end(NodeId peer) {
  if (peer == departure_.destination && is_enabled(Safeguard::kCellMoveAbort)) end_departure({});
  for (const uint64_t serial : list_pending_serials(sent_notices_, peer))
    complete_notice(peer, serial, /*is_confirmed=*/false);
}

void CellMigration::continue_drain(std::vector<std::string>& remaining) {
  notify_holders();  // A node may have registered since the move.
  if (const size_t count = list_unmoved_cells().size(); count > 0)
    remaining.push_back(format_count(count, "shared cell") + " of daemons");
  if (references_.has_recently_exited_holder())
    remaining.emplace_back("cells that an exited node may have forwarded");
  if (pending_notice_count_ > 0)
    remaining.push_back(format_count(pending_notice_count_, "unconfirmed notice") +
                        " of moved cells");
}

}  // namespace alate
