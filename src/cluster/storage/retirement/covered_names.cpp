#include "cluster/storage/retirement/covered_names.h"

#include <algorithm>
#include <memory>
#include <span>
#include <utility>

#include "base/completion_barrier.h"

namespace alate {
namespace {

/// Returns nothing for a pending retirement.
std::optional<CoveredName> decode_covered_name(const CatalogEntry& entry) {
  if (entry.key.starts_with(kTombstoneKeyPrefix)) {
    if (const std::optional<Tombstone> tombstone = Tombstone::decode(entry.value))
      return CoveredName{entry.key, tombstone->user, tombstone->first_revision};
  } else if (const std::string key_prefix = get_dataset_key("");
             entry.key.starts_with(key_prefix)) {
    if (const DatasetRecordPtr record =
            DatasetRecord::decode(entry.key.substr(key_prefix.size()), entry.value, entry.revision))
      return CoveredName{entry.key, record->file.user, record->file.first_revision, record};
  } else if (const std::optional<RetirementRecord> record = RetirementRecord::decode(entry)) {
    if (!record->is_final()) return std::nullopt;
    return CoveredName{entry.key, record->user, record->max_first_revision};
  }
  return CoveredName{entry.key};
}

/// Visits the last of `ranges` first.
void visit_ranges(Catalog& catalog, std::vector<CatalogRange> ranges,
                  const CoveredPageVisitor& visit, const CatalogCompletion& on_done) {
  if (ranges.empty()) return on_done(std::nullopt);
  const CatalogRange range = ranges.back();
  catalog.list_entries(range, [=, &catalog](const CatalogResult& page) mutable {
    if (page.failure) return on_done(page.failure);
    if (page.has_more) {
      ranges.back().after_key = page.entries.back().key;
    } else {
      ranges.pop_back();
    }
    std::vector<CoveredName> names;
    for (const CatalogEntry& entry : page.entries) {
      if (auto name = decode_covered_name(entry)) names.push_back(std::move(*name));
    }
    visit(std::move(names), [=, &catalog](const std::optional<CatalogFailure>& failure) {
      failure ? on_done(failure) : visit_ranges(catalog, ranges, visit, on_done);
    });
  });
}

/// Divides `names` into transactions within the catalog's limits.
std::vector<std::vector<CoveredName>> make_batches(std::vector<CoveredName> names) {
  std::vector<std::vector<CoveredName>> batches;
  size_t byte_count = 0;
  for (CoveredName& name : names) {
    byte_count += name.key.size();
    if (batches.empty() || batches.back().size() == kMaxTransactionKeyCount ||
        byte_count > kMaxTransactionBytes) {
      batches.emplace_back();
      byte_count = name.key.size();
    }
    batches.back().push_back(std::move(name));
  }
  return batches;
}

void delete_names(Catalog& catalog, DatasetLocator& locator, DatasetHolder& holder,
                  const std::vector<CoveredName>& names, const CatalogCompletion& on_done) {
  CatalogTransaction transaction;
  for (const CoveredName& name : names) transaction.writes.push_back({name.key, std::nullopt});
  catalog.commit_transaction(
      std::move(transaction), [=, &locator, &holder](const CatalogResult& result) {
        if (result.failure) return on_done(result.failure);
        const auto arrive = make_completion_barrier(names.size(), [=] { on_done(std::nullopt); });
        for (const CoveredName& name : names) {
          if (!name.dataset) {
            arrive();
            continue;
          }
          locator.remove_record(name.dataset->name, result.revision);
          holder.request_releases(*name.dataset, result.revision, arrive);
        }
      });
}

}  // namespace

void visit_covered_names(Catalog& catalog, const std::string& prefix,
                         const CoveredPageVisitor& visit, const CatalogCompletion& on_done) {
  visit_ranges(catalog,
               {{get_retirement_key({}) + prefix + ' '},
                {get_tombstone_key(prefix + ')')},
                {get_tombstone_key(prefix + ' ')},
                {get_dataset_key(prefix + ')')},
                {get_dataset_key(prefix + ' ')}},
               visit, on_done);
}

void sweep_retired_names(Catalog& catalog, DatasetLocator& locator, DatasetHolder& holder,
                         const RetirementRecord& retirement, const CatalogCompletion& on_done) {
  const auto delete_page = [=, &catalog, &locator, &holder](std::vector<CoveredName> names,
                                                            const CatalogCompletion& on_deleted) {
    std::erase_if(names, [&](const CoveredName& name) {
      return name.user != retirement.user || name.first_revision > retirement.max_first_revision;
    });
    const auto batches = make_batches(std::move(names));
    const auto last_failure = std::make_shared<std::optional<CatalogFailure>>();
    const auto arrive = make_completion_barrier(batches.size(), [=] { on_deleted(*last_failure); });
    for (const std::vector<CoveredName>& batch : batches) {
      delete_names(catalog, locator, holder, batch,
                   [=](const std::optional<CatalogFailure>& failure) {
                     if (failure) *last_failure = failure;
                     arrive();
                   });
    }
  };
  visit_covered_names(catalog, retirement.prefix, delete_page,
                      [=, &catalog](const std::optional<CatalogFailure>& failure) {
                        if (failure) return on_done(failure);
                        // If this fails, the names are only swept once more.
                        catalog.commit_transaction(
                            retirement.make_update(RetirementRecord::State::kSwept),
                            [on_done](const CatalogResult&) { on_done(std::nullopt); });
                      });
}

}  // namespace alate
