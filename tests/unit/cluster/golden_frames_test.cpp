// Pins the encoding of each frame to the wire version. The golden file depends only on the samples,
// and so not on timing. The simulator checks that no kind of frame lacks a sample.

#include <set>

#include "cluster/frame_observer.h"
#include "cluster/request_frames.h"
#include "unit/cluster/cluster_frame_samples.h"
#include "unit/cluster/simulation/random_scenario.h"

namespace alate {
namespace {

/// Compares each observed frame with the sample of its kind.
class FrameChecker {
 public:
  void check_frame(const ObservedFrame& frame) {
    // The dependencies of a payload have another form in a frame that stays on its node.
    if (frame.source == frame.destination) return;
    const int index =
        frame.service == ServiceId::kFences ? 0 : ByteReader(frame.payload).read_byte();
    check_bytes(FrameSamples::format_frame_kind(frame.service, index), frame.payload);
    if (frame.service != ServiceId::kRequests) return;
    RequestFrames::dispatch(
        frame.payload,
        [&](const RequestFrame& request) {
          methods_[{frame.source, request.request_id}] = request.method;
          check_method(request.method, "request", request.request);
        },
        [&](const ReplyFrame& reply) {
          check_method(methods_.at({frame.destination, reply.request_id}), "reply", reply.reply);
        },
        [](UnknownMethodFrame) {});
  }

  std::set<std::string> observed_kinds;
  std::map<std::string, std::string> mismatches_by_kind;

 private:
  void check_method(std::string_view method, std::string_view direction, ByteView bytes) {
    const bool belongs_to_simulator = method == "share" || method == "spawn_child";
    if (!belongs_to_simulator) check_bytes(fmt::format("{}/{}", method, direction), bytes);
  }

  void check_bytes(const std::string& kind, ByteView bytes) {
    observed_kinds.insert(kind);
    const std::string mismatch = samples_.find_mismatch(kind, bytes);
    if (!mismatch.empty()) mismatches_by_kind.emplace(kind, mismatch);
  }

  const FrameSamples samples_ = make_cluster_frame_samples();
  std::map<std::pair<NodeId, uint64_t>, std::string> methods_;
};

TEST(GoldenFrames, SamplesMatchTheWireVersion) {
  make_cluster_frame_samples().expect_golden_file("frames.txt");
}

TEST(GoldenFrames, DamagedSamplesAreDecodedSafely) {
  make_cluster_frame_samples().expect_safe_decoding_of_mutations();
}

TEST(GoldenFrames, EverySimulatedFrameHasTheLayoutOfASample) {
  constexpr uint64_t kSeedCount = 150;
  FrameChecker checker;
  const auto previous =
      std::exchange(observe_frame, std::bind_front(&FrameChecker::check_frame, &checker));
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) run_random_scenario({seed});
  observe_frame = previous;
  EXPECT_GT(checker.observed_kinds.size(), 100);
  for (const auto& [kind, mismatch] : checker.mismatches_by_kind)
    ADD_FAILURE() << "frame " << kind << ": " << mismatch << "; see cluster_frame_samples.cpp";
}

TEST(GoldenFrames, FramesWithoutASampleOrWithAnotherLayoutAreReported) {
  FrameChecker checker;
  checker.check_frame({1, 2, ServiceId::kJobs, "\1"});
  checker.check_frame({1, 2, ServiceId::kTaskExecutor, ByteView("\0\1\1\1", 4)});
  checker.check_frame({1, 2, ServiceId::kRequests, RequestFrames::encode(RequestFrame{1, "new"})});
  EXPECT_EQ(checker.mismatches_by_kind.size(), 3);
  EXPECT_EQ(checker.mismatches_by_kind["new/request"], "it has no sample");
}

}  // namespace
}  // namespace alate
