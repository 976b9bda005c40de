#pragma once

#include <set>
#include <string>

namespace alate {

/// Returns the paths that match `pattern`. Its component `**` matches zero or more directories that
/// are not hidden. Throws a SchemeError if no path matches, or if a directory cannot be listed.
std::set<std::string> list_matching_paths(const std::string& pattern);

}  // namespace alate
