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

// A request lists its writes, and has the content that they leave. A reply has the version after
// each write, the version for the reads, and the content.
class ModelCells::Combiner final : private RequestCombiner<Batch, std::mutex> {
 public:
  explicit Combiner(ModelCells& cells)
      : RequestCombiner(cells.are_requests_resumable), cells_(cells) {}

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

  void complete_batch(const BoundReference& proxy, const Batch& batch,
                      const ProxyReply& reply) override {
    ModelWorld& world = cells_.world_;
    is_request_in_flight_ = false;
    const bool is_applied = reply.status == ProxyReply::Status::kApplied;
    if (is_applied) {
      check_payload(world.history, reply.payload.bytes, reply.payload.dependencies);
      cells_.memory_.add_roots(reply.payload.dependencies);
    } else {
      record_node_down(proxy, batch);
    }
    ByteReader reader(reply.payload.bytes);
    const auto read_version = [&] { return is_applied ? reader.read_fixed<uint64_t>() : 0; };
    for (const size_t index : batch.writes) {
      world.cell_history.record_result(index, reply.status, read_version());
    }
    const uint64_t version = read_version();
    if (is_applied) cells_.cached_versions_[get_handle(proxy).get_id()] = version;
    for (const size_t index : batch.reads) {
      world.cell_history.record_result(index, reply.status, version);
    }
  }

  void record_node_down(const BoundReference& proxy, const Batch& batch) {
    ModelWorld& world = cells_.world_;
    ++world.node_down_count;
    if (!world.checks_false_reports) return;
    std::set<NodeId> nodes = ModelMemory::list_homes(proxy);
    nodes.insert(cells_.node_.get_id());
    for (const auto* indexes : {&batch.writes, &batch.reads}) {
      for (const size_t index : *indexes) {
        world.history.check(
            world.outages.has_outage(nodes, world.cell_history.get_start_time(index)),
            "P5: a reachable home was reported as node-down");
      }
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
      service_(node.endpoint, transfer, memory, std::bind_front(&ModelCells::handle_request, this)),
      migration_(node.endpoint, node.membership, transfer, memory.get_references(), service_,
                 *this) {}

void ModelCells::start_operation(const BoundReference& cell, bool is_write, bool may_use_cache) {
  const BoundReference successor = get_handle(cell).get_successor();
  const size_t index =
      world_.cell_history.record_start(node_, get_handle(cell).get_id(),
                                       get_handle(successor ? successor : cell).get_id(), is_write);
  const auto cached = cached_versions_.find(get_handle(cell).get_id());
  if (may_use_cache && !is_write && cached != cached_versions_.end())
    return confirm_read(cell, index, cached->second);
  continue_operation(cell, index, is_write);
}

void ModelCells::confirm_read(const BoundReference& cell, size_t index, uint64_t cached_version) {
  version_reader_.read_version(cell, [=, this](std::optional<int64_t> version) {
    const bool is_confirmed = version == static_cast<int64_t>(cached_version);
    ++confirmation_counts_[is_confirmed ? "confirmed reads" : "rollbacks"];
    if (!is_confirmed) return continue_operation(cell, index, /*is_write=*/false);
    world_.cell_history.record_result(index, ProxyReply::Status::kApplied, cached_version);
  });
}

void ModelCells::continue_operation(const BoundReference& cell, size_t index, bool is_write) {
  if (const BoundReference successor = get_handle(cell).get_successor())
    return continue_operation(successor, index, is_write);
  if (get_handle(cell).is_movable()) {
    ModelCellState& state = ModelMemory::get_cell_state(cell);
    if (const auto lock = locks_.find(get_handle(cell).get_id());
        is_write && lock != locks_.end()) {
      lock->second.emplace_back([=, this] { continue_operation(cell, index, is_write); });
      return;
    }
    if (is_write) apply_write(state, index, world_.draw_payload(memory_, {}).dependencies);
    return world_.cell_history.record_result(index, ProxyReply::Status::kApplied, state.version);
  }
  std::shared_ptr<void>& state = ModelMemory::get_state(cell);
  if (state == nullptr) state = std::make_shared<Combiner>(*this);
  static_cast<Combiner*>(state.get())->submit_operation(cell, index, is_write);
}

/// A request sometimes waits at the home, as for a `box-update!` or an empty input port.
void ModelCells::handle_request(ProxyRequest&& request) {
  if (!get_handle(request.object).is_movable()) return service_.refuse_request(request);
  SimulatedNetwork& network = world_.network;
  Duration delay = std::exchange(next_delay_, {});
  if (network.draw_boolean(0.1)) {
    delay += network.draw_duration({}, network.draw_boolean(0.1) ? 8s : 20ms);
  }
  if (locks_.contains(get_handle(request.object).get_id())) delay += 5ms;
  if (delay == Duration::zero()) return apply_request(request);
  node_.endpoint.start_timer(delay, [this, request = std::move(request)]() mutable {
    if (service_.is_awaited(request)) service_.dispatch_request(std::move(request));
  });
}

void ModelCells::apply_request(const ProxyRequest& request) {
  ModelCellState& state = ModelMemory::get_cell_state(request.object);
  if (!request.details.empty()) {
    return VersionReader::send_reply(service_, request, static_cast<int64_t>(state.version));
  }
  check_payload(world_.history, request.payload.bytes, request.payload.dependencies);
  ByteReader reader(request.payload.bytes);
  Bytes versions;
  for (const size_t index : read_fixed_list<size_t>(reader)) {
    apply_write(state, index, request.payload.dependencies);
    versions += encode_fields(state.version);
  }
  service_.send_reply(request,
                      seal_payload(versions + encode_fields(state.version), state.content));
}

void ModelCells::apply_write(ModelCellState& state, size_t index, const Dependencies& content) {
  state.content = content;
  world_.history.check(world_.cell_history.record_write(index) == ++state.version,
                       "P3: a write was applied to a stale copy");
}

// A snapshot has the version of each cell, and for each a blob that refers to its content.
void ModelCells::snapshot_cells(std::vector<BoundReference> cells,
                                std::function<void(CellSnapshot)> on_done) {
  Bytes versions;
  Dependencies contents;
  for (const BoundReference& cell : cells) {
    const ModelCellState& state = ModelMemory::get_cell_state(cell);
    locks_.try_emplace(get_handle(cell).get_id());
    versions += encode_fields(state.version);
    contents.blobs.push_back(memory_.create_blob(
        encode_fields(get_handle(cell).get_id(), state.version), {}, state.content));
  }
  on_done({std::move(cells), seal_payload(versions, contents)});
}

void ModelCells::unlock_cell(const BoundReference& cell) {
  const auto lock = locks_.extract(get_handle(cell).get_id());
  if (lock.empty()) return;
  for (const auto& resume_writer : lock.mapped()) resume_writer();
}

std::vector<BoundReference> ModelCells::restore_cells(const Payload& payload) {
  check_payload(world_.history, payload.bytes, payload.dependencies);
  ByteReader reader(payload.bytes);
  std::vector<BoundReference> cells;
  for (const BlobPtr& blob : payload.dependencies.blobs) {
    ModelMemory::get_cell_state(cells.emplace_back(memory_.create_cell())) = {
        blob->get_dependencies(), reader.read_fixed<uint64_t>()};
  }
  return cells;
}

}  // namespace alate
