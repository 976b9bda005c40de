#include "unit/cluster/simulation/replica_reader.h"

#include "cluster/proxy/replica_policy.h"
#include "unit/cluster/simulation/model_node.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

struct ReplicaReader {
  void read_cell() {
    const BoundReference cell = node.get_memory().find_reference(cell_id);
    if (cell == nullptr || remaining_read_count-- == 0) return;
    const Instant now = world.network.get_now();
    take_reply(now);
    // Another task of the map starts, with the version that the map carries.
    if (world.network.draw_boolean(0.2) && policy.record_version(task_version, true, now)) {
      if (std::exchange(has_failed, false) || now - last_use_time > 50ms) last_reply_time = now;
      last_use_time = now;
    }
    const bool is_hit = policy.try_use(known_version, now);
    if (!pending_read && (!is_hit || policy.try_begin_validation(now))) {
      pending_read = node.get_cells().start_operation(cell, /*is_write=*/false);
      is_validating = is_hit;
    }
    if (is_hit) check_hit(now);
    node.get_node().endpoint.start_timer(world.network.draw_duration(1ms, 52ms),
                                         [*this]() mutable { read_cell(); });
  }

  void take_reply(Instant now) {
    const auto version =
        pending_read ? world.cell_history.find_read_version(*pending_read) : std::nullopt;
    if (!version) return;
    pending_read.reset();
    if (!is_validating && *version < 0) return;
    has_failed = *version < 0;
    newest_version = std::max(newest_version, *version);
    last_reply_time = now;
    if (is_validating) return policy.end_validation(*version, now);
    known_version = *version;
    policy.record_version(known_version, false, now);
  }

  void check_hit(Instant now) {
    last_use_time = now;
    world.history.check(known_version == newest_version,
                        "P3: a replica was used after a newer version was known");
    world.history.check(!has_failed, "P5: a replica was used after its validation had failed");
    world.history.check(pending_read || now - last_reply_time <= 250ms,
                        "progress: a replica in use was not validated");
  }

  ModelWorld& world;
  ModelNode& node;
  GlobalId cell_id;
  int64_t task_version = static_cast<int64_t>(world.cell_history.get_version(cell_id));
  int64_t known_version = task_version;
  int64_t newest_version = task_version;
  ReplicaPolicy policy;
  int remaining_read_count = 60;
  std::optional<size_t> pending_read;
  bool is_validating = false;
  bool has_failed = false;
  Instant last_reply_time = world.network.get_now();
  Instant last_use_time = last_reply_time;
};

}  // namespace

void start_replica_reader(ModelWorld& world, ModelNode& node, const BoundReference& cell) {
  ReplicaReader reader{world, node, get_handle(cell).get_id()};
  reader.policy.record_version(reader.task_version, true, world.network.get_now());
  reader.read_cell();
}

}  // namespace alate
