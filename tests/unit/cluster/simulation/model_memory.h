#pragma once

#include <map>
#include <memory>
#include <vector>

#include "cluster/proxy/references.h"
#include "unit/cluster/fake_blob_store.h"
#include "unit/cluster/simulation/cell_history.h"

namespace alate {

/// Appends to `bytes` a checksum of them and of everything that `dependencies` reach.
Payload seal_payload(Bytes bytes, Dependencies dependencies = {});
/// Checks P2 for a payload from seal_payload().
void check_payload(History& history, ByteView bytes, const Dependencies& dependencies);

struct ModelCellState {
  Dependencies content;
  uint64_t version = 0;
};

/// The shared space of one node: blobs, cells and proxies under the production reference listing.
/// A few blobs and references are roots, which stand for the heaps of the node's processes.
class ModelMemory final : public FakeBlobStore, public BoundStore {
 public:
  ModelMemory(SimulatedNetwork& network, SimulatedNode& node, CellHistory& history);
  ~ModelMemory() override;

  BoundReference create_cell();
  /// A new blob that refers to some of the roots. One with a body is fetched in chunks.
  BlobPtr draw_blob(size_t body_size);
  /// Some of the roots, and sometimes a new blob or cell.
  Dependencies draw_dependencies();
  /// One of the roots, or a new cell if none is a reference.
  BoundReference draw_reference();

  /// Each of `dependencies` may replace an earlier root.
  void add_roots(const Dependencies& dependencies);
  void clear_roots() { roots_ = {}; }
  /// Empties this node's cells, because a cycle that spans nodes is never collected.
  void clear_cells();
  /// Frees what is unused, and returns the number of blobs, cells and proxies that remain.
  size_t collect_garbage();

  /// The content of a cell, or the combiner of a proxy. It lives as long as `reference`.
  static std::shared_ptr<void>& get_state(const BoundReference& reference);
  /// The home of `reference`, and those of its successors.
  static std::set<NodeId> list_homes(BoundReference reference);
  /// Only for a cell at its home.
  static ModelCellState& get_cell_state(const BoundReference& cell) {
    return *static_cast<ModelCellState*>(get_state(cell).get());
  }
  ReferenceService& get_references() { return references_; }

  BoundReference intern_reference(GlobalId id, ByteView descriptor) override;
  BoundReference find_reference(GlobalId id) override;
  void write_reference(ByteWriter& writer, NodeId destination,
                       const BoundReference& reference) override {
    references_.write_reference(writer, destination, reference);
  }
  BoundReference read_reference(ByteReader& reader, NodeId source) override {
    return references_.read_reference(reader, source);
  }

 private:
  struct Object;

  SimulatedNetwork& network_;
  SimulatedNode& node_;
  CellHistory& history_;
  std::map<GlobalId, boost::intrusive_ptr<Object>> objects_;
  ReferenceService references_;
  Dependencies roots_;
  uint64_t serial_count_ = 0;
};

}  // namespace alate
