#include "cluster/migration/cell_migration.h"

#include <utility>

#include "base/format_count.h"
#include "cluster/transfer/transfer.h"
#include "cluster/wire_format.h"

namespace alate {
namespace {

/// Each is followed by a payload. In a kNotice, the NodeId of the holder precedes that.
enum class FrameType : uint8_t { kSnapshot, kSuccessors, kNotice };

constexpr std::chrono::milliseconds kNoticeRetryDelay{100};
/// Differs from that of snapshots, which Transfer may hold, so that a notice is sent at once.
constexpr uint64_t kNoticeOrderKey = 1;

}  // namespace

CellMigration::CellMigration(Endpoint& endpoint, Membership& membership, Transfer& transfer,
                             ReferenceService& references, CellMigrationHost& host)
    : endpoint_(endpoint),
      membership_(membership),
      transfer_(transfer),
      references_(references),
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
  transfer_.send_payload_frame(destination, ServiceId::kCellMigration,
                               encode_fields(FrameType::kSnapshot), {&snapshot.payload, 1});
}

void CellMigration::end_departure(const std::vector<BoundReference>& successors) {
  const auto [destination, cells] = std::exchange(departure_, {kNoNode});
  endpoint_.unwatch_peer(destination);
  is_moving_ = false;
  if (successors.size() == cells.size()) {
    for (size_t index = 0; index < cells.size(); ++index)
      get_handle(cells[index]).set_successor(successors[index]);
    notify_holders();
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

/// The references in the payload carry their successors.
void CellMigration::send_notice(const std::shared_ptr<const Notice>& notice) {
  if (endpoint_.has_exited(notice->holder) || endpoint_.get_now() > notice->expiry) {
    --pending_notice_count_;
    return;
  }
  const bool is_delegated = membership_.get_self().is_draining &&
                            endpoint_.is_unreachable(notice->holder) &&
                            !membership_.is_down(destination_);
  const NodeId receiver = is_delegated ? destination_ : notice->holder;
  const auto retry = [this, notice] {
    endpoint_.start_timer(kNoticeRetryDelay, [this, notice] { send_notice(notice); });
  };
  // Each attempt grants the successors again, which would outlast the notice.
  if (endpoint_.is_unreachable(receiver)) return retry();
  const NodeId holder = is_enabled(Safeguard::kNoticeDelegation) ? notice->holder : receiver;
  const Payload payload{.dependencies = {.references = notice->cells}};
  transfer_.send_payload_frame(receiver, ServiceId::kCellMigration,
                               encode_fields(FrameType::kNotice, holder), {&payload, 1},
                               kNoticeOrderKey);
  endpoint_.call_when_acknowledged(receiver, [this, retry](bool is_acknowledged) {
    if (is_acknowledged) {
      --pending_notice_count_;
    } else {
      retry();
    }
  });
}

void CellMigration::handle_frame(NodeId source, ByteView frame) {
  ByteReader reader(frame);
  const FrameType type = read_enum(reader, FrameType::kNotice);
  const NodeId holder = type == FrameType::kNotice ? reader.read_fixed<NodeId>() : kNoNode;
  Payload payload = transfer_.read_payload(reader, source);
  if (type == FrameType::kSnapshot) {
    Payload reply;
    if (!membership_.get_self().is_draining && !payload.dependencies.is_refused)
      reply.dependencies.references = host_.restore_cells(payload);
    arrival_count_ += reply.dependencies.references.size();
    transfer_.send_payload_frame(source, ServiceId::kCellMigration,
                                 encode_fields(FrameType::kSuccessors), {&reply, 1});
  } else if (type == FrameType::kSuccessors) {
    if (source == departure_.destination) end_departure(payload.dependencies.references);
  } else if (holder != endpoint_.get_node_id()) {
    start_notice(holder, std::move(payload.dependencies.references));
  }
}

void CellMigration::handle_epoch_end(NodeId peer) {
  if (peer == departure_.destination && is_enabled(Safeguard::kCellMoveAbort)) end_departure({});
}

void CellMigration::continue_drain(std::vector<std::string>& remaining) {
  notify_holders();  // A node may have registered since the move.
  if (const size_t count = list_unmoved_cells().size(); count > 0)
    remaining.push_back(format_count(count, "shared cell") + " of daemons");
  if (pending_notice_count_ > 0)
    remaining.push_back(format_count(pending_notice_count_, "unconfirmed notice") +
                        " of moved cells");
}

}  // namespace alate
