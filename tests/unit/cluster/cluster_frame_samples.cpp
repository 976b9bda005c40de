#include "unit/cluster/cluster_frame_samples.h"

#include "base/bound_handle.h"
#include "cluster/catalog/catalog_frames.h"
#include "cluster/channel/channel.h"
#include "cluster/groups/group_frames.h"
#include "cluster/jobs/job_requests.h"
#include "cluster/membership/membership_frames.h"
#include "cluster/migration/migration_frames.h"
#include "cluster/proxy/cell_liveness.h"
#include "cluster/proxy/proxy_frames.h"
#include "cluster/proxy/reference_frames.h"
#include "cluster/request_frames.h"
#include "cluster/routing/routing_frames.h"
#include "cluster/scopes/scope_frames.h"
#include "cluster/services/shard_requests.h"
#include "cluster/storage/datasets/dataset_requests.h"
#include "cluster/storage/files/file_requests.h"
#include "cluster/tasks/congestion_monitor.h"
#include "cluster/tasks/relay_frames.h"
#include "cluster/tasks/termination_detector.h"
#include "cluster/tasks/work_stealer.h"
#include "cluster/transfer/transfer_frames.h"

namespace alate {
namespace {

using std::make_tuple;

constexpr NodeId kNode = 0xA1A2A3A4A5A6A7A8;
constexpr NodeId kOtherNode = 0xB1B2B3B4B5B6B7B8;
constexpr GlobalId kPid{.node = 0xC1, .serial = 0xC2};
constexpr GlobalId kOtherPid{.node = 0xD1, .serial = 0xD2};
constexpr Route kRoute{.node = 0xE1, .version = 0xE2};
constexpr Location kLocation{.pid = kPid, .route = kRoute};
constexpr ContentHash kHash{1, 2, 3};
constexpr UploadId kUploadId{4, 5};
constexpr Duration kDuration{0xF1F2};
constexpr uint64_t kSerial = 300;  // Takes two bytes as a varint.

/// The bytes that `kSkip` reads, for a layout in which a field depends on an earlier one.
template <void (*kSkip)(ByteReader&)>
struct ScannedField {
  void write(ByteWriter& writer) const { writer.write_raw(bytes); }
  static ScannedField read(ByteReader& reader) {
    const ByteView input = reader.get_remaining();
    kSkip(reader);
    return {Bytes(input.substr(0, input.size() - reader.get_remaining().size()))};
  }

