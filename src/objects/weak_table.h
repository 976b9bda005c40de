#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>
#include <set>

#include "objects/bound_object.h"

namespace alate {

/// Whether `key` is the same on every node after a send, so that any process may use it in a weak
/// table.
bool has_cluster_identity(Value key);

/// Returns bytes that are equal for two keys exactly if the keys are `eqv?`. Those of a gensym or a
/// BoundObject are the same on every node, and do not keep it alive. Throws a type error unless
/// has_cluster_identity(key).
Bytes encode_weak_key(Value key);

/// Returns whether `key` can never be used again once this node has collected it. If so,
/// is_weak_key_alive accepts its encoding.
bool try_track_weak_key(Value key);
bool is_weak_key_alive(ByteView encoded_key);
/// For the node collector. Returns whether a tracked key has since left this node, so that its
/// entry must stay. If so, it makes is_weak_key_alive hold for the current cycle.
bool retain_returning_key(ByteView encoded_key);
/// Returns nullptr if the key has been collected. It does not keep the key alive.
const NodeObject* peek_tracked_key(ByteView encoded_key);
/// Replaces the set of tracked keys that count as collected although they are still in memory.
void set_unreachable_weak_keys(std::set<Bytes, std::less<>> encoded_keys);
/// Changes whenever a tracked key is collected.
uint64_t get_weak_key_epoch();

/// A weak table that has been sent, at its home. It holds the entries whose keys have cluster-wide
/// identity, with read-only values. An entry is dropped when its key is collected, if that is a
/// node-bound object of this node or a gensym that has never left it; the entry's own value
/// does not keep it alive. Other keys could come back
/// from another node or be made again, so their entries stay.
///
/// An entry whose key is an object in the creator's heap is kept in that heap (see EphemeronTable).
/// It is represented here by a token, a box that lives exactly as long as that entry.
class WeakTable final : public BoundObject {
 public:
  explicit WeakTable(Value creator_pid);

  /// The process that made `table`, which is a WeakTable or its proxy.
  static GlobalId get_creator_pid(const BoundObject& table);

  std::optional<Value> apply(const OperationContext& context, const Operation& operation) override;
  void trace() const override;
  size_t get_memory_size() const override;

  /// Omits those under gensyms that have never left this node.
  std::vector<Value> list_values() const;

  /// Needs the lock, or a table that no other thread has. `key` is kAbsent if it is tracked.
  void insert_encoded_entry(Bytes encoded_key, Value key, Value value);
  void insert_entry(Value key, Value value);

 private:
  struct Entry {
    Value key;  ///< kAbsent if it is tracked.
    Value value;
  };

  /// The table has up to three times the needed capacity while it grows.
  static size_t get_entry_size(ByteView key) {
    return 3 * (sizeof(Bytes) + sizeof(Entry)) + key.size();
  }
  void remove_dead_entries() const;

  mutable std::mutex mutex_;
  mutable boost::unordered_flat_map<Bytes, Entry> entries_;
  mutable std::atomic<size_t> entry_bytes_ = 0;  ///< Each trace subtracts the removed entries.
  mutable uint64_t checked_collection_count_ = 0;
};

}  // namespace alate
