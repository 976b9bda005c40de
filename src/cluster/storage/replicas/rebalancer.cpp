#include "cluster/storage/replicas/rebalancer.h"

#include <algorithm>
#include <utility>

#include "cluster/storage/datasets/dataset_holder.h"
#include "cluster/storage/datasets/dataset_requests.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// The servers must be unchanged for this long, so that a restart moves nothing.
constexpr Duration kSettlingDelay = 10s;
constexpr Duration kPauseThreshold = 3s;
constexpr Duration kRetryDelay = 30s;
/// At most 25 MB/s and 100 moves a second per store.
constexpr Duration kDelayPerByte = 40ns;
constexpr Duration kMinMoveDelay = 10ms;
constexpr Duration kRepairPollInterval = 500ms;
constexpr size_t kMaxSelectedCount = 4096;
/// 2^64 divided by the golden ratio. The lowest ranks are then evenly spaced among the keys, so a
/// store takes its share of every family of names, such as the shards of one book.
constexpr uint64_t kRankIncrement = 0x9E3779B97F4A7C15;

int64_t estimate_held_bytes(const DatasetRecord& dataset) {
  return dataset.file.size + dataset.estimate_memory_size();
}

}  // namespace

Rebalancer::Rebalancer(const StorageContext& context, FileIndex& index, const StoreTable& stores,
                       ReplicaReconciler& reconciler)
    : context_(context), index_(index), stores_(stores), reconciler_(reconciler) {
  index.add_listener(
      [this](const std::string& key, const FileRecord* old_file, const FileRecord* new_file) {
        if (!is_round_current() || (!round_->is_measured && key > round_->measured_key)) return;
        add_loads(key, old_file, -1);
        add_loads(key, new_file, 1);
      });
}

bool Rebalancer::is_round_current() const {
  return round_ && placement_version_ == context_.placement.get_version();
}

StoreId Rebalancer::get_node_store(NodeId node) const {
  return get_member_store(*context_.membership.find_member(node));
}

void Rebalancer::handle_tick() {
  if (!context_.host.is_durable()) return;
  const Instant now = context_.endpoint.get_now();
  const uint64_t version = context_.placement.get_version();
  // The others have placed data without this store while it was paused.
  const bool was_paused = now - std::exchange(tick_time_, now) > kPauseThreshold;
  if (std::exchange(placement_version_, version) != version || was_paused ||
      !index_.is_synchronized() || !reconciler_.has_scanned() ||
      !context_.placement.get_servers().reaches_majority()) {
    round_.reset();
    next_round_time_ = now + kSettlingDelay;
  } else if (!round_ && now >= next_round_time_) {
    start_round();
  }
}

void Rebalancer::start_round() {
  round_ = std::make_unique<Round>();
  round_->next_rank = context_.endpoint.generate_random();
  std::map<StoreId, double> executor_counts;
  for (const Member* executor : context_.placement.get_servers().list_permanent_executors())
    ++executor_counts[get_member_store(*executor)];
  for (const auto& [id, executor_count] : executor_counts) {
    if (stores_.get_state(id) != StoreState::kReachable) continue;
    const StoreTable::Store& store = stores_.get_stores().at(id);
    round_->memory.add_store(id, store.machine, executor_count);
    round_->disk.add_store(id, store.machine, static_cast<double>(store.total_bytes) + 1);
  }
  const auto measure_file = [this](const std::string& key) {
    const FileRecord file = index_.find_record(key).value();
    round_->measured_key = key;
    add_loads(key, &file, 1);
  };
  round_->measurement_scan
      .emplace(context_.endpoint, index_.get_entries(), measure_file,
               [this] { finish_measurement(); })
      .request_scan();
}

void Rebalancer::add_loads(const std::string& key, const FileRecord* file, int64_t sign) {
  if (file == nullptr) return;
  for (const Replica& replica : file->replicas)
    round_->disk.add_bytes(replica.store, sign * static_cast<int64_t>(file->size));
  const DatasetRecordPtr dataset = DatasetRecord::decode_file(key, *file);
  if (!dataset) return;
  const int64_t byte_count = sign * estimate_held_bytes(*dataset);
  for (const NodeId node : context_.placement.compute_holders(*dataset)) {
    round_->memory.add_bytes(get_node_store(node), byte_count);
    round_->held_bytes[node] += byte_count;
  }
}

void Rebalancer::finish_measurement() {
  round_->is_measured = true;
  const StoreId store = context_.get_store();
  is_filling_ |= round_->memory.is_underloaded(store) || round_->disk.is_underloaded(store);
  if (!is_filling_) return schedule_move(kMinMoveDelay);
  round_->selection_scan
      .emplace(context_.endpoint, index_.get_entries(),
               std::bind_front(&Rebalancer::select_file, this),
               [this] { schedule_move(kMinMoveDelay); })
      .request_scan();
}

