#include "cluster/storage/replicas/store_table.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/completion_barrier.h"
#include "cluster/storage/catalog_follower.h"

namespace alate {
namespace {

constexpr std::chrono::seconds kTableLifetime{2};
/// An empty entry for each store that has been unreachable for kStoreLossTimeout.
constexpr std::string_view kLostPrefix = "lost/";

}  // namespace

void StoreTable::refresh_stores(Callback on_done) {
  if (context_.endpoint.get_now() < expiry_time_) return on_done(std::nullopt);
  waiting_callbacks_.push_back(std::move(on_done));
  if (waiting_callbacks_.size() > 1) return;
  refresh_start_time_ = context_.endpoint.get_now();
  const auto read_capacity = [this](const CatalogEntry& entry) {
    const CapacityRecord record = CapacityRecord::decode(entry.value);
    const StoreId id = parse_store_key(entry.key);
    // During a partition a store can have two leaders, and the other may have written last.
    if (id == context_.get_store() && published_record_) published_record_ = record;
    Store& store = stores_[id];
    store.free_bytes = record.free_bytes;
    store.total_bytes = record.total_bytes;
    store.machine = record.machine;
    store.is_registered = true;
  };
  const auto arrive = make_completion_barrier(3, [this] { finish_refresh(); });
  const Callback finish_listing = [=, this](const std::optional<CatalogFailure>& failure) {
    if (failure) refresh_failure_ = failure;
    arrive();
  };
  visit_catalog_entries(context_.catalog, {std::string(kCapacityPrefix)}, read_capacity,
                        finish_listing);
  read_marked_stores(kDecommissionedPrefix, &Store::is_decommissioned, finish_listing);
  read_marked_stores(kLostPrefix, &Store::is_recorded_as_lost, finish_listing);
}

void StoreTable::read_marked_stores(std::string_view prefix, bool Store::*mark,
                                    const Callback& on_done) {
  const auto ids = std::make_shared<std::set<StoreId>>();
  visit_catalog_entries(
      context_.catalog, {std::string(prefix)},
      [=, this](const CatalogEntry& entry) {
        const StoreId id = *ids->insert(parse_store_key(entry.key)).first;
        if (prefix == kLostPrefix) stores_[id].loss_revision = entry.revision;
      },
      [=, this](const std::optional<CatalogFailure>& failure) {
        if (failure) return on_done(failure);
        for (const StoreId id : *ids) stores_.try_emplace(id);
        for (auto& [id, store] : stores_) store.*mark = ids->contains(id);
        on_done(std::nullopt);
      });
}

void StoreTable::finish_refresh() {
  const std::optional<CatalogFailure> failure = std::exchange(refresh_failure_, std::nullopt);
  if (!failure) {
    expiry_time_ = context_.endpoint.get_now() + kTableLifetime;
    // A store that has gone without registering has failed to start.
    state_version_ += std::erase_if(stores_, [this](const auto& entry) {
      const Store& store = entry.second;
      return !store.is_registered && store.state == StoreState::kUnreachable &&
             store.last_contact_time < refresh_start_time_ && context_.host.is_durable();
    });
  }
  for (const Callback& callback : std::exchange(waiting_callbacks_, {})) callback(failure);
}

void StoreTable::clear_stores() {
  stores_.clear();
  expiry_time_ = {};
}

uint64_t StoreTable::update_states() {
  const Instant now = context_.endpoint.get_now();
  const Placement::StoreMap& reachable = context_.placement.get_stores();
  for (const auto& [id, store] : reachable) stores_[id].machine = store.machine;
  for (auto& [id, store] : stores_) {
    StoreState state = reachable.contains(id) ? StoreState::kReachable : StoreState::kUnreachable;
    if (state == StoreState::kReachable || store.state == StoreState::kReachable ||
        !store.last_contact_time) {
      store.last_contact_time = now;
    }
    if (now - *store.last_contact_time > kStoreLossTimeout ||
        (state == StoreState::kUnreachable && store.is_recorded_as_lost))
      state = StoreState::kLost;
    if (store.is_decommissioned) state = StoreState::kDecommissioned;
    if (std::exchange(store.state, state) != state) ++state_version_;
  }
  return state_version_;
}

StoreState StoreTable::get_state(StoreId store) const {
  const auto entry = stores_.find(store);
  return entry == stores_.end() ? StoreState::kLost : entry->second.state;
}

bool StoreTable::was_lost_before(StoreId store, Revision revision) const {
  const auto entry = stores_.find(store);
  return entry != stores_.end() && entry->second.is_recorded_as_lost &&
         entry->second.loss_revision != kAbsentRevision && entry->second.loss_revision < revision;
}

size_t StoreTable::get_target_replica_count() const {
  const size_t store_count = std::ranges::count_if(
      stores_, [](const auto& entry) { return entry.second.state <= StoreState::kUnreachable; });
  return std::clamp<size_t>(store_count, 1, kTargetReplicaCount);
}

size_t StoreTable::get_required_machine_count() const {
  std::set<std::string_view> machines;
  std::set<std::string_view> lasting_machines;
  for (const auto& [id, store] : stores_) {
    if (!store.is_decommissioned) machines.insert(store.machine);
    if (is_lasting(id)) lasting_machines.insert(store.machine);
  }
  return std::clamp(lasting_machines.size() / 2 + 1, std::min<size_t>(machines.size(), 2),
                    kTargetReplicaCount);
}

StoreId StoreTable::select_repair_target(const FileRecord& record) const {
  size_t lasting_count = 0;
  std::set<std::string_view> used_machines;
  for (const Replica& replica : record.replicas) {
    if (!is_lasting(replica.store)) continue;
    ++lasting_count;
    used_machines.insert(stores_.at(replica.store).machine);
  }
  if (used_machines.size() >= kTargetReplicaCount) return 0;
  std::tuple<bool, uint64_t, StoreId> best;
  for (const auto& [id, store] : stores_) {
    const bool adds_machine = !used_machines.contains(store.machine);
    if (store.state == StoreState::kReachable && store.free_bytes >= record.size &&
        record.find_replica(id) == nullptr &&
        (adds_machine || lasting_count < kTargetReplicaCount)) {
      best = std::max(best, {adds_machine, rank_for_file(record.id, id), id});
    }
  }
  return std::get<2>(best);
}

void StoreTable::register_store(std::function<void()> on_done) {
  const std::string key = make_store_key(kCapacityPrefix, context_.get_store());
  const Store unmeasured;
  const CapacityRecord record{unmeasured.free_bytes, unmeasured.total_bytes,
                              context_.membership.get_self().machine};
  context_.catalog.commit_transaction(
      {{{key}}, {{key, record.encode()}}},
      [on_done = std::move(on_done)](const CatalogResult&) { on_done(); });
}

void StoreTable::publish_losses() {
  if (!context_.host.is_durable() || context_.endpoint.get_now() >= expiry_time_) return;
  update_states();
  for (auto& [id, store] : stores_) {
    const bool is_lost = store.state == StoreState::kLost && store.is_registered &&
                         context_.placement.get_servers().reaches_majority();
    if (store.is_recorded_as_lost ? id != context_.get_store() : !is_lost) continue;
    store.is_recorded_as_lost = is_lost;
    context_.catalog.commit_transaction(
        {.writes = {{make_store_key(kLostPrefix, id),
                     is_lost ? std::optional(Bytes()) : std::nullopt}}},
        [](const CatalogResult&) {});
  }
}

void StoreTable::publish_capacity(uint64_t free_bytes, uint64_t total_bytes) {
  const auto are_similar = [](uint64_t left, uint64_t right) {
    const auto [low, high] = std::minmax(left, right);
    return high - low <= high / 16;
  };
  if (published_record_ && are_similar(published_record_->free_bytes, free_bytes) &&
      are_similar(published_record_->total_bytes, total_bytes)) {
    return;
  }
  published_record_ = {free_bytes, total_bytes, context_.membership.get_self().machine};
  context_.catalog.commit_transaction(
      {.writes = {{make_store_key(kCapacityPrefix, context_.get_store()),
                   published_record_->encode()}}},
      [=, this](const CatalogResult& result) {
        if (result.failure) return published_record_.reset();
        Store& store = stores_[context_.get_store()];
        store.free_bytes = free_bytes;
        store.total_bytes = total_bytes;
      });
}

}  // namespace alate
