#include "compiler/syntax/syntax.h"

#include <fmt/format.h>

#include <atomic>
#include <mutex>
#include <set>

#include "compiler/syntax/datum.h"
#include "data/printer.h"
#include "value/call_limits.h"
#include "value/error.h"

namespace alate {
namespace {

[[noreturn]] void throw_at_position(ErrorKind kind, SourcePosition position,
                                    std::string_view message) {
  if (!position.file) throw SchemeError(kind, std::string(message));
  throw SchemeError(
      kind, fmt::format("{}:{}:{}: {}", *position.file, position.line, position.column, message));
}

}  // namespace

const std::string* intern_file_name(std::string_view name) {
  static std::mutex mutex;
  static auto* names = new std::set<std::string>;
  const std::lock_guard lock(mutex);
  return &*names->emplace(name).first;
}

const Syntax* make_list_syntax(Arena& arena, SourcePosition position, SyntaxSpan items,
                               const Syntax* tail) {
  if (tail && items.empty()) return tail;
  if (tail && tail->is_list() && !tail->is_labeled) {
    std::vector<const Syntax*> all_items(items.begin(), items.end());
    all_items.insert(all_items.end(), tail->items.begin(), tail->items.end());
    return make_list_syntax(arena, position, all_items, tail->tail);
  }
  return arena.create(Syntax{.kind = SyntaxKind::kList,
                             .position = position,
                             .items = arena.copy_array(items),
                             .tail = tail});
}

const Syntax* drop_items(Arena& arena, const Syntax& list, size_t count) {
  if (count == 0) return &list;
  if (count == list.items.size() && list.tail) return list.tail;
  return arena.create(Syntax{.kind = SyntaxKind::kList,
                             .position = list.position,
                             .items = list.items.subspan(count),
                             .tail = list.tail});
}

const Syntax* make_alias(Arena& arena, const Syntax& identifier, Scope& scope,
                         SourcePosition position, std::string_view operand_names) {
  static std::atomic<uint64_t> last_mark = 0;
  return arena.create(
      Syntax{.kind = SyntaxKind::kIdentifier,
             .position = position,
             .text = identifier.text,
             .alias = arena.create(Alias{&identifier, &scope, ++last_mark, operand_names})});
}

std::string format_syntax(const Syntax& syntax, size_t max_length) {
  const LiteralHeap scratch;
  return format_value(convert_syntax_to_datum(scratch.get_heap(), syntax),
                      {.max_size = max_length});
}

void throw_syntax_error(SourcePosition position, std::string_view message) {
  throw_at_position(ErrorKind::kGeneral, position, message);
}

void throw_syntax_error(const Syntax& form, std::string_view message) {
  const std::string_view separator = message.starts_with("expected ") ? ", but got " : ": ";
  throw_syntax_error(form.position, fmt::format("{}{}{}", message, separator, format_syntax(form)));
}

void throw_read_error(SourcePosition position, std::string_view message) {
  throw_at_position(ErrorKind::kRead, position, message);
}

void throw_compiler_limit_error(SourcePosition position, std::string_view message) {
  throw_at_position(ErrorKind::kLimit, position, message);
}

void check_expansion_size(const Arena& arena, SourcePosition position, size_t temporary_bytes) {
  check_cancellation();
  if (arena.get_allocated_bytes() + temporary_bytes <= arena.get_max_bytes()) return;
  throw_compiler_limit_error(
      position, fmt::format("the source and its macro expansion exceed the limit of {} MiB",
                            arena.get_max_bytes() >> 20));
}

}  // namespace alate
