#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace alate {

/// Bin i is [edges[i], edges[i + 1]); the last bin also includes its upper edge.
struct Histogram {
  std::vector<double> edges;
  std::vector<size_t> counts;
};

/// Divides the range of `sample`, which must be non-empty and have a finite range, into
/// `bin_count` equal bins. Without `bin_count`, chooses bins whose edges are round numbers.
Histogram build_histogram(std::span<const double> sample, std::optional<size_t> bin_count);

/// Returns one line per bin with its edges, count and a bar.
std::string format_histogram_text(const Histogram& histogram);

/// Returns a standalone SVG document. `title` is UTF-8 text, and is never interpreted as markup.
std::string format_histogram_svg(const Histogram& histogram, std::string_view title);

}  // namespace alate
