#include "node/components/error_reporter.h"

#include <fmt/format.h>

#include "base/log.h"
#include "base/standard_streams.h"
#include "node/proxy/proxy_component.h"
#include "objects/standard_ports.h"

namespace alate {
namespace {

constexpr size_t kMaxRepeatCount = 20;
constexpr size_t kMaxTrackedCount = 256;
constexpr Duration kSummaryInterval = std::chrono::seconds(1);

/// Reports of one client, user and job have equal keys if they differ only in their pids.
std::string make_report_key(const OwnerId& owner, std::string report) {
  for (size_t start = 0; (start = report.find("#<pid", start)) != std::string::npos;)
    report.erase(start, report.find('>', start) - start);
  ByteWriter writer(report);
  write_owner_id(writer, {.client = owner.client, .user = owner.user, .job = owner.job});
  return report;
}

}  // namespace

void ErrorReporter::report_error(const OwnerId& owner, std::string_view event,
                                 const std::string& report) {
  const std::string key = make_report_key(owner, report);
  size_t count = 0;
  if (const NodeLock lock;
      recent_reports_.size() < kMaxTrackedCount || recent_reports_.contains(key)) {
    Repetitions& repetitions = recent_reports_[key];
    count = ++repetitions.count;
    repetitions.suppressed_count += count > kMaxRepeatCount;
    if (count == 1) schedule_summary(key, owner, std::string(event), report);
  }
  if (count <= kMaxRepeatCount) write_report(owner, event, report);
  if (count == kMaxRepeatCount + 1)
    write_report(owner, event, "further repetitions of this error are summarized");
}

void ErrorReporter::schedule_summary(const std::string& key, const OwnerId& owner,
                                     const std::string& event, const std::string& report) {
  node_.get_endpoint().start_timer(kSummaryInterval, [=, this] {
    const size_t count = std::exchange(recent_reports_[key].suppressed_count, 0);
    if (count == 0) return static_cast<void>(recent_reports_.erase(key));
    write_report(owner, event,
                 fmt::format("{} repetitions of: {}", count, report.substr(0, report.find('\n'))));
    schedule_summary(key, owner, event, report);
  });
}

void ErrorReporter::write_report(const OwnerId& owner, std::string_view event,
                                 const std::string& report) {
  if (owner.client == kNoNode)
    return log_error(event, {{"user", owner.user}, {"job", owner.job}, {"report", report}});
  const std::string text = report + "\n";
  if (owner.client == node_.get_id()) return write_log_line(text);
  const NodeLock lock;
  if (node_.get_endpoint().is_congested(owner.client)) return;
  const auto writer = static_cast<int64_t>(node_.get_endpoint().generate_random());
  node_.get_component<ProxyComponent>().get_console_relay().write_text(
      {get_standard_port(StandardStream::kError, owner.client).get_reference(), text, writer},
      [] {});
}

}  // namespace alate
