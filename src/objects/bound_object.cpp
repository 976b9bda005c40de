#include "objects/bound_object.h"

#include <mutex>
#include <set>

#include "objects/proxy.h"
#include "objects/standard_ports.h"
#include "value/error.h"
#include "value/identity.h"
#include "value/intern_table.h"

namespace alate {
namespace {

std::atomic<uint64_t> collected_count = 0;

InternTable<GlobalId, BoundObject>& get_table() {
  static auto* table = new InternTable<GlobalId, BoundObject>;
  return *table;
}

struct MovedWeakKeys {
  std::mutex mutex;
  std::set<GlobalId> ids;
};

MovedWeakKeys& get_moved_weak_keys() {
  static auto* keys = new MovedWeakKeys;
  return *keys;
}

class NodeBoundStore final : public BoundStore {
 public:
  BoundReference intern_reference(GlobalId id, ByteView descriptor) override {
    if (BoundReference existing = find_reference(id)) return existing;
    if (descriptor.size() < 2 ||
        !BoundObject::is_bound_type(static_cast<ObjectType>(descriptor[0]))) {
      throw DecodeError("invalid descriptor of a node-bound object");
    }
    return &get_table().intern(id, [&] { return new Proxy(id, descriptor); });
  }

  BoundReference find_reference(GlobalId id) override {
    if (id.serial >= kFirstPermanentSerial && id.node == get_local_node_id()) {
      const uint64_t index = id.serial - kFirstPermanentSerial;
      if (index > static_cast<uint64_t>(StandardStream::kError)) return nullptr;
      return &get_standard_port(static_cast<StandardStream>(index), id.node);
    }
    const BoundObject* object = get_table().find(id);
    if (object != nullptr) object->record_use();
    return object;
  }
};

void record_type(ObjectType type) {
  const bool is_cell = type == ObjectType::kSharedBox || type == ObjectType::kSharedVariable ||
                       type == ObjectType::kWeakTable;
  if (is_cell && !BoundObject::has_had_shared_cell) BoundObject::has_had_shared_cell = true;
}

}  // namespace

BoundObject::BoundObject(ObjectType type, uint8_t flags, std::string_view name,
                         std::optional<uint64_t> permanent_serial)
    : NodeObject(type),
      id_(permanent_serial ? GlobalId{get_local_node_id(), *permanent_serial}
                           : generate_global_id()),
      descriptor_(make_descriptor(type, flags, name)),
      is_proxy_(false),
      is_registered_(false) {
  record_type(type);
}

BoundObject::BoundObject(GlobalId id, ByteView descriptor)
    : NodeObject(static_cast<ObjectType>(descriptor[0])),
      id_(id),
      descriptor_(descriptor),
      is_proxy_(true),
      is_registered_(true) {
  record_type(get_type());
}

BoundObject::~BoundObject() {
  if (!is_registered_) return;
  get_table().remove(*this);
  ++collected_count;
}

BoundReference BoundObject::get_reference() const {
  record_use();
  if (!is_registered_) {
    get_table().intern(id_, [&] { return const_cast<BoundObject*>(this); });
    is_registered_ = true;
  }
  return this;
}

BoundObject* BoundObject::load_successor() const {
  BoundObject* const successor = successor_.load(std::memory_order_acquire);
  if (successor != nullptr) mark_if_collecting(successor->get_value());
  return successor;
}

/// Shortens the chain, so that the cells in between can be collected.
BoundObject& BoundObject::find_last_successor() const {
  BoundObject* const first = load_successor();
  BoundObject* last = first;
  while (BoundObject* const next = last->load_successor()) last = next;
  if (last != first) successor_.store(last, std::memory_order_release);
  return *last;
}

BoundReference BoundObject::get_successor() const {
  return load_successor() == nullptr ? nullptr : find_last_successor().get_reference();
}

void BoundObject::set_successor(const BoundReference& successor) const {
  BoundObject& cell = from_reference(successor);
  if (cell.get_type() != get_type() || &cell.resolve_moves() == this)
    throw DecodeError("invalid successor of a cell");
  mark_if_collecting(cell.get_value());
  BoundObject* expected = nullptr;
  successor_.compare_exchange_strong(expected, &cell);
  if (!is_proxy_) register_moved_cell(id_);
  if (!is_weak_key_) return;
  const std::lock_guard lock(get_moved_weak_keys().mutex);
  get_moved_weak_keys().ids.insert(id_);
}

bool BoundObject::try_register_weak_key() const {
  get_reference();
  is_weak_key_ = true;
  return successor_.load() == nullptr;
}

std::optional<Value> BoundObject::apply(const OperationContext&, const Operation&) {
  throw_unsupported_operation();
}

void BoundObject::throw_unsupported_operation() const {
  throw SchemeError("the operation does not apply to", {get_value()});
}

std::string BoundObject::get_subject() const {
  return (get_name().empty() ? "a shared " : "the ") + describe();
}

std::string BoundObject::describe() const {
  std::string text = get_type() == ObjectType::kSharedBox        ? "box"
                     : get_type() == ObjectType::kSharedVariable ? "variable"
                     : get_type() == ObjectType::kWeakTable      ? "weak-table"
                     : get_type() == ObjectType::kTask           ? "task"
                     : has_flag(kInput)                          ? "input-port"
                                                                 : "output-port";
  if (!get_name().empty()) text.append(" ").append(get_name());
  return text;
}

Bytes make_descriptor(ObjectType type, uint8_t flags, std::string_view name) {
  return Bytes{static_cast<char>(type), static_cast<char>(flags)}.append(name);
}

BoundStore& get_bound_store() {
  static auto* store = new NodeBoundStore;
  return *store;
}

bool has_weak_key_moved(GlobalId id) {
  const std::lock_guard lock(get_moved_weak_keys().mutex);
  return get_moved_weak_keys().ids.contains(id);
}

uint64_t count_collected_bound_objects() { return collected_count; }

const BoundObject* peek_bound_object(GlobalId id) { return get_table().peek_object(id); }

bool is_bound_object_idle_since(GlobalId id, uint32_t collection_mark) {
  return get_table().contains_if(
      id, [=](const BoundObject& object) { return object.is_idle_since(collection_mark); });
}

}  // namespace alate
