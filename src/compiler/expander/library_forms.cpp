// define-library and import, and the forms that select source text: include and cond-expand.

#include "compiler/syntax/source_files.h"
#include "compiler/top_level/libraries.h"
#include "compiler/top_level/top_level_context.h"

namespace alate {
namespace {

constexpr std::string_view kFeatures[] = {
    "r7rs",    "alate",     "exact-closed",  "ratios",   "ieee-float", "full-unicode", "posix",
    "unix",    "gnu-linux", "little-endian", "srfi-1",   "srfi-4",     "srfi-8",       "srfi-27",
    "srfi-48", "srfi-69",   "srfi-111",      "srfi-132", "srfi-133",   "srfi-151"};

TopLevelContext& require_top_level(DefinitionContext& context, const Syntax& form) {
  if (!context.get_top_level()) throw_syntax_error(form, "this form is allowed only at top level");
  return *context.get_top_level();
}

void scan_import(DefinitionContext& context, const Syntax& form) {
  for (const Syntax* import_set : form.items.subspan(1)) {
    import_library(require_top_level(context, form), *import_set);
  }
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
  SourceRecorder recorder;
  scan_declarations(library, form.items.subspan(2), export_specifications);
  program.add_expanded_forms(library.expand_deferred_forms());
  library.commit_bindings();
  add_library_version(program, form, scope, resolve_exports(scope, export_specifications));
  record_library_sources(registry, *form.items[1], recorder.hashes);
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

std::span<const std::string_view> get_features() { return kFeatures; }

}  // namespace alate
