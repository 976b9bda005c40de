#include "compiler/top_level/libraries.h"

#include <fmt/format.h>

#include <filesystem>

#include "compiler/expander/syntax_rules.h"
#include "compiler/syntax/source_files.h"
#include "compiler/top_level/builtin_library.h"
#include "compiler/top_level/import_log.h"
#include "compiler/top_level/library_index.h"
#include "compiler/top_level/top_level_context.h"

namespace alate {
namespace {

/// Returns the exported identifiers of each library in lib/, by name.
const std::map<std::string, SyntaxSpan>& get_standard_libraries() {
  static auto* const arena = new Arena;
  static const auto* const libraries = [] {
    auto* result = new std::map<std::string, SyntaxSpan>;
    for (const LibraryForm& form : get_library_index()) {
      if (!form.has_keyword("define-library")) continue;
      const SyntaxSpan items = form.read_syntax(*arena).items;
      (*result)[format_library_name(*items[1])] = items[2]->items.subspan(1);
    }
    return result;
  }();
  return *libraries;
}

std::optional<ExportMap> find_standard_exports(const std::string& library_name) {
  std::vector<std::string_view> names;
  if (library_name == "(alate)") {
    names = list_public_builtin_names();
  } else if (get_standard_libraries().contains(library_name)) {
    for (const Syntax* name : get_standard_libraries().at(library_name))
      names.push_back(name->text);
  } else {
    return std::nullopt;
  }
  ExportMap exports;
  for (std::string_view name : names) exports.emplace(name, find_builtin_denotation(name));
  return exports;
}

/// Searches the directory of the importing file and its ancestors, then the current directory.
std::optional<std::string> find_library_file(const Syntax& name) {
  std::filesystem::path relative_path;
  for (const Syntax* part : name.items) relative_path /= format_syntax(*part);
  relative_path += ".sld";
  std::filesystem::path directory = name.position.file ? *name.position.file : "";
  while (directory.has_relative_path()) {
    directory = directory.parent_path();
    if (is_source_file(directory / relative_path)) return directory / relative_path;
  }
  if (is_source_file(relative_path)) return relative_path;
  // A relative path names only some ancestors. The others stay relative too, so that a job finds
  // the same files in its bundle from any current directory.
  constexpr int kMaxAncestorCount = 32;
  const std::filesystem::path file = name.position.file ? *name.position.file : "";
  if (file.is_absolute() || !is_source_file(file)) return std::nullopt;
  directory = file.parent_path();
  for (int count = 0; count < kMaxAncestorCount; ++count) {
    directory = (directory / "..").lexically_normal();
    if (is_source_file(directory / relative_path)) return directory / relative_path;
  }
  return std::nullopt;
}

std::string get_canonical_path(const std::string& path) {
  return is_source_file(path) ? std::filesystem::weakly_canonical(path).string() : "";
}

/// Whether `path` has the text of one of `hashes` whose own path names no file here. A job keeps
/// the paths of its files relative to the directory of its client.
bool is_relocated_file(const SourceHashes& hashes, const std::string& path) {
  const size_t hash = std::hash<std::string>()(read_source_text(path));
  return std::ranges::any_of(hashes, [&](const auto& entry) {
    return entry.second == hash && !is_source_file(entry.first);
  });
}

/// Whether a library that `version` imports has since been loaded from other text than its files
/// now have. The sources of `version` do not show that if an edit has been undone.
bool has_outdated_import(const LibraryRegistry& registry, const LibraryVersion& version) {
  return std::ranges::any_of(version.imports, [&](const auto& entry) {
    const auto& [key, index] = entry;
    const std::vector<LibraryVersion>& versions = registry.versions.at(key);
    return index + 1 < versions.size() && versions.back().has_same_origin(versions[index].path) &&
           registry.sources.contains(key) && have_sources_changed(registry.sources.at(key));
  });
}

/// Whether the library `key` is loaded, and needs no new load from `path`.
bool is_library_current(const LibraryRegistry& registry, const std::string& key,
                        const std::optional<std::string>& path) {
  if (!registry.exports.contains(key)) return false;
  if (!path || !registry.sources.contains(key)) return true;
  const LibraryVersion& version = registry.versions.at(key).back();
  return (version.has_same_origin(get_canonical_path(*path)) ||
          is_relocated_file(registry.sources.at(key), *path)) &&
         !have_sources_changed(registry.sources.at(key)) &&
         !has_outdated_import(registry, version) && registry.is_defined(*version.completion_flag);
}

/// Returns `denotations`, and what the templates of the macros among them name, transitively.
std::set<Denotation> add_template_denotations(std::set<Denotation> denotations) {
  for (std::vector<Denotation> pending(denotations.begin(), denotations.end()); !pending.empty();) {
    const auto* macro = get_denoted<const SyntaxRules>(pending.back());
    pending.pop_back();
    if (macro == nullptr) continue;
    for (const Denotation& denotation : macro->list_template_denotations()) {
      if (denotations.insert(denotation).second) pending.push_back(denotation);
    }
  }
  return denotations;
}

/// Returns the built-ins that the macro `previous` names, and that `current`, a macro with the same
/// rules, does not. The expansions of `previous` have them inline, so no alias can redirect them.
std::vector<Denotation> list_shadowed_builtins(Denotation previous, Denotation current) {
  const auto* previous_macro = get_denoted<const SyntaxRules>(previous);
  const auto* macro = get_denoted<const SyntaxRules>(current);
  if (!previous_macro || !macro || macro == previous_macro ||
      macro->format_rules() != previous_macro->format_rules())
    return {};
  std::vector<Denotation> builtins;
  std::ranges::set_difference(add_template_denotations({previous}),
                              add_template_denotations({current}), std::back_inserter(builtins));
  std::erase_if(builtins, [](Denotation named) { return !get_denoted<BuiltinDefinition>(named); });
  return builtins;
}

/// Whether the importers of `name` in `version` can be given `denotation` without a new expansion.
bool can_redefine_export(const LibraryRegistry& registry, const LibraryVersion& version,
                         const std::string& name, Denotation denotation) {
  const auto earlier = version.exports.find(name);
  if (earlier == version.exports.end() || earlier->second.denotation == denotation) return true;
  if (is_keyword_denotation(denotation))
    return list_shadowed_builtins(earlier->second.denotation, denotation).empty();
  if (registry.is_alias(get_denoted<GlobalVariable>(earlier->second.denotation), denotation))
    return true;
  const auto own = version.exported_variables.find(name);
  return own != version.exported_variables.end() &&
         std::ranges::count(version.exported_variables, own->second,
                            [](const auto& entry) { return entry.second; }) == 1;
}

void load_library(TopLevelContext& context, const std::string& key, const std::string& path) {
  LibraryRegistry& registry = context.get_libraries();
  registry.begin_change();
  registry.loading_names.insert(key);
  registry.exports.erase(key);
  SourceRecorder recorder;
  context.scan_forms(read_source_file(context.get_expander().get_arena(), path));
  registry.sources[key] = recorder.hashes;
}

void reload_stale_importers(TopLevelContext& context) {
  LibraryRegistry& registry = context.get_libraries();
  while (!registry.incompatible_libraries.empty()) {
    const std::string imported_key =
        registry.incompatible_libraries.extract(registry.incompatible_libraries.begin()).value();
    for (const auto& [key, versions] : registry.versions) {
      const std::string path = versions.back().path;
      if (versions.back().imports.contains(imported_key) && registry.exports.contains(key) &&
          is_source_file(path) && !is_library_current(registry, key, path))
        load_library(context, key, path);
    }
  }
}

ExportMap get_library_exports(TopLevelContext& context, const Syntax& name) {
  LibraryRegistry& registry = context.get_libraries();
  const std::string key = format_library_name(name);
  if (!registry.exports.contains(key)) {
    if (std::optional<ExportMap> exports = find_standard_exports(key)) return *exports;
  }
  std::optional<std::string> path = find_library_file(name);
  if (const auto versions = registry.versions.find(key);
      !path && versions != registry.versions.end() &&
      is_source_file(versions->second.back().path)) {
    path = versions->second.back().path;
  }
  if (path && !is_library_current(registry, key, path)) {
    if (registry.loading_names.contains(key) && !registry.exports.contains(key))
      throw_syntax_error(name, "circular import");
    load_library(context, key, *path);
    if (context.get_library_name()->empty()) reload_stale_importers(context);
  }
  if (!registry.exports.contains(key)) throw_syntax_error(name, "unknown library");
  if (const std::string& importer = *context.get_library_name(); !importer.empty()) {
    const std::vector<LibraryVersion>& versions = registry.versions.at(key);
    VersionIndexes& imports = registry.pending_imports[importer];
    imports.insert(versions.back().imports.begin(), versions.back().imports.end());
    imports[key] = versions.size() - 1;
  }
  return registry.exports[key];
}

ImportMap::node_type extract_export(ImportMap& exports, const Syntax& name) {
  const auto found = exports.find(require_identifier(name).text);
  if (found == exports.end()) throw_syntax_error(name, "the import set does not have this name");
  return exports.extract(found);
}

ImportMap resolve_import_set(TopLevelContext& context, const Syntax& import_set) {
  check_stack_depth(import_set.position);
  const SyntaxSpan items = require_list(import_set, "an import set such as (scheme base)", 1);
  ImportMap result;
  if (items.size() < 2 || !items[1]->is_list()) {
    const std::string key = format_library_name(import_set);
    for (const auto& [name, entry] : get_library_exports(context, import_set))
      result[name] = {entry, key, name};
    return result;
  }
  ImportMap source = resolve_import_set(context, *items[1]);
  if (import_set.has_head("only") || import_set.has_head("except")) {
    for (const Syntax* name : items.subspan(2)) result.insert(extract_export(source, *name));
    if (import_set.has_head("except")) return source;
  } else if (import_set.has_head("rename")) {
    for (const Syntax* renaming : items.subspan(2)) {
      const SyntaxSpan names = require_list(*renaming, "(old-name new-name)", 2, 2);
      result.emplace(require_identifier(*names[1]).text,
                     extract_export(source, *names[0]).mapped());
    }
    result.merge(source);
  } else if (import_set.has_head("prefix") && items.size() == 3) {
    const std::string prefix(require_identifier(*items[2]).text);
    for (const auto& [name, entry] : source) result.emplace(prefix + name, entry);
  } else {
    throw_syntax_error(import_set, "expected a library name, only, except, prefix or rename");
  }
  return result;
}

const Syntax& create_identifier(const TopLevelContext& context, const std::string& name) {
  Arena& arena = context.get_expander().get_arena();
  return *arena.create(make_identifier(arena.copy_text(name)));
}

/// Returns what `denotation` follows through any number of aliases.
Denotation resolve_aliases(const LibraryRegistry& registry, Denotation denotation) {
  for (std::set<Denotation> visited; visited.insert(denotation).second;) {
    const auto alias = registry.aliases.find(get_denoted<GlobalVariable>(denotation));
    if (alias != registry.aliases.end()) denotation = alias->second.source;
  }
  return denotation;
}

/// Whether a form outside its library assigns `target` or an earlier version of it.
bool is_externally_assigned(const LibraryRegistry& registry, Denotation target) {
  const auto& assigned = registry.externally_assigned_variables;
  return assigned.contains(get_denoted<GlobalVariable>(target)) ||
         std::ranges::any_of(registry.aliases, [&](const auto& entry) {
           return assigned.contains(entry.first) &&
                  resolve_aliases(registry, entry.first) == target;
         });
}

void import_name(TopLevelContext& context, const std::string& name, ImportedName imported) {
  LibraryRegistry& registry = context.get_libraries();
  const Syntax& identifier = create_identifier(context, name);
  const Denotation denotation = imported.entry.denotation;
  if (!context.get_library_name()->empty() || !registry.exports.contains(imported.library_key))
    return context.add_import(identifier, denotation);
  const LibraryVersion& version = registry.versions.at(imported.library_key).back();
  log_name(registry, version, context.get_scope(), name);
  context.add_shadowed_builtins(
      list_shadowed_builtins(context.get_scope().find_denotation(identifier), denotation));
  context.add_import(identifier, denotation);
  registry.name_log.back().imported = context.get_scope().find_denotation(identifier);
  imported.library_path = version.path;
  registry.program_imports[&context.get_scope()][name] = std::move(imported);
}

/// Binds each imported name of a program again if its library now exports an unrelated variable.
void rebind_replaced_imports(TopLevelContext& context) {
  LibraryRegistry& registry = context.get_libraries();
  Scope& scope = context.get_expander().get_scope();
  const auto resolve_alias = [&](Denotation denotation) {
    const auto alias = registry.aliases.find(get_denoted<GlobalVariable>(denotation));
    return alias == registry.aliases.end() || alias->second.detached_flag != nullptr
               ? denotation
               : alias->second.source;
  };
  for (const auto& [name, imported] : registry.program_imports[&scope]) {
    const LibraryVersion& version = registry.versions.at(imported.library_key).back();
    if (!version.has_same_origin(imported.library_path)) continue;
    const ExportMap& exports = version.exports;
    const auto latest = exports.find(imported.export_name);
    if (latest == exports.end()) continue;
    if ((is_keyword_denotation(imported.entry.denotation) ||
         is_keyword_denotation(latest->second.denotation)) &&
        list_shadowed_builtins(imported.entry.denotation, latest->second.denotation).empty())
      continue;
    const Denotation previous = resolve_alias(imported.entry.denotation);
    if (previous == resolve_alias(latest->second.denotation)) continue;
    if (previous != resolve_alias(scope.find_denotation(make_identifier(name)))) continue;
    import_name(context, name, {latest->second, imported.library_key, imported.export_name});
  }
}

/// Makes each variable in `new_sources`, and each alias of one, an alias of its new source.
void add_alias_definitions(TopLevelContext& context, const ExpressionBuilder& builder,
                           const std::map<GlobalVariable*, Denotation>& new_sources) {
  LibraryRegistry& registry = context.get_libraries();
  AliasLog& log = registry.version_log.back().previous_aliases;
  for (const auto& [variable, source] : new_sources) {
    log_alias(registry, *variable, log);
    registry.aliases[variable] = {variable};
  }
  for (auto& [variable, alias] : registry.aliases) {
    const auto found = new_sources.find(get_denoted<GlobalVariable>(alias.source));
    if (found == new_sources.end() ||
        (alias.detached_flag != nullptr && registry.is_defined(*alias.detached_flag)))
      continue;
    log_alias(registry, *variable, log);
    alias.source = found->second;
    context.add_expanded_forms({make_alias_definition(builder, *variable, alias.source)});
  }
}

/// Sets the `macro_variables` and `macro_rules` of `version`. Returns the imported variable of each
/// forwarder that this has added to `scope`.
std::map<std::string, Denotation> record_macros(LibraryVersion& version, TopLevelScope& scope,
                                                const ExportMap& exports) {
  std::map<std::string, MacroVariable>& variables = version.macro_variables;
  std::multimap<Denotation, std::string> imported_names;
  for (const std::string& name : scope.list_bound_names()) {
    const Syntax identifier = make_identifier(name);
    const Denotation denotation = scope.find_denotation(identifier);
    if (get_denoted<GlobalVariable>(denotation) &&
        denotation != Denotation(&scope.get_variable(identifier)))
      imported_names.emplace(denotation, name);
  }
  std::map<std::string, Denotation> sources;
  std::set<Denotation> exported;
  for (const auto& [name, entry] : exports) exported.insert(entry.denotation);
  for (const Denotation reached : add_template_denotations(exported)) {
    const auto* macro = get_denoted<const SyntaxRules>(reached);
    if (macro == nullptr) continue;
    const std::string rules = macro->format_rules();
    version.macro_rules.insert(rules);
    for (const Denotation& denotation : macro->list_template_denotations()) {
      for (auto [entry, end] = imported_names.equal_range(denotation); entry != end; ++entry) {
        const std::string& name = entry->second;
        variables[name].variable = &scope.add_forwarder(name);
        variables[name].rules.insert(rules);
        variables[name].is_forwarder = true;
        sources[name] = denotation;
      }
      auto* variable = get_denoted<GlobalVariable>(denotation);
      if (!variable || variable != &scope.get_variable(make_identifier(variable->name))) continue;
      variables[variable->name].variable = variable;
      variables[variable->name].rules.insert(rules);
    }
  }
  return sources;
}

}  // namespace

bool LibraryRegistry::is_alias(GlobalVariable* variable, Denotation source) const {
  const auto alias = aliases.find(variable);
  return alias != aliases.end() && alias->second.source == source;
}

void LibraryRegistry::set_alias(GlobalVariable& variable, Denotation source) {
  begin_change();
  aliases[&variable] = {source};
}

GlobalVariable* LibraryRegistry::obtain_detached_flag(GlobalVariable& variable) {
  const auto alias = aliases.find(&variable);
  if (alias == aliases.end()) return nullptr;
  if (alias->second.detached_flag == nullptr) {
    begin_change();
    detached_flags_.push_back({.name = "%is-import-replaced"});
    alias->second.detached_flag = &detached_flags_.back();
  }
  return alias->second.detached_flag;
}

std::string format_library_name(const Syntax& name) {
  require_list(name, "a library name such as (scheme base)", 1);
  return format_syntax(name, SIZE_MAX);
}

bool is_library_available(const Syntax& name, const LibraryRegistry* registry) {
  const std::string key = format_library_name(name);
  if ((registry && registry->exports.contains(key)) || find_standard_exports(key)) return true;
  const std::optional<std::string> path = find_library_file(name);
  if (path) read_source_text(*path);  // A job and a replay find only the files that were read.
  return path.has_value();
}

void record_library_sources(LibraryRegistry& registry, const Syntax& name,
                            const SourceHashes& hashes) {
  const std::string key = format_library_name(name);
  const std::optional<std::string> path = find_library_file(name);
  if (!path || get_canonical_path(*path) != registry.versions.at(key).back().path) return;
  SourceRecorder recorder;
  recorder.hashes = hashes;
  read_source_text(*path);
  registry.sources[key] = recorder.hashes;
}

void import_library(TopLevelContext& context, const Syntax& import_set) {
  context.get_libraries().begin_change();
  for (const auto& [name, imported] : resolve_import_set(context, import_set)) {
    // A built-in never replaces the user's own name, so the order of the imports does not matter.
    if (imported.entry.denotation != find_builtin_denotation(name) ||
        !is_bound(context.get_scope().find_denotation(make_identifier(name))))
      import_name(context, name, imported);
  }
  if (context.get_library_name()->empty()) rebind_replaced_imports(context);
}

void add_library_version(TopLevelContext& context, const Syntax& form, TopLevelScope& scope,
                         ExportMap exports) {
  LibraryRegistry& registry = context.get_libraries();
  registry.begin_change();
  const std::string& key = scope.get_library_name();
  const ExpressionBuilder builder = context.get_expander().get_builder(form);
  LibraryVersion version{get_canonical_path(form.position.file ? *form.position.file : "")};
  std::map<GlobalVariable*, Denotation> new_sources;
  for (const auto& [name, entry] : exports) {
    auto* variable = get_denoted<GlobalVariable>(entry.denotation);
    if (variable && variable == &scope.get_variable(make_identifier(variable->name)))
      version.exported_variables[name] = variable;
    if (!registry.versions[key].empty() &&
        registry.versions[key].back().has_same_origin(version.path) &&
        !can_redefine_export(registry, registry.versions[key].back(), name, entry.denotation))
      registry.incompatible_libraries.insert(key);
    for (const LibraryVersion& earlier : registry.versions[key]) {
      const auto found = earlier.exported_variables.find(name);
      if (found != earlier.exported_variables.end() && earlier.has_same_origin(version.path) &&
          !is_keyword_denotation(entry.denotation))
        new_sources[found->second] = entry.denotation;
    }
  }
  for (const auto& [name, source] : record_macros(version, scope, exports)) {
    GlobalVariable& forwarder = *version.macro_variables.at(name).variable;
    registry.set_alias(forwarder, source);
    context.add_expanded_forms({make_alias_definition(builder, forwarder, source)});
  }
  for (const LibraryVersion& earlier : registry.versions[key]) {
    if (!earlier.has_same_origin(version.path)) continue;
    for (const auto& [name, previous] : earlier.macro_variables) {
      if (!previous.has_unchanged_macro(version.macro_rules)) continue;
      const Denotation source = scope.find_denotation(make_identifier(name));
      if (!is_bound(source) || is_keyword_denotation(source)) continue;
      // An assignment does not use the forwarder, which must therefore keep the assigned variable.
      const Denotation target = resolve_aliases(registry, previous.variable);
      if (!previous.is_forwarder || !is_externally_assigned(registry, target)) {
        // A variable whose export name remains follows that export.
        new_sources.emplace(previous.variable, source);
      } else if (resolve_aliases(registry, source) != target) {
        throw_syntax_error(
            form.position,
            fmt::format("cannot reload {}: an unchanged macro names {}, which is now another "
                        "variable, and existing code assigns the previous one; rename the variable",
                        key, name));
      }
    }
  }
  GlobalVariable& flag = scope.get_variable(make_identifier("%is-library-complete"));
  log_version(registry, key, flag);
  add_alias_definitions(context, builder, new_sources);
  version.imports = std::exchange(registry.pending_imports[key], {});
  context.add_expanded_forms({make_definition(builder, flag, builder.make_constant(kTrue))});
  version.completion_flag = &flag;
  version.exports = exports;
  registry.versions[key].push_back(std::move(version));
  registry.exports[key] = std::move(exports);
  registry.sources.erase(key);
}

void record_assignment(Scope& scope, const GlobalVariable& variable) {
  Scope* root = &scope;
  while (root->get_parent() != nullptr) root = root->get_parent();
  auto* top_level = dynamic_cast<TopLevelScope*>(root);
  if (top_level && &top_level->get_variable(make_identifier(variable.name)) != &variable)
    top_level->get_libraries()->externally_assigned_variables.insert(&variable);
}

std::string find_exporting_library(std::string_view name) {
  for (const auto& [library_name, exports] : get_standard_libraries()) {
    if (library_name != "(scheme r5rs)" && std::ranges::count(exports, name, &Syntax::text) > 0) {
      return library_name;
    }
  }
  return "(alate)";
}

}  // namespace alate
