#include "data/atom_printer.h"

#include <fmt/format.h>

#include "bytecode/builtin.h"
#include "bytecode/closure.h"
#include "data/hash_table.h"
#include "data/number_text.h"
#include "data/numeric_vectors.h"
#include "data/unicode.h"
#include "heap/differentiated.h"
#include "value/identity.h"
#include "value/symbol.h"
#include "value/utf8.h"

namespace alate {
namespace {

void append_escaped(std::string& output, std::u32string_view text, char delimiter) {
  constexpr std::u32string_view kEscapedCharacters = U"\\\n\t\r\a\b";
  constexpr std::string_view kEscapeLetters = "\\ntrab";
  for (const char32_t character : text) {
    const bool is_special = character == '\\' || character == static_cast<char32_t>(delimiter);
    if (!is_special && (character == ' ' || is_graphic(character))) {
      append_utf8(output, character);
      continue;
    }
    output += '\\';
    if (const size_t index = kEscapedCharacters.find(character); index < kEscapeLetters.size()) {
      output += kEscapeLetters[index];
    } else {
      output += is_special ? std::string(1, delimiter) : fmt::format("x{:x};", uint32_t{character});
    }
  }
}

void print_string(std::string& output, std::u32string_view text, const PrintOptions& options) {
  const std::u32string_view shown = text.substr(0, options.max_size);
  const std::string_view quote = options.is_display ? "" : "\"";
  output += quote;
  if (options.is_display) {
    for (const char32_t character : shown) append_utf8(output, character);
  } else {
    append_escaped(output, shown, '"');
  }
  if (shown.size() < text.size()) output += "...";
  output += quote;
}

void write_character(std::string& output, char32_t character) {
  output += "#\\";
  if (const auto name = find_character_name(character)) {
    output += *name;
  } else if (is_graphic(character)) {
    append_utf8(output, character);
  } else {
    output += fmt::format("x{:x}", uint32_t{character});
  }
}

/// True if `name` starts as a number does, including the complex numbers of other implementations.
bool resembles_number(std::u32string_view name) {
  if (name.starts_with('+') || name.starts_with('-')) {
    name.remove_prefix(1);
    const std::u32string folded = foldcase_text(name);
    if (folded == U"i" || folded.starts_with(U"inf.0") || folded.starts_with(U"nan.0")) return true;
  }
  if (name.starts_with('.')) name.remove_prefix(1);
  return !name.empty() && name[0] >= '0' && name[0] <= '9';
}

bool needs_vertical_bars(std::u32string_view name) {
  constexpr std::u32string_view kDelimiters = U"()[]{}\"';`,|\\";
  constexpr std::u32string_view kReservedInitials = U"#\u2018\u2019\u201C\u201D";
  return name.empty() || name == U"." || name.find_first_of(kReservedInitials) == 0 ||
         resembles_number(name) || name.find_first_of(kDelimiters) != std::u32string_view::npos ||
         !std::ranges::all_of(name, is_graphic);
}

bool is_lowercase_identifier(std::string_view name) {
  const auto is_allowed = [](char byte) { return (byte >= 'a' && byte <= 'z') || byte == '-'; };
  return !name.empty() && name[0] != '-' && std::ranges::all_of(name, is_allowed);
}

void write_symbol(std::string& output, std::string_view name) {
  if (is_lowercase_identifier(name) || !needs_vertical_bars(decode_utf8(name))) {
    output += name;
    return;
  }
  output += '|';
  append_escaped(output, decode_utf8(name), '|');
  output += '|';
}

template <typename Element>
void print_numeric_vector(std::string& output, std::string_view tag,
                          std::span<const Element> elements, const PrintOptions& options) {
  const size_t start = output.size();
  output.append("#").append(tag).append("(");
  for (size_t index = 0; index < elements.size(); ++index) {
    if (index > 0) output += ' ';
    if (index >= options.max_length || output.size() - start > options.max_size) {
      output += "...";
      break;
    }
    if constexpr (std::floating_point<Element>) {
      append_float(output, elements[index]);
    } else {
      output += std::to_string(elements[index]);
    }
  }
  output += ')';
}

void print_number(std::string& output, Value number, size_t max_size) {
  constexpr size_t kMinShownSize = 64;
  const size_t start = output.size();
  append_number(output, number);
  const size_t size = output.size() - start;
  const size_t shown_size = std::max(max_size, kMinShownSize);
  if (size <= shown_size) return;
  output.resize(start + shown_size);
  output += fmt::format("...[{} characters]", size);
}

std::string describe_procedure(const Code& code) {
  if (code.builtin != nullptr) return fmt::format("procedure {}", code.builtin->get_name());
  const Value name = code.get_definition().name;
  return is_symbol(name) ? fmt::format("procedure {}", get_symbol_name(name)) : "procedure";
}

/// Returns the text between `#<` and `>`.
std::string describe_opaque_value(Value value) {
  if (value.is_pid() || value.is_ref()) {
    const GlobalId id = get_global_id(value);
    return fmt::format("{} {:08x}.{}", value.is_pid() ? "pid" : "ref",
                       static_cast<uint32_t>(id.node), id.serial);
  }
  if (value == kEof) return "eof";
  if (value == kUnbound) return "unbound";
  if (!value.is_pointer()) return "unspecified";
  if (value.is_closure()) return describe_procedure(ClosureRef(value).get_code());
  if (is_node_object(value)) return NodeObject::from_value(value).describe();
  if (HashTableRef::matches(value)) {
    return fmt::format("hash-table size: {}", HashTableRef(value).get_size());
  }
  switch (get_header(value).get_type()) {
    case ObjectType::kPromise:
      return "promise";
    case ObjectType::kParameter:
      return "parameter";
    case ObjectType::kPrivatePort:
      return load_slot(value, 1).is_false() ? "output-port" : "input-port";
    case ObjectType::kPrivateWeakTable:
      return "weak-table";
    case ObjectType::kRng:
      return "rng";
    case ObjectType::kDifferentiatedFloat: {
      std::string text = "differentiated ";
      append_float(text, get_differentiated_float(value).number.value);
      return text;
    }
    case ObjectType::kDifferentiatedVector:
      return fmt::format("differentiated f64vector length: {}", get_element_words(value).size());
    default:
      return "internal-object";
  }
}

void print_other_value(std::string& output, Value value, const PrintOptions& options) {
  switch (value.is_object() ? get_header(value).get_type() : ObjectType::kClosure) {
#define ALATE_PRINT_CASE(tag, Array)                                         \
  case Array::kType:                                                         \
    print_numeric_vector(output, tag, Array(value).get_elements(), options); \
    break;
    ALATE_NUMERIC_VECTOR_TYPES(ALATE_PRINT_CASE)
#undef ALATE_PRINT_CASE
    default:
      output.append("#<").append(describe_opaque_value(value)).append(">");
  }
}

}  // namespace

void print_atom(std::string& output, Value value, const PrintOptions& options) {
  if (is_number(value)) {
    print_number(output, value, options.max_size);
  } else if (StringRef::matches(value)) {
    print_string(output, get_text(StringRef(value)), options);
  } else if (is_symbol(value) && options.is_display) {
    output += get_symbol_name(value);
  } else if (is_symbol(value)) {
    write_symbol(output, get_symbol_name(value));
  } else if (value.is_character()) {
    (options.is_display ? append_utf8 : write_character)(output, value.get_character());
  } else if (value.is_boolean()) {
    output += value.is_false() ? "#f" : "#t";
  } else if (value.is_null()) {
    output += "()";
  } else {
    print_other_value(output, value, options);
  }
}

}  // namespace alate
