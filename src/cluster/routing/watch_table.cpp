// Rules beyond those of docs/internals/protocols.md, each followed by its reason:
// - Each `link` has a tag, and an unlink repeats the last one that its sender has received. An
//   unlink with another tag is ignored. An unlink in transit does not remove a later link.
// - A watch that follows a migrated target fails at once if the old node reports that the
//   confirmation was lost. While signals wait for a silent old node, the new one is asked for the
//   route every 500 ms. A report must not wait for two timeouts in sequence.

#include "cluster/routing/watch_table.h"

#include <algorithm>
#include <boost/container/flat_map.hpp>
#include <boost/multi_index/hashed_index.hpp>
#include <boost/multi_index/key.hpp>
#include <boost/multi_index_container.hpp>
#include <deque>

#include "cluster/routing/routing_frames.h"

namespace alate {
namespace {

namespace indexes = boost::multi_index;

struct WatchKey {
  GlobalId watcher;
  GlobalId ref_or_linked_pid;
  bool is_link;

  friend bool operator==(const WatchKey&, const WatchKey&) = default;
  friend size_t hash_value(const WatchKey& key) {
    return hash_value(key.watcher) * 31 + hash_value(key.ref_or_linked_pid);
  }
};

WatchKey make_key(const RoutedSignal& watch) {
  const bool is_link = starts_link(watch.kind);
  return {watch.sender, is_link ? watch.target : watch.ref, is_link};
}

/// Nearly all watches are confirmed by then, and need no round trip to the former node.
constexpr std::chrono::milliseconds kRoundTripDelay{250};

/// A node, and how often its watches had been made failing when an entry was inserted.
using Generation = std::pair<NodeId, uint32_t>;

/// A visit of all shards for the entries of one generation.
struct FailurePass {
  Generation generation;
  bool is_erasing = false;
  uint64_t next_shard_index = 0;
};

constexpr int kByTarget = 1;
constexpr int kByGeneration = 2;

}  // namespace

struct WatchTable::Entry {
  WatchKey get_key() const { return make_key(watch); }
  GlobalId get_target() const { return watch.target; }
  Generation get_generation() const { return {route.node, failure_count}; }
  bool is_confirmed() const { return confirmed_route.version >= route.version; }

  RoutedSignal watch;
  Route confirmed_route;
  Route route;
  std::optional<Instant> deadline;  ///< Set while the watch is unconfirmed.
  uint32_t failure_count = 0;
  /// It has failed, and counts as absent. Erasing it at once would delay the later reports.
  mutable bool has_ended = false;
};

struct WatchTable::Entries {
  using Shard = boost::multi_index_container<
      Entry, indexes::indexed_by<indexes::hashed_unique<indexes::key<&Entry::get_key>>,
                                 indexes::hashed_non_unique<indexes::key<&Entry::get_target>>,
                                 indexes::hashed_non_unique<indexes::key<&Entry::get_generation>>>>;

  Shard& get_shard(const WatchKey& key) {
    constexpr uint64_t kShardCount = 128;
    // A run of consecutive serials shares a shard, which then stays in the cache.
    auto& shard = shards[((key.watcher.serial + key.ref_or_linked_pid.serial) >> 10) % kShardCount];
    if (shard == nullptr) shard = std::make_unique<Shard>();
    return *shard;
  }
  const Entry* find_entry(const WatchKey& key) {
    const Shard& shard = get_shard(key);
    const auto entry = shard.find(key);
    return entry == shard.end() || entry->has_ended ? nullptr : &*entry;
  }
  Generation get_generation(NodeId node) const {
    const auto entry = failure_counts.find(node);
    return {node, entry == failure_counts.end() ? 0 : entry->second};
  }
  bool is_failing(const Entry& entry) const {
    return entry.get_generation() != get_generation(entry.route.node);
  }

