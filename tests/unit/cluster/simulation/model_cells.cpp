#include "unit/cluster/simulation/model_cells.h"

#include <mutex>

#include "cluster/proxy/request_combiner.h"
#include "cluster/wire_format.h"
#include "unit/cluster/simulation/model_node.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// Indexes of CellHistory.
struct Batch {
  bool is_empty() const { return writes.empty() && reads.empty(); }
  bool has_writes() const { return !writes.empty(); }

  std::vector<size_t> writes;
  std::vector<size_t> reads;
};

}  // namespace

Dependencies& get_cell_content(const BoundReference& cell) {
  std::shared_ptr<void>& state = ModelMemory::get_state(cell);
  if (state == nullptr) state = std::make_shared<Dependencies>();
  return *static_cast<Dependencies*>(state.get());
}

// A request lists its writes, and has the content that they leave. A reply has the version after
// each write, the version for the reads, and the content.
class ModelCells::Combiner final : private RequestCombiner<Batch, std::mutex> {
 public:
  explicit Combiner(ModelCells& cells) : cells_(cells) {}

  void submit_operation(const BoundReference& proxy, size_t index, bool is_write) {
    const auto add_operation = [&](Batch& batch) {
      (is_write ? batch.writes : batch.reads).push_back(index);
    };
    if (queue_operation(add_operation)) send_queued_batch(cells_.service_, proxy);
  }

 private:
  std::optional<EncodedBatch> encode_batch(Batch& batch) override {
    ModelWorld& world = cells_.world_;
    world.history.check(!std::exchange(is_request_in_flight_, true),
                        "combining: a node has two requests in flight for one cell");
    Bytes bytes;
    ByteWriter writer(bytes);
    write_fixed_list(writer, batch.writes);
    return EncodedBatch{
        {}, batch.has_writes() ? world.draw_payload(cells_.memory_, bytes) : seal_payload(bytes)};
  }

  void complete_batch(const BoundReference& /*proxy*/, const Batch& batch,
                      const ProxyReply& reply) override {
    ModelWorld& world = cells_.world_;
    is_request_in_flight_ = false;
    const bool is_applied = reply.status == ProxyReply::Status::kApplied;
    if (is_applied) {
      check_payload(world.history, reply.payload.bytes, reply.payload.dependencies);
      cells_.memory_.add_roots(reply.payload.dependencies);
    } else {
      ++world.node_down_count;
    }
    ByteReader reader(reply.payload.bytes);
    const auto read_version = [&] { return is_applied ? reader.read_fixed<uint64_t>() : 0; };
    for (const size_t index : batch.writes) {
      world.cell_history.record_result(index, reply.status, read_version());
    }
    const uint64_t version = read_version();
    for (const size_t index : batch.reads) {
      world.cell_history.record_result(index, reply.status, version);
    }
  }

  ModelCells& cells_;
  bool is_request_in_flight_ = false;
};

ModelCells::ModelCells(ModelWorld& world, SimulatedNode& node, ModelMemory& memory,
                       Transfer& transfer)
    : world_(world),
      node_(node),
      memory_(memory),
      service_(node.endpoint, transfer, memory,
               std::bind_front(&ModelCells::handle_request, this)) {}

void ModelCells::start_operation(const BoundReference& cell, bool is_write) {
  CellHistory& history = world_.cell_history;
  const GlobalId id = get_handle(cell).get_id();
  const size_t index = history.record_start(node_, id, is_write);
  if (id.node == node_.get_id()) {
    if (is_write) get_cell_content(cell) = world_.draw_payload(memory_, {}).dependencies;
    const uint64_t version = is_write ? history.record_write(index) : history.get_version(id);
    return history.record_result(index, ProxyReply::Status::kApplied, version);
  }
  std::shared_ptr<void>& state = ModelMemory::get_state(cell);
  if (state == nullptr) state = std::make_shared<Combiner>(*this);
  static_cast<Combiner*>(state.get())->submit_operation(cell, index, is_write);
}

/// A request sometimes waits at the home, as for a `box-update!` or an empty input port.
void ModelCells::handle_request(ProxyRequest&& request) {
  SimulatedNetwork& network = world_.network;
  Duration delay = std::exchange(next_delay_, {});
  if (network.draw_boolean(0.1)) {
    delay += network.draw_duration({}, network.draw_boolean(0.1) ? 8s : 20ms);
  }
  if (delay == Duration::zero()) return apply_request(request);
  node_.endpoint.start_timer(delay, [this, request = std::move(request)] {
    if (service_.is_awaited(request)) apply_request(request);
  });
}

void ModelCells::apply_request(const ProxyRequest& request) {
  check_payload(world_.history, request.payload.bytes, request.payload.dependencies);
  CellHistory& history = world_.cell_history;
  ByteReader reader(request.payload.bytes);
  Bytes versions;
  for (const size_t index : read_fixed_list<size_t>(reader)) {
    versions += encode_fields(history.record_write(index));
    get_cell_content(request.object) = request.payload.dependencies;
  }
  versions += encode_fields(history.get_version(get_handle(request.object).get_id()));
  service_.send_reply(request, seal_payload(versions, get_cell_content(request.object)));
}

}  // namespace alate
