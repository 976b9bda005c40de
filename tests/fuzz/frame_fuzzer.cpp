// Feeds arbitrary packets, and arbitrary frames for each service, to the nodes of a simulated
// cluster that has tasks in flight.

#include "cluster/groups/process_groups.h"
#include "cluster/migration/cell_migration.h"
#include "cluster/migration/migration.h"
#include "cluster/proxy/proxy_service.h"
#include "cluster/proxy/references.h"
#include "net/routed_frame.h"
#include "unit/cluster/counted_handle.h"
#include "unit/cluster/tasks/task_cluster.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// The services that a TaskNode lacks, on a node where every pid with an even serial is running.
class ProcessServices final : private SignalHost,
                              private MigrationHost,
                              private CellMigrationHost,
                              private BoundStore {
 public:
  explicit ProcessServices(TaskNode& host)
      : signal_service_(host.node.endpoint, host.node.membership, host.node.requests, *this),
        migration_(host.node.endpoint, host.node.membership, signal_service_, *this, *this),
        references_(host.node.endpoint, *this),
        proxies_(host.node.endpoint, host.transfer, *this, [](ProxyRequest&&) {}),
        groups_({host.node.endpoint, host.node.membership, host.node.requests, host.catalog},
                signal_service_.get_resolver()),
        cell_migration_(host.node.endpoint, host.node.membership, host.transfer, references_,
                        proxies_, *this) {}

 private:
  bool has_process(GlobalId pid) override { return pid.serial % 2 == 0; }
  bool deliver_signal(const RoutedSignal& signal, ByteView, const Dependencies&) override {
    if (signal.kind == SignalKind::kExit) broken_links_.emplace(signal.target, signal.sender);
    return has_process(signal.target);
  }
  void spawn_process(const RoutedSignal&, ByteView, const Dependencies&, bool) override {}
  bool is_watch_held(const RoutedSignal& watch) override {
    return !broken_links_.contains({watch.sender, watch.target});
  }
  NodeId find_client(GlobalId) override { return kNoNode; }
  std::set<NodeId> list_hosted_clients() override { return {}; }
  std::vector<GlobalId> list_exported_processes() override { return {}; }
  void report_unraised_loss(GlobalId, GlobalId, NodeId) override {}
  void wake_sender(GlobalId) override {}
  void report_loss(GlobalId, GlobalId, NodeId) override {}
  void set_direct_delivery(GlobalId, bool) override {}
  uint64_t lease_serials(uint32_t) override { return 1; }
  bool prepare_dependencies(NodeId, const Dependencies&) override { return true; }
  bool are_dependencies_refused(NodeId, const Dependencies&) override { return false; }
  Bytes encode_dependencies(NodeId, const Dependencies&) override { return {}; }
  Dependencies decode_dependencies(NodeId, ByteView) override { return {}; }

  void pause_process(GlobalId) override {}
  void snapshot_process(GlobalId) override {}
  void resume_process(GlobalId) override {}
  void remove_process(GlobalId, Route) override {}
  std::shared_ptr<void> reserve_memory(const Payload&) override { return std::make_shared<char>(); }
  void reserve_groups(const Payload&, std::function<void(std::shared_ptr<void>)> on_done) override {
    on_done(std::make_shared<char>());
  }
  void restore_process(GlobalId, const Payload&) override {}
  void handle_departed_exit(GlobalId) override {}

  void snapshot_cells(std::vector<BoundReference>, std::function<void(CellSnapshot)>) override {}
  void unlock_cell(const BoundReference&) override {}
  std::vector<BoundReference> restore_cells(const Payload&) override { return {}; }

  BoundReference intern_reference(GlobalId id, ByteView) override { return find_reference(id); }
  BoundReference find_reference(GlobalId id) override {
    return &handles_.try_emplace(id, id).first->second;
  }

  std::map<GlobalId, CountedHandle> handles_;
  std::set<std::pair<GlobalId, GlobalId>> broken_links_;
  SignalService signal_service_;
  Migration migration_;
  ReferenceService references_;
  ProxyService proxies_;
  ProcessGroups groups_;
  CellMigration cell_migration_;
};

/// Replaces each of the bytes 0xF0 to 0xF2 with a node's id, which mutation would seldom find.
Bytes expand_node_ids(ByteView bytes, const std::vector<TaskNode*>& nodes) {
  Bytes expanded;
  ByteWriter writer(expanded);
  for (const uint8_t byte : bytes) {
    const size_t index = byte - 0xF0;
    index < nodes.size() ? writer.write_fixed(nodes[index]->get_id()) : writer.write_byte(byte);
  }
  return expanded;
}

/// The frame bypasses `source`, which trusts the frames that it has sent and retains.
void deliver_frame(Endpoint& source, Endpoint& destination, int service_index, ByteView frame) {
  try {
    destination.for_each_service([&](Service& service) {
      if (service_index-- == 0) service.handle_frame(source.get_node_id(), frame);
    });
  } catch (const DecodeError&) {
    source.send_frame(destination.get_node_id(), ServiceId::kCount, "");  // Ends the epoch.
  }
}

void apply_input(ByteView input) {
  TaskCluster cluster(2);
  const std::vector<TaskNode*> nodes = {cluster.servers[0], cluster.servers[1], cluster.client};
  std::deque<ProcessServices> services;
  for (TaskNode* node : nodes) services.emplace_back(*node);
  cluster.submit_tasks({.time_before_effect = 5ms, .has_effect = 1}, 2);

  while (input.size() >= 3) {
    const auto [route, service, size] = ByteReader(input).read_fixed<std::array<uint8_t, 3>>();
    const ByteView field = input.substr(3, size);
    input.remove_prefix(3 + field.size());
    const Bytes bytes = expand_node_ids(field, nodes);
    Endpoint& source = nodes[route % 3]->node.endpoint;
    Endpoint& destination = nodes[(route + 1 + route / 3 % 2) % 3]->node.endpoint;
    if (service < 0x80) {
      deliver_frame(source, destination, service % 32, bytes);
    } else {
      destination.handle_packet(source.get_node_id(), bytes);
    }
    cluster.network.run_for(1ms);
  }
  cluster.network.run_for(20ms);
}

void parse_routed_frames(ByteView input) {
  try {
    while (parse_frame(input)) continue;
  } catch (const DecodeError&) {
    // The connection would be closed.
  }
}

}  // namespace
}  // namespace alate

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  alate::parse_routed_frames({data, size});
  alate::apply_input({data, size});
  return 0;
}
