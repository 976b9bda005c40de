#include <deque>
#include <optional>

#include "cluster/services/state_blocks.h"
#include "cluster/timing.h"
#include "unit/cluster/simulation/workload.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr char kName[] = "positions";
constexpr size_t kKeyCount = 6;

/// Each node acts as one process. A reply has the whole history of its key, so the history is
/// linearizable if every reply is a prefix of the final one, and agrees with the order in time.
class ServiceWorkload final : public Workload {
 public:
  using Workload::Workload;

  Duration start_operation() override {
    run_on_random_node([this](ModelNode& node) {
      if (!is_started_) return start_service(node);
      const uint64_t choice = network_.draw_integer(200);
      if (choice == 0) return upgrade_service(node);
      if (choice < 8) return read_snapshot(node);
      submit_requests(node, network_.draw_element(keys_));
    });
    return is_started_ ? 20ms : 200ms;
  }

  void check_final_state() override {
    ModelNode& client = simulation_.get_late_client();
    simulation_.check_repair();
    const auto is_idle = [&] {
      return std::ranges::all_of(world_.pending_operations, [](const auto& operation) {
        return std::get<ModelNode*>(operation)->get_node().is_crashed;
      });
    };
    const auto wait_until_idle = [&] {
      history_.check(simulation_.wait_until(is_idle), "progress: a service's request never ended");
    };
    wait_until_idle();
    if (!is_started_) start_service(client);
    wait_until_idle();
    for (Key& key : keys_) read_final_state(client, key);
    wait_until_idle();
    for (const Key& key : keys_) check_key(key);
    const auto finish = world_.begin_operation(client, "progress: a drop of a service never ended");
    get_protocol(client).get_registry().drop_service(kName, "", [=](const auto&) { finish(); });
    wait_until_idle();
    history_.check(simulation_.wait_until([this] { return is_released(); }),
                   "leak: a file, record or shard of a dropped service remains");
  }

 private:
  struct Request {
    NodeId sender;
    Instant start_time;
    uint32_t min_handler_version;
    bool is_append;
    std::optional<Instant> confirmation_time;
    bool is_refused = false;
  };
  struct Observation {
    Instant start_time;
    Instant end_time;
    KeyHistory history;
  };
  struct Key {
    Bytes bytes;
    std::vector<uint32_t> request_ids;
    std::vector<Observation> observations;
    std::optional<KeyHistory> final_history;
  };

  static ServiceProtocol& get_protocol(ModelNode& node) {
    return node.get_tasks().service_protocol;
  }

  /// Few shards then get many commits. A long key makes a commit too large for its record.
  static std::vector<Key> make_keys() {
    std::vector<Key> keys;
    for (size_t number = 0; keys.size() < kKeyCount; ++number) {
      const Bytes key = std::to_string(number) + Bytes(keys.size() % 2 * kMaxInlineFileSize, 'k');
      if (compute_shard_index(key) == keys.size() / 2) keys.push_back({key});
    }
    return keys;
  }

  SharedBytes draw_handler(uint32_t version) {
    return make_fake_handler(version, network_.draw_integer(2 * kMaxInlineFileSize));
  }

  void start_service(ModelNode& node) {
    const auto finish = world_.begin_operation(node, "progress: a start of a service never ended");
    get_protocol(node).get_registry().start_service(
        kName, "", share_bytes(encode_frame(KeyHistory())), draw_handler(0),
        [=, this](const std::optional<Failure>& failure) {
          finish();
          history_.check(failure || !std::exchange(has_confirmed_start_, true),
                         "services: two services got one name");
          is_started_ |= !failure || failure->kind == FailureKind::kInvalidName;
        });
  }

  /// One at a time, and none after an unknown outcome, so that versions increase.
  void upgrade_service(ModelNode& node) {
    if (std::exchange(is_upgrading_, true)) return;
    const auto finish = world_.begin_operation(node, "progress: an upgrade never ended");
    get_protocol(node).get_registry().upgrade_service(
        kName, "", draw_handler(handler_version_ + 1), [=, this](const auto& failure) {
          finish();
          is_upgrading_ = failure && failure->kind == FailureKind::kNodeDownUnknown;
          if (!failure) ++handler_version_;
        });
  }