  /// One table of a million links would hold the node's lock for a second while it rehashes.
  boost::container::flat_map<uint64_t, std::unique_ptr<Shard>> shards;
  /// In ascending order. A timer runs for the first. Most are obsolete by then.
  std::deque<std::pair<Instant, WatchKey>> deadlines;
  std::map<NodeId, uint32_t> failure_counts;
  std::deque<FailurePass> failure_passes;  ///< The erasing ones are last.
};

WatchTable::WatchTable(Endpoint& endpoint, RequestService& requests,
                       std::function<bool(GlobalId, NodeId)> has_bounced,
                       std::function<void(const RoutedSignal&, NodeId)> fail_watch)
    : endpoint_(endpoint),
      requests_(requests),
      entries_(std::make_unique<Entries>()),
      has_bounced_(std::move(has_bounced)),
      fail_watch_(std::move(fail_watch)) {}

WatchTable::~WatchTable() = default;

void WatchTable::add_watch(const RoutedSignal& watch, Route confirmed_route, Route current_route) {
  insert_entry({watch, confirmed_route, current_route});
}

void WatchTable::insert_entry(Entry entry) {
  if (entry.is_confirmed()) {
    entry.route = entry.confirmed_route;
    if (entry.route.node == endpoint_.get_node_id()) return;
  } else if (!entry.deadline) {
    entry.deadline = endpoint_.get_now() + kRoundTripDelay;
    if (entries_->deadlines.empty()) {
      endpoint_.start_timer(kRoundTripDelay, [this] { expire_unconfirmed_watches(); });
    }
    entries_->deadlines.emplace_back(*entry.deadline, entry.get_key());
  }
  entry.failure_count = entries_->get_generation(entry.route.node).second;
  const auto [existing, is_new] = entries_->get_shard(entry.get_key()).insert(entry);
  if (is_new) return endpoint_.watch_peer(entry.route.node);
  if (!existing->has_ended) return;
  remove_watch(entry.watch);
  insert_entry(entry);
}

void WatchTable::confirm_watch(const RoutedSignal& watch, Route route) {
  const Entry* found = entries_->find_entry(make_key(watch));
  if (found == nullptr || found->confirmed_route.version >= route.version ||
      entries_->is_failing(*found))
    return;
  const Entry entry{found->watch, route, found->route};
  remove_watch(watch);
  insert_entry(entry);
}

std::optional<Route> WatchTable::find_confirmed_route(const RoutedSignal& watch) const {
  const Entry* entry = entries_->find_entry(make_key(watch));
  return entry == nullptr ? std::nullopt : std::optional(entry->confirmed_route);
}

void WatchTable::expire_unconfirmed_watches() {
  constexpr auto kMinTimerDelay = std::chrono::milliseconds(100);
  std::map<NodeId, std::vector<Entry>> overdue_entries;
  for (auto& deadlines = entries_->deadlines; !deadlines.empty(); deadlines.pop_front()) {
    const auto [deadline, key] = deadlines.front();
    if (deadline > endpoint_.get_now()) {
      endpoint_.start_timer(std::max<Duration>(deadline - endpoint_.get_now(), kMinTimerDelay),
                            [this] { expire_unconfirmed_watches(); });
      break;
    }
    const Entry* entry = entries_->find_entry(key);
    if (entry != nullptr && entry->deadline == deadline)
      overdue_entries[entry->confirmed_route.node].push_back(*entry);
  }
  for (auto& [node, entries] : overdue_entries) await_confirmations(node, std::move(entries));
}

bool WatchTable::is_still_unconfirmed(const Entry& entry) const {
  const Entry* current = entries_->find_entry(entry.get_key());
  return current != nullptr && current->deadline == entry.deadline;
}

void WatchTable::await_confirmations(NodeId former_node, std::vector<Entry> entries) {
  const auto overdue = std::make_shared<const std::vector<Entry>>(std::move(entries));
  const Instant failure_time = endpoint_.get_now() + kFailureTimeout - kRoundTripDelay;
  const auto schedule_failure = [this, former_node, overdue, failure_time] {
    endpoint_.start_timer(std::max(failure_time - endpoint_.get_now(), Duration::zero()),
                          [this, former_node, overdue] {
                            for (const Entry& entry : *overdue) {
                              if (is_still_unconfirmed(entry))
                                fail_watch_(entry.watch, former_node);
                            }
                          });
  };
  endpoint_.call_when_acknowledged(former_node, [=, this](bool is_acknowledged) {
    std::vector<GlobalId> watchers;
    for (const Entry& entry : *overdue) {
      if (is_still_unconfirmed(entry)) watchers.push_back(entry.watch.sender);
    }
    if (watchers.empty()) return;
    if (!is_acknowledged) return schedule_failure();
    await_release(former_node, watchers, schedule_failure);
  });
}

void WatchTable::await_release(NodeId former_node, const std::vector<GlobalId>& watchers,
                               const std::function<void()>& on_done) {
  const auto handle_reply = [=, this](std::optional<EmptyReply> reply) {
    // The next migration of a watcher has returned the released confirmation to the hold.
    const auto has_bounced = [&](GlobalId watcher) { return has_bounced_(watcher, former_node); };
    if (!reply || std::ranges::none_of(watchers, has_bounced)) return on_done();
    endpoint_.start_timer(kRoundTripDelay,
                          [=, this] { await_release(former_node, watchers, on_done); });
  };
  requests_.send_request(former_node, AwaitReleaseRequest{watchers}, handle_reply);
}

void WatchTable::remove_watch(const RoutedSignal& watch) {
  Entries::Shard& shard = entries_->get_shard(make_key(watch));
  const auto entry = shard.find(make_key(watch));
  if (entry == shard.end()) return;
  endpoint_.unwatch_peer(entry->route.node);
  shard.erase(entry);
}

void WatchTable::release_watch(const RoutedSignal& watch) {
  const Entry* entry = entries_->find_entry(make_key(watch));
  if (entry != nullptr && !entries_->is_failing(*entry)) remove_watch(watch);
}

void WatchTable::remove_ended_watch(const RoutedSignal& signal, bool is_outgoing) {
  using enum SignalKind;
  const GlobalId watcher = is_outgoing ? signal.sender : signal.target;
  const GlobalId peer = is_outgoing ? signal.target : signal.sender;
  if (ends_link(signal.kind)) {
    remove_watch({kLink, watcher, peer});
  } else if (is_outgoing ? signal.kind == kDemonitor : is_answer(signal.kind)) {
    remove_watch({kMonitor, watcher, peer, signal.ref});
  }
}

bool WatchTable::move_target(GlobalId target, Route route) {
  std::vector<Entry> moved;
  for (const auto& [index, shard] : entries_->shards) {
    if (shard->empty()) continue;
    auto& by_target = shard->get<kByTarget>();
    for (auto [entry, end] = by_target.equal_range(target); entry != end;) {
      if (entries_->is_failing(*entry)) {
        ++entry;
      } else {
        moved.push_back(*entry);
        entry = by_target.erase(entry);
      }
    }
  }
  for (Entry& entry : moved) {
    endpoint_.unwatch_peer(entry.route.node);
    if (route.version > entry.route.version) entry.route = route;
    insert_entry(entry);
  }
  return !moved.empty() && route.node != endpoint_.get_node_id();
}

std::vector<RoutedSignal> WatchTable::list_watches(NodeId node, size_t max_count) const {
  std::vector<RoutedSignal> watches;
  for (const auto& [index, shard] : entries_->shards) {
    auto [entry, end] = shard->get<kByGeneration>().equal_range(entries_->get_generation(node));
    for (; entry != end && watches.size() < max_count; ++entry) watches.push_back(entry->watch);
  }
  return watches;
}

std::vector<RoutedSignal> WatchTable::begin_failure(NodeId node) {
  std::vector<RoutedSignal> watches = list_watches(node, kStepSize + 1);
  if (watches.size() <= kStepSize) return watches;
  const Generation generation(node, entries_->failure_counts[node]++);
  entries_->failure_passes.push_front({generation});
  entries_->failure_passes.push_back({generation, /*is_erasing=*/true});
  return {};
}

bool WatchTable::has_failure_steps() const { return !entries_->failure_passes.empty(); }

std::pair<NodeId, std::map<GlobalId, std::vector<RoutedSignal>>> WatchTable::continue_failure() {
  FailurePass& pass = entries_->failure_passes.front();
  const NodeId node = pass.generation.first;
  std::map<GlobalId, std::vector<RoutedSignal>> watches;
  auto shard = entries_->shards.lower_bound(pass.next_shard_index);
  for (size_t count = 0; count < kStepSize && shard != entries_->shards.end(); ++shard) {
    auto& entries = shard->second->get<kByGeneration>();
    for (auto [entry, end] = entries.equal_range(pass.generation); entry != end; ++count) {
      if (pass.is_erasing) {
        entry = entries.erase(entry);
        endpoint_.unwatch_peer(node);
      } else {
        entry->has_ended = true;
        watches[entry->watch.sender].push_back(entry->watch);
        ++entry;
      }
    }
    pass.next_shard_index = shard->first + 1;
  }
  if (shard == entries_->shards.end()) entries_->failure_passes.pop_front();
  return {node, std::move(watches)};
}

size_t WatchTable::get_watch_count() const {
  size_t count = 0;
  for (const auto& [index, shard] : entries_->shards) count += shard->size();
  return count;
}

}  // namespace alate
