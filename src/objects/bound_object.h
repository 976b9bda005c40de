#pragma once

#include <functional>
#include <optional>

#include "base/bound_handle.h"
#include "heap/heap.h"
#include "objects/operation.h"

namespace alate {

class BoundObject;

/// What BoundObject::apply needs from its caller.
struct OperationContext {
  Heap& heap;
  /// Returns a read-only copy of `value`, to be stored in `container`.
  Value (*freeze)(Heap& heap, Value value, const BoundObject& container);
};

/// A mutable object with one identity in the cluster: a shared cell, port, weak table or task. At
/// its home it is the object itself, and on any other node it is the one Proxy for it. Thread-safe.
class BoundObject : public NodeObject, public BoundHandle {
 public:
  /// Properties of a port that its proxies know too.
  enum Flag : uint8_t { kInput = 1, kOutput = 2, kBinary = 4, kConsole = 8, kSocket = 16 };

  static bool is_bound_type(ObjectType type) {
    return type >= ObjectType::kSharedBox && type <= ObjectType::kTask;
  }
  static bool matches(Value value) {
    return value.is_object() && is_bound_type(get_header(value).get_type());
  }
  static BoundObject& from_value(Value value) {
    return static_cast<BoundObject&>(NodeObject::from_value(value));
  }
  static BoundObject& from_reference(const BoundReference& reference) {
    return const_cast<BoundObject&>(static_cast<const BoundObject&>(get_handle(reference)));
  }

  ~BoundObject() override;

  /// Pins the object, and makes get_bound_store() find it by its id.
  BoundReference get_reference() const;

  /// Called when the object is looked up by id or written to a payload.
  void record_use() const { last_use_mark_ = get_current_mark(); }
  bool is_idle_since(uint32_t collection_mark) const {
    return static_cast<int32_t>(collection_mark - last_use_mark_) > 0;
  }

  /// The object or proxy that operations go to: this one, unless it is a cell that has moved. A
  /// program must never see another as a value.
  BoundObject& resolve_moves() {
    return successor_.load(std::memory_order_acquire) == nullptr ? *this : find_last_successor();
  }
  /// Makes has_weak_key_moved report a later move. Returns false if this cell has already moved.
  bool try_register_weak_key() const;
  bool is_proxy() const { return is_proxy_; }
  bool has_flag(Flag flag) const { return (descriptor_[1] & flag) != 0; }
  /// The name of a variable or a file; otherwise empty.
  std::string_view get_name() const { return descriptor_.c_str() + 2; }

  /// At the home, applies `operation` atomically and returns its result, which may be allocated in
  /// the context's heap. Returns nothing, with no effect, if the object is busy or lacks input.
  /// Throws SchemeError, also for operands of the wrong type.
  virtual std::optional<Value> apply(const OperationContext& context, const Operation& operation);
  /// After apply has returned nothing: calls `callback` once, on any thread and with no lock of
  /// this object held, when it is worth trying again.
  virtual void call_when_ready(std::function<void()>&& callback) { callback(); }

  /// Whether this node has ever had a shared cell or weak table, or a proxy of one.
  static inline std::atomic<bool> has_had_shared_cell = false;

  GlobalId get_id() const final { return id_; }
  GlobalId get_key() const { return id_; }
  ByteView get_descriptor() const final { return descriptor_; }
  std::string get_subject() const final;
  std::string describe() const final;
  BoundReference get_successor() const final;
  void set_successor(const BoundReference& successor) const final;
  void trace() const override { load_successor(); }
  void add_reference() const final { pin(); }
  void remove_reference() const final { unpin(); }

  /// Identifies the task attempt that made this object, for which a change is no outside effect.
  /// Zero if there is none. Set before the object is used.
  uint64_t creator = 0;

 protected:
  /// For an object whose home is this node. Any bytes of `name` after a zero byte travel in the
  /// descriptor, but are not shown.
  BoundObject(ObjectType type, uint8_t flags, std::string_view name,
              std::optional<uint64_t> permanent_serial = std::nullopt);
  /// For a proxy.
  BoundObject(GlobalId id, ByteView descriptor);

  [[noreturn]] void throw_unsupported_operation() const;
  /// Returns null unless this is a cell that has moved.
  BoundObject* load_successor() const;

 private:
  BoundObject& find_last_successor() const;

  GlobalId id_;
  Bytes descriptor_;
  bool is_proxy_;
  mutable std::atomic<bool> is_registered_;
  mutable std::atomic<bool> is_weak_key_ = false;
  mutable std::atomic<uint32_t> last_use_mark_ = get_current_mark();
  mutable std::atomic<BoundObject*> successor_ = nullptr;
};

Bytes make_descriptor(ObjectType type, uint8_t flags, std::string_view name);

BoundStore& get_bound_store();

/// The entry of get_bound_store() for `id`: see InternTable::peek_object.
const BoundObject* peek_bound_object(GlobalId id);
/// Whether that entry exists, and has not been used since the cycle of the node
/// collector with `collection_mark` began.
bool is_bound_object_idle_since(GlobalId id, uint32_t collection_mark);
/// Whether `id` is that of a cell of this node that moved while it was a key of a weak table. Its
/// holders refer only to its successor, so it can return after this node has collected it.
bool has_weak_key_moved(GlobalId id);
/// The number of objects that have left get_bound_store().
uint64_t count_collected_bound_objects();

}  // namespace alate
