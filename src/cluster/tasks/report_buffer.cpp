#include "cluster/tasks/report_buffer.h"

#include <algorithm>
#include <set>

namespace alate {

bool ReportBuffer::is_summable(const AttemptReport& report) const {
  return is_sum_ && report.kind == ResultKind::kReturned && report.is_summable;
}

void ReportBuffer::add_report(AttemptReport report) {
  for (const Bytes& value : report.values) added_size_ += value.size();
  reports_.push_back(std::move(report));
}

bool ReportBuffer::start_merge(SumMerger& merger, std::function<void()> on_done) {
  const auto get_number = [](const AttemptReport& report) {
    return is_enabled(Safeguard::kDisjointSummands) ? report.ids.get_number() : 0;
  };
  std::set<uint32_t> numbers;
  const auto repeated = std::ranges::find_if(reports_, [&](const AttemptReport& report) {
    return is_summable(report) &&
           (report.values.size() > 1 || !numbers.insert(get_number(report)).second);
  });
  if (repeated == reports_.end()) return false;
  const uint32_t number = get_number(*repeated);
  const auto parts = std::make_shared<std::vector<Bytes>>();
  std::vector<AttemptReport> summands;
  for (AttemptReport& report : take_reports()) {
    const bool is_summand = is_summable(report) && get_number(report) == number;
    if (is_summand) std::ranges::move(report.values, std::back_inserter(*parts));
    (is_summand ? summands : reports_).push_back(std::move(report));
  }
  is_merging_ = true;
  merger.merge_sums(parts, [this, parts, summands = std::move(summands),
                            on_done = std::move(on_done)](std::optional<Bytes> sum) mutable {
    if (sum) {
      AttemptReport& total = reports_.emplace_back(std::move(summands.front()));
      total.values.resize(1);
      total.values.front() = std::move(*sum);
      for (const AttemptReport& summand : std::span(summands).subspan(1)) {
        total.ids.add_attempts(summand.ids);
        total.times.add_times(summand.times);
      }
    } else {
      is_sum_ = false;
      for (auto part = parts->begin(); AttemptReport & summand : summands) {
        for (Bytes& value : summand.values) value = std::move(*part++);
        reports_.push_back(std::move(summand));
      }
    }
    is_merging_ = false;
    on_done();
  });
  return true;
}

std::vector<AttemptReport> ReportBuffer::take_reports() {
  added_size_ = 0;
  return std::exchange(reports_, {});
}

}  // namespace alate
