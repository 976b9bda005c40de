#include "compiler/top_level/documentation.h"

#include <fmt/format.h>

#include "base/ascii.h"
#include "compiler/expander/expander.h"
#include "compiler/syntax/reader.h"
#include "compiler/top_level/builtin_library.h"
#include "compiler/top_level/library_index.h"

namespace alate {
namespace {

/// The topic for each file of lib/, by the first matching prefix of its path.
constexpr std::pair<std::string_view, std::string_view> kLibraryTopics[] = {
    {"boxes", "Boxes"},
    {"complex", "Numbers"},
    {"control", "Control"},
    {"data/mapping", "Mapping"},
    {"data/memoize", "Control"},
    {"data/numbers", "Numbers"},
    {"data/pair", "Pairs and lists"},
    {"evaluation", "Evaluation"},
    {"exceptions", "Errors"},
    {"interaction", "Evaluation"},
    {"jobs", "Jobs"},
    {"memory", "Sharing and memory"},
    {"parameters", "Control"},
    {"ports", "Ports and files"},
    {"processes", "Receiving"},
    {"promises", "Control"},
    {"srfi/bitwise", "Integers"},
    {"srfi/format", "Output"},
    {"srfi/hash", "Hash tables"},
    {"srfi/list", "Pairs and lists"},
    {"srfi/random", "Random numbers"},
    {"srfi/sorting", "Sorting"},
    {"srfi/vectors", "Vectors"},
    {"supervisor", "Links and monitors"},
    {"syntax", "Syntax"},
    {"tables/matrix", "Linear algebra"},
    {"services", "Services"},
    {"tables/numerical_methods", "Numerical methods"},
    {"gradient", "Numerical methods"},
    {"tables/data_files", "Ports and files"},
    {"tables/", "Tables"},
    {"tasks", "Tasks"},
    {"weak_tables", "Weak tables"},
};

std::string_view get_library_topic(std::string_view path) {
  for (const auto& [prefix, topic] : kLibraryTopics) {
    if (path.substr(path.find('/') + 1).starts_with(prefix)) return topic;
  }
  return "Utilities";
}

std::string join_comment_lines(std::string_view comment) {
  std::string text;
  while (!comment.empty()) {
    comment.remove_prefix(comment.find_first_not_of("; "));
    const std::string_view line = comment.substr(0, comment.find('\n'));
    text += fmt::format("{}{}", text.empty() ? "" : " ", line);
    comment.remove_prefix(line.size() + 1);
  }
  return text;
}

/// Returns a signature such as "(name required [optional] rest ...)".
std::string format_signature(std::string_view name, const Syntax& formals) {
  std::string text = fmt::format("({}", name);
  bool is_optional = false;
  for (const Syntax* formal : formals.items) {
    const std::string_view parameter = (formal->is_pair() ? formal->items[0] : formal)->text;
    if (is_optional) {
      text += fmt::format(" [{}]", parameter);
    } else if (parameter == "#!optional") {
      is_optional = true;
    } else {
      text += fmt::format(" {}", parameter);
    }
  }
  const Syntax* rest = formals.is_list() ? formals.tail : &formals;
  return text + (rest ? fmt::format(" {} ...)", rest->text) : ")");
}

std::vector<std::string> derive_signatures(const LibraryForm& form) {
  Arena arena;
  const std::string_view name = form.get_defined_name();
  const SyntaxSpan items = form.read_syntax(arena).items;
  if (items[1]->is_pair()) return {format_signature(name, *drop_items(arena, *items[1], 1))};
  if (!items[2]->has_head("case-lambda")) return {std::string(name)};
  std::vector<std::string> signatures;
  for (const Syntax* clause : items[2]->items.subspan(1)) {
    signatures.push_back(format_signature(name, *clause->items[0]));
  }
  return signatures;
}

DocumentationEntry document_library_form(const LibraryForm& form) {
  DocumentationEntry entry{std::string(form.get_defined_name()),
                           std::string(get_library_topic(*form.position.file)),
                           derive_signatures(form), join_comment_lines(form.comment)};
  if (!entry.summary.starts_with("(" + entry.name)) return entry;
  Arena arena;
  Reader reader(arena, entry.summary, form.position);
  reader.read_datum();
  entry.signatures = {entry.summary.substr(0, reader.get_offset())};
  entry.summary.erase(0, entry.summary.find_first_not_of(": ", reader.get_offset()));
  entry.summary[0] = upcase_ascii(entry.summary[0]);
  return entry;
}

std::string escape_table_cell(std::string_view text) {
  std::string escaped;
  for (const char byte : text) escaped += byte == '|' ? "\\|" : std::string(1, byte);
  return escaped;
}

std::string make_heading_anchor(std::string heading) {
  for (char& byte : heading) byte = byte == ' ' ? '-' : downcase_ascii(byte);
  return heading;
}

}  // namespace

std::vector<DocumentationEntry> list_documentation() {
  std::vector<DocumentationEntry> entries;
  auto add_entry = [&](std::string_view topic, const auto& source) {
    entries.push_back({std::string(source.get_name()),
                       std::string(topic),
                       {std::string(source.signature)},
                       std::string(source.summary)});
  };
  for (const SpecialForm* form : list_special_forms()) add_entry("Syntax", *form);
  for (const BuiltinTopic* topic : get_builtin_topics()) {
    for (const Builtin& builtin : topic->builtins) add_entry(topic->title, builtin);
  }
  for (const LibraryForm& form : get_library_index()) {
    if (form.has_keyword("define") || form.has_keyword("define-syntax"))
      entries.push_back(document_library_form(form));
  }
  std::erase_if(entries,
                [](const DocumentationEntry& entry) { return is_private_name(entry.name); });
  std::ranges::stable_sort(entries, {}, &DocumentationEntry::topic);
  return entries;
}

std::string generate_reference_manual() {
  std::string contents =
      "# Reference\n\nEvery built-in name, as `(help name)` describes it. `make reference` "
      "generates this page from the\nsources. Brackets mark optional arguments.\n\n";
  std::string sections;
  std::string topic;
  for (const DocumentationEntry& entry : list_documentation()) {
    if (std::exchange(topic, entry.topic) != entry.topic) {
      contents += fmt::format("- [{}](#{})\n", topic, make_heading_anchor(topic));
      sections += fmt::format("\n## {}\n\n| Form | Meaning |\n| --- | --- |\n", topic);
    }
    const std::string signatures = fmt::format("`{}`", fmt::join(entry.signatures, "`, `"));
    sections += fmt::format("| {} | {} |\n", escape_table_cell(signatures),
                            escape_table_cell(entry.summary));
  }
  return contents + sections;
}

}  // namespace alate
