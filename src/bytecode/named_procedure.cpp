#include "bytecode/named_procedure.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>

#include "base/check.h"
#include "bytecode/builtin.h"
#include "bytecode/closure.h"
#include "bytecode/shortcut.h"
#include "value/symbol.h"

namespace alate {
namespace {

std::atomic<LibraryResolver> library_resolver = nullptr;

}  // namespace

NamedProcedure& NamedProcedure::declare(std::string_view name, size_t free_count) {
  const Header header(ObjectType::kClosure, ClosureRef::kFirstFreeSlot + free_count);
  name = get_symbol_name(intern_permanent_symbol(name));
  auto* procedure =
      new (TrailingBytes{header.get_word_count() * sizeof(Value)}) NamedProcedure(name);
  procedure->pin();
  Value* words = procedure->get_closure().get_address();
  std::fill_n(words, header.get_word_count(), Value{});
  words[0] = header.get_word();
  return *procedure;
}

void NamedProcedure::define(const Code& code, std::span<const Value> free_variables) {
  const ClosureRef closure(get_closure());
  ALATE_CHECK(!code.needs_environment() && free_variables.size() == closure.get_free_count());
  code.pin();
  bind_shortcut(name_, code);
  initialize_slot(closure, ClosureRef::kCodeSlot, code.get_value());
  initialize_slot(closure, ClosureRef::kEnvironmentSlot, kFalse);
  size_t slot = ClosureRef::kFirstFreeSlot;
  for (const Value free_variable : free_variables) {
    if (free_variable.is_pointer()) find_owner(free_variable).pin();
    initialize_slot(closure, slot++, free_variable);
  }
}

bool is_named_procedure(Value value) {
  return value.is_closure() && is_in_shared_space(value) &&
         find_owner(value).get_type() == ObjectType::kNamedProcedure;
}

void set_library_resolver(LibraryResolver resolver) { library_resolver = resolver; }

std::optional<Value> find_named_procedure(std::string_view name) {
  if (const Builtin* builtin = find_builtin(name)) return get_builtin_closure(*builtin);
  const LibraryResolver resolver = library_resolver;
  return resolver == nullptr ? std::nullopt : resolver(name);
}

Value get_builtin_closure(const Builtin& builtin) {
  static std::mutex mutex;
  static auto* closures = new boost::unordered_flat_map<const Builtin*, Value>;
  const std::lock_guard lock(mutex);
  const auto [entry, inserted] = closures->try_emplace(&builtin);
  if (inserted) {
    NamedProcedure& procedure = NamedProcedure::declare(builtin.get_name());
    procedure.define(Code::create_for_builtin(builtin));
    entry->second = procedure.get_closure();
  }
  return entry->second;
}

}  // namespace alate
