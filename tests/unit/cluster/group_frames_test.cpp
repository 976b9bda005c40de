#include "cluster/groups/group_frames.h"

#include <gtest/gtest.h>

#include <random>

namespace alate {
namespace {

const std::vector<Location> kLocations = {{{1, 2}, {3, 4}}, {{5, 6}, {7, 8}}};

/// Checks the round trip of `message`, and that whatever `decode` accepts after a mutation of its
/// encoding has a stable encoding. `decode` returns nothing for malformed input.
template <typename Message, typename Decode>
void check_decoder(const Message& message, const Decode& decode) {
  const Bytes encoding = message.encode();
  EXPECT_EQ(decode(encoding).value().encode(), encoding);
  std::mt19937_64 random(encoding.size());
  for (int round = 0; round < 5000; ++round) {
    Bytes bytes = encoding;
    for (uint64_t count = random() % 4; count > 0; --count)
      bytes[random() % bytes.size()] = static_cast<char>(random());
    bytes.resize(random() % (bytes.size() + 4));
    const std::optional<Message> decoded = decode(bytes);
    if (!decoded) continue;
    EXPECT_EQ(decode(decoded->encode()).value().encode(), decoded->encode());
  }
}

template <typename Frame>
void check_frame(const Frame& frame) {
  check_decoder(frame, [](ByteView bytes) -> std::optional<Frame> {
    try {
      return Frame::decode(bytes);
    } catch (const DecodeError&) {
      return std::nullopt;
    }
  });
}

TEST(GroupFrames, RoundTripAndSurviveMutation) {
  check_frame(BeginLookupRequest{{1, 2}});
  check_frame(BeginLookupReply{3, kLocations});
  check_frame(ListMembersRequest{{1, 2}, 3, kLocations});
  check_frame(ListMembersReply{std::vector<GlobalId>{{1, 2}, {3, 4}}});
  check_frame(StartArrivalsRequest{kLocations});
  check_decoder(HostRecord{1, 2, 3, true, "n0", "m0"}, HostRecord::decode);
}

TEST(GroupFrames, EmptyListOfMembersDiffersFromNoList) {
  EXPECT_FALSE(ListMembersReply::decode(ListMembersReply().encode()).members);
  EXPECT_TRUE(ListMembersReply::decode(ListMembersReply{std::vector<GlobalId>()}.encode()).members);
}

}  // namespace
}  // namespace alate
