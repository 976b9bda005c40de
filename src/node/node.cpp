#include "node/node.h"

#include <stdexcept>
#include <thread>

#include "base/background_thread.h"
#include "base/check.h"
#include "cluster/membership/membership.h"
#include "cluster/request_service.h"
#include "etcd/store_directory.h"
#include "node/components/catalog_component.h"
#include "node/components/drain_component.h"
#include "node/components/group_component.h"
#include "node/components/output_component.h"
#include "node/components/signal_component.h"
#include "node/event_loop.h"
#include "node/heartbeat_responder.h"
#include "node/joiner.h"
#include "node/node_collector.h"
#include "node/proxy/reference_component.h"
#include "node/services/service_component.h"
#include "node/storage/storage_component.h"
#include "process/scheduler.h"
#include "process/workers/worker.h"
#include "value/identity.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFinalAcknowledgementTimeout = 1s;

Node* current_node = nullptr;

}  // namespace

Node& get_node() { return *current_node; }

NodeLock::NodeLock() {
  if (Worker* worker = Worker::find_current()) worker->boost_priority();
  EventLoop& event_loop = get_node().get_event_loop();
  event_loop.lock();
  event_loop.get_endpoint().advance_time(Clock::now());
}

NodeLock::~NodeLock() { get_node().get_event_loop().unlock(); }

void post_to_node(std::function<void()> callback) {
  get_node().get_event_loop().post_callback(std::move(callback));
}

bool wait_until(const std::function<bool()>& condition, Duration timeout) {
  const Instant start_time = Clock::now();
  for (;;) {
    if (const NodeLock lock; condition()) return true;
    const Duration elapsed = Clock::now() - start_time;
    if (elapsed >= timeout) return false;
    std::this_thread::sleep_for(std::clamp<Duration>(elapsed / 8, 100us, 50ms));
  }
}

Node::Node(NodeOptions options, std::unique_ptr<Transport> transport)
    : options_(std::move(options)), id_(transport->get_node_id()) {
  ALATE_CHECK(current_node == nullptr);
  current_node = this;
  set_local_node_id(id_);
  if (options_.name.empty()) options_.name = format_client_name(id_);
  Member self{.name = options_.name,
              .address = transport->get_address(),
              .machine = options_.machine,
              .user = options_.user,
              .thread_count = static_cast<uint32_t>(options_.thread_count),
              .is_client = options_.is_client,
              .is_ephemeral = options_.is_ephemeral};

  event_loop_ =
      std::make_unique<EventLoop>(std::move(transport), std::max<size_t>(options_.thread_count, 1));
  const NodeLock lock;
  membership_ = std::make_unique<Membership>(get_endpoint(), std::move(self));
  requests_ = std::make_unique<RequestService>(get_endpoint());
  joiner_ = std::make_unique<Joiner>(
      get_endpoint(), *membership_, event_loop_->get_transport(), options_.join_addresses,
      options_.state_directory.empty()
          ? std::vector<std::string>()
          : StoreDirectory(options_.state_directory).list_peer_addresses());
  if (!options_.state_directory.empty()) {
    const LocalMemberState member = StoreDirectory(options_.state_directory).read_optional_member();
    for (const auto& [store_id, address] : member.former_addresses)
      joiner_->add_merge_address(address);
  }
  event_loop_->set_joiner(*joiner_);
  scheduler_ = std::make_unique<Scheduler>(
      SchedulerOptions{.node_name = options_.name,
                       .worker_count = options_.thread_count,
                       .max_memory_bytes = options_.max_memory_bytes,
                       .machine_load_path = options_.machine_load_path});
  scheduler_->set_poller(event_loop_.get());
  add_node_components(*this);
}

Node::~Node() {
  stop();
  cancel_node_callbacks();
  scheduler_->discard_requests();  // Their destructors call components.
  while (!components_.empty()) components_.pop_back();
  scheduler_.reset();
  current_node = nullptr;
}

Endpoint& Node::get_endpoint() { return event_loop_->get_endpoint(); }

void Node::start() {
  if (const NodeLock lock; !is_running_) joiner_->start_join();
  is_running_ = true;
  scheduler_->start_workers();
  heartbeat_responder_ = std::make_unique<HeartbeatResponder>(event_loop_->get_transport());
  get_component<NodeCollector>().start_thread();
  get_component<CatalogComponent>().start_thread();
}

void Node::wait_until_joined(size_t min_server_count, Duration timeout) {
  const auto has_joined = [&] {
    if (const auto error = joiner_->find_permanent_error()) throw std::runtime_error(*error);
    return membership_->get_join_state() == JoinState::kJoined &&
           membership_->get_servers().size() >= min_server_count;
  };
  if (wait_until(has_joined, timeout)) return;
  const NodeLock lock;
  if (membership_->get_join_state() != JoinState::kJoined) {
    throw std::runtime_error(joiner_->describe_attempts());
  }
  throw std::runtime_error("only " + std::to_string(membership_->get_servers().size()) + " of " +
                           std::to_string(min_server_count) + " nodes joined in time");
}

bool Node::is_refused() const {
  const NodeLock lock;
  return membership_->get_join_state() == JoinState::kRefused;
}

void Node::stop() {
  if (!std::exchange(is_running_, false)) return;
  const auto release_proxies = [this] {
    const NodeLock lock;
    get_component<ReferenceComponent>().get_service().release_proxies();
  };
  if (options_.is_client) {
    get_component<ServiceComponent>().finish_sends();
    get_component<SignalComponent>().finish_sends();
    get_component<GroupComponent>().delete_records();
  }
  redirect_senders(*this);
  const std::set<NodeId> silent_peers = wait_for_acknowledgements();
  // The news of the exit can overtake a later release. Another process could still forward a proxy.
  if (options_.is_client && scheduler_->get_stats().process_count <= 1) {
    release_proxies();
    wait_for_acknowledgements(silent_peers);
  }
  heartbeat_responder_.reset();
  scheduler_->cancel_long_calls();
  get_component<CatalogComponent>().stop_thread();
  get_component<NodeCollector>().stop_thread();
  get_component<StorageComponent>().stop_threads();
  scheduler_->stop_workers();
  if (options_.is_client) release_proxies();
  announce_exit();
  get_component<OutputComponent>().flush_local_files();
}

void Node::announce_exit() {
  {
    const NodeLock lock;
    get_endpoint().announce_exit();
  }
  event_loop_->get_transport().flush_frames_synchronously();
}

std::set<NodeId> Node::wait_for_acknowledgements(const std::set<NodeId>& ignored_peers) {
  const auto pending = std::make_shared<std::set<NodeId>>();
  {
    const NodeLock lock;
    get_endpoint().request_acknowledgement_flush();
    for (const NodeId peer : get_endpoint().list_peers_with_retained_frames()) {
      if (membership_->is_down(peer) || ignored_peers.contains(peer)) continue;
      pending->insert(peer);
      get_endpoint().call_when_acknowledged(peer, [pending, peer](bool) { pending->erase(peer); });
    }
  }
  wait_until([&] { return pending->empty(); }, kFinalAcknowledgementTimeout);
  const NodeLock lock;
  return *pending;
}

NodeId Node::find_node(std::string_view name) {
  const std::lock_guard lock(*event_loop_);
  const Member* member = membership_->find_member(name);
  return member == nullptr ? parse_client_name(name) : member->id;
}

std::string Node::get_node_name(NodeId node) {
  const std::lock_guard lock(*event_loop_);
  return membership_->get_name(node);
}

}  // namespace alate