  Bytes bytes;
};

template <typename... Fields>
void skip_fields(ByteReader& reader) {
  (read_field<Fields>(reader), ...);
}

template <typename... Fields>
Bytes concatenate_fields(const Fields&... fields) {
  return (encode_frame(fields) + ...);
}

/// See ReferenceService::write_reference().
void skip_reference(ByteReader& reader) {
  const auto [node, serial, descriptor] = read_field<std::tuple<NodeId, Varint, Bytes>>(reader);
  if (serial < kFirstPermanentSerial && reader.read_varint() == 0)
    skip_fields<Varint, NodeId, Varint, Bytes, Varint>(reader);
}

using ReferenceList = std::vector<ScannedField<skip_reference>>;
using DependencyLayout = std::optional<std::tuple<ReferenceList, std::vector<ContentHash>>>;
using PayloadLayout = std::tuple<Bytes, DependencyLayout>;

ReferenceList make_references() {
  return {{concatenate_fields(kNode, Varint(kSerial), Bytes("cell"), Varint(1))}};
}

PayloadLayout make_payload() {
  return {"value", make_tuple(make_references(), std::vector{kHash})};
}

template <TypedRequest Request>
void add_payload_request(FrameSamples& samples, const Request& request,
                         const typename Request::Reply& reply) {
  samples.add_method(Request::kMethod, make_tuple(make_payload(), request), reply);
}

}  // namespace

template <>
struct FieldCodec<PacketHeader> {
  static void write(ByteWriter& writer, const PacketHeader& header) {
    HeaderBuffer buffer;
    header.write(buffer);
    writer.write_raw(buffer.get_bytes());
  }
  static PacketHeader read(ByteReader& reader) { return PacketHeader::read(reader); }
};

template <>
struct FieldCodec<SignalHeader> {
  static void write(ByteWriter& writer, const SignalHeader& header) {
    HeaderBuffer buffer;
    header.write(buffer, kNode, kOtherNode);
    writer.write_raw(buffer.get_bytes());
  }
  static SignalHeader read(ByteReader& reader) {
    return SignalHeader::read(reader, kNode, kOtherNode);
  }
};

namespace {

void add_channel_samples(FrameSamples& samples) {
  samples.add_sample("packet", PacketHeader{.flags = PacketHeader::kRequestsReply,
                                            .epoch = 1,
                                            .timestamp_ms = 2,
                                            .echo_timestamp_ms = 3,
                                            .body_offset = 4,
                                            .received_offset = kSerial,
                                            .partial_size = 6});
  samples.add_frames(RequestFrames(),
                     {.request_id = kSerial, .method = "method", .request = "request"},
                     {.request_id = kSerial, .reply = "reply"}, {kSerial});
}

void add_membership_samples(FrameSamples& samples) {
  const Member member{.id = kNode,
                      .name = "name",
                      .address = "address",
                      .machine = "machine",
                      .user = "user",
                      .thread_count = 2,
                      .is_draining = true,
                      .state = MemberState::kLeaving,
                      .version = 4,
                      .join_order = 5,
                      .store_id = 6,
                      .drain_backlog = DrainBacklog::kUnrepeatableWork,
                      .daemon_destination = kOtherNode};
  const TrailingList<MemberRecord> records{{.member = member, .age_seconds = kSerial}};
  const TrailingList<MemberDigestEntry> digest{{.node = kNode, .precedence = kSerial}};
  const TrailingList<NodeId> clients{kNode, kOtherNode};
  samples.add_frames(MembershipFrames(), {member}, {member}, {records}, {}, {records}, {kSerial},
                     {digest}, {digest}, {clients}, {clients});
  samples.add_frames(ClientFrames(), {}, {});
}

void add_signal_samples(FrameSamples& samples) {
  const auto add_signal = [&](const SignalHeader& header) {
    samples.add_sample(
        FrameSamples::format_frame_kind(ServiceId::kSignals, static_cast<int>(header.signal.kind)),
        make_tuple(header, TrailingView("\7payload")));
  };
  RoutedSignal signal{.sender = {kNode, 1}, .target = {kOtherNode, kSerial}, .ref = kPid, .tag = 2};
  for (int kind = 0; kind <= static_cast<int>(SignalKind::kMoved); ++kind) {
    signal.kind = static_cast<SignalKind>(kind);
    add_signal({.signal = signal, .is_burst = signal.kind == SignalKind::kMessage});
  }
  // These three set the other flags, each in a different combination.
  add_signal({.signal = {.kind = SignalKind::kCall,
                         .sender = kOtherPid,
                         .target = signal.target,
                         .ref = kPid,
                         .is_loss_silent = true},
              .target_version = 3,
              .sender_version = 4});
  add_signal({.signal = {.kind = SignalKind::kDown,
                         .sender = kPid,
                         .target = kOtherPid,
                         .failure = SignalFailure::kNodeDownUnknown,
                         .failed_node = kNode,
                         .is_sent_during_pause = true}});
  add_signal({.signal = {.kind = SignalKind::kReply,
                         .sender = signal.sender,
                         .target = kOtherPid,
                         .is_loss_silent = true,
                         .is_sent_during_pause = true},
              .has_dependencies = true});
}

void add_routing_samples(FrameSamples& samples) {
  samples.add_frames(RouteFrames(), {.frame_offset = kSerial, .route = kRoute}, {kLocation},
                     {{.source = kNode, .peer = kOtherNode, .epoch = 1}}, {kSerial},
                     {.sender = kPid, .target = kOtherPid});
  samples.add_frames(LeaseFrames(), {256}, {{.first = 1, .count = 2}});
  const TrailingList<SerialRoute> routes{{.serial = kSerial, .route = kRoute}};
  samples.add_frames(LocationFrames(), {.home = kNode, .routes = routes}, {kPid},
                     {.home = kNode, .routes = routes});
  samples.add_request(ListLocationsRequest{.pid = kPid, .is_subscription = true},
                      {.is_complete = true, .routes = routes});
  samples.add_request(RefreshRoutesRequest{{kLocation}});
  samples.add_request(AwaitReleaseRequest{{kPid}});
  samples.add_request(HasClientExitedRequest{kNode}, true);
  samples.add_request(EpochReceiptsRequest{1},
                      {{.epoch = 1, .applied_offset = 2, .rejected_offset = 3}});
  const TrailingList<MissedMessages::Notice> notices{{.target = kPid,
                                                      .sender = kOtherPid,
                                                      .sender_node = kNode,
                                                      .position = {.epoch = 1, .offset = 2},
                                                      .forward_count = 3}};
  samples.add_request(MissedMessagesRequest{notices});
  samples.add_request(HandOverMissedMessagesRequest{.node = kOtherNode, .notices = notices});
  samples.add_request(SetHostingRequest{true});
  samples.add_request(CheckHostingRequest(), {.is_hosting = true, .has_unsent_signals = false});
  samples.add_request(ServerStateRequest{kNode}, {.is_down = true, .is_drained = false});
  samples.add_request(UpdateBacklogReplicaRequest{.client = kOtherNode, .notices = notices});
}

void add_migration_samples(FrameSamples& samples) {
  const MigrationState state{
      .pid = kPid,
      .version = kSerial,
      .former_nodes = {kNode},
      .requests = {{.destination = kOtherNode, .requester = kOtherPid, .ref = kPid}},
      .losses = {.marks = {{kOtherPid, {.node = kNode, .is_silent = true}},
                           {kPid, {.has_told_target = true}}},
                 .fences = {{}}},
      .watches = {{.signal = {SignalKind::kLink, kPid, kOtherPid},
                   .confirmed_route = {kNode, 1},
                   .current_route = kRoute,
                   .unconfirmed_duration = kDuration}},
      .client = kOtherNode};
  samples.add_frames(MigrationFrames(),
                     {.dependencies = "dependencies", .state = state, .snapshot = "snapshot"},
                     {kLocation}, {kLocation}, {kLocation}, {kLocation},
                     {.watcher = kPid, .node = kNode, .unconfirmed_duration = kDuration});
  const DecisionEnvelope envelope{.origin = kNode, .receiver = kOtherNode, .decision = kLocation};
  samples.add_frames(DecisionFrames(), {envelope}, {envelope}, {envelope, kNode},
                     {envelope, kNode});
  samples.add_frames(PinFrames(), {kLocation, kNode}, {kLocation, kNode}, {kLocation, kNode});
  samples.add_frames(CellMigrationFrames(), {.move_counts = {1, 2}, .payload = "payload"},
                     {"payload"}, {.serial = kSerial, .holder = kNode, .payload = "payload"},
                     {kSerial});
}

void add_proxy_samples(FrameSamples& samples) {
  samples.add_frames(ReferenceFrames(), {{{.kind = ReferenceRecord::Kind::kRegister,
                                           .object_node = kNode,
                                           .object_serial = kSerial,
                                           .grant_number = 1}}});
  const ProxyRequestFields request{
      .serial = kSerial, .object_serial = 1, .details = "details", .payload = "payload"};
  samples.add_frames(ProxyFrames(), {request}, {request}, {kSerial, "payload"},
                     {kSerial, "payload"}, {kSerial, "payload"}, {}, {kSerial}, {kSerial},
                     {kSerial});
  const IdleGraph graph{.collection_mark = 1,
                        .vertices = {{.id = kPid, .targets = {0}, .grant_numbers = {2}}}};
  samples.add_request(ReportIdleGraphRequest{graph});
  samples.add_request(CheckIdleVerticesRequest{graph}, "\1");
  samples.add_request(ReleaseIdleVerticesRequest{graph});
  samples.add_request(ListCollectedCellsRequest{{kSerial, 1}}, {1});
}

void add_transfer_samples(FrameSamples& samples) {
  samples.add_frames(TransferFrames(), {}, {.hash = kHash, .is_refused = true}, {{kHash}},
                     {.hash = kHash,
                      .requester_position = {.origin = kNode, .rank = 1},
                      .first_chunk_index = 2,
                      .end_chunk_index = kSerial},
                     {.hash = kHash, .chunk_index = kSerial, .bytes = "chunk"}, {kHash}, {}, {});
  const BlobManifest manifest{.dependency_hashes = {kHash},
                              .head = "head",
                              .body_size = kSerial,
                              .chunk_hashes = {ContentHash{9}}};
  using SourceAndRank = TrailingOptional<std::tuple<NodeId, Varint>>;
  samples.add_frame(ServiceId::kTransfer, TransferFrames::get_index<DefineBlobFrame>(),
                    make_tuple(manifest, make_references(), true,
                               SourceAndRank(make_tuple(kNode, Varint(kSerial)))));
  samples.add_frame(ServiceId::kTransfer, TransferFrames::get_index<PushBlobFrame>(),
                    make_tuple(manifest, make_references(), TrailingView("body")));
}

void add_group_samples(FrameSamples& samples) {
  constexpr GroupId kGroup{1, 2};
  samples.add_request(BeginLookupRequest{kGroup},
                      {.departure_count = 3, .members_in_transit = {kLocation}});
  samples.add_request(
      ListMembersRequest{.group = kGroup, .departure_count = 3, .arrivals = {kLocation}},
      {std::vector{kPid}});
  samples.add_request(StartArrivalsRequest{{kLocation}});
}

void add_catalog_samples(FrameSamples& samples) {
  const StoreUsage usage{.stored_bytes = 1,
                         .free_bytes = 2,
                         .file_count = 3,
                         .under_replicated_count = 4,
                         .is_decommissioned = true};
  const CatalogTransaction transaction{.conditions = {{.key = "a", .revision = 1}},
                                       .writes = {{.key = "b", .value = "c"}},
                                       .needs_second_disk = true};
  const CatalogResult result{
      .failure = CatalogFailure{.kind = CatalogFailure::Kind::kNoSpace, .message = "message"},
      .revision = 1,
      .entries = {{.key = "a", .value = "b", .revision = 2}},
      .is_committed = true,
      .has_more = false};
  const CatalogStatus::Member member{.store_id = 3,
                                     .machine = "machine",
                                     .role = CatalogStatus::Role::kLeader,
                                     .is_up = true,
                                     .contact = CatalogStatus::Contact::kExited,
                                     .is_inactive = false,
                                     .is_awaited = true};
  const CatalogStatus status{.cluster_id = 1,
                             .has_quorum = true,
                             .is_settled = false,
                             .is_draining = true,
                             .is_superseded = false,
                             .is_store_drained = true,
                             .database_bytes = 2,
                             .members = {member},
                             .usage = usage};
  samples.add_frames(
      CatalogFrames(), {kSerial, "key"}, {kSerial, {.prefix = "a", .after_key = "b", .limit = 1}},
      {kSerial, transaction}, {.serial = kSerial, .prefix = "a", .after_revision = 1}, {kSerial},
      {NodePhase::kStoreDrained, usage}, {kSerial, result},
      {kSerial, {.changes = {{.key = "a", .value = "b", .revision = 1}}, .is_compacted = true}},
      {status});
}

FileRecord make_file_record() {
  return {.id = kUploadId,
          .user = "user",
          .size = kMaxInlineFileSize + 1,
          .hash = kHash,
          .replicas = {{.store = 1, .upload_id = {2, 3}}},
          .metadata = DatasetMetadata{.digest = kHash, .holder_names = {"holder"}}.encode(),
          .first_revision = 4,
          .revision = kSerial};
}

void add_file_samples(FrameSamples& samples) {
  samples.add_frames(StorageFrames(), {{{.key = "key", .record = make_file_record()}}});
  samples.add_request(
      FindMarkerRequest{"key"},
      {.freshness = MarkerReply::Freshness::kCurrent, .revision = 1, .record = make_file_record()});
  samples.add_request(ReportDamagedReplicaRequest{"key"});
  samples.add_request(MoveReplicaRequest{.source = 1, .key = "key"});
  samples.add_request(CountDependentFilesRequest(), 1);
  samples.add_request(ReadChunkRequest{.upload_id = kUploadId, .offset = 1}, "chunk");
  const ReplicaSource source{
      .node = kNode, .upload_id = kUploadId, .size = 1, .hash = kHash, .timeout = kDuration};
  samples.add_request(CopyReplicaRequest{source, "content"},
                      {TransferFailure{TransferFailure::Kind::kTargetDiskFailed, "message"}});
  samples.add_request(IsUploadingRequest{kUploadId}, true);
  samples.add_request(HashReplicaRequest{kUploadId}, {kHash});
}

Failure make_failure() {
  return {.kind = FailureKind::kMemoryLimit, .message = "message", .node = kNode};
}

void add_dataset_samples(FrameSamples& samples) {
  const DatasetRecordPtr record = DatasetRecord::decode("name", make_file_record());
  samples.add_request(LookUpDatasetRequest{"name"}, {.result = record, .split_store_count = 1});
  const PutDatasetRequest put{.name = "name",
                              .user = "user",
                              .digest = kHash,
                              .has_fixed_holders = true,
                              .holders = {kNode},
                              .attempt_id = kSerial,
                              .needs_confirmation = false};
  add_payload_request(samples, put, {.result = make_failure(), .is_retired = true});
  samples.add_request(ConfirmPutRequest{.attempt_id = 2, .undoes_drop = true}, true);
  add_payload_request(samples, StageDatasetRequest{.put_serial = 1, .put = put},
                      StageDatasetRequest::Holder{.store = 1, .name = "holder"});
  samples.add_request(UnstageDatasetRequest{.put_serial = 1, .record = record});
  samples.add_method(FetchDatasetRequest::kMethod,
                     FetchDatasetRequest{.file_id = kUploadId, .name = "name"},
                     TrailingOptional<PayloadLayout>(make_payload()));
  samples.add_request(LoadDatasetRequest{record}, true);
  samples.add_request(
      OfferDatasetRequest{.value_size = 1, .is_interactive = true, .record = record}, true);
  samples.add_request(AssignDatasetsRequest{.revision = 1, .records = {record}});
  samples.add_request(ReassignDatasetsRequest());
  samples.add_request(AssignSubstitutesRequest());
  samples.add_request(ReleaseDatasetRequest{.revision = 1, .name = "name"});
}

void add_job_samples(FrameSamples& samples) {
  const JobRecord record{.name = "name", .user = "user", .run = kPid};  // See stored_records_1.txt.
  samples.add_frames(JobFrames(), {kSerial});
  add_payload_request(samples, SubmitJobRequest{record}, {make_failure()});
  samples.add_request(TakeOverJobRequest{.revision = 1, .record = record});
  samples.add_request(
      QueryRunRequest{.run_serial = 1, .query = RunQuery::kCancel, .max_wait = kDuration},
      {record});
  samples.add_request(ListUnrepeatableJobsRequest(), {{.name = "name", .user = "user"}});
  samples.add_request(JobFileNoticeRequest{.job_task = kPid, .job_name = "name"});
  samples.add_request(ReleaseCheckpointRequest{"name"}, true);
  samples.add_request(ReportLostSpawnRequest{kPid, kNode, "name"});
  samples.add_request(CheckJobFilesRequest{kPid}, "message");
  samples.add_request(DescribeAttemptsRequest{{{kPid, 1}}}, {{true, kSerial, {{kNode, kSerial}}}});
  samples.add_request(StealTasksRequest{.max_count = 2, .cached_files = {{}}}, true);
  add_payload_request(
      samples, HoldJobReferencesRequest{.state = JobState::kRaised, .job_name = "name"}, true);
  samples.add_method(FetchJobReferencesRequest::kMethod,
                     FetchJobReferencesRequest{.state = JobState::kRaised, .job_name = "name"},
                     TrailingOptional<PayloadLayout>(make_payload()));
}

void add_service_samples(FrameSamples& samples) {
  const ShardAddress shard{.name = "name", .service_id = 0xF1, .index = 3};
  samples.add_request(ApplyRequest{.shard = shard,
                                   .sender = kNode,
                                   .owner = kOtherNode,
                                   .known_commit_number = 300,
                                   .first_unconfirmed = 4,
                                   .first_sequence = 5,
                                   .chunks = {{.kind = ChunkKind::kCall, .requests = "requests"}}},
                      {.status = ApplyStatus::kForgotten,
                       .reason = "reason",
                       .owner = kNode,
                       .commit_number = 301,
                       .key_count = 6,
                       .results = {{5, {.is_raised = true, .value = "value"}}}});
  samples.add_request(AdoptShardRequest{.shard = shard}, true);
}

/// See RangeCodec::write_range().
void skip_attempt_range(ByteReader& reader) {
  const uint8_t range_flags = reader.read_byte();
  if ((range_flags & 2) != 0) skip_fields<NodeId>(reader);
  if ((range_flags & 4) != 0) skip_fields<Varint, NodeId, uint8_t>(reader);
  skip_fields<Varint>(reader);
  for (size_t count = reader.read_count(); count > 0; --count) {
    const uint8_t flags = reader.read_byte();
    skip_fields<Varint>(reader);
    if ((flags & 1) != 0) skip_fields<Varint, Varint, Bytes>(reader);
    if ((flags & 2) != 0) skip_fields<ContentHash>(reader);
    if ((flags & 4) != 0) skip_fields<Varint, Varint>(reader);
    skip_fields<Bytes>(reader);
    if ((flags & 8) != 0) skip_fields<DependencyLayout>(reader);
  }
}

/// The frames of src/cluster/tasks are encoded by hand, so tuples give their layouts.
void add_task_samples(FrameSamples& samples) {
  using AttemptIdLayout = std::tuple<Varint, Varint>;
  const AttemptIdLayout id{kSerial, 1};
  for (const auto type : {ExecutorFrame::kPermit, ExecutorFrame::kExclusive, ExecutorFrame::kCancel,
                          ExecutorFrame::kCancelPermitted, ExecutorFrame::kConfirmPermit})
    samples.add_frame(ServiceId::kTaskExecutor, type, id);
  samples.add_frame(ServiceId::kTaskExecutor, ExecutorFrame::kResume,
                    TrailingList<AttemptIdLayout>{id, id});

  for (const auto type :
       {DispatcherFrame::kJoin, DispatcherFrame::kClaim, DispatcherFrame::kPresent,
        DispatcherFrame::kAbsent, DispatcherFrame::kPermitted, DispatcherFrame::kPermittedJoin})
    samples.add_frame(ServiceId::kTaskDispatcher, type, id);
  const PhaseTimes phases{Duration(1), Duration(-2), Duration(3), Duration(4), Duration(5)};
  TaskTimes times;
  times.add_attempt(1, kNode, phases);
  const auto result =
      make_tuple(id, static_cast<uint8_t>(ResultKind::kMisplaced), true, phases, make_payload());
  samples.add_frame(ServiceId::kTaskDispatcher, DispatcherFrame::kResults,
                    TrailingList(std::vector{result}));

  const AttemptSet ids(AttemptId{kPid, 1});
  for (const auto type : {RelayFrame::kCancel, RelayFrame::kStarted, RelayFrame::kAdopt})
    samples.add_frame(ServiceId::kTaskRelay, type, TrailingList<AttemptSet>{ids, ids});
  const auto batch = make_tuple(kPid, kNode, kSerial, kSerial, kDuration, true, false, true, false,
                                true, false, Bytes("context"), make_payload());
  const TrailingList<ScannedField<skip_attempt_range>> ranges{{concatenate_fields(
      uint8_t{15}, kNode, Varint(2), kOtherNode, uint8_t{1}, Varint(3), Varint(1), uint8_t{15},
      Varint(kSerial), id, Bytes("dataset"), kHash, id, make_payload())}};
  samples.add_frame(ServiceId::kTaskRelay, RelayFrame::kRun,
                    make_tuple(uint32_t{1}, batch, ranges));
  const TrailingList<AttemptReport> reports{
      {.ids = ids, .values = {"value"}, .times = times},
      {.ids = ids, .kind = ResultKind::kUnplaced, .node = kNode, .failure = make_failure()}};
  samples.add_frame(ServiceId::kTaskRelay, RelayFrame::kReports,
                    make_tuple(kFullLoad, true, uint32_t{1}, uint32_t{2}, reports));
  samples.add_frame(ServiceId::kTaskRelay, RelayFrame::kCongestion,
                    CongestionNotice{kDuration, true});

  samples.add_sample(
      FrameSamples::format_frame_kind(ServiceId::kFences, 0),
      TrailingList(std::vector{make_tuple(uint8_t{1}, kPid, kDuration, Bytes("job"))}));
  samples.add_frames(ScopeFrames(), {.serial = kSerial},
                     {.scope = kPid, .state = ScopeState::kRunningMap, .cancelled_tasks = {{1, 2}}},
                     {.holder = kNode, .status = {.scope = kPid, .cancelled_tasks = {{1, 2}}}});
  samples.add_method("sum.await_merges", EmptyReply(), EmptyReply());
  samples.add_method("exclusive_run", make_tuple(id, uint8_t{2}), true);
}

}  // namespace

FrameSamples make_cluster_frame_samples() {
  FrameSamples samples;
  for (const auto add_samples :
       {add_channel_samples, add_membership_samples, add_signal_samples, add_routing_samples,
        add_migration_samples, add_proxy_samples, add_transfer_samples, add_group_samples,
        add_catalog_samples, add_file_samples, add_dataset_samples, add_job_samples,
        add_service_samples, add_task_samples})
    add_samples(samples);
  return samples;
}

}  // namespace alate
