#include "process/accounting/file_quota.h"

#include <fmt/format.h>
#include <unistd.h>

#include "value/error.h"

namespace alate {
namespace {

std::atomic<int64_t> total_file_count = 0;

/// A quarter of the descriptors is left for connections.
int64_t get_max_file_count() {
  static const int64_t kMaxCount = sysconf(_SC_OPEN_MAX) / 4 * 3;
  return kMaxCount;
}

}  // namespace

bool has_free_file_descriptor(MemoryShare& share, DescriptorUse use) {
  const int factor = use == DescriptorUse::kSocket ? 3 : 1;
  return share.open_file_count < factor * (get_max_file_count() - total_file_count);
}

std::shared_ptr<void> reserve_file_descriptor(MemoryShare& share, DescriptorUse use) {
  if (!has_free_file_descriptor(share, use)) {
    throw SchemeError(
        ErrorKind::kLimit,
        fmt::format("this client has {} open files, which is its share of the node's ulimit -n",
                    share.open_file_count.load()));
  }
  ++share.open_file_count;
  ++total_file_count;
  return {nullptr, [owner = share.shared_from_this()](void*) {
            --owner->open_file_count;
            --total_file_count;
          }};
}

}  // namespace alate
