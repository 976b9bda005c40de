#include "compiler/libraries.h"

#include <filesystem>

#include "compiler/builtin_library.h"
#include "compiler/library_index.h"
#include "compiler/source_files.h"
#include "compiler/top_level_context.h"

namespace alate {
namespace {

constexpr std::string_view kFeatures[] = {
    "r7rs",    "alate",     "exact-closed",  "ratios",   "ieee-float", "full-unicode", "posix",
    "unix",    "gnu-linux", "little-endian", "srfi-1",   "srfi-4",     "srfi-8",       "srfi-27",
    "srfi-48", "srfi-69",   "srfi-111",      "srfi-132", "srfi-133",   "srfi-151"};

std::string format_library_name(const Syntax& name) {
  require_list(name, "a library name such as (scheme base)", 1);
  return format_syntax(name, SIZE_MAX);
}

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
  return is_source_file(relative_path) ? std::optional(relative_path.string()) : std::nullopt;
}

ExportMap get_library_exports(TopLevelContext& context, const Syntax& name) {
  LibraryRegistry& registry = context.get_libraries();
  const std::string key = format_library_name(name);
  if (registry.exports.contains(key)) return registry.exports[key];
  if (std::optional<ExportMap> exports = find_standard_exports(key)) return *exports;
  if (const std::optional<std::string> path = find_library_file(name)) {
    if (!registry.loading_names.insert(key).second) throw_syntax_error(name, "circular import");
    context.scan_forms(read_source_file(context.get_expander().get_arena(), *path));
  }
  if (!registry.exports.contains(key)) throw_syntax_error(name, "unknown library");
  return registry.exports[key];
}

ExportMap::node_type extract_export(ExportMap& exports, const Syntax& name) {
  const auto found = exports.find(require_identifier(name).text);
  if (found == exports.end()) throw_syntax_error(name, "the import set does not have this name");
  return exports.extract(found);
}

ExportMap resolve_import_set(TopLevelContext& context, const Syntax& import_set) {
  check_stack_depth(import_set.position);
  const SyntaxSpan items = require_list(import_set, "an import set such as (scheme base)", 1);
  if (items.size() < 2 || !items[1]->is_list()) return get_library_exports(context, import_set);
  ExportMap source = resolve_import_set(context, *items[1]);
  ExportMap result;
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

TopLevelContext& require_top_level(DefinitionContext& context, const Syntax& form) {
  if (!context.get_top_level()) throw_syntax_error(form, "this form is allowed only at top level");
  return *context.get_top_level();
}

void scan_import(DefinitionContext& context, const Syntax& form) {
  for (const Syntax* import_set : form.items.subspan(1)) {
    import_library(require_top_level(context, form), *import_set);
  }
}

bool is_library_available(const Syntax& name, const LibraryRegistry* registry) {
  const std::string key = format_library_name(name);
  return (registry && registry->exports.contains(key)) || find_standard_exports(key) ||
         find_library_file(name);
}

bool is_requirement_met(const Syntax& requirement, const LibraryRegistry* registry) {
  check_stack_depth(requirement.position);
  if (requirement.is_identifier()) {
    return requirement.text == "else" || std::ranges::count(kFeatures, requirement.text) > 0;
  }
  const SyntaxSpan operands = require_list(requirement, "a feature requirement", 1).subspan(1);
  auto is_met = [&](const Syntax* operand) { return is_requirement_met(*operand, registry); };
  if (requirement.has_head("and")) return std::ranges::all_of(operands, is_met);
  if (requirement.has_head("or")) return std::ranges::any_of(operands, is_met);
  if (requirement.has_head("not") && operands.size() == 1) return !is_met(operands[0]);
  if (requirement.has_head("library") && operands.size() == 1) {
    return is_library_available(*operands[0], registry);
  }
  throw_syntax_error(requirement, "expected a feature requirement");
}

using FormList = std::vector<const Syntax*>;

FormList select_conditional_forms(const Expander& expander, const Syntax& form) {
  Scope* top_level = &expander.get_scope();
  while (top_level->get_parent()) top_level = top_level->get_parent();
  for (const Syntax* clause : form.items.subspan(1)) {
    const SyntaxSpan items = require_list(*clause, "(requirement form ...)", 1);
    if (is_requirement_met(*items[0], top_level->get_libraries())) {
      return {items.begin() + 1, items.end()};
    }
  }
  return {};
}

template <bool kFoldsCase>
FormList read_included_forms(const Expander& expander, const Syntax& form) {
  FormList forms;
  for (const Syntax* path : form.items.subspan(1)) {
    if (path->kind != SyntaxKind::kString) throw_syntax_error(*path, "expected a file name");
    check_expansion_size(expander.get_arena(), form.position);
    const std::string resolved_path = resolve_source_path(path->text, path->position);
    std::ranges::copy(read_source_file(expander.get_arena(), resolved_path, kFoldsCase),
                      std::back_inserter(forms));
  }
  return forms;
}

/// The handlers of a form that means (begin form ...) for the forms that `kGetForms` returns.
template <FormList (*kGetForms)(const Expander&, const Syntax&)>
constexpr SpecialForm make_splicing_form(std::string_view signature, std::string_view summary) {
  return {.signature = signature,
          .summary = summary,
          .expand =
              [](const Expander& expander, const Syntax& form) {
                return expander.get_builder(form).make_sequence(
                    expander.expand_expressions(kGetForms(expander, form)));
              },
          .scan =
              [](DefinitionContext& context, const Syntax& form) {
                context.scan_forms(kGetForms(context.get_expander(), form));
              }};
}

void scan_declarations(TopLevelContext& context, SyntaxSpan declarations, FormList& exports) {
  const Expander& expander = context.get_expander();
  for (const Syntax* declaration : declarations) {
    check_stack_depth(declaration->position);
    const SyntaxSpan operands = require_list(*declaration, "a library declaration", 1).subspan(1);
    if (declaration->has_head("export")) {
      std::ranges::copy(operands, std::back_inserter(exports));
    } else if (declaration->has_head("import")) {
      scan_import(context, *declaration);
    } else if (declaration->has_head("begin")) {
      context.scan_forms(operands);
    } else if (declaration->has_head("include")) {
      context.scan_forms(read_included_forms<false>(expander, *declaration));
    } else if (declaration->has_head("include-ci")) {
      context.scan_forms(read_included_forms<true>(expander, *declaration));
    } else if (declaration->has_head("include-library-declarations")) {
      scan_declarations(context, read_included_forms<false>(expander, *declaration), exports);
    } else if (declaration->has_head("cond-expand")) {
      scan_declarations(context, select_conditional_forms(expander, *declaration), exports);
    } else {
      throw_syntax_error(*declaration, "expected export, import, begin, include or cond-expand");
    }
  }
}

ExportMap resolve_exports(TopLevelScope& scope, const FormList& specifications) {
  ExportMap exports;
  for (const Syntax* specification : specifications) {
    const bool is_renamed = specification->has_head("rename") && specification->items.size() == 3;
    const Syntax& name = require_identifier(is_renamed ? *specification->items[1] : *specification);
    const Denotation denotation = resolve_identifier(name, scope).denotation;
    if (!is_bound(denotation)) throw_syntax_error(name, "an exported name is not defined");
    exports.emplace(require_identifier(is_renamed ? *specification->items[2] : name).text,
                    denotation);
  }
  return exports;
}

void scan_library_definition(DefinitionContext& context, const Syntax& form) {
  TopLevelContext& program = require_top_level(context, form);
  LibraryRegistry& registry = program.get_libraries();
  const std::string name = format_library_name(*form.items[1]);
  TopLevelScope& scope = registry.scopes.emplace_back(registry, name, false);
  TopLevelContext library(context.get_expander().get_arena(), scope);
  FormList export_specifications;
  scan_declarations(library, form.items.subspan(2), export_specifications);
  program.add_expanded_forms(library.expand_deferred_forms());
  registry.exports[name] = resolve_exports(scope, export_specifications);
}

[[noreturn]] FormList report_syntax_error(const Expander& /*expander*/, const Syntax& form) {
  std::string message;
  for (const Syntax* part : form.items.subspan(1)) {
    const bool is_message = message.empty() && part->kind == SyntaxKind::kString;
    message += is_message ? std::string(part->text) : " " + format_syntax(*part);
  }
  throw_syntax_error(form.position, message);
}

constexpr SpecialForm kLibraryForms[] = {
    {.signature =
         "(define-library name (export name ...) (import import-set ...) (begin form ...))",
     .summary = "Defines a library and runs its body. Its variables belong to this process.",
     .min_operand_count = 1,
     .scan = scan_library_definition},
    {.signature = "(import import-set ...)",
     .summary = "Binds the names that libraries export. An unknown library (a b) is loaded from "
                "a/b.sld. A program that starts with `import` sees only the imported names.",
     .scan = scan_import},
    make_splicing_form<read_included_forms<false>>(
        "(include path ...)", "Inserts the forms of each file, relative to the including file."),
    make_splicing_form<read_included_forms<true>>(
        "(include-ci path ...)", "As `include`, but folds the case of identifiers."),
    make_splicing_form<select_conditional_forms>(
        "(cond-expand (requirement form ...) ...)",
        "Inserts the forms of the first clause whose `requirement` is met; see `features`."),
    make_splicing_form<report_syntax_error>("(syntax-error message form ...)",
                                            "Raises an error when it is expanded."),
};

}  // namespace

std::span<const SpecialForm> get_library_forms() { return kLibraryForms; }

void import_library(TopLevelContext& context, const Syntax& import_set) {
  const Expander& expander = context.get_expander();
  for (const auto& [name, entry] : resolve_import_set(context, import_set)) {
    Arena& arena = expander.get_arena();
    const Syntax* identifier = arena.create(make_identifier(arena.copy_text(name)));
    // A built-in never replaces the user's own name, so the order of the imports does not matter.
    const bool is_builtin = entry.denotation == find_builtin_denotation(name);
    if (is_builtin && is_bound(expander.get_scope().find_denotation(*identifier))) continue;
    context.add_keyword(*identifier, entry.denotation);
  }
}

std::string find_exporting_library(std::string_view name) {
  for (const auto& [library_name, exports] : get_standard_libraries()) {
    if (library_name != "(scheme r5rs)" && std::ranges::count(exports, name, &Syntax::text) > 0) {
      return library_name;
    }
  }
  return "(alate)";
}

std::span<const std::string_view> get_features() { return kFeatures; }

}  // namespace alate
