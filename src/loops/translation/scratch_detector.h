#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "loops/profile.h"

namespace alate::loops {

/// Finds the *scratch arrays* of one iteration: the existing vectors and f64vectors that it largely
/// overwrites, and of which it reads only what it has stored.
class ScratchDetector {
 public:
  void record_load(Value array, size_t index) {
    Usage& usage = usages_[array.get_bits()];
    (index < usage.is_written.size() && usage.is_written[index] ? usage.reads_new_element
                                                                : usage.reads_old_element) = true;
  }

  /// `site` stores into the elements [`begin`, `end`).
  void record_store(Profile::Site& site, Value array, size_t begin, size_t end) {
    constexpr size_t kMaxWordCount = 4096;
    const size_t word_count = get_header(array).get_word_count();
    if (word_count > kMaxWordCount) return;
    Usage& usage = usages_[array.get_bits()];
    if (std::ranges::count(usage.store_sites, &site) == 0) usage.store_sites.push_back(&site);
    usage.is_written.resize(word_count);
    for (; begin < std::min(end, word_count); ++begin) usage.is_written[begin] = true;
  }

  /// Updates Profile::Site::array_use, at the end of the iteration. Returns whether a site has
  /// turned out not to store into a scratch array.
  bool update_sites() const {
    using enum Profile::ArrayUse;
    bool has_changed = false;
    for (const auto& [array, usage] : usages_) {
      const bool is_scratch =
          usage.reads_new_element &&
          4 * std::ranges::count(usage.is_written, true) >= std::ssize(usage.is_written);
      for (Profile::Site* site : usage.store_sites) {
        has_changed |= site->array_use == kScratch && usage.reads_old_element;
        site->array_use = std::max(site->array_use, usage.reads_old_element ? kCarried
                                                    : is_scratch            ? kScratch
                                                                            : kUnknown);
      }
    }
    return has_changed;
  }

 private:
  struct Usage {
    std::vector<bool> is_written;
    std::vector<Profile::Site*> store_sites;
    bool reads_new_element = false;
    bool reads_old_element = false;
  };

  boost::unordered_flat_map<uint64_t, Usage> usages_;  ///< By the bits of the array.
};

}  // namespace alate::loops
