#pragma once

#include "etcd/protobuf.h"

/// The field numbers of the messages of etcd's v3 API (rpc.proto and kv.proto) that are in use.
namespace alate::rpc {

/// In every response.
inline constexpr FieldNumber kHeader = 1;
/// In the requests that promote a member, remove it, or make it the leader.
inline constexpr FieldNumber kTargetMemberId = 1;

struct ResponseHeader {
  enum : FieldNumber { kMemberId = 2, kRevision = 3, kRaftTerm = 4 };
};
struct KeyValue {
  enum : FieldNumber { kKey = 1, kModRevision = 3, kValue = 5 };
};
/// A DeleteRangeRequest and a WatchCreateRequest have the same first two fields.
struct RangeRequest {
  enum : FieldNumber { kKey = 1, kRangeEnd = 2, kLimit = 3, kRevision = 4, kSerializable = 7 };
};
struct RangeResponse {
  enum : FieldNumber { kKeyValues = 2 };
};
struct PutRequest {
  enum : FieldNumber { kKey = 1, kValue = 2 };
};
/// A RequestOp or a ResponseOp.
struct Operation {
  enum : FieldNumber { kRange = 1, kPut = 2, kDeleteRange = 3, kTxn = 4 };
};
struct Compare {
  enum : FieldNumber { kTarget = 2, kKey = 3, kModRevision = 6 };
  static constexpr uint64_t kModRevisionTarget = 2;
};
struct TxnRequest {
  enum : FieldNumber { kCompare = 1, kSuccess = 2, kFailure = 3 };
};
struct TxnResponse {
  enum : FieldNumber { kSucceeded = 2, kResponses = 3 };
};
struct WatchRequest {
  enum : FieldNumber { kCreateRequest = 1 };
};
struct WatchCreateRequest {
  enum : FieldNumber { kStartRevision = 3, kProgressNotify = 4 };
};
struct WatchResponse {
  enum : FieldNumber { kCreated = 3, kCanceled = 4, kCompactRevision = 5, kEvents = 11 };
};
struct Event {
  enum : FieldNumber { kType = 1, kKeyValue = 2 };
  static constexpr uint64_t kPutType = 0;
};
struct Member {
  enum : FieldNumber { kId = 1, kPeerUrls = 3, kIsLearner = 5 };
};
struct MemberAddRequest {
  enum : FieldNumber { kPeerUrls = 1, kIsLearner = 2 };
};
struct MemberListResponse {
  enum : FieldNumber { kMembers = 2 };
};
struct StatusResponse {
  enum : FieldNumber {
    kDatabaseSize = 3,
    kLeader = 4,
    kRaftIndex = 5,
    kRaftTerm = 6,
    kRaftAppliedIndex = 7,
    kErrors = 8
  };
};

}  // namespace alate::rpc
