#include "data/histogram.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "math/functions.h"

namespace alate {
namespace {

constexpr size_t kTextBarWidth = 48;

constexpr int kImageWidth = 720;
constexpr int kImageHeight = 400;
constexpr double kPlotLeft = 70;
constexpr double kPlotRight = 680;
constexpr double kPlotTop = 44;
constexpr double kPlotBottom = 360;
constexpr size_t kMaxLabelIntervalCount = 8;

/// Returns the least of 1, 2 or 5 times a power of ten that is at least `minimum`.
double round_up_step(double minimum) {
  const double power = math::pow(10, std::floor(math::log(minimum) / math::log(10)));
  for (const double factor : {1, 2, 5}) {
    if (factor * power >= minimum) return factor * power;
  }
  return 10 * power;
}

std::vector<double> choose_round_edges(double low, double high, size_t sample_size) {
  const double max_bin_count = std::clamp(2 * std::sqrt(sample_size), 5.0, 32.0);
  const double step = round_up_step((high - low) / max_bin_count);
  // Dividing by the reciprocal makes the edge 3/10 equal to the value 0.3, which 3 * 0.1 is not.
  const auto get_edge = [&](double index) {
    return step < 1 ? index / std::round(1 / step) : index * step;
  };
  double index = std::floor(low / step) + 1;
  while (get_edge(index) > low) --index;
  std::vector<double> edges{get_edge(index)};
  while (edges.back() <= high) edges.push_back(get_edge(++index));
  return edges;
}

std::vector<double> choose_equal_edges(double low, double high, size_t bin_count) {
  std::vector<double> edges(bin_count + 1, high);
  const double step = (high - low) / static_cast<double>(bin_count);
  for (size_t index = 0; index < bin_count; ++index) edges[index] = low + step * index;
  return edges;
}

/// Uses as many significant digits as it takes to tell adjacent edges apart.
std::vector<std::string> format_edges(const std::vector<double>& edges) {
  const double magnitude = std::max(std::abs(edges.front()), std::abs(edges.back()));
  const bool omits_fraction = edges[1] - edges[0] >= 10 && magnitude < 1e15;
  std::vector<std::string> labels(edges.size());
  for (int precision = 6; precision <= 17; ++precision) {
    std::ranges::transform(edges, labels.begin(), [&](double edge) {
      return omits_fraction ? fmt::format("{:.0f}", edge) : fmt::format("{:.{}g}", edge, precision);
    });
    if (std::ranges::adjacent_find(labels) == labels.end()) break;
  }
  return labels;
}

std::string escape_xml(std::string_view text) {
  std::string escaped;
  for (size_t index = 0; index < text.size(); ++index) {
    const auto byte = static_cast<unsigned char>(text[index]);
    if (std::string_view("<>&\"'").find(text[index]) != std::string_view::npos) {
      escaped += byte == '<'   ? "&lt;"
                 : byte == '>' ? "&gt;"
                 : byte == '&' ? "&amp;"
                               : fmt::format("&#{};", int{byte});
    } else if (text.substr(index, 3) == "\xef\xbf\xbe" || text.substr(index, 3) == "\xef\xbf\xbf") {
      index += 2;  // XML has no way to write U+FFFE, U+FFFF or most control characters.
    } else {
      escaped += byte < ' ' ? ' ' : text[index];
    }
  }
  return escaped;
}

std::string format_svg_label(double x, double y, std::string_view anchor, std::string_view text) {
  return fmt::format("<text x=\"{:.1f}\" y=\"{:.1f}\" text-anchor=\"{}\">{}</text>\n", x, y, anchor,
                     escape_xml(text));
}

std::string format_svg_count_axis(size_t step, size_t limit) {
  std::string svg;
  for (size_t count = 0; count <= limit; count += step) {
    const double y = kPlotBottom - (kPlotBottom - kPlotTop) * count / limit;
    svg += fmt::format("<path d=\"M{} {:.1f}H{}\" stroke=\"#ddd\"/>\n", kPlotLeft, y, kPlotRight);
    svg += format_svg_label(kPlotLeft - 8, y + 4, "end", std::to_string(count));
  }
  return svg;
}

std::string format_svg_bars(const Histogram& histogram, size_t count_limit) {
  const std::vector<std::string> labels = format_edges(histogram.edges);
  const size_t bin_count = histogram.counts.size();
  const double bin_width = (kPlotRight - kPlotLeft) / bin_count;
  std::string svg;
  for (size_t bin = 0; bin < bin_count; ++bin) {
    const double height = (kPlotBottom - kPlotTop) * histogram.counts[bin] / count_limit;
    svg += fmt::format(
        "<rect x=\"{:.2f}\" y=\"{:.2f}\" width=\"{:.2f}\" height=\"{:.2f}\" fill=\"#3b6ea5\">"
        "<title>{} to {}: {}</title></rect>\n",
        kPlotLeft + bin_width * (bin + 0.03), kPlotBottom - height, bin_width * 0.94, height,
        labels[bin], labels[bin + 1], histogram.counts[bin]);
  }
  const size_t stride = (bin_count + kMaxLabelIntervalCount - 1) / kMaxLabelIntervalCount;
  for (size_t edge = 0; edge <= bin_count; edge += stride) {
    svg += format_svg_label(kPlotLeft + bin_width * edge, kPlotBottom + 20, "middle", labels[edge]);
  }
  return svg;
}

}  // namespace

Histogram build_histogram(std::span<const double> sample, std::optional<size_t> bin_count) {
  auto [low, high] = std::ranges::minmax(sample);
  const double resolution = std::max(std::abs(low) * 1e-12, 1e-290);
  if (high - low < resolution) {
    low -= std::max(0.5, resolution);
    high += std::max(0.5, resolution);
    bin_count = bin_count.value_or(1);
  }
  Histogram histogram{.edges = bin_count ? choose_equal_edges(low, high, *bin_count)
                                         : choose_round_edges(low, high, sample.size())};
  histogram.counts.resize(histogram.edges.size() - 1);
  const auto inner_edges = std::span(histogram.edges).subspan(1, histogram.counts.size() - 1);
  for (const double value : sample) {
    ++histogram.counts[std::ranges::upper_bound(inner_edges, value) - inner_edges.begin()];
  }
  return histogram;
}

std::string format_histogram_text(const Histogram& histogram) {
  const std::vector<std::string> labels = format_edges(histogram.edges);
  const size_t label_width = std::ranges::max(labels, {}, &std::string::size).size();
  const size_t max_count = std::ranges::max(histogram.counts);
  std::string text;
  for (size_t bin = 0; bin < histogram.counts.size(); ++bin) {
    const size_t count = histogram.counts[bin];
    const size_t bar_width = (count * kTextBarWidth + max_count - 1) / max_count;
    text += fmt::format("{:>{}} to {:>{}}  {:>{}} |{}\n", labels[bin], label_width, labels[bin + 1],
                        label_width, count, std::to_string(max_count).size(),
                        std::string(bar_width, '#'));
  }
  return text;
}

std::string format_histogram_svg(const Histogram& histogram, std::string_view title) {
  const size_t max_count = std::ranges::max(histogram.counts);
  const auto count_step = static_cast<size_t>(round_up_step(std::max(1.0, max_count / 6.0)));
  const size_t count_limit = (max_count + count_step - 1) / count_step * count_step;
  const std::string default_title = fmt::format(
      "Histogram of {} values", std::reduce(histogram.counts.begin(), histogram.counts.end()));
  return fmt::format(
      "<svg xmlns=\"http://www.w3.org/2000/svg\" width=\"{0}\" height=\"{1}\" "
      "viewBox=\"0 0 {0} {1}\" font-family=\"sans-serif\" font-size=\"13\" "
      "style=\"background:#fff\">\n{2}{3}{4}</svg>\n",
      kImageWidth, kImageHeight,
      format_svg_label(kImageWidth / 2.0, 24, "middle", title.empty() ? default_title : title),
      format_svg_count_axis(count_step, count_limit), format_svg_bars(histogram, count_limit));
}

}  // namespace alate
