#include "unit/cluster/simulation/model_memory.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "base/mix_bits.h"
#include "cluster/wire_format.h"

namespace alate {
namespace {

constexpr size_t kMaxRootCount = 3;

uint64_t compute_checksum(ByteView bytes, const Dependencies& dependencies) {
  const std::hash<ByteView> hash_bytes;
  uint64_t checksum = hash_bytes(bytes);
  boost::unordered_flat_set<const Blob*> visited;
  for (std::vector<Dependencies> pending{dependencies}; !pending.empty();) {
    const Dependencies next = std::move(pending.back());
    pending.pop_back();
    for (const BoundReference& reference : next.references) {
      checksum = mix_bits(checksum + hash_value(get_handle(reference).get_id()));
    }
    for (const BlobPtr& blob : next.blobs) {
      checksum = mix_bits(checksum + hash_bytes(blob->get_manifest().head));
      // A second copy of a shared blob changes the checksum.
      if (!visited.insert(blob.get()).second) continue;
      checksum = mix_bits(checksum + hash_bytes(FakeBlobStore::get_body(blob)));
      pending.push_back(blob->get_dependencies());
    }
  }
  return checksum;
}

template <typename Root>
void add_root(SimulatedNetwork& network, std::vector<Root>& roots, const Root& root) {
  const size_t index = network.draw_integer(kMaxRootCount);
  (index < roots.size() ? roots[index] : roots.emplace_back()) = root;
}

Dependencies draw_subset(SimulatedNetwork& network, Dependencies roots, double probability) {
  const auto is_omitted = [&](const auto&) { return !network.draw_boolean(probability); };
  std::erase_if(roots.blobs, is_omitted);
  std::erase_if(roots.references, is_omitted);
  return roots;
}

}  // namespace

Payload seal_payload(Bytes bytes, Dependencies dependencies) {
  bytes += encode_fields(compute_checksum(bytes, dependencies));
  return {std::move(bytes), std::move(dependencies)};
}

void check_payload(History& history, ByteView bytes, const Dependencies& dependencies) {
  const ByteView content = bytes.substr(0, bytes.size() - sizeof(uint64_t));
  history.check(bytes.ends_with(encode_fields(compute_checksum(content, dependencies))),
                "P2: a received payload differs from the one sent");
}

struct ModelMemory::Object final : BoundHandle {
  explicit Object(GlobalId object_id) : id(object_id) {}
  GlobalId get_id() const override { return id; }
  ByteView get_descriptor() const override { return {}; }
  std::string get_subject() const override { return "a cell"; }
  bool is_movable() const override { return is_cell; }
  BoundReference get_successor() const override {
    const BoundReference later = successor ? get_handle(successor).get_successor() : nullptr;
    return later ? later : successor;
  }
  void set_successor(const BoundReference& cell) const override {
    if (!successor) successor = cell;
  }
  void add_reference() const override { ++reference_count; }
  void remove_reference() const override {
    if (--reference_count == 0) delete this;
  }

  GlobalId id;
  bool is_cell = false;
  mutable BoundReference successor;
  mutable size_t reference_count = 0;
  mutable std::shared_ptr<void> state;
};

ModelMemory::ModelMemory(SimulatedNetwork& network, SimulatedNode& node, CellHistory& history)
    : network_(network), node_(node), history_(history), references_(node.endpoint, *this) {}

ModelMemory::~ModelMemory() {
  for (const auto& [id, object] : objects_) object->state.reset();
}

BoundReference ModelMemory::create_cell() {
  const GlobalId id{node_.get_id(), ++serial_count_};
  BoundReference cell = intern_reference(id, {});
  objects_[id]->is_cell = true;
  get_state(cell) = std::make_shared<ModelCellState>();
  return cell;
}

BlobPtr ModelMemory::draw_blob(size_t body_size) {
  Bytes body(body_size, '\0');
  for (size_t index = 0; index < body_size; index += BlobManifest::kChunkSize / 4) {
    body[index] = static_cast<char>(network_.draw_integer(256));
  }
  return create_blob(encode_fields(node_.get_id(), ++serial_count_), std::move(body),
                     draw_subset(network_, roots_, 0.2));
}

Dependencies ModelMemory::draw_dependencies() {
  Dependencies dependencies = draw_subset(network_, roots_, 0.4);
  if (network_.draw_boolean(0.1)) dependencies.references.push_back(create_cell());
  if (network_.draw_boolean(0.3)) dependencies.blobs.push_back(draw_blob(0));
  if (network_.draw_boolean(0.5)) {
    const size_t max_size = network_.draw_boolean(0.01) ? 3 * BlobManifest::kChunkSize : 100;
    dependencies.blobs.push_back(draw_blob(1 + network_.draw_integer(max_size)));
  }
  add_roots(draw_subset(network_, dependencies, 0.5));
  return dependencies;
}

BoundReference ModelMemory::draw_reference() {
  if (roots_.references.empty()) roots_.references.push_back(create_cell());
  return roots_.references[network_.draw_integer(roots_.references.size())];
}

void ModelMemory::add_roots(const Dependencies& dependencies) {
  for (const BlobPtr& blob : dependencies.blobs) add_root(network_, roots_.blobs, blob);
  for (const BoundReference& reference : dependencies.references) {
    add_root(network_, roots_.references, reference);
  }
}

void ModelMemory::clear_cells() {
  for (const auto& [id, object] : objects_) {
    if (object->is_cell) get_cell_state(object).content = {};
  }
}

size_t ModelMemory::collect_garbage() {
  size_t blob_count = 0;
  for (size_t count = SIZE_MAX; std::exchange(count, objects_.size()) != objects_.size();) {
    blob_count = collect_blobs();
    for (auto entry = objects_.begin(); entry != objects_.end();) {
      const GlobalId id = entry->first;
      const bool is_cell = entry->second->is_cell;
      const bool has_moved = entry->second->successor != nullptr;
      if (entry++->second->reference_count > 1) continue;
      objects_.erase(id);
      is_cell ? history_.record_collection(id, has_moved) : references_.handle_proxy_collected(id);
    }
  }
  for (const auto& [id, object] : objects_)
    history_.check_lifetime(node_, id, object->successor != nullptr);
  return blob_count + objects_.size();
}

std::shared_ptr<void>& ModelMemory::get_state(const BoundReference& reference) {
  return static_cast<const Object&>(get_handle(reference)).state;
}

std::set<NodeId> ModelMemory::list_homes(BoundReference reference) {
  std::set<NodeId> homes;
  for (; reference; reference = static_cast<const Object&>(get_handle(reference)).successor)
    homes.insert(get_handle(reference).get_id().node);
  return homes;
}

BoundReference ModelMemory::intern_reference(GlobalId id, ByteView /*descriptor*/) {
  boost::intrusive_ptr<Object>& object = objects_[id];
  if (object == nullptr) {
    object = new Object(id);
    history_.record_holder(node_, id);
    history_.check_lifetime(node_, id, /*may_have_successor=*/true);
  }
  return object;
}

BoundReference ModelMemory::find_reference(GlobalId id) {
  const auto entry = objects_.find(id);
  return entry == objects_.end() ? nullptr : entry->second;
}

}  // namespace alate
