#include "cluster/watch_table.h"

#include <boost/multi_index/hashed_index.hpp>
#include <boost/multi_index/key.hpp>
#include <boost/multi_index_container.hpp>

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

struct Entry {
  WatchKey get_key() const { return make_key(watch); }
  GlobalId get_target() const { return watch.target; }

  RoutedSignal watch;
  NodeId node;
};

constexpr int kByTarget = 1;
constexpr int kByNode = 2;

}  // namespace

struct WatchTable::Entries
    : boost::multi_index_container<
          Entry, indexes::indexed_by<indexes::hashed_unique<indexes::key<&Entry::get_key>>,
                                     indexes::hashed_non_unique<indexes::key<&Entry::get_target>>,
                                     indexes::hashed_non_unique<indexes::key<&Entry::node>>>> {};

WatchTable::WatchTable(Endpoint& endpoint)
    : endpoint_(endpoint), entries_(std::make_unique<Entries>()) {}

WatchTable::~WatchTable() = default;

void WatchTable::add_watch(const RoutedSignal& watch, NodeId node) {
  if (node != endpoint_.get_node_id() && entries_->insert({watch, node}).second) {
    endpoint_.watch_peer(node);
  }
}

void WatchTable::remove_watch(const RoutedSignal& watch) {
  const auto entry = entries_->find(make_key(watch));
  if (entry == entries_->end()) return;
  endpoint_.unwatch_peer(entry->node);
  entries_->erase(entry);
}

void WatchTable::remove_ended_watch(const RoutedSignal& signal, bool is_outgoing) {
  using enum SignalKind;
  const GlobalId watcher = is_outgoing ? signal.sender : signal.target;
  const GlobalId peer = is_outgoing ? signal.target : signal.sender;
  if (signal.kind == kExit || signal.kind == kUnlink) {
    remove_watch({kLink, watcher, peer});
  } else if (is_outgoing ? signal.kind == kDemonitor : is_answer(signal.kind)) {
    remove_watch({kMonitor, watcher, peer, signal.ref});
  }
}

bool WatchTable::move_target(GlobalId target, NodeId node) {
  auto& by_target = entries_->get<kByTarget>();
  const auto [begin, end] = by_target.equal_range(target);
  const std::vector<Entry> moved(begin, end);
  by_target.erase(begin, end);
  for (const Entry& entry : moved) {
    add_watch(entry.watch, node);
    endpoint_.unwatch_peer(entry.node);
  }
  return !moved.empty() && node != endpoint_.get_node_id();
}

std::vector<RoutedSignal> WatchTable::take_watches(NodeId node) {
  auto& by_node = entries_->get<kByNode>();
  const auto [begin, end] = by_node.equal_range(node);
  std::vector<RoutedSignal> watches;
  for (auto entry = begin; entry != end; entry = by_node.erase(entry)) {
    watches.push_back(entry->watch);
    endpoint_.unwatch_peer(node);
  }
  return watches;
}

size_t WatchTable::get_watch_count() const { return entries_->size(); }

}  // namespace alate
