#include "compiler/top_level/import_log.h"

#include <boost/range/adaptor/reversed.hpp>

namespace alate {
namespace {

template <typename Map>
std::optional<typename Map::mapped_type> find_entry(const Map& map,
                                                    const typename Map::key_type& key) {
  const auto entry = map.find(key);
  return entry == map.end() ? std::nullopt : std::optional(entry->second);
}

template <typename Map>
void restore_entry(Map& map, const typename Map::key_type& key,
                   const std::optional<typename Map::mapped_type>& value) {
  map.erase(key);
  if (value) map.emplace(key, *value);
}

void restore_aliases(LibraryRegistry& registry, const AliasLog& log) {
  for (const auto& [variable, alias] : log) restore_entry(registry.aliases, variable, alias);
}

void undo_name(LibraryRegistry& registry, const NameLogEntry& entry) {
  const Syntax identifier = make_identifier(entry.name);
  // A later compilation, such as an `eval` after a `guard`, may have given it another meaning.
  const Denotation present = entry.scope->find_denotation(identifier);
  if (present != entry.imported && present != entry.final_meaning) return;
  entry.scope->bind_identifier(identifier, entry.previous.denotation);
  restore_aliases(registry, entry.previous_aliases);
  restore_entry(registry.program_imports[entry.scope], entry.name, entry.previous_import);
}

void undo_version(LibraryRegistry& registry, const VersionLogEntry& entry) {
  const std::string& key = entry.library_key;
  std::vector<LibraryVersion>& versions = registry.versions.at(key);
  if (versions.back().completion_flag != entry.completion_flag)
    return;  // A later one has finished.
  versions.pop_back();
  restore_aliases(registry, entry.previous_aliases);
  registry.incompatible_libraries.erase(key);
  if (!versions.empty()) {
    registry.exports[key] = versions.back().exports;
    restore_entry(registry.sources, key, entry.previous_sources);
    return;
  }
  registry.exports.erase(key);
  registry.versions.erase(key);
  for (auto& [scope, imports] : registry.program_imports)
    std::erase_if(imports, [&](const auto& import) { return import.second.library_key == key; });
  for (auto& [importer_key, importer_versions] : registry.versions) {
    for (LibraryVersion& version : importer_versions) version.imports.erase(key);
  }
}

}  // namespace

void log_version(LibraryRegistry& registry, const std::string& key,
                 const GlobalVariable& completion_flag) {
  registry.version_log.push_back({.completion_flag = &completion_flag,
                                  .library_key = key,
                                  .previous_sources = find_entry(registry.sources, key)});
}

void log_alias(const LibraryRegistry& registry, GlobalVariable& variable, AliasLog& log) {
  log.try_emplace(&variable, find_entry(registry.aliases, &variable));
}

void log_name(LibraryRegistry& registry, const LibraryVersion& version, TopLevelScope& scope,
              const std::string& name) {
  const Syntax identifier = make_identifier(name);
  registry.name_log.push_back(
      {.completion_flag = version.completion_flag,
       .scope = &scope,
       .name = name,
       .previous = TopLevelEntry(scope.find_denotation(identifier)),
       .previous_import = find_entry(registry.program_imports[&scope], name)});
  log_alias(registry, scope.get_variable(identifier), registry.name_log.back().previous_aliases);
}

void finish_import_log(LibraryRegistry& registry) {
  for (NameLogEntry& entry : registry.name_log) {
    if (!entry.final_meaning)
      entry.final_meaning = entry.scope->find_denotation(make_identifier(entry.name));
  }
}

void prune_import_log(LibraryRegistry& registry, BindingTable bindings) {
  const auto has_finished = [&](const auto& entry) {
    const std::optional<size_t> index = entry.completion_flag->binding_index;
    const std::optional<BindingRef> binding = index ? bindings.find_binding(*index) : std::nullopt;
    return binding && binding->get_content() != kUnbound;
  };
  std::erase_if(registry.version_log, has_finished);
  std::erase_if(registry.name_log, has_finished);
}

std::vector<GlobalVariable*> list_logged_variables(const LibraryRegistry& registry) {
  std::vector<GlobalVariable*> variables;
  for (const VersionLogEntry& entry : registry.version_log) {
    const std::vector<LibraryVersion>& versions = registry.versions.at(entry.library_key);
    const auto version =
        std::ranges::find(versions, entry.completion_flag, &LibraryVersion::completion_flag);
    for (const auto& [name, variable] : version->exported_variables) variables.push_back(variable);
    for (const auto& [name, named] : version->macro_variables) variables.push_back(named.variable);
  }
  return variables;
}

bool undo_logged_imports(LibraryRegistry& registry) {
  const std::vector<NameLogEntry> names = std::exchange(registry.name_log, {});
  const std::vector<VersionLogEntry> versions = std::exchange(registry.version_log, {});
  for (const NameLogEntry& entry : boost::adaptors::reverse(names)) undo_name(registry, entry);
  for (const VersionLogEntry& entry : boost::adaptors::reverse(versions))
    undo_version(registry, entry);
  return !names.empty() || !versions.empty();
}

}  // namespace alate
