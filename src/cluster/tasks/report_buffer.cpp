#include "cluster/tasks/report_buffer.h"

#include <algorithm>
#include <set>

namespace alate {

bool ReportBuffer::is_summable(const AttemptReport& report) const {
  return is_sum_ && report.kind == ResultKind::kReturned && report.is_summable;
}

void ReportBuffer::add_report(AttemptReport report) {
  added_size_ += report.value.size();
  reports_.push_back(std::move(report));
}

bool ReportBuffer::start_merge(SumMerger& merger, std::function<void()> on_done) {
  const auto get_number = [](const AttemptReport& report) {
    return is_enabled(Safeguard::kDisjointSummands) ? report.ids.front().number : 0;
  };
  std::set<uint32_t> numbers;
  const auto repeated = std::ranges::find_if(reports_, [&](const AttemptReport& report) {
    return is_summable(report) && !numbers.insert(get_number(report)).second;
  });
  if (repeated == reports_.end()) return false;
  const uint32_t number = get_number(*repeated);
  const auto parts = std::make_shared<std::vector<Bytes>>();
  std::vector<AttemptReport> summands;
  for (AttemptReport& report : take_reports()) {
    const bool is_summand = is_summable(report) && get_number(report) == number;
    if (is_summand) parts->push_back(std::move(report.value));
    (is_summand ? summands : reports_).push_back(std::move(report));
  }
  is_merging_ = true;
  merger.merge_sums(parts, [this, parts, summands = std::move(summands),
                            on_done = std::move(on_done)](std::optional<Bytes> sum) mutable {
    if (sum) {
      auto& ids =
          reports_.emplace_back(AttemptReport{.value = std::move(*sum), .is_summable = true}).ids;
      for (const AttemptReport& summand : summands)
        ids.insert(ids.end(), summand.ids.begin(), summand.ids.end());
    } else {
      is_sum_ = false;
      for (size_t index = 0; index < summands.size(); ++index)
        reports_.emplace_back(std::move(summands[index])).value = std::move((*parts)[index]);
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
