#include "objects/weak_table.h"

#include "bytecode/named_procedure.h"
#include "objects/shared_cell.h"
#include "value/error.h"
#include "value/generated_symbol.h"
#include "value/identity.h"

namespace alate {
namespace {

// The first word of an encoded key.
constexpr Value kBoundKeyTag = kAbsent;
constexpr Value kGensymKeyTag = kUnbound;

void write_key(ByteWriter& writer, Value key) {
  if (!has_cluster_identity(key)) throw_type_error("a key with cluster-wide identity", key);
  if (BoundObject::matches(key)) {
    // By id, because another object may reuse the address of a collected key.
    writer.write_fixed(kBoundKeyTag);
    writer.write_fixed(BoundObject::from_value(key).get_id());
  } else if (is_symbol(key) && Symbol::from_value(key).is_generated()) {
    writer.write_fixed(kGensymKeyTag);
    writer.write_raw(Symbol::from_value(key).get_key());
  } else if (!key.is_object() || is_node_object(key)) {
    writer.write_fixed(key);
  } else {
    const Header header = get_header(key);
    writer.write_fixed(header.remove_flags(Header::kStorageFlags));
    if (!header.has_slots()) return writer.write_raw(get_bytes(BytevectorRef(key)));
    write_key(writer, load_slot(key, 0));
    if (header.get_type() == ObjectType::kRatio) write_key(writer, load_slot(key, 1));
  }
}

struct UnreachableKeys {
  std::mutex mutex;
  std::set<Bytes, std::less<>> encoded_keys;
  std::atomic<uint64_t> change_count = 0;
};

UnreachableKeys& get_unreachable_keys() {
  static auto* keys = new UnreachableKeys;
  return *keys;
}

/// An expired holder can bring back the id of a collected key, as a proxy. The value is gone too.
bool is_proxy_value(Value key) {
  return BoundObject::matches(key) && BoundObject::from_value(key).is_proxy();
}

bool has_tracked_key_moved(ByteView encoded_key) {
  ByteReader reader(encoded_key);
  return reader.read_fixed<Value>() == kBoundKeyTag &&
         has_weak_key_moved(reader.read_fixed<GlobalId>());
}

/// Returns whether the tracked `encoded_key` is a live node-bound object, and then keeps it, and so
/// its value, alive in the current cycle of the node collector.
bool retain_bound_key(ByteView encoded_key) {
  if (has_tracked_key_moved(encoded_key)) return true;
  ByteReader reader(encoded_key);
  if (reader.read_fixed<Value>() != kBoundKeyTag) return false;
  const BoundReference key = get_bound_store().find_reference(reader.read_fixed<GlobalId>());
  return key && !BoundObject::from_reference(key).is_proxy();
}

Bytes encode_creator(Value pid) {
  Bytes hidden_name(1, '\0');
  ByteWriter(hidden_name).write_fixed(get_global_id(pid));
  return hidden_name;
}

}  // namespace

bool has_cluster_identity(Value key) {
  if (!key.is_object()) return !key.is_pointer() || is_named_procedure(key);
  const ObjectType type = get_header(key).get_type();
  if (type == ObjectType::kDifferentiatedFloat) throw_type_error("a key that can be hashed", key);
  return is_node_object(key) || is_private_bound_type(type) || type == ObjectType::kFloat ||
         type == ObjectType::kBignum || type == ObjectType::kRatio ||
         type == ObjectType::kParameter;
}

Bytes encode_weak_key(Value key) {
  Bytes bytes;
  ByteWriter writer(bytes);
  write_key(writer, key);
  return bytes;
}

bool try_track_weak_key(Value key) {
  if (is_symbol(key)) return try_register_weak_key(Symbol::from_value(key));
  if (!BoundObject::matches(key) || BoundObject::from_value(key).is_proxy()) return false;
  return BoundObject::from_value(key).try_register_weak_key();
}

const NodeObject* peek_tracked_key(ByteView encoded_key) {
  ByteReader reader(encoded_key);
  if (reader.read_fixed<Value>() == kGensymKeyTag) return peek_symbol(reader.get_remaining());
  return peek_bound_object(reader.read_fixed<GlobalId>());
}

bool retain_returning_key(ByteView encoded_key) {
  const NodeObject* key = peek_tracked_key(encoded_key);
  if (key == nullptr || !is_symbol(key->get_value()) ||
      !is_symbol_exported(Symbol::from_value(key->get_value()))) {
    return has_tracked_key_moved(encoded_key);
  }
  key->mark();
  return true;
}

bool is_weak_key_alive(ByteView encoded_key) {
  if (has_tracked_key_moved(encoded_key)) return true;
  const std::lock_guard lock(get_unreachable_keys().mutex);
  return peek_tracked_key(encoded_key) != nullptr &&
         !get_unreachable_keys().encoded_keys.contains(encoded_key);
}

void set_unreachable_weak_keys(std::set<Bytes, std::less<>> encoded_keys) {
  UnreachableKeys& keys = get_unreachable_keys();
  const std::lock_guard lock(keys.mutex);
  if (encoded_keys != keys.encoded_keys) ++keys.change_count;
  keys.encoded_keys = std::move(encoded_keys);
}

uint64_t get_weak_key_epoch() {
  return count_collected_bound_objects() + count_collected_weak_keys() +
         get_unreachable_keys().change_count;
}

WeakTable::WeakTable(Value creator_pid)
    : BoundObject(ObjectType::kWeakTable, 0, encode_creator(creator_pid)) {}

GlobalId WeakTable::get_creator_pid(const BoundObject& table) {
  ByteReader reader(table.get_descriptor());
  reader.read_raw(3);
  return reader.read_fixed<GlobalId>();
}

std::vector<Value> WeakTable::list_values() const {
  const std::lock_guard lock(mutex_);
  std::vector<Value> values;
  for (const auto& [encoded_key, entry] : entries_) {
    if (entry.key != kAbsent || retain_bound_key(encoded_key)) values.push_back(entry.value);
  }
  std::ranges::for_each(values, mark_if_collecting);
  return values;
}

std::optional<Value> WeakTable::apply(const OperationContext& context, const Operation& operation) {
  const std::lock_guard lock(mutex_);
  switch (operation.kind) {
    case OperationKind::kLookUp: {
      const auto entry = entries_.find(encode_weak_key(operation.first));
      if (entry == entries_.end()) return kNull;
      if (entry->second.key == kAbsent && is_proxy_value(operation.first) &&
          !has_tracked_key_moved(entry->first))
        return kNull;
      mark_if_collecting(entry->second.value);
      return context.heap.make_pair(entry->second.value, kNull);
    }
    case OperationKind::kCount:
      remove_dead_entries();
      return Value::from_fixnum(entries_.size());
    case OperationKind::kInsert:
      insert_entry(operation.first, operation.second);
      return kUnspecified;
    case OperationKind::kRemove:
      entries_.erase(encode_weak_key(operation.first));
      return kUnspecified;
    case OperationKind::kAddToken: {
      const Value token = (new SharedCell(ObjectType::kSharedBox, {}))->get_value();
      insert_entry(token, kFalse);
      return token;
    }
    default:
      throw_unsupported_operation();
  }
}

void WeakTable::insert_entry(Value key, Value value) {
  insert_encoded_entry(encode_weak_key(key), try_track_weak_key(key) ? kAbsent : key, value);
}

void WeakTable::insert_encoded_entry(Bytes encoded_key, Value key, Value value) {
  mark_if_collecting(key);
  mark_if_collecting(value);
  if (ByteReader reader(encoded_key); key == kAbsent && reader.read_fixed<Value>() == kGensymKeyTag)
    retain_symbol(reader.get_remaining());
  const auto [position, is_new] =
      entries_.insert_or_assign(std::move(encoded_key), Entry{key, value});
  if (!is_new) return;
  entry_bytes_ += get_entry_size(position->first);
  count_external_allocation(get_entry_size(position->first));
}

void WeakTable::remove_dead_entries() const {
  const uint64_t count = get_weak_key_epoch();
  if (std::exchange(checked_collection_count_, count) == count) return;
  boost::unordered::erase_if(entries_, [](const auto& entry) {
    return entry.second.key == kAbsent && !is_weak_key_alive(entry.first);
  });
}

void WeakTable::trace() const {
  const std::lock_guard lock(mutex_);
  remove_dead_entries();
  size_t entry_bytes = 0;
  for (const auto& [bytes, entry] : entries_) {
    entry_bytes += get_entry_size(bytes);
    if (entry.key != kAbsent || retain_returning_key(bytes)) {
      mark_if_collecting(entry.key);
      mark_if_collecting(entry.value);
    } else if (const NodeObject* key = peek_tracked_key(bytes);
               key != nullptr && !is_proxy_value(key->get_value())) {
      key->mark_dependent(entry.value);
    }
  }
  entry_bytes_ = entry_bytes;
  if (entries_.bucket_count() > 256 + 8 * entries_.size()) entries_.rehash(0);
}

size_t WeakTable::get_memory_size() const { return BoundObject::get_memory_size() + entry_bytes_; }

}  // namespace alate
