#include <fmt/format.h>

#include "base/format_count.h"
#include "builtins/language/top_level.h"
#include "compiler/expander/name_suggestions.h"
#include "compiler/top_level/builtin_library.h"
#include "compiler/top_level/documentation.h"
#include "data/lists.h"
#include "data/printer.h"
#include "value/symbol.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

constexpr std::string_view kOverview =
    R"text((help name)        describes a built-in, such as (help parallel-map)
(apropos "text")   lists the built-in names that contain the text
(time expression)  measures an evaluation
(nodes)            lists the server nodes
Tab completes a name, Ctrl-C stops the evaluation on every node, and Ctrl-D exits.
)text";

std::string describe_variable(const std::string& name, BindingRef binding) {
  if (binding.is_cell())
    return fmt::format("{} is a top-level variable that set! assigns.\n", name);
  const Value content = binding.get_content();
  if (content == kUnbound) return fmt::format("{} has no value yet.\n", name);
  if (!content.is_closure()) {
    return fmt::format("{} is a top-level variable: {}\n", name,
                       format_value(content, kBriefPrintOptions));
  }
  const CodeDefinition& code = ClosureRef(content).get_code().get_definition();
  if (code.lines.empty()) return fmt::format("{} is a procedure.\n", name);
  return fmt::format(
      "{} is a procedure of {}{}, defined at {}:{}.\n", name, code.has_rest ? "at least " : "",
      format_count(code.required_count, "argument"), get_symbol_name(code.file), code.lines[0]);
}

std::string describe_builtin(const std::string& name) {
  for (const DocumentationEntry& entry : list_documentation()) {
    if (entry.name == name)
      return fmt::format("{}\n  {}\n", fmt::join(entry.signatures, "\n"), entry.summary);
  }
  const std::vector<std::string> names = find_similar_names(name);
  if (names.empty()) return fmt::format("{} is not defined.\n", name);
  return fmt::format("{} is not defined; did you mean {}?\n", name, fmt::join(names, " or "));
}

std::string get_help_text(CallContext& call, Value subject) {
  if (subject.is_false()) return std::string(kOverview);
  const std::string name = format_value(subject, {.is_display = true});
  const ProcessTopLevel top_level(call);
  const Denotation denotation =
      top_level.get_namespace().get_main_scope().find_denotation(make_identifier(name));
  if (const auto* variable = get_denoted<GlobalVariable>(denotation);
      variable && variable->binding_index) {
    return describe_variable(
        name, top_level.get_bindings().get_binding(call.get_heap(), *variable->binding_index));
  }
  if (is_keyword_denotation(denotation) && denotation != find_builtin_denotation(name)) {
    return fmt::format("{} is a macro.\n", name);
  }
  return describe_builtin(name);
}

Value list_builtin_names(Heap& heap) {
  ListBuilder list(heap);
  for (const std::string_view name : list_public_builtin_names())
    list.append_element(intern_symbol(name));
  return list.finish_list();
}

constexpr Builtin kHelpBuiltins[] = {
    {"(%get-help-text name)", "", invoke_builtin<get_help_text>},
    {"(%list-builtin-names)", "", invoke_builtin<list_builtin_names>},
};

const BuiltinTopic kTopic("Evaluation", kHelpBuiltins);

}  // namespace
}  // namespace alate
