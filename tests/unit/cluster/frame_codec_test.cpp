#include <gtest/gtest.h>

#include "cluster/service_frames.h"

namespace alate {
namespace {

using namespace std::string_literals;

enum class Color : uint8_t { kRed, kGreen };
constexpr Color get_last_enumerator(Color /*type*/) { return Color::kGreen; }

struct TestFrame {
  bool flag = false;
  Color color = Color::kRed;
  uint16_t number = 0;
  Varint serial;
  std::optional<Bytes> name;
  std::vector<uint8_t> list;
};
struct EmptyFrame {};
using TestFrames = ServiceFrames<ServiceId::kJobs, EmptyFrame, TestFrame>;

const Bytes kEncoding = "\1\1\1\x34\x12\xAC\2\1\2ab\1\7"s;

/// Returns the frame encoded again.
Bytes dispatch_frame(ByteView payload) {
  Bytes encoding;
  TestFrames::dispatch(payload, [&](const auto& frame) { encoding = TestFrames::encode(frame); });
  return encoding;
}

TEST(FrameCodec, EncodesTheIndexAndThenTheFields) {
  EXPECT_EQ(TestFrames::encode(TestFrame{true, Color::kGreen, 0x1234, 300, "ab", {7}}), kEncoding);
  EXPECT_EQ(dispatch_frame(kEncoding), kEncoding);
  EXPECT_EQ(dispatch_frame("\0"s), "\0"s);
}

TEST(FrameCodec, RefusesTruncatedAndExtendedFrames) {
  for (size_t size = 0; size < kEncoding.size(); ++size)
    EXPECT_THROW(dispatch_frame(kEncoding.substr(0, size)), DecodeError) << size;
  EXPECT_THROW(dispatch_frame(kEncoding + 'x'), DecodeError);
}

TEST(FrameCodec, RefusesTypesFlagsEnumeratorsAndCountsOutOfRange) {
  for (const size_t offset : {0, 1, 2, 7, 11}) {
    Bytes damaged = kEncoding;
    damaged[offset] = 2;
    EXPECT_THROW(dispatch_frame(damaged), DecodeError) << offset;
  }
}

}  // namespace
}  // namespace alate