std::optional<Rebalancer::Move> Rebalancer::plan_move(const std::string& key) const {
  const std::optional<FileRecord> file = index_.find_record(key);
  if (!file) return std::nullopt;
  const StoreId target = context_.get_store();
  Move move{*file, DatasetRecord::decode_file(key, *file)};
  std::vector<StoreId> holder_stores;
  if (move.dataset) {
    for (const NodeId node : context_.placement.compute_holders(*move.dataset))
      holder_stores.push_back(get_node_store(node));
    move.is_held_here = std::ranges::count(holder_stores, target) > 0;
    if (!move.dataset->metadata.has_fixed_holders) {
      move.holder_source = round_->memory.select_source(holder_stores, holder_stores, target,
                                                        estimate_held_bytes(*move.dataset));
    }
  }
  std::vector<StoreId> replica_stores;
  std::vector<StoreId> candidates;
  for (const Replica& replica : file->replicas) {
    replica_stores.push_back(replica.store);
    if (std::ranges::count(holder_stores, replica.store) == 0) candidates.push_back(replica.store);
  }
  move.replica_source = round_->disk.select_source(replica_stores, candidates, target, file->size);
  if (move.holder_source == 0 && move.replica_source == 0) return std::nullopt;
  return move;
}

void Rebalancer::select_file(const std::string& key) {
  const std::optional<Move> move = plan_move(key);
  if (!move) return;
  round_->next_rank += kRankIncrement;
  auto& keys = round_->selected_keys;
  keys[{move->holder_source == 0 && !move->is_held_here, round_->next_rank}] = key;
  if (keys.size() > kMaxSelectedCount) keys.erase(std::prev(keys.end()));
}

void Rebalancer::schedule_move(Duration delay) {
  context_.endpoint.start_timer(delay, round_->guard.wrap([this] { start_move(); }));
}

void Rebalancer::start_move() {
  if (!is_round_current()) return;
  if (reconciler_.is_busy()) return schedule_move(kRepairPollInterval);
  if (index_.get_revision() < round_->move_revision) return schedule_move(kMinMoveDelay);
  auto& keys = round_->selected_keys;
  for (size_t count = 0; count < kScanStepSize; ++count) {
    if (keys.empty()) return finish_round();
    const std::string key = keys.begin()->second;
    const std::optional<Move> move = plan_move(key);
    // The key stays selected, so that a replica follows the holder.
    if (move && move->holder_source != 0 && std::exchange(round_->holder_move_key, key) != key)
      return move_holder(*move);
    keys.erase(keys.begin());
    if (!move || move->replica_source == 0) continue;
    return reconciler_.move_replica(
        key, move->file, move->replica_source,
        round_->guard.wrap(std::bind_front(&Rebalancer::finish_move, this, move->file.size)));
  }
  schedule_move(kScanStepInterval);
}

void Rebalancer::move_holder(const Move& move) {
  const auto rank_executor = [this](const Member* executor) {
    return std::pair(get_member_store(*executor) != context_.get_store(),
                     round_->held_bytes[executor->id]);
  };
  const Member& target = *std::ranges::min(
      context_.placement.get_servers().list_permanent_executors(), {}, rank_executor);
  std::vector<NodeId> holders = context_.placement.compute_holders(*move.dataset);
  *std::ranges::find(holders, move.holder_source,
                     std::bind_front(&Rebalancer::get_node_store, this)) = target.id;
  DatasetMetadata metadata = move.dataset->metadata;
  metadata.holder_names.clear();
  for (const NodeId node : holders)
    metadata.holder_names.push_back(context_.membership.get_name(node));

  const auto finish =
      round_->guard.wrap(std::bind_front(&Rebalancer::finish_move, this, move.file.size));
  context_.requests.send_request(
      target.id, LoadDatasetRequest{move.dataset},
      round_->guard.wrap([this, finish, update = move.dataset->make_update(metadata)](
                             std::optional<bool> is_loaded) {
        if (!is_loaded.value_or(false)) return finish(kAbsentRevision);
        context_.catalog.commit_transaction(
            update, [finish](const CatalogResult& result) { finish(get_commit_revision(result)); });
      }));
}

void Rebalancer::finish_move(uint64_t size, Revision revision) {
  round_->move_revision = std::max(round_->move_revision, revision);
  round_->has_failed |= revision == kAbsentRevision;
  schedule_move(kMinMoveDelay + kDelayPerByte * size);
}

void Rebalancer::finish_round() {
  const bool has_moved = round_->move_revision != kAbsentRevision;
  is_filling_ = has_moved || round_->has_failed;
  const Duration delay = has_moved ? Duration::zero() : kRetryDelay;
  next_round_time_ = is_filling_ ? context_.endpoint.get_now() + delay : Instant::max();
  round_.reset();
}

}  // namespace alate
