#pragma once

#include "cluster/catalog/catalog.h"
#include "cluster/catalog/catalog_status.h"

namespace alate {

/// Between a RemoteCatalog and its CatalogSession. The serial of a request or watch follows.
enum class CatalogMessage : uint8_t {
  // To the session.
  kGet,
  kList,
  kCommit,
  kStartWatch,
  kCancelWatch,
  kNodeState,  ///< The serial is the NodePhase. The node's StoreUsage follows.
  // From the session.
  kResult,
  kWatchUpdate,
  kStatus,
};

void write_range(ByteWriter writer, const CatalogRange& range);
CatalogRange read_range(ByteReader& reader);

void write_transaction(ByteWriter writer, const CatalogTransaction& transaction);
CatalogTransaction read_transaction(ByteReader& reader);

void write_catalog_result(ByteWriter writer, const CatalogResult& result);
CatalogResult read_catalog_result(ByteReader& reader);

void write_watch_update(ByteWriter writer, const WatchUpdate& update);
WatchUpdate read_watch_update(ByteReader& reader);

void write_store_usage(ByteWriter writer, const std::optional<StoreUsage>& usage);
std::optional<StoreUsage> read_store_usage(ByteReader& reader);

void write_catalog_status(ByteWriter writer, const CatalogStatus& status);
CatalogStatus read_catalog_status(ByteReader& reader);

}  // namespace alate
