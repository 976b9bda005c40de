#include "compiler/expander/name_suggestions.h"

#include <fmt/format.h>

#include "compiler/top_level/builtin_library.h"
#include "compiler/top_level/libraries.h"

namespace alate {
namespace {

constexpr size_t kMaxSuggestionCount = 3;
constexpr size_t kMaxEditDistance = 3;

/// Counts insertions, deletions, substitutions and transpositions of adjacent bytes.
size_t compute_edit_distance(std::string_view left, std::string_view right) {
  std::vector distances(left.size() + 1, std::vector<size_t>(right.size() + 1));
  for (size_t row = 0; row <= left.size(); ++row) {
    for (size_t column = 0; column <= right.size(); ++column) {
      size_t& distance = distances[row][column] = row + column;
      if (row == 0 || column == 0) continue;
      distance = std::min({distances[row - 1][column] + 1, distances[row][column - 1] + 1,
                           distances[row - 1][column - 1] + (left[row - 1] != right[column - 1])});
      if (row > 1 && column > 1 && left[row - 1] == right[column - 2] &&
          left[row - 2] == right[column - 1]) {
        distance = std::min(distance, distances[row - 2][column - 2] + 1);
      }
    }
  }
  return distances.back().back();
}

}  // namespace

std::vector<std::string> find_similar_names(std::string_view name,
                                            std::vector<std::string> other_names) {
  for (const std::string_view builtin : list_public_builtin_names())
    other_names.emplace_back(builtin);
  size_t best_distance = std::min(name.size() / 3, kMaxEditDistance);
  std::vector<std::string> best_names;
  for (const std::string& candidate : other_names) {
    if (std::abs(std::ssize(name) - std::ssize(candidate)) > static_cast<ptrdiff_t>(best_distance))
      continue;
    const size_t distance = compute_edit_distance(name, candidate);
    if (distance == 0 || distance > best_distance) continue;
    if (std::exchange(best_distance, distance) > distance) best_names.clear();
    if (std::ranges::count(best_names, candidate) == 0) best_names.push_back(candidate);
  }
  best_names.resize(std::min(best_names.size(), kMaxSuggestionCount));
  return best_names;
}

std::optional<std::string> suggest_for_unbound_name(std::string_view name, TopLevelScope& scope) {
  const Denotation denotation = scope.find_denotation(make_identifier(name));
  if (is_keyword_denotation(denotation))
    return fmt::format("the macro {} was defined after the code that uses it", name);
  if (is_bound(denotation)) return fmt::format("the definition of {} had not been evaluated", name);
  if (!is_private_name(name) && is_bound(find_builtin_denotation(name))) {
    return fmt::format("the program does not import it from {}", find_exporting_library(name));
  }
  const std::vector<std::string> names = find_similar_names(name, scope.list_bound_names());
  if (names.empty()) return std::nullopt;
  return fmt::format("did you mean {}?", fmt::join(names, " or "));
}

}  // namespace alate
