// Pins each kind of frame that the simulator produces, in two golden files.
//
// A line of the frames file is the kind and the bytes of its commonest size, with `..` for those
// that vary between frames. It survives a change of timing: only what many seeds agree on is
// pinned, and any one frame satisfies a pattern. The frames of one seed are correlated, so seeds
// are counted.
//
// A line of the snapshot file is the kind, a hash of all its frames, and its shortest frame. It
// covers the rare kinds too. It cannot tell a change of timing from one of an encoding, so both
// need a new wire version.

#include <xxhash.h>

#include <map>
#include <set>

#include "cluster/frame_observer.h"
#include "unit/cluster/simulation/random_scenario.h"
#include "unit/golden_file.h"

namespace alate {
namespace {

constexpr uint64_t kSeedCount = 150;
/// What occurs in this many seeds is absent from other schedules with a probability below 10^-6.
constexpr size_t kMinSeedCount = 20;
/// The pattern of a kind that has no common size.
constexpr char kUnpinnedPattern[] = "-";

bool matches_pattern(ByteView frame, std::string_view pattern) {
  if (pattern.size() != 2 * frame.size()) return false;
  return std::ranges::equal(
      boost::algorithm::hex_lower(Bytes(frame)), pattern,
      [](char actual, char expected) { return expected == '.' || actual == expected; });
}

/// The frames of one kind and size.
struct FrameSample {
  std::set<uint64_t> seeds;
  std::set<Bytes> frames;

  std::string format_pattern() const {
    if (seeds.size() < kMinSeedCount) return kUnpinnedPattern;
    const Bytes& first_frame = *frames.begin();
    std::string pattern;
    for (size_t index = 0; index < first_frame.size(); ++index) {
      const bool is_constant = std::ranges::all_of(
          frames, [&](const Bytes& frame) { return frame[index] == first_frame[index]; });
      pattern +=
          is_constant ? fmt::format("{:02x}", static_cast<uint8_t>(first_frame[index])) : "..";
    }
    return pattern;
  }
  bool has_matching_frame(std::string_view pattern) const {
    return std::ranges::any_of(frames,
                               [&](const Bytes& frame) { return matches_pattern(frame, pattern); });
  }
};

class FrameSurvey {
 public:
  using SamplesBySize = std::map<size_t, FrameSample>;

  FrameSurvey() {
    uint64_t seed = 0;
    const auto previous = std::exchange(observe_frame, [&](const ObservedFrame& frame) {
      if (frame.payload.empty()) return;
      FrameSample& sample = samples[get_kind(frame)][frame.payload.size()];
      sample.seeds.insert(seed);
      sample.frames.emplace(frame.payload);
    });
    for (; seed < kSeedCount; ++seed) run_random_scenario({seed});
    observe_frame = previous;
  }

  std::string format_pattern(const std::string& kind) const {
    return std::ranges::max_element(samples.at(kind), {},
                                    [](const auto& entry) { return entry.second.seeds.size(); })
        ->second.format_pattern();
  }

  std::string format_snapshot() const {
    std::string snapshot;
    for (const auto& [kind, samples_by_size] : samples) {
      Bytes all_frames;
      for (const auto& [size, sample] : samples_by_size)
        for (const Bytes& frame : sample.frames) ByteWriter(all_frames).write_bytes(frame);
      const Bytes& shortest_frame = *samples_by_size.begin()->second.frames.begin();
      snapshot +=
          fmt::format("{} {:016x} {}\n", kind, XXH3_64bits(all_frames.data(), all_frames.size()),
                      boost::algorithm::hex_lower(shortest_frame));
    }
    return snapshot;
  }

  std::map<std::string, SamplesBySize> samples;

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
  const std::string snapshot = survey.format_snapshot();
  EXPECT_EQ(snapshot, read_wire_golden_file("snapshot.txt", snapshot)) << kWireChangeAdvice;
  std::string actual;
  for (const auto& [kind, samples] : survey.samples)
    actual += fmt::format("{} {}\n", kind, survey.format_pattern(kind));
  std::istringstream golden(read_wire_golden_file("frames.txt", actual));
  for (std::string kind, pattern; golden >> kind >> pattern; survey.samples.erase(kind)) {
    if (pattern == kUnpinnedPattern) continue;
    EXPECT_TRUE(survey.samples[kind][pattern.size() / 2].has_matching_frame(pattern))
        << "frame " << kind << ": " << kWireChangeAdvice;
  }
  for (const auto& [kind, samples] : survey.samples) {
    EXPECT_EQ(survey.format_pattern(kind), kUnpinnedPattern)
        << "new frame " << kind << ": " << kWireChangeAdvice;
  }
}

}  // namespace
}  // namespace alate
