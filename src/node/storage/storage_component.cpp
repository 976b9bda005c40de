#include "node/storage/storage_component.h"

#include "base/machine_memory.h"
#include "codec/stored/stored_format.h"
#include "net/routed_frame.h"
#include "node/components/statistics_component.h"
#include "node/components/transfer_component.h"
#include "node/storage/background_call.h"
#include "node/storage/directory_disk.h"
#include "node/storage/memory_disk.h"
#include "process/runtime.h"

namespace alate {
namespace {

/// About two million short names.
constexpr int64_t kMaxCatalogShare = int64_t{512} << 20;
constexpr std::chrono::seconds kMarkerFlushTimeout{2};

/// Without a quorum, monitoring continues with what it last read.
constexpr std::chrono::milliseconds kServerRecordTimeout{500};

std::chrono::seconds read_unix_time() {
  return std::chrono::floor<std::chrono::seconds>(
      std::chrono::system_clock::now().time_since_epoch());
}

/// Returns how much more the machine can store and still have a reserve for processes.
class MachineRoomReader {
 public:
  int64_t operator()() {
    if (const Instant now = Clock::now(); now >= next_read_time_) {
      room_bytes_ = read_machine_memory().get_storage_room();
      const std::chrono::milliseconds fill_time(room_bytes_ / kMaxBytesPerMillisecond);
      next_read_time_ = now + std::clamp(fill_time, kMinReadInterval, kMaxReadInterval);
    }
    return room_bytes_;
  }

 private:
  // A read holds the node's lock for about 0.2 ms, so it is repeated only when allocations at this
  // rate could have filled the room.
  static constexpr int64_t kMaxBytesPerMillisecond = 16 << 20;
  static constexpr std::chrono::milliseconds kMinReadInterval{20};
  static constexpr std::chrono::milliseconds kMaxReadInterval{250};

  Instant next_read_time_;
  int64_t room_bytes_ = 0;
};

template <typename Convert, typename Result>
void convert_in_background(Convert convert, std::function<void(const Result&)> on_done) {
  auto catch_errors = [convert = std::move(convert)]() -> Result {
    try {
      return convert();
    } catch (const DecodeError& error) {
      return Failure{FailureKind::kHoldersLost,
                     std::string("a stored value is malformed: ") + error.what()};
    } catch (const std::exception& error) {
      return Failure{FailureKind::kMemoryLimit,
                     std::string("cannot convert a stored value: ") + error.what()};
    }
  };
  call_in_background(get_runtime().background, std::move(catch_errors), std::move(on_done));
}

}  // namespace

void encode_in_background(Payload value, StoredStamps stamps, StorageHost::EncodeCallback on_done) {
  convert_in_background(
      [value = std::move(value), stamps] {
        return share_bytes(encode_stored_value(value, stamps, kWireVersion));
      },
      std::move(on_done));
}

void decode_in_background(SharedBytes content, SegmentKind kind, ValueCallback on_done) {
  convert_in_background([content = std::move(content),
                         kind] { return decode_stored_value(*content, kind, {}, kWireVersion); },
                        std::move(on_done));
}

StorageComponent::StorageComponent(Node& node)
    : node_(node),
      catalog_(node.get_component<CatalogComponent>()),
      disk_(create_disk()),
      payload_requests_(node.get_endpoint(), node.get_requests(),
                        node.get_component<TransferComponent>().get_transfer()),
      service_(node.get_endpoint(), node.get_membership(), node.get_requests(), payload_requests_,
               catalog_.get_catalog(), *disk_, quota_, *this) {
  quota_.set_limits(get_runtime().owners.get_budget(), MachineRoomReader());
  node.get_membership().set_store_id(catalog_.get_store_id());
  const NodeOptions& options = node.get_options();
  if (options.is_client || options.is_ephemeral) {
    catalog_.add_cluster_id_listener([this, has_cluster = false]() mutable {
      if (std::exchange(has_cluster, true)) service_.discard_caches();
    });
  }
  if (options.is_client && !options.join_addresses.empty()) return;
  if (!options.is_ephemeral) service_.start_serving();
  add_statistics();
}

void StorageComponent::finish_start() {
  const auto is_done = std::make_shared<bool>();
  {
    const NodeLock lock;
    has_started_ = true;
    service_.get_server_registry().register_server(read_unix_time());
    service_.register_store([is_done] { *is_done = true; });
  }
  wait_until([&] { return *is_done || !catalog_.get_status().has_quorum; }, kCatalogTimeout);
}

std::vector<Member> StorageComponent::list_down_servers() {
  const auto is_done = std::make_shared<bool>();
  {
    const NodeLock lock;
    service_.get_server_registry().read_records([is_done] { *is_done = true; });
  }
  const auto may_continue = [&] {
    const CatalogStatus& status = catalog_.get_status();
    return *is_done || (status.cluster_id != 0 && !status.has_quorum);
  };
  wait_until(may_continue, kServerRecordTimeout);
  const NodeLock lock;
  return service_.get_server_registry().list_down_servers(read_unix_time());
}

void StorageComponent::stop_threads() {
  wait_until([this] { return service_.flush_markers(); }, kMarkerFlushTimeout);
  disk_threads_.stop_threads();
  hash_threads_.stop_threads();
}

std::unique_ptr<Disk> StorageComponent::create_disk() {
  const auto& directory = catalog_.get_data_directory();
  if (!directory)
    return std::make_unique<MemoryDisk>(node_.get_endpoint(), hash_threads_,
                                        get_runtime().owners.get_budget());
  disk_threads_.reserve_thread();
  hash_threads_.reserve_thread();
  get_runtime().background.reserve_thread();
  return std::make_unique<DirectoryDisk>(disk_threads_, hash_threads_, *directory);
}

void StorageComponent::add_statistics() {
  const auto add_statistic = [this](std::string name, uint64_t StoreUsage::*field) {
    node_.get_component<StatisticsComponent>().add_statistic(std::move(name), [this, field] {
      return service_.get_store_usage().value_or(StoreUsage()).*field;
    });
  };
  add_statistic("stored-bytes", &StoreUsage::stored_bytes);
  add_statistic("disk-free-bytes", &StoreUsage::free_bytes);
  add_statistic("file-count", &StoreUsage::file_count);
  add_statistic("under-replicated-count", &StoreUsage::under_replicated_count);
}

void StorageComponent::encode_dataset(Payload value, EncodeCallback on_done) {
  encode_in_background(std::move(value), StoredStamps::kOmit, std::move(on_done));
}

void StorageComponent::decode_dataset(const std::string& name, SharedBytes content,
                                      ValueCallback on_done) {
  convert_in_background(
      [content = std::move(content), name] {
        return decode_stored_value(*content, SegmentKind::kDataset, name);
      },
      std::move(on_done));
}

std::span<const CatalogStatus::Member> StorageComponent::get_catalog_members() {
  return catalog_.get_status().members;
}

bool StorageComponent::has_idle_worker() {
  return node_.get_scheduler().get_runnable_count() < node_.get_options().thread_count;
}

void StorageComponent::collect_garbage(std::function<void()> on_done) {
  get_runtime().request_census(std::move(on_done));
}

int64_t StorageComponent::get_catalog_share() {
  // A store leader has the records in memory, and without disks so has the catalog itself.
  const int64_t max_bytes = get_runtime().owners.get_budget()->max_bytes;
  return std::min(kMaxCatalogShare, max_bytes / (is_durable() ? 4 : 16));
}

}  // namespace alate