  void submit_chunk(ModelNode& node, const Key& key, RequestChunk chunk,
                    const ShardStream::Callback& on_done) {
    const auto finish = world_.begin_operation(node, "progress: a service's request never ended");
    const Instant start_time = network_.get_now();
    get_protocol(node).submit_chunk(kName, compute_shard_index(key.bytes), std::move(chunk),
                                    [=, this, &node](const ChunkOutcome& outcome) {
                                      finish();
                                      if (outcome.failure)
                                        check_failure(node, start_time, *outcome.failure);
                                      on_done(outcome);
                                    });
  }

  void check_failure(ModelNode& node, Instant start_time, const Failure& failure) {
    history_.check(failure.kind != FailureKind::kInvalidName, "services: a service was not found");
    const Timing& timing = node.get_node().endpoint.get_timing();
    const bool is_short = timing.service_outage_timeout < kDefaultTiming.service_outage_timeout;
    // A reconnection can then outlast a stream.
    if (!is_short || faults_.get_profile() != FaultProfile::kBrokenConnections)
      ++world_.node_down_count;
    history_.check(is_short || faults_.may_lack_majority(node.get_member().id, start_time),
                   "services: a request failed although its sender had a quorum");
  }

  void submit_requests(ModelNode& node, Key& key) {
    using enum FakeRequest::Kind;
    RequestChunk chunk{static_cast<ChunkKind>(network_.draw_integer(3))};
    const bool is_call = chunk.kind == ChunkKind::kCall;
    const Instant start_time = network_.get_now();
    const size_t first_id = requests_.size();
    bool has_result = is_call;
    for (size_t count = is_call ? 1 : 1 + network_.draw_integer(3); count > 0; --count) {
      const uint64_t choice = network_.draw_integer(10);
      const FakeRequest request{choice == 0  ? kRaise
                                : choice < 4 ? kRead
                                             : kAppend,
                                static_cast<uint32_t>(requests_.size())};
      has_result |= request.kind == kRaise;
      append_request(chunk.requests, key.bytes, encode_frame(request));
      key.request_ids.push_back(request.id);
      requests_.push_back(
          {node.get_member().id, start_time, handler_version_, request.kind == kAppend});
      ++world_.service_request_count;
    }
    const size_t end_id = requests_.size();
    submit_chunk(node, key, std::move(chunk), [=, this, &key](const ChunkOutcome& outcome) {
      for (size_t id = first_id; id < end_id; ++id) {
        if (!outcome.failure) requests_[id].confirmation_time = network_.get_now();
        requests_[id].is_refused =
            outcome.failure && outcome.failure->kind == FailureKind::kNodeDownNotApplied;
      }
      if (outcome.failure) return;
      history_.check(outcome.result.has_value() == has_result, "services: a result is missing");
      if (!outcome.result) return;
      const auto history = decode_frame<KeyHistory>(outcome.result->value);
      history_.check(!is_call || !requests_[first_id].is_append ||
                         (!history.empty() && history.back().id == first_id),
                     "services: a call got the reply of another");
      key.observations.push_back({start_time, network_.get_now(), history});
    });
  }

  void read_snapshot(ModelNode& node) {
    Key& key = network_.draw_element(keys_);
    const auto record_snapshot = [this, &key, start_time = network_.get_now()](const auto& parts) {
      if (!parts) return;
      Observation observation{start_time, network_.get_now()};
      for (const Bytes& blocks : *parts) {
        for (ByteReader reader(blocks); !reader.is_at_end();) {
          read_state_block(reader, [&](ByteView bytes, ByteView state) {
            if (bytes == key.bytes) observation.history = decode_frame<KeyHistory>(state);
          });
        }
      }
      key.observations.push_back(std::move(observation));
    };
    submit_chunk(node, key, {}, [=, this](const ChunkOutcome& outcome) {
      if (outcome.failure) return;
      network_.schedule_event(network_.draw_duration({}, 50ms), [=, this] {
        ModelNode& owner = *world_.nodes.at(outcome.location.owner);
        network_.run_on_node(owner.get_node(), [=, &owner] {
          get_protocol(owner).get_owner().read_snapshot(
              outcome.location.shard, outcome.location.commit_number, record_snapshot);
        });
      });
    });
  }

