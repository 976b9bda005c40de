#include "cluster/storage/retirement/retirement_resumer.h"

#include <utility>

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSweepDelay = 3s;
/// Longer than a check of the owners takes. A put that meets the record removes it sooner.
constexpr Duration kPendingLifetime = 10min;

}  // namespace

RetirementResumer::RetirementResumer(const StorageContext& context, DatasetLocator& locator,
                                     DatasetHolder& holder)
    : context_(context),
      locator_(locator),
      holder_(holder),
      follower_(context.endpoint, context.catalog,
                {.prefix = get_retirement_key({}),
                 .on_change = std::bind_front(&RetirementResumer::apply_change, this),
                 .on_listing_start = [this] { retirements_.clear(); }}) {
  follower_.start_following();
}

void RetirementResumer::apply_change(const CatalogChange& change) {
  retirements_.erase(change.key);
  const std::optional<RetirementRecord> record = RetirementRecord::decode(
      {get_retirement_key({}) + change.key, change.value.value_or(""), change.revision});
  if (!record || record->state == RetirementRecord::State::kSwept) return;
  retirements_[change.key] = {
      *record, context_.endpoint.get_now() + (record->is_final() ? kSweepDelay : kPendingLifetime)};
}

void RetirementResumer::handle_tick() {
  if (!is_enabled(Safeguard::kRetirementResumption)) return;
  const Instant now = context_.endpoint.get_now();
  for (auto& [key, retirement] : retirements_) {
    const RetirementRecord& record = retirement.record;
    if (now < retirement.resumption_time ||
        (record.is_final() && std::exchange(is_sweeping_, true)))
      continue;
    retirement.resumption_time = now + kSweepDelay;
    if (!record.is_final()) {
      context_.catalog.commit_transaction(record.make_removal(), [](const CatalogResult&) {});
      continue;
    }
    sweep_retired_names(
        context_.catalog, locator_, holder_, record,
        guard_.wrap([this](const std::optional<CatalogFailure>&) { is_sweeping_ = false; }));
  }
}

}  // namespace alate
