#include "value/symbol.h"

#include <xxhash.h>

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "value/generated_symbol.h"
#include "value/identity.h"
#include "value/intern_table.h"

namespace alate {
namespace {

struct KeyHash {
  size_t operator()(std::string_view key) const { return XXH3_64bits(key.data(), key.size()); }
};

using Shards = std::array<InternTable<std::string_view, Symbol, KeyHash>, 16>;

Shards& get_shards() {
  static auto* shards = new Shards;
  return *shards;
}

auto& get_shard(uint64_t hash) { return get_shards()[hash % std::tuple_size_v<Shards>]; }

/// The byte that follows a symbol's key. Only a gensym of this node is ever not kExported.
enum class KeyState : uint8_t { kExported, kPrivate, kPrivateWeakKey };

std::atomic<KeyState>& get_key_state(const Symbol& symbol) {
  const std::string_view key = symbol.get_key();
  return *reinterpret_cast<std::atomic<KeyState>*>(const_cast<char*>(key.data() + key.size()));
}

std::atomic<uint64_t> collected_weak_key_count = 0;

}  // namespace

Symbol::Symbol(std::string_view key, uint64_t hash)
    : hash_(hash), key_size_(key.size()), name_size_(std::min(key.find('\xFF'), key.size())) {
  key.copy(reinterpret_cast<char*>(this + 1), key.size());
  std::construct_at(&get_key_state(*this), KeyState::kExported);
}

Symbol::~Symbol() {
  get_shard(hash_).remove(*this);
  if (get_key_state(*this) == KeyState::kPrivateWeakKey) ++collected_weak_key_count;
}

Symbol& Symbol::intern(std::string_view key) {
  const uint64_t hash = KeyHash()(key);
  return get_shard(hash).intern(
      key, [&] { return new (TrailingBytes{key.size() + sizeof(KeyState)}) Symbol(key, hash); });
}

Symbol& Symbol::generate(std::string_view prefix) {
  const GlobalId id = generate_global_id();
  Bytes key = std::string(prefix) + std::to_string(id.serial) + '\xFF';
  ByteWriter(key).write_fixed(id);
  Symbol& symbol = intern(key);
  get_key_state(symbol) = KeyState::kPrivate;
  return symbol;
}

size_t Symbol::get_live_count() {
  size_t count = 0;
  for (auto& shard : get_shards()) count += shard.get_size();
  return count;
}

Value intern_permanent_symbol(std::string_view name) {
  const Symbol& symbol = Symbol::intern(name);
  symbol.pin();
  return symbol.get_value();
}

std::string_view export_symbol_key(const Symbol& symbol) {
  if (symbol.is_generated() &&
      get_key_state(symbol).exchange(KeyState::kExported) == KeyState::kPrivateWeakKey) {
    mark_if_collecting(symbol.get_value());  // Its tables may have been traced in this cycle.
  }
  return symbol.get_key();
}

bool is_symbol_exported(const Symbol& symbol) {
  return get_key_state(symbol) == KeyState::kExported;
}

void retain_symbol(std::string_view key) { get_shard(KeyHash()(key)).find(key); }

bool try_register_weak_key(const Symbol& symbol) {
  KeyState state = KeyState::kPrivate;
  get_key_state(symbol).compare_exchange_strong(state, KeyState::kPrivateWeakKey);
  return state != KeyState::kExported;
}

const Symbol* peek_symbol(std::string_view key) {
  return get_shard(KeyHash()(key)).peek_object(key);
}

uint64_t count_collected_weak_keys() { return collected_weak_key_count; }

}  // namespace alate
