#pragma once

#include <string_view>

#include "value/node_object.h"

namespace alate {

/// A symbol, interned per node by its key and collected when unused. The key of an ordinary symbol
/// is its UTF-8 name. A gensym's key also has the byte 0xFF and a GlobalId, which no name can
/// contain, so sending the key preserves the identity of both. Thread-safe.
class Symbol final : public TypedNodeObject<Symbol, ObjectType::kSymbol> {
 public:
  static constexpr std::string_view kTypeName = "a symbol";

  static Symbol& intern(std::string_view key);
  /// Returns a symbol that differs from every other one in the cluster. Its name starts with
  /// `prefix`.
  static Symbol& generate(std::string_view prefix);
  static size_t get_live_count();

  ~Symbol() override;

  std::string_view get_key() const { return {reinterpret_cast<const char*>(this + 1), key_size_}; }
  std::string_view get_name() const { return {get_key().data(), name_size_}; }
  bool is_generated() const { return name_size_ != key_size_; }
  /// The same on every node.
  uint64_t get_hash() const { return hash_; }

 private:
  Symbol(std::string_view key, uint64_t hash);

  uint64_t hash_;
  uint32_t key_size_;
  uint32_t name_size_;
};

inline bool is_symbol(Value value) { return Symbol::matches(value); }
inline Value intern_symbol(std::string_view name) { return Symbol::intern(name).get_value(); }
inline std::string_view get_symbol_name(Value symbol) {
  return Symbol::from_value(symbol).get_name();
}

/// Interns a symbol that is never collected, so it may be kept in a static variable.
Value intern_permanent_symbol(std::string_view name);

}  // namespace alate
