#pragma once

#include <string_view>
#include <vector>

#include "compiler/syntax/syntax.h"

namespace alate {

/// One top-level form of lib/, found without parsing: only they start a line with a parenthesis.
struct LibraryForm {
  std::string_view text;  ///< Up to the next form.
  SourcePosition position;
  std::string_view comment;  ///< The lines directly above it that start with `;;`.

  bool has_keyword(std::string_view keyword) const;
  /// Returns the first identifier after the keyword.
  std::string_view get_defined_name() const;
  const Syntax& read_syntax(Arena& arena) const;
};

/// Returns the forms of every file in lib/. Thread-safe.
const std::vector<LibraryForm>& get_library_index();

}  // namespace alate