  void read_final_state(ModelNode& client, Key& key) {
    RequestChunk chunk{ChunkKind::kCall};
    append_request(chunk.requests, key.bytes, encode_frame(FakeRequest{FakeRequest::Kind::kRead}));
    // With a short timeout, it may fail while a crashed owner is still listed.
    submit_chunk(client, key, chunk, [this, &client, &key](const ChunkOutcome& outcome) {
      if (outcome.failure) return read_final_state(client, key);
      key.final_history = decode_frame<KeyHistory>(outcome.result.value().value);
    });
  }

  void check_key(const Key& key) {
    if (!key.final_history) return history_.check(false, "services: a state is unreadable");
    const KeyHistory& applied = *key.final_history;
    std::map<uint32_t, size_t> indexes;
    std::map<NodeId, uint32_t> last_ids;
    std::vector<Instant> latest_start_times{Instant::min()};  // Of each prefix.
    for (const auto& [id, handler_version] : applied) {
      const Request& request = requests_.at(id);
      history_.check(indexes.try_emplace(id, indexes.size()).second,
                     "services: a request was applied twice");
      history_.check(std::exchange(last_ids[request.sender], id) <= id,
                     "services: a request was applied after a later one of its sender");
      history_.check(!request.is_refused, "services: a request that is not-applied was applied");
      history_.check(handler_version >= request.min_handler_version,
                     "services: a request used a replaced handler");
      history_.check(
          request.confirmation_time.value_or(Instant::max()) >= latest_start_times.back(),
          "services: a request precedes one that was confirmed before it began");
      latest_start_times.push_back(std::max(latest_start_times.back(), request.start_time));
    }
    // The number of requests that each observation or confirmation has shown to be durable.
    std::vector<std::pair<Instant, size_t>> disclosures;
    for (const uint32_t id : key.request_ids) {
      if (!requests_[id].is_append || !requests_[id].confirmation_time) continue;
      history_.check(indexes.contains(id), "services: a confirmed request was lost");
      disclosures.emplace_back(*requests_[id].confirmation_time, indexes[id] + 1);
    }
    for (const auto& [start_time, end_time, history] : key.observations)
      disclosures.emplace_back(end_time, history.size());
    for (const auto& [start_time, end_time, history] : key.observations) {
      const bool is_prefix = std::ranges::mismatch(history, applied).in1 == history.end();
      history_.check(is_prefix && latest_start_times[history.size()] <= end_time,
                     "services: a reply has a state that was never durable");
      for (const auto& [time, count] : disclosures)
        history_.check(time >= start_time || count <= history.size(), "services: a reply is stale");
    }
  }

  bool is_released() const {
    const CatalogState& catalog = world_.storage.quorum.get_state();
    return catalog.list_entries({"file/service/"}).entries.empty() &&
           catalog.list_entries({"shard/"}).entries.empty() &&
           std::ranges::all_of(simulation_.get_nodes(), [](const auto& node) {
             return node->get_node().is_crashed ||
                    get_protocol(*node).get_owner().get_shard_count() == 0;
           });
  }

  std::vector<Key> keys_ = make_keys();
  std::deque<Request> requests_;  // By id.
  bool is_started_ = false;
  bool has_confirmed_start_ = false;
  bool is_upgrading_ = false;
  uint32_t handler_version_ = 0;  // Of the last confirmed upgrade.
};

}  // namespace

std::unique_ptr<Workload> make_service_workload(Simulation& simulation,
                                                const FaultInjector& faults) {
  return std::make_unique<ServiceWorkload>(simulation, faults);
}

}  // namespace alate
