#pragma once

#include <string>

#include "base/ids.h"
#include "base/payload.h"

namespace alate {

/// Objects with a serial from this one up exist for the life of their node, and are not tracked.
inline constexpr uint64_t kFirstPermanentSerial = UINT64_MAX - 15;

/// The protocols' view of a node-bound object or its proxy. Every BoundReference points to one.
class BoundHandle : public Retainable {
 public:
  /// Its `node` is the home, unless there is a successor.
  virtual GlobalId get_id() const = 0;
  /// What another node needs, besides the id, to make a proxy.
  virtual ByteView get_descriptor() const = 0;
  /// A phrase for messages, such as "the variable total".
  virtual std::string get_subject() const = 0;

  /// Whether this is a cell of this node that a drain moves, or has moved.
  virtual bool is_movable() const { return false; }
  /// Whether its holders notice nothing when this node stops, so that a drain ignores them.
  virtual bool is_discardable() const { return false; }
  /// For a cell that is known to have moved, the latest cell that continues its state. Else null.
  virtual BoundReference get_successor() const { return nullptr; }
  /// Keeps `successor` alive for as long as this handle. Only the first call has an effect.
  virtual void set_successor(const BoundReference& /*successor*/) const {}
  /// For a successor, the number of moves that have led to it. It orders the successors of a cell.
  uint64_t get_move_count() const { return move_count_; }
  void set_move_count(uint64_t move_count) const { move_count_ = move_count; }

 protected:
  ~BoundHandle() = default;

 private:
  mutable uint64_t move_count_ = 0;  // Guarded by the node's lock.
};

inline const BoundHandle& get_handle(const BoundReference& reference) {
  return static_cast<const BoundHandle&>(*reference);
}

/// One node's weak table of node-bound objects and proxies.
class BoundStore {
 public:
  virtual ~BoundStore() = default;

  /// Returns the object or proxy with `id`, making a proxy if there is neither. Throws DecodeError.
  virtual BoundReference intern_reference(GlobalId id, ByteView descriptor) = 0;
  /// Returns null if the object or proxy has been collected.
  virtual BoundReference find_reference(GlobalId id) = 0;
};

}  // namespace alate
