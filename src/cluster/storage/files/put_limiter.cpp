// A caller has at most 512 puts of up to 2 KiB in flight, 192 below 1 MiB, and 32 larger ones.

#include "cluster/storage/files/put_limiter.h"

#include <algorithm>
#include <vector>

#include "cluster/storage/files/storage_quota.h"

namespace alate {

PutLimiter::PutLimiter(Endpoint& endpoint, const std::map<uint64_t, size_t>& slot_counts)
    : endpoint_(endpoint) {
  for (const auto& [min_size, count] : slot_counts) size_classes_[min_size].free_slot_count = count;
}

void PutLimiter::acquire_slot(const std::string& user, const std::string& name,
                              const Payload& value, StartFunction start_put) {
  SizeClass& size_class = std::prev(size_classes_.upper_bound(compute_memory_size(value)))->second;
  if (size_class.free_slot_count == 0) {
    size_class.waiting_puts.emplace(user + '\0' + name, std::move(start_put));
    return;
  }
  --size_class.free_slot_count;
  start_put(make_release_function(size_class));
}

// A subtree is a range of the sorted keys, which are UTF-8 and so never contain the byte 0xff.
PutLimiter::WaitingPuts::iterator PutLimiter::select_put(WaitingPuts& puts) {
  auto begin = puts.begin();
  for (auto end = puts.end(); begin->first != std::prev(end)->first;) {
    const size_t prefix_length =
        std::ranges::mismatch(begin->first, std::prev(end)->first).in1 - begin->first.begin();
    std::vector boundaries{begin};
    while (boundaries.back() != end) {
      const std::string& key = boundaries.back()->first;
      const std::string last_key =
          key.size() == prefix_length ? key : key.substr(0, prefix_length + 1) + '\xff';
      boundaries.push_back(puts.upper_bound(std::max(key, last_key)));
    }
    const size_t branch_index = endpoint_.generate_random() % (boundaries.size() - 1);
    begin = boundaries[branch_index];
    end = boundaries[branch_index + 1];
  }
  return begin;
}

PutLimiter::ReleaseFunction PutLimiter::make_release_function(SizeClass& size_class) {
  return [this, &size_class] {
    if (size_class.waiting_puts.empty()) return start_next_put(size_class);
    // Puts that fail synchronously would otherwise recurse through the whole backlog.
    endpoint_.start_timer({}, [this, &size_class] { start_next_put(size_class); });
  };
}

void PutLimiter::start_next_put(SizeClass& size_class) {
  WaitingPuts& puts = size_class.waiting_puts;
  if (puts.empty()) {
    ++size_class.free_slot_count;
    return;
  }
  puts.extract(select_put(puts)).mapped()(make_release_function(size_class));
}

}  // namespace alate
