#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "compiler/syntax/arena.h"
#include "value/value.h"

namespace alate {

struct SourcePosition {
  const std::string* file = nullptr;  ///< From intern_file_name.
  uint32_t line = 0;                  ///< One-based; zero if unknown.
  uint32_t column = 0;                ///< One-based, in characters.
};

/// Returns a copy of `name` that is never freed. Thread-safe.
const std::string* intern_file_name(std::string_view name);

class Scope;
struct Syntax;
using SyntaxSpan = std::span<const Syntax* const>;

/// The renaming of an identifier by one macro expansion. Unless that expansion binds the alias, it
/// means what `original` means in `scope`, where the macro was defined.
struct Alias {
  const Syntax* original;
  Scope* scope;
  uint64_t mark;  ///< Unique on this node, and never zero.
  /// The identifiers that the user wrote as operands of the macro use, separated by spaces.
  std::string_view operand_names;
};

enum class SyntaxKind : uint8_t {
  kIdentifier,     ///< `text`, and `alias` if a macro inserted it.
  kValue,          ///< `value`: an immediate, or an object in a datum that was passed to `eval`.
  kNumber,         ///< `text` is a number that needs allocation.
  kString,         ///< `text`, in UTF-8.
  kList,           ///< `items`, and `tail` if it is dotted.
  kVector,         ///< `items`.
  kNumericVector,  ///< `items`; `text` is the SRFI 4 tag, such as "f64".
  kBackReference,  ///< A cycle: `tail` is the enclosing datum, which has `is_labeled` set.
};

/// An immutable datum with source positions. It lives in an arena, outside every heap, and is
/// acyclic except through kBackReference.
struct Syntax {
  SyntaxKind kind;
  bool is_labeled = false;  ///< Referenced more than once, so its identity matters.
  SourcePosition position;
  std::string_view text;
  SyntaxSpan items;
  const Syntax* tail = nullptr;
  const Alias* alias = nullptr;
  Value value = kFalse;

  bool is_identifier() const { return kind == SyntaxKind::kIdentifier; }
  bool is_named(std::string_view name) const { return is_identifier() && text == name; }
  bool is_list() const { return kind == SyntaxKind::kList; }
  bool is_proper_list() const { return is_list() && tail == nullptr; }
  bool is_pair() const { return is_list() && !items.empty(); }
  /// Returns whether this is a proper list whose first element is the identifier `name`.
  bool has_head(std::string_view name) const {
    return is_pair() && tail == nullptr && items[0]->is_named(name);
  }
  uint64_t get_mark() const { return alias ? alias->mark : 0; }
};

inline Syntax make_identifier(std::string_view name) {
  return {.kind = SyntaxKind::kIdentifier, .text = name};
}

/// Returns whether binding one identifier would capture the other (bound-identifier=?).
inline bool is_same_identifier(const Syntax& left, const Syntax& right) {
  return left.get_mark() == right.get_mark() && left.text == right.text;
}

/// Copies `items`. A `tail` that is an unlabeled list is appended to them.
const Syntax* make_list_syntax(Arena& arena, SourcePosition position, SyntaxSpan items,
                               const Syntax* tail = nullptr);

/// Returns `list` without its first `count` items, in constant time.
const Syntax* drop_items(Arena& arena, const Syntax& list, size_t count);

/// Returns a fresh alias of `identifier`.
const Syntax* make_alias(Arena& arena, const Syntax& identifier, Scope& scope,
                         SourcePosition position, std::string_view operand_names = {});

/// Returns the external representation, truncated after about `max_length` bytes.
std::string format_syntax(const Syntax& syntax, size_t max_length = 120);

[[noreturn]] void throw_syntax_error(SourcePosition position, std::string_view message);
[[noreturn]] void throw_syntax_error(const Syntax& form, std::string_view message);
[[noreturn]] void throw_read_error(SourcePosition position, std::string_view message);
[[noreturn]] void throw_compiler_limit_error(SourcePosition position, std::string_view message);

/// Throws a limit error if this thread's stack is nearly full. The user controls nesting depth, so
/// every recursive function of the compiler calls this. Also calls check_cancellation, as the next
/// does.
void check_stack_depth(SourcePosition position);

/// Throws a limit error if `arena` and `temporary_bytes` outside it exceed its limit.
void check_expansion_size(const Arena& arena, SourcePosition position, size_t temporary_bytes = 0);

}  // namespace alate
