#pragma once

#include <string_view>
#include <vector>

namespace alate {

struct LibrarySource {
  std::string_view path;  ///< Relative to the repository, such as "lib/control.scm".
  std::string_view text;
};

/// Returns the files of lib/, which the build embeds in the executable, sorted by path.
std::vector<LibrarySource> get_library_sources();

}  // namespace alate
