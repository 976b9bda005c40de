#pragma once

#include <optional>
#include <span>

#include "base/signal_kind.h"
#include "value/value.h"

namespace alate {

class MemoryShare;

/// One end of a link or monitor.
struct Watch {
  enum class Kind : uint8_t {
    kLink,
    kMonitor,      ///< This process monitors `peer`.
    kWatcher,      ///< `peer` monitors this process, or has called it.
    kNodeMonitor,  ///< This process monitors the node whose name is `peer`.
  };

  Watch() = default;
  Watch(Kind kind, Value peer, WatchTag own_tag = 0, WatchTag peer_tag = 0,
        MemoryShare* payer = nullptr)
      : kind(kind), own_tag(own_tag), peer_tag(peer_tag), peer(peer), payer(payer) {}

  bool is_passive() const { return kind == Kind::kWatcher && peer_tag == kPassiveMonitorTag; }

  Kind kind = Kind::kLink;
  uint8_t error_count = 0;  ///< ProcessExtension::watch_error_count when this process made it.
  WatchTag own_tag = 0;     ///< Of the last kLink that this process has sent.
  WatchTag peer_tag = 0;    ///< Of the last kLink or kMonitor that it has received.
  Value peer;
  /// The share of `peer`, if that has called `link` or `monitor`. Otherwise null, and this end is
  /// part of the size of its own process.
  MemoryShare* payer = nullptr;
};

/// The watches of one process. The key is the peer's pid for a link, and otherwise the ref.
///
/// A hash table with linear probing. With the usual single entry it takes 72 bytes, where a
/// library's smallest flat table is larger than the whole process.
class WatchMap {
 public:
  WatchMap() = default;
  WatchMap(const WatchMap&) = delete;
  WatchMap& operator=(const WatchMap&) = delete;
  ~WatchMap() { clear(); }

  size_t get_size() const { return storage_ == nullptr ? 0 : storage_->entry_count; }
  bool is_empty() const { return get_size() == 0; }
  bool contains(Value key) const { return find_watch(key) != nullptr; }
  /// Null if `key` is absent. Valid until the next insertion or removal.
  Watch* find_watch(Value key) const;
  void prefetch_watch(Value key) const;
  /// Returns false, with no effect, if `key` is present.
  bool insert_watch(Value key, Watch watch);
  std::optional<Watch> remove_watch(Value key);
  void clear() {
    if (storage_ != nullptr) free_storage(storage_);
    storage_ = nullptr;
  }

  /// Calls `visit(key, watch)` on each entry, in no particular order. It must not change the table.
  template <typename Visitor>
  void visit_watches(Visitor&& visit) const {
    if (is_empty()) return;
    for (const Slot& slot : storage_->get_slots()) {
      if (slot.key != kAbsent) visit(slot.key, slot.watch);
    }
  }

 private:
  struct Slot {
    Value key;  ///< kAbsent if the slot is unused.
    Watch watch;
  };
  /// Precedes the slots. At least one of them is unused.
  struct alignas(Slot) Storage {
    std::span<Slot> get_slots() { return {reinterpret_cast<Slot*>(this + 1), slot_count}; }

    uint32_t entry_count;
    uint32_t slot_count;  ///< A power of two.
  };

  size_t get_home_index(Value key) const;
  /// The slot that has `key`, or else the one that would receive it.
  Slot& find_slot(Value key) const;
  void resize_storage(uint32_t slot_count);
  static void free_storage(Storage* storage);

  Storage* storage_ = nullptr;
};

}  // namespace alate
