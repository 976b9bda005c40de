// Pins the encoding of each request of src/node, and of its reply, to the wire version.

#include "node/components/admin_component.h"
#include "node/components/drain_component.h"
#include "node/components/job_stall_detector.h"
#include "node/components/output_component.h"
#include "node/components/startup_requests.h"
#include "node/components/statistics_component.h"
#include "node/monitoring/usage_report.h"
#include "node/profiling/profile_component.h"
#include "node/profiling/trace_component.h"
#include "node/proxy/console_relay.h"
#include "node/proxy/growth_guard.h"
#include "unit/frame_samples.h"

namespace alate {
namespace {

constexpr GlobalId kPid{.node = 0xC1, .serial = 0xC2};
constexpr GlobalId kOtherPid{.node = 0xD1, .serial = 0xD2};

void add_name_samples(FrameSamples& samples) {
  const TrailingList<RegisteredName> names{{.name = "name", .pid = kPid}};
  samples.add_request(WhereisRequest{"name"}, kPid);
  samples.add_request(AdoptNameRequest{.pid = kPid, .is_carried = true, .name = "name"}, true);
  samples.add_request(AnnounceNamesRequest{names});
  samples.add_request(WithdrawNamesRequest{{"name"}});
  samples.add_request(LocateProcessesRequest{{kPid}}, {Location{kPid, {1, 2}}});

  const StartupDrainReport report{.wall_time = 1, .has_processes = true};
  samples.add_request(ReportStartupDrainRequest{.node_hash = 2, .report = report});
  samples.add_request(DescribeEarlierRunRequest{3},
                      {.state = EarlierRunState::kObsolete, .report = report, .names = names});
  samples.add_request(StopEarlierRunsRequest{.scope = 3, .has_new_run_started = true});
}

void add_monitoring_samples(FrameSamples& samples) {
  samples.add_request(StatisticsRequest(), {{.name = "name", .value = 0.5}});
  const AccountStats account{.client = 1,
                             .user = "user",
                             .job = "job",
                             .process_count = 2,
                             .memory_bytes = 3,
                             .messages_sent = 4,
                             .cpu_time = Duration(5)};
  const TaskTrace trace{{{.procedure = "price",
                          .depth = 1,
                          .map_count = 2,
                          .task_count = 3,
                          .attempt_count = 4,
                          .elapsed = Duration(5),
                          .phases = {.queued = Duration(6), .returning = Duration(7)},
                          .slow_tasks = {{8, "node", Duration(9)}}}}};
  const SlowMap slow_map{kPid, "user", "job", Duration(1), SlowMap::State::kUnknown, trace.maps[0]};
  samples.add_request(StoreSlowMapRequest{slow_map, true});
  samples.add_request(AddJobTraceRequest{"job", trace});
  samples.add_request(UsageRequest{1},
                      {.time_seconds = 0.5,
                       .statistics = {{"name", 1.5}},
                       .accounts = {account},
                       .cells = {{.serial = 1, .name = "cell", .operation_count = 2}},
                       .jobs = {{.name = "job", .trace = trace.encode()}},
                       .slow_maps = {slow_map}});

  const OwnerId owner{.client = 1,
                      .user = "user",
                      .job = "job",
                      .scope = 2,
                      .task = kPid,
                      .attempt = 3,
                      .task_depth = 4,
                      .task_index = 5,
                      .enclosing_scopes = {{kOtherPid, 6}}};
  samples.add_request(StartProfileRequest{
      .measurement = kOtherPid, .pid = kPid, .kind = MeasurementKind::kTrace, .owner = owner});
  Profile profile{.cpu_time = Duration(1), .trace = trace};
  profile.add_row(Profile::Section::kScalarLoop, "label", {.time = Duration(2), .count = 3});
  samples.add_request(StopProfileRequest{kOtherPid}, profile);
  samples.add_request(RenewProfileRequest{kPid}, true);
}

FrameSamples make_node_request_samples() {
  FrameSamples samples;
  add_name_samples(samples);
  add_monitoring_samples(samples);
  samples.add_request(KillRequest{.round = KillRound::kRelease, .is_job = true, .name = "job"}, 1);
  samples.add_request(DrainRequest{true},
                      {.remaining = {"state"}, .is_blocked = true, .notices = {"notice"}});
  samples.add_request(CollectProxiesRequest());
  samples.add_request(DescribeJobWaitsRequest{"job"},
                      std::vector<JobWait>{{.role = JobWait::Role::kIdleProcess, .id = kPid}});
  samples.add_request(FlushOutputRequest{true}, {"message"});
  samples.add_request(OutputFileNoticeRequest());
  samples.add_request(AwaitConsoleRequest{{.holder = 1, .home = 2, .sequence = 3}});
  samples.add_request(ReleasePinsRequest());
  return samples;
}

TEST(GoldenRequests, SamplesMatchTheWireVersion) {
  make_node_request_samples().expect_golden_file("node_requests.txt");
}

TEST(GoldenRequests, DamagedSamplesAreDecodedSafely) {
  make_node_request_samples().expect_safe_decoding_of_mutations();
}

}  // namespace
}  // namespace alate
