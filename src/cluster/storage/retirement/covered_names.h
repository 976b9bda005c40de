#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "cluster/storage/datasets/dataset_holder.h"
#include "cluster/storage/retirement/retirement_record.h"

namespace alate {

/// A dataset, a tombstone or a final retirement under a prefix.
struct CoveredName {
  std::string key;
  std::optional<std::string> user;  ///< Nothing if a later release has written the entry.
  Revision first_revision = 0;
  DatasetRecordPtr dataset;  ///< Null unless it is live.
};

using CatalogCompletion = std::function<void(const std::optional<CatalogFailure>&)>;
/// Calls its second argument when it has handled the page. A failure ends the listing.
using CoveredPageVisitor = std::function<void(std::vector<CoveredName>, const CatalogCompletion&)>;

/// Lists the names under `prefix`, without the retirement of `prefix` itself. A name that is
/// dropped or retired meanwhile is seen in one of its forms, because it only moves to a later key.
void visit_covered_names(Catalog& catalog, const std::string& prefix,
                         const CoveredPageVisitor& visit, const CatalogCompletion& on_done);

/// Deletes the names that the final `retirement` retires, and then marks it as swept. Any number of
/// nodes may do so at any time, since no put can bind such a name again.
void sweep_retired_names(Catalog& catalog, DatasetLocator& locator, DatasetHolder& holder,
                         const RetirementRecord& retirement, const CatalogCompletion& on_done);

}  // namespace alate
