#include "node/proxy/cell_migration_component.h"

#include "base/log.h"
#include "codec/wire/wire.h"
#include "node/components/transfer_component.h"
#include "node/components/unpaid_objects.h"
#include "node/proxy/messages.h"
#include "node/proxy/proxy_component.h"
#include "node/proxy/reference_component.h"
#include "objects/shared_cell.h"
#include "process/migration.h"
#include "process/runtime.h"
#include "value/error.h"

// A snapshot has, for each cell, its descriptor, its version, the user who pays for it, and its
// encoded content with the number of the snapshot's blobs and references that belong to that.

namespace alate {
namespace {

SharedCell& get_cell(const BoundReference& reference) {
  return static_cast<SharedCell&>(BoundObject::from_reference(reference));
}

std::map<PayerId, std::string> list_daemon_users() {
  std::map<PayerId, std::string> users;
  OwnerTable& owners = get_runtime().owners;
  for (const AccountStats& account : owners.get_account_stats()) {
    if (account.client == kNoNode)
      users[owners.obtain_share(kNoNode, account.user)->get_payer()] = account.user;
  }
  return users;
}

/// Returns what the content refers to.
Dependencies append_cell(Payload& snapshot, const SharedCell& cell, const std::string& user) {
  const ScratchHeap scratch;
  const CellState state = cell.get_state();
  Payload content = encode_value(scratch.get_heap(), state.content, kProxySendOptions);
  ByteWriter writer(snapshot.bytes);
  writer.write_bytes(cell.get_descriptor());
  writer.write_varint(state.version);
  writer.write_bytes(user);
  writer.write_bytes(content.bytes);
  writer.write_varint(content.dependencies.blobs.size());
  writer.write_varint(content.dependencies.references.size());
  std::ranges::copy(content.dependencies.blobs, std::back_inserter(snapshot.dependencies.blobs));
  std::ranges::copy(content.dependencies.references,
                    std::back_inserter(snapshot.dependencies.references));
  return std::move(content.dependencies);
}

/// Includes the movable cells that `cells` reach, so that a linked structure moves in one step.
CellSnapshot make_snapshot(std::vector<BoundReference> cells) {
  constexpr size_t kMaxCellCount = 32768;  // Bounds the time for which the destination decodes.
  std::map<PayerId, std::string> users = list_daemon_users();
  CellSnapshot snapshot;
  std::set<BlobPtr> visited_blobs;
  while (!cells.empty() && snapshot.cells.size() < kMaxCellCount) {
    const BoundReference reference = std::move(cells.back());
    cells.pop_back();
    if (!get_handle(reference).is_movable() || !get_cell(reference).try_begin_update()) continue;
    SharedCell& cell = get_cell(reference);
    try {
      Dependencies reached = append_cell(snapshot.payload, cell, users[cell.get_payer()]);
      snapshot.cells.push_back(reference);
      std::erase_if(reached.blobs,
                    [&](const BlobPtr& blob) { return !visited_blobs.insert(blob).second; });
      for (const Value object : list_bound_objects(reached))
        cells.push_back(BoundObject::from_value(object).get_reference());
    } catch (const SchemeError& error) {
      log_warning("snapshot_failed", {{"reason", error.message}});
      cell.end_update();
    }
  }
  return snapshot;
}

/// Reads a count, and removes that many elements from the front of `remaining`.
template <typename Element>
std::vector<Element> take_dependencies(ByteReader& reader, std::span<const Element>& remaining) {
  const size_t count = reader.read_varint();
  if (count > remaining.size()) throw DecodeError("a cell snapshot has too few dependencies");
  const auto taken = std::exchange(remaining, remaining.subspan(count)).first(count);
  return {taken.begin(), taken.end()};
}

}  // namespace

CellMigrationComponent::CellMigrationComponent(Node& node)
    : migration_(node.get_endpoint(), node.get_membership(),
                 node.get_component<TransferComponent>().get_transfer(),
                 node.get_component<ReferenceComponent>().get_service(),
                 node.get_component<ProxyComponent>().get_service(), *this) {}

void CellMigrationComponent::snapshot_cells(std::vector<BoundReference> cells,
                                            std::function<void(CellSnapshot)> on_done) {
  get_runtime().background.submit_work(this,
                                       [cells = std::move(cells), on_done = std::move(on_done)] {
                                         CellSnapshot snapshot = make_snapshot(cells);
                                         const NodeLock lock;
                                         on_done(std::move(snapshot));
                                       });
}

void CellMigrationComponent::unlock_cell(const BoundReference& cell) {
  get_cell(cell).end_update();
}

std::vector<BoundReference> CellMigrationComponent::restore_cells(const Payload& payload) {
  std::span<const BlobPtr> blobs = payload.dependencies.blobs;
  std::span<const BoundReference> references = payload.dependencies.references;
  std::vector<BoundReference> cells;
  struct AddedMemory {
    UnpaidObjects objects;
    size_t decoded_bytes = 0;
  };
  std::map<MemorySharePtr, AddedMemory> added_memory;
  for (ByteReader reader(payload.bytes); !reader.is_at_end();) {
    ByteReader descriptor(reader.read_bytes());
    const bool is_box = descriptor.read_fixed<ObjectType>() == ObjectType::kSharedBox;
    descriptor.read_byte();  // A cell has no flags.
    const auto version = static_cast<int64_t>(reader.read_varint());
    const MemorySharePtr share =
        get_runtime().owners.obtain_share(kNoNode, std::string(reader.read_bytes()));
    const Payload encoded{
        Bytes(reader.read_bytes()),
        {take_dependencies(reader, blobs), take_dependencies(reader, references)}};

    AddedMemory& added = added_memory[share];
    const bool has_encoding_blob =
        resolve_encoding(encoded.bytes, encoded.dependencies).data() != encoded.bytes.data();
    added.objects.add_dependencies(encoded.dependencies,
                                   std::span(encoded.dependencies.blobs).last(has_encoding_blob));

    const PayerScope payer(share->get_payer());
    const size_t initial_bytes = uncharged_shared_bytes;
    const ScratchHeap scratch;
    auto& cell = *new SharedCell(is_box ? ObjectType::kSharedBox : ObjectType::kSharedVariable,
                                 descriptor.get_remaining(), /*is_movable=*/true);
    cells.push_back(cell.get_reference());
    try {
      const Value content = unpack_message(scratch.get_heap(), *decode_to_message(encoded));
      cell.store_state({freeze_content(scratch.get_heap(), content, cell), version});
    } catch (const SchemeError&) {
      return {};
    }
    added.decoded_bytes += uncharged_shared_bytes - initial_bytes;
    if (!has_room_for_arrival(*share, added.decoded_bytes + added.objects.get_byte_count()))
      return {};
  }
  for (const auto& [share, added] : added_memory) {
    added.objects.charge_share(*share);
    share->add_retained_bytes(static_cast<int64_t>(added.decoded_bytes));
  }
  return cells;
}

}  // namespace alate
