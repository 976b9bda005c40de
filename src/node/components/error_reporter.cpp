#include "node/components/error_reporter.h"

#include <fmt/format.h>

#include "base/format_count.h"
#include "base/log.h"
#include "base/standard_streams.h"
#include "node/proxy/proxy_component.h"
#include "objects/standard_ports.h"

namespace alate {
namespace {

constexpr size_t kMaxRepeatCount = 20;
constexpr size_t kMaxTrackedCount = 256;
constexpr size_t kMaxUnwrittenByteCount = 1 << 20;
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
  if (UnwrittenReports& unwritten = unwritten_reports_[owner.client];
      unwritten.byte_count > kMaxUnwrittenByteCount) {
    ++unwritten.dropped_count;
  } else {
    send_text(owner.client, text);
  }
}

void ErrorReporter::send_text(NodeId client, const std::string& text) {
  unwritten_reports_[client].byte_count += text.size();
  const auto writer = static_cast<int64_t>(node_.get_endpoint().generate_random());
  node_.get_component<ProxyComponent>().get_console_relay().write_text(
      {get_standard_port(StandardStream::kError, client).get_reference(), text, writer},
      [this, client, size = text.size()] {
        post_to_node([=, this] { finish_write(client, size); });
      });
}

void ErrorReporter::finish_write(NodeId client, size_t byte_count) {
  if ((unwritten_reports_.at(client).byte_count -= byte_count) != 0) return;
  const size_t dropped_count = unwritten_reports_.extract(client).mapped().dropped_count;
  if (dropped_count == 0) return;
  send_text(client,
            fmt::format("alate: {} dropped {}, which arose faster than it could send them\n",
                        node_.get_name(), format_count(dropped_count, "error report")));
}

}  // namespace alate
