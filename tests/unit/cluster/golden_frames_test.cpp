// Pins each kind of frame that the simulator produces. A line of the golden file is the kind and
// the bytes of its commonest size, with `..` for those that vary between frames.

#include <map>

#include "cluster/frame_observer.h"
#include "unit/cluster/simulation/random_scenario.h"
#include "unit/golden_file.h"

namespace alate {
namespace {

/// With fewer frames of a size, a byte may be constant by chance, and only the size is pinned.
constexpr size_t kMinFrameCount = 50;

struct FrameShape {
  std::vector<std::map<uint8_t, size_t>> byte_counts;  ///< By offset and value.
  size_t count = 0;

  void add_frame(ByteView frame) {
    ++count;
    byte_counts.resize(frame.size());
    for (size_t index = 0; index < frame.size(); ++index) ++byte_counts[index][frame[index]];
  }
  std::string format_pattern() const {
    std::string pattern;
    for (const auto& counts : byte_counts) {
      const bool is_constant = counts.size() == 1 && count >= kMinFrameCount;
      pattern += is_constant ? fmt::format("{:02x}", counts.begin()->first) : "..";
    }
    return pattern;
  }
  /// Another schedule may add rare values, so most frames must have each pinned byte, not all.
  bool matches_pattern(const std::string& pattern) {
    for (size_t index = 0; index < byte_counts.size(); ++index) {
      const std::string expected = pattern.substr(2 * index, 2);
      if (expected != ".." && 2 * byte_counts[index][std::stoi(expected, nullptr, 16)] <= count)
        return false;
    }
    return count > 0;
  }
};

class FrameSurvey {
 public:
  using ShapesBySize = std::map<size_t, FrameShape>;

  FrameSurvey() {
    const auto previous = std::exchange(observe_frame, [this](const ObservedFrame& frame) {
      if (!frame.payload.empty())
        shapes[get_kind(frame)][frame.payload.size()].add_frame(frame.payload);
    });
    for (uint64_t seed = 0; seed < 150; ++seed) run_random_scenario({seed});
    observe_frame = previous;
  }

  static const FrameShape& find_commonest(const ShapesBySize& shapes) {
    return std::ranges::max_element(shapes, {},
                                    [](const auto& entry) { return entry.second.count; })
        ->second;
  }

  std::map<std::string, ShapesBySize> shapes;

 private:
  /// The service and the first byte, and for a request or its reply also the method.
  std::string get_kind(const ObservedFrame& frame) {
    ByteReader reader(frame.payload);
    const int type = reader.read_byte();
    std::string kind = fmt::format("{}/{}", static_cast<int>(frame.service), type);
    if (frame.service != ServiceId::kRequests) return kind;
    std::string& method =
        methods_[{type == 0 ? frame.source : frame.destination, reader.read_varint()}];
    if (type == 0) method = reader.read_bytes();
    return kind + "/" + method;
  }

  std::map<std::pair<NodeId, uint64_t>, std::string> methods_;
};

TEST(GoldenFrames, MatchTheWireVersion) {
  FrameSurvey survey;
  std::string actual;
  for (const auto& [kind, shapes] : survey.shapes) {
    actual += fmt::format("{} {}\n", kind, FrameSurvey::find_commonest(shapes).format_pattern());
  }
  std::istringstream golden(read_wire_golden_file("frames.txt", actual));
  for (std::string kind, pattern; golden >> kind >> pattern;) {
    const auto entry = survey.shapes.extract(kind);
    const bool is_rare = pattern.starts_with("..");
    EXPECT_TRUE(entry ? entry.mapped()[pattern.size() / 2].matches_pattern(pattern) : is_rare)
        << "frame " << kind << ": " << kWireChangeAdvice;
  }
  for (const auto& [kind, shapes] : survey.shapes) {
    EXPECT_LT(FrameSurvey::find_commonest(shapes).count, kMinFrameCount)
        << "new frame " << kind << ": " << kWireChangeAdvice;
  }
}

}  // namespace
}  // namespace alate
