#pragma once

#include "cluster/membership/member.h"
#include "cluster/service_frames.h"

namespace alate {

template <>
struct FieldCodec<Member> {
  static void write(ByteWriter& writer, const Member& member) { write_member(writer, member); }
  static Member read(ByteReader& reader) { return read_member(reader); }
};

struct MemberRecord {
  Member member;
  Varint age_seconds;  ///< Since the record changed.
};

/// A digest has one for each record of a MemberTable, sorted by `node`.
struct MemberDigestEntry {
  NodeId node = kNoNode;
  Varint precedence;
};

struct GreetingFrame {
  Member sender;
};
/// From a client, it is also a subscription.
struct JoinFrame {
  Member sender;
};
struct AdmissionFrame {
  TrailingList<MemberRecord> records;  ///< All that the sender has.
};
struct JoinRefusalFrame {};
struct MemberRecordsFrame {
  TrailingList<MemberRecord> records;
};
/// Answered by a DigestRequestFrame if it differs.
struct MemberChecksumFrame {
  uint64_t checksum = 0;
};
/// Answered by a DigestFrame and a MemberRecordsFrame.
struct DigestRequestFrame {
  TrailingList<MemberDigestEntry> digest;
};
/// Answered by a MemberRecordsFrame.
struct DigestFrame {
  TrailingList<MemberDigestEntry> digest;
};
struct ClientExitsFrame {
  TrailingList<NodeId> clients;
};
/// The clients that exited before the admission of the server that receives it.
struct ExitHistoryFrame {
  TrailingList<NodeId> clients;
};
using MembershipFrames =
    ServiceFrames<ServiceId::kMembership, GreetingFrame, JoinFrame, AdmissionFrame,
                  JoinRefusalFrame, MemberRecordsFrame, MemberChecksumFrame, DigestRequestFrame,
                  DigestFrame, ClientExitsFrame, ExitHistoryFrame>;

/// From a client: kill its processes.
struct ClientExitNoticeFrame {};
/// To a client: the sender has killed its processes.
struct AbandonmentNoticeFrame {};
using ClientFrames =
    ServiceFrames<ServiceId::kClients, ClientExitNoticeFrame, AbandonmentNoticeFrame>;

}  // namespace alate
