#include "value/symbol.h"

#include <xxhash.h>

#include <algorithm>
#include <array>

#include "base/bytes.h"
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

}  // namespace

Symbol::Symbol(std::string_view key, uint64_t hash)
    : hash_(hash), key_size_(key.size()), name_size_(std::min(key.find('\xFF'), key.size())) {
  key.copy(reinterpret_cast<char*>(this + 1), key.size());
}

Symbol::~Symbol() { get_shard(hash_).remove(*this); }

Symbol& Symbol::intern(std::string_view key) {
  const uint64_t hash = KeyHash()(key);
  return get_shard(hash).intern(key,
                                [&] { return new (TrailingBytes{key.size()}) Symbol(key, hash); });
}

Symbol& Symbol::generate(std::string_view prefix) {
  const GlobalId id = generate_global_id();
  Bytes key = std::string(prefix) + std::to_string(id.serial) + '\xFF';
  ByteWriter(key).write_fixed(id);
  return intern(key);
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

}  // namespace alate
