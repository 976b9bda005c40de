#include "value/exported_pids.h"

#include <atomic>
#include <bitset>
#include <mutex>
#include <unordered_map>
#include <utility>

#include "value/identity.h"

namespace alate {
namespace {

constexpr size_t kPageSize = 512;

struct ExportedSerials {
  std::mutex mutex;
  std::unordered_map<uint64_t, std::bitset<kPageSize>> pages;
};

constinit std::atomic<bool> is_tracking = false;

ExportedSerials& get_exported_serials() {
  static auto* const serials = new ExportedSerials();  // Workers may outlive static objects.
  return *serials;
}

}  // namespace

void enable_pid_export_tracking() { is_tracking = true; }

void record_pid_export(Value value) {
  thread_local constinit uint64_t last_bits = 0;
  if (!is_tracking.load(std::memory_order_relaxed) || !value.is_pid() ||
      std::exchange(last_bits, value.get_bits()) == value.get_bits())
    return;
  const GlobalId id = get_global_id(value);
  if (id.node != get_local_node_id()) return;
  ExportedSerials& serials = get_exported_serials();
  const std::lock_guard guard(serials.mutex);
  serials.pages[id.serial / kPageSize].set(id.serial % kPageSize);
}

bool is_pid_exported(Value pid) {
  const GlobalId id = get_global_id(pid);
  ExportedSerials& serials = get_exported_serials();
  const std::lock_guard guard(serials.mutex);
  const auto page = serials.pages.find(id.serial / kPageSize);
  return id.node != get_local_node_id() ||
         (page != serials.pages.end() && page->second.test(id.serial % kPageSize));
}

}  // namespace alate
