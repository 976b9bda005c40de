#pragma once

#include <atomic>
#include <string>
#include <utility>
#include <vector>

#include "value/allocation_count.h"
#include "value/header.h"
#include "value/shared_space.h"

namespace alate {

class Census;

/// Extra bytes after a NodeObject: `new (TrailingBytes{n}) T(...)`.
struct TrailingBytes {
  size_t size;
};

/// An object in the shared space that any process of this node may reference. Create one with
/// `new`; it never moves, and only the node collector deletes it, on any thread, once no process,
/// message, Pinned or reachable NodeObject refers to it. A destructor must not use another
/// NodeObject, which may already be gone.
///
/// The rooting invariant:
/// 1. A reference that outlives its thread's next safepoint is held by a process (heap, frames,
///    mailbox, answer, exit reason or watch), by a pin (Pinned, BlobPtr or BoundReference), or by a
///    NodeObject whose trace marks it. A safepoint is the end of a built-in call, of a NodeLock or
///    of a MutatorScope.
/// 2. Any other holder is weak: it only compares the address, or calls try_retain under a lock that
///    the object's destructor takes.
/// 3. While the collector marks, whatever a scanned process or a marked NodeObject refers to is
///    marked, or is reachable from a root or a marked object that has yet to be traced. So call
///    mark_if_collecting on each Value that you put into a NodeObject or a message, or hand to a
///    process from mutable or C++ state. A new object is no exception: it may never be traced.
/// 4. An object survives the cycle in which it is created, so its creator need not mark it.
///
/// ALATE_COLLECTOR=stress checks this in every cycle: see NodeCollector.
class NodeObject {
 public:
  NodeObject(const NodeObject&) = delete;
  NodeObject& operator=(const NodeObject&) = delete;
  virtual ~NodeObject() = default;

  static void* operator new(size_t size) { return allocate_shared_block(size); }
  static void* operator new(size_t size, TrailingBytes extra) {
    return allocate_shared_block(size + extra.size);
  }
  static void operator delete(void* block) { free_shared_block(block); }
  static void operator delete(void* block, TrailingBytes) { free_shared_block(block); }

  /// Calls mark_if_collecting on every Value that this object holds. Other threads keep running.
  virtual void trace() const {}
  /// The objects that this one may keep alive. Only on the collector's thread, while it marks.
  std::vector<const NodeObject*> list_references() const;
  /// What the printer shows between `#<` and `>`.
  virtual std::string describe() const { return "object"; }
  /// The bytes that deleting it would free. It is called as trace is.
  virtual size_t get_memory_size() const { return get_shared_block_size(this) + kOverheadSize; }

  /// Who is charged for get_memory_size; see Census.
  PayerId get_payer() const { return payer_.load(std::memory_order_relaxed); }
  void set_payer(PayerId payer) const { payer_.store(payer, std::memory_order_relaxed); }
  bool replace_payer(PayerId expected, PayerId desired) const {
    return payer_.compare_exchange_strong(expected, desired, std::memory_order_relaxed);
  }

  ObjectType get_type() const { return header_.get_type(); }
  Value get_value() const { return Value::from_address(&header_, Value::kObjectTag); }
  /// The inverse of get_value.
  static NodeObject& from_value(Value value) {
    return *reinterpret_cast<NodeObject*>(value.get_bits() - Value::kObjectTag - kHeaderOffset);
  }

  /// Keeps a reachable object alive in the current cycle. Aborts if marking has ended without it.
  void mark() const;
  /// For trace: marks `value` if and when this object is marked in the current cycle.
  void mark_dependent(Value value) const;
  bool is_marked() const {
    return mark_.load(std::memory_order_relaxed) == current_mark_.load(std::memory_order_relaxed);
  }
  /// For a table that holds objects weakly, under the lock that the destructor takes to unregister.
  /// Returns false if the object is about to be deleted; the table must then treat it as absent.
  [[nodiscard]] bool try_retain() const { return is_marked() || mark_for_tracing(); }

  /// A pinned object is a root. Prefer Pinned, except to make an object immortal.
  void pin() const {
    pin_count_.fetch_add(1);
    mark();
  }
  void unpin() const {
    mark();
    pin_count_.fetch_sub(1);
  }

  /// True from the start of marking until its end, and during verification.
  static bool is_collecting() { return is_marking_.load(std::memory_order_relaxed); }

  /// Changes when a cycle starts. Until then, no object that is marked now is deleted.
  static uint32_t get_current_mark() { return current_mark_.load(std::memory_order_relaxed); }

  static constexpr size_t kHeaderOffset = 16;

 protected:
  /// Roughly what the node's tables and the collector keep for each object.
  static constexpr size_t kOverheadSize = 64;

  explicit NodeObject(ObjectType type);

 private:
  friend class Census;
  friend class CollectionCycle;

  bool mark_for_tracing() const;

  static inline thread_local constinit Census* current_census_ = nullptr;
  static inline std::atomic<uint32_t> current_mark_ = 1;
  static inline std::atomic<bool> is_marking_ = false;

  // The collector reads both fields in every block. They are zero in a free one, so the unions
  // suppress a non-atomic initialization that would race with those reads.
  union {
    mutable std::atomic<uint32_t> mark_;
  };
  union {
    mutable std::atomic<uint32_t> pin_count_;
  };
  Header header_;
  mutable std::atomic<PayerId> payer_ = current_payer;
};

/// A NodeObject whose ObjectType identifies its class. `Derived&` can then be a parameter of a
/// built-in procedure, given a `kTypeName`.
template <typename Derived, ObjectType kObjectType>
class TypedNodeObject : public NodeObject {
 public:
  static bool matches(Value value) { return has_type(value, kObjectType); }
  static Derived& from_value(Value value) {
    return static_cast<Derived&>(NodeObject::from_value(value));
  }

 protected:
  TypedNodeObject() : NodeObject(kObjectType) {}
};

inline bool is_node_object(Value value) {
  return value.is_object() && get_header(value).is_node_object();
}

/// True for a NodeObject and for any pair, object or closure inside one.
inline bool is_shared_pointer(Value value) {
  return is_in_shared_space(value) && value.is_pointer();
}

/// The NodeObject that is, or contains, the target of a shared pointer.
inline NodeObject& find_owner(Value shared_pointer) {
  return *static_cast<NodeObject*>(find_shared_block(shared_pointer.get_address()));
}

/// Accepts any Value.
inline void mark_if_collecting(Value value) {
  if (NodeObject::is_collecting() && is_shared_pointer(value)) [[unlikely]] {
    find_owner(value).mark();
  }
}

/// Keeps a Value alive from C++. It must be a shared pointer or no pointer. Inside a NodeObject use
/// trace instead, because a cycle through a Pinned is never collected.
class Pinned {
 public:
  Pinned() = default;
  explicit Pinned(Value value) : value_(value) {
    if (is_shared_pointer(value_)) find_owner(value_).pin();
  }
  explicit Pinned(const NodeObject& object) : Pinned(object.get_value()) {}
  Pinned(const Pinned& other) : Pinned(other.value_) {}
  Pinned(Pinned&& other) noexcept : value_(std::exchange(other.value_, kFalse)) {}
  Pinned& operator=(Pinned other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~Pinned() {
    if (is_shared_pointer(value_)) find_owner(value_).unpin();
  }

  Value get_value() const { return value_; }
  template <typename T>
  T& get_object() const {
    return static_cast<T&>(NodeObject::from_value(value_));
  }

 private:
  Value value_ = kFalse;
};

}  // namespace alate
