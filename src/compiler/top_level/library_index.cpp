#include "compiler/top_level/library_index.h"

#include "compiler/syntax/reader.h"
#include "compiler/top_level/library_sources.h"

namespace alate {
namespace {

constexpr std::string_view kDelimiters = " \n()";

void index_file(const LibrarySource& source, std::vector<LibraryForm>& forms) {
  const std::string* file = intern_file_name(source.path);
  const size_t first_index = forms.size();
  const char* comment_start = source.text.data();
  uint32_t line = 1;
  for (std::string_view rest = source.text; !rest.empty(); ++line) {
    if (rest.starts_with('(')) {
      if (forms.size() > first_index) forms.back().text.remove_suffix(rest.size());
      forms.push_back({rest, {file, line, 1}, {comment_start, rest.data()}});
    }
    const bool is_documentation = rest.starts_with(";;") && !rest.starts_with(";;;");
    rest.remove_prefix(std::min(rest.find('\n'), rest.size() - 1) + 1);
    if (!is_documentation) comment_start = rest.data();
  }
}

}  // namespace

bool LibraryForm::has_keyword(std::string_view keyword) const {
  return text.substr(1, text.find_first_of(kDelimiters, 1) - 1) == keyword;
}

std::string_view LibraryForm::get_defined_name() const {
  const size_t start = text.find_first_not_of(kDelimiters, text.find_first_of(kDelimiters, 1));
  return text.substr(start, text.find_first_of(kDelimiters, start) - start);
}

const Syntax& LibraryForm::read_syntax(Arena& arena) const {
  return *Reader(arena, text, position).read_datum();
}

const std::vector<LibraryForm>& get_library_index() {
  static const auto* index = [] {
    auto* forms = new std::vector<LibraryForm>;
    for (const LibrarySource& source : get_library_sources()) index_file(source, *forms);
    return forms;
  }();
  return *index;
}

}  // namespace alate
