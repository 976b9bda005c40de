#include <gmock/gmock.h>

#include "compiler/top_level/builtin_library.h"
#include "compiler/top_level/documentation.h"
#include "compiler/top_level/library_index.h"

namespace alate {
namespace {

TEST(LibraryTest, EveryDefinitionCompilesAndIsUnique) {
  EXPECT_THAT(find_library_errors(), testing::IsEmpty());
}

TEST(LibraryTest, EveryStandardExportIsDefined) {
  Arena arena;
  for (const LibraryForm& form : get_library_index()) {
    if (!form.has_keyword("define-library")) continue;
    for (const Syntax* name : form.read_syntax(arena).items[2]->items.subspan(1)) {
      EXPECT_TRUE(is_bound(find_builtin_denotation(name->text))) << name->text;
    }
  }
}

TEST(LibraryTest, EveryPublicNameIsDocumented) {
  const std::vector<DocumentationEntry> entries = list_documentation();
  for (const std::string_view name : list_public_builtin_names()) {
    const auto entry = std::ranges::find(entries, name, &DocumentationEntry::name);
    EXPECT_TRUE(entry != entries.end() && !entry->summary.empty()) << name;
  }
}

}  // namespace
}  // namespace alate
